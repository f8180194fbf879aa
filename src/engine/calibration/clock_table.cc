#include "engine/calibration/clock_table.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace wam::engine {
namespace {

ClockRow row_of(const StationClock& clock, Duration late) {
  constexpr double kMostRate = 0.004;
  if (clock.refusal || clock.measured_count == 0 || std::chrono::abs(late).count() > INT16_MAX ||
      !(std::abs(clock.rate) < kMostRate)) {
    return {};
  }
  std::size_t oldest = 0;
  while (oldest + 1 < clock.measured_count &&
         clock.measured[oldest] - clock.measured[oldest + 1] < StationClock::kOldestAllowed) {
    ++oldest;
  }
  const StationTime end = clock.measured[0] + StationClock::kOldestAllowed;
  const StationTime first = std::clamp(clock.measured[oldest], end - Duration{UINT32_MAX}, end);
  return {.first = first + late,
          .network_at_first = clock.to_network(first),
          .length_ns = static_cast<std::uint32_t>((end - first).count()),
          .rate = static_cast<float>(clock.rate),
          .late_ns = static_cast<std::int16_t>(late.count())};
}

}  // namespace

ClockTable::ClockTable(std::shared_ptr<const Sites> sites, std::vector<StationClock> clocks,
                       const NoiseBySignal& noise, std::vector<Echoes> echoes,
                       std::vector<Duration> mode_ac_late, Reflectors reflectors)
    : sites_(std::move(sites)),
      clocks_(std::move(clocks)),
      noise_(noise),
      echoes_(std::move(echoes)),
      mode_ac_late_(std::move(mode_ac_late)),
      reflectors_(std::move(reflectors)) {
  // Ids are mostly small, and then each has a row.
  constexpr std::size_t kMostRowsForOne = 4;
  const std::size_t highest_id = clocks_.empty() ? 0 : sites_->all().back().id;
  clock_rows_.resize(std::bit_ceil(std::min(highest_id, kMostRowsForOne * clocks_.size()) + 1));
  place_rows_.reserve(clocks_.size());
  for (StationIndex station = 0; station < clocks_.size(); ++station) {
    const StationId id = (*sites_)[station].id;
    ClockRow& row = clock_rows_[id & (clock_rows_.size() - 1)];
    row = row_of(clocks_[station], mode_ac_late_.empty() ? 0ns : mode_ac_late_[station]);
    row.id = id;
    row.station = static_cast<std::uint16_t>(station);
    const Eigen::Vector3f place_m = (*sites_)[station].position_ecef_m.cast<float>();
    place_rows_.push_back({place_m.x(), place_m.y(), place_m.z(), station,
                           sites_->spacing_m(station), clocks_[station].island,
                           sites_->shared_site(station)});
  }
}

std::string_view name(NoArrival reason) {
  constexpr std::array<std::string_view, kNoArrivalCount> kNames = {
      "unknown_station", "disabled_station", "not_calibrated", "stale_calibration",
      "faulty_station"};
  const auto index = static_cast<std::size_t>(reason);
  return index < kNames.size() ? kNames[index] : "unknown";
}

Echo ClockTable::with_reflectors_of(StationIndex station, const Ecef& position, Echo faint) const {
  const auto own = reflectors_.find(station);
  if (own == reflectors_.end()) {
    return faint;
  }
  const Site& site = (*sites_)[station];
  const Eigen::Vector3d away_m = position - site.position_ecef_m;
  return with_reflectors(faint, own->second, bearing_of(site.east_north * away_m.cast<float>()),
                         level_of(away_m.normalized(), site.position_ecef_m));
}

TimeSource ClockTable::source_of(std::span<const StationId> stations) const {
  TimeSource source = TimeSource::kBeacon;
  for (const StationId id : stations) {
    if (const std::optional<StationIndex> station = sites_->index_of(id)) {
      source = std::max(source, clocks_[*station].source);
    }
  }
  return source;
}

}  // namespace wam::engine
