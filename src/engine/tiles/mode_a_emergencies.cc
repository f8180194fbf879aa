#include "engine/tiles/mode_a_emergencies.h"

#include <algorithm>

namespace wam::engine {
namespace {

constexpr Duration kLongestPass = 200ms;

}  // namespace

std::optional<ModeAEmergency> ModeAEmergencies::on_plot(const Plot& plot,
                                                        const Sighting& sighting) {
  if (plot.code == sighting.squawk) {
    runs_.erase(sighting.target);
    return std::nullopt;
  }
  if (!is_emergency(plot.code) || plot.garbled) {
    return std::nullopt;
  }
  Run& run = runs_[sighting.target];
  if (run.code != plot.code || (sighting.squawk && sighting.squawk_time > run.first)) {
    run = {plot.code, plot.time, plot.time};
  }
  run.last = std::max(run.last, plot.time);
  if (run.last - run.first < kLongestPass) {
    return std::nullopt;
  }
  return ModeAEmergency{sighting.target, run.last, run.code};
}

void ModeAEmergencies::sweep(WallTime now) {
  std::erase_if(runs_, [now](const auto& entry) {
    return std::chrono::abs(now - entry.second.last) > kModeAEmergencyLasts;
  });
}

}  // namespace wam::engine
