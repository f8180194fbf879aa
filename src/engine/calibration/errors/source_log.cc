#include "engine/calibration/errors/source_log.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace wam::engine {
namespace {

// A change in a difference of arrival times that noise does not give. It takes a move of 75 m.
constexpr double kLeastMoveNs = 500;
// An aircraft's replies are sampled in runs of up to 4.3 s, about a minute apart.
constexpr Duration kReminderAfter = 5s;
constexpr Duration kDepartedAfter = 5min;
constexpr Duration kSweptEvery = 10s;
// After so long a climb, the timing of a height has other errors.
constexpr double kNewLevelM = 3000;
// Spreads an aircraft's weight over a run of its replies, so that their noise averages out.
constexpr double kToldAtOnce = 0.5;
// Stops short of the weights that a float cannot hold.
constexpr double kLeastShare = 1e-6;

}  // namespace

bool SourceLog::has_moved(const Source& source, const SampledReply& reply) {
  SampledReply::List<double> changes_ns;
  for (const Mark& mark : source.place) {
    const auto at = std::ranges::find(reply.stations, mark.station);
    if (at != reply.stations.end()) {
      changes_ns.push_back(reply.timings[at - reply.stations.begin()].time_ns - mark.time_ns);
    }
  }
  return changes_ns.size() < 2 ||
         std::ranges::max(changes_ns) - std::ranges::min(changes_ns) > kLeastMoveNs;
}

Novelty SourceLog::note(const SampledReply& reply, WallTime now) {
  const auto [entry, is_new] = sources_.try_emplace(reply.source);
  Source& source = entry->second;
  if (is_new || has_moved(source, reply)) {
    for (std::size_t i = 0; i < source.place.size(); ++i) {
      source.place[i] = {reply.stations[i], static_cast<float>(reply.timings[i].time_ns)};
    }
    source.counted_at = now;
    return Novelty::kNewPlace;
  }
  if (std::chrono::abs(now - source.counted_at) < kReminderAfter) {
    return Novelty::kRepeat;
  }
  source.counted_at = now;
  return Novelty::kReminder;
}

double SourceLog::note_height(const SampledReply& reply, WallTime now, Duration memory) {
  Source& source = sources_[reply.source];
  const Duration since = std::chrono::abs(now - std::exchange(source.height_at, now));
  const auto altitude_m = static_cast<float>(reply.pressure_alt_m);
  const double climbed_m = std::abs(altitude_m - std::exchange(source.altitude_m, altitude_m));
  const double untold = std::min(
      1.0, source.untold + to_seconds(since) / to_seconds(memory) + climbed_m / kNewLevelM);
  source.untold = static_cast<float>((1 - kToldAtOnce) * untold);
  return std::max(kToldAtOnce * untold, kLeastShare);
}

void SourceLog::forget_the_departed(WallTime now) {
  if (std::chrono::abs(now - swept_at_) < kSweptEvery) {
    return;
  }
  swept_at_ = now;
  std::erase_if(sources_, [&](const auto& entry) {
    return std::chrono::abs(now - entry.second.counted_at) > kDepartedAfter;
  });
}

}  // namespace wam::engine
