#include "cluster/upkeep/retention.h"

#include <algorithm>

#include "recording/layout.h"

namespace wam::cluster {
namespace {

using engine::TickNumber;

// Deleting goes by whole spans, back to one with a checkpoint.
constexpr Duration kDeletionLag = 2 * recording::kSpanTicks * engine::kTickLength;
constexpr double kLongestSeconds = 100 * 365 * 86'400.0;

TickNumber span_start(TickNumber tick) {
  return recording::first_tick_of(recording::span_of(tick));
}

Duration from_seconds(double seconds) {
  return std::chrono::seconds(static_cast<std::int64_t>(std::clamp(seconds, 0.0, kLongestSeconds)));
}

}  // namespace

double disk_bytes_needed(const recording::Retention& retention, double receptions_per_s,
                         const Sharing& sharing) {
  // Rounded up from the measurements in docs/retention.md.
  constexpr double kBlockBytesPerReception = 9;
  constexpr double kCheckpointBytesPerReception = 0.2;
  constexpr double kReportBytesPerReception = 1.3;
  constexpr double kBytesPerSecondPerNode = 4000;  // Cuts, and the labels of blocks and reports.
  constexpr double kUsableShare = 0.8;             // The reserve, and traffic that grows.

  const double blocks = kBlockBytesPerReception * sharing.fullest_share;
  const double receptions_s = to_seconds(retention.receptions + kDeletionLag);
  const double reports_s = to_seconds(retention.reports + kDeletionLag);
  const double bytes = receptions_per_s * (blocks + kCheckpointBytesPerReception) * receptions_s +
                       receptions_per_s * kReportBytesPerReception * reports_s +
                       kBytesPerSecondPerNode * static_cast<double>(sharing.nodes) *
                           std::max(receptions_s, reports_s);
  return bytes / kUsableShare;
}

Duration retention_that_fits(std::uint64_t disk_bytes, double receptions_per_s,
                             const Sharing& sharing) {
  const double least = disk_bytes_needed({0s, 0s}, receptions_per_s, sharing);
  const double bytes_per_s = least / to_seconds(kDeletionLag);
  return from_seconds((static_cast<double>(disk_bytes) - least) / bytes_per_s);
}

namespace upkeep {

recording::Floors highest_floors(const recording::Retention& retention, TickNumber now,
                                 Duration tick_length) {
  // Few ticks are longer, so a retention time holds at least as many as it would of these.
  const Duration slow_tick = tick_length * 9 / 8;
  const auto floor = [&](Duration keep) {
    const auto ticks = static_cast<TickNumber>(std::max(keep, 0ns) / slow_tick);
    return span_start(now - std::min(now, ticks));
  };
  return {floor(retention.receptions), floor(retention.reports)};
}

recording::Floors expired_floors(const recording::Recording& recording,
                                 const recording::Retention& retention, const engine::Tick& now,
                                 Duration tick_length) {
  const recording::Floors highest = highest_floors(retention, now.number, tick_length);
  const auto newest_expired = [&](Duration keep, TickNumber floor) -> TickNumber {
    return floor == 0 ? 0
                      : std::min(recording::last_tick_of(recording::span_of(floor)),
                                 recording.last_tick_by(now.time - keep));
  };
  return {
      recording.replayable_span_start_by(newest_expired(retention.receptions, highest.receptions)),
      span_start(newest_expired(retention.reports, highest.reports))};
}

std::optional<Duration> disk_lasts(const recording::Recording& recording,
                                   const recording::Retention& retention, TickNumber packed_through,
                                   Duration tick_length) {
  const auto day_ticks = static_cast<TickNumber>(24h / tick_length);
  const auto least_ticks = static_cast<TickNumber>(10s / tick_length);
  const recording::Floors floors = recording.floors();
  const TickNumber start = span_start(std::max(
      {floors.receptions, floors.reports, packed_through - std::min(packed_through, day_ticks)}));
  if (packed_through < start + least_ticks) {
    return std::nullopt;
  }
  const double seconds = static_cast<double>(packed_through - start) * to_seconds(tick_length);
  const recording::Footprint footprint = recording.footprint_from(start);
  const double receptions_per_s = static_cast<double>(footprint.reception_bytes) / seconds;
  const double reports_per_s = static_cast<double>(footprint.report_bytes) / seconds;
  const double lag_s = to_seconds(kDeletionLag * (tick_length / engine::kTickLength));
  const double needed = receptions_per_s * (to_seconds(retention.receptions) + lag_s) +
                        reports_per_s * (to_seconds(retention.reports) + lag_s);
  const recording::DiskUse disk = recording.disk_use();
  if (needed <= static_cast<double>(disk.used_bytes + disk.free_bytes)) {
    return std::nullopt;
  }
  return from_seconds(static_cast<double>(disk.free_bytes) / (receptions_per_s + reports_per_s));
}

}  // namespace upkeep
}  // namespace wam::cluster
