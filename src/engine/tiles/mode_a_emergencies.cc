#include "engine/tiles/mode_a_emergencies.h"

#include <algorithm>

namespace wam::engine {
namespace {

// A turn of an approach radar, in which a second transponder at its place would have shown.
constexpr Duration kAloneFor = 4s;

bool is_own_level(Code code, const Sighting& sighting) {
  const std::optional<std::int32_t> feet = gillham_altitude_ft(code);
  return feet && std::abs(*feet - sighting.pressure_alt_ft.value_or(*feet)) <= 2 * gillham::kStepFt;
}

}  // namespace

std::optional<ModeAEmergency> ModeAEmergencies::on_plot(const Plot& plot,
                                                        const Sighting& sighting) {
  const bool is_asked = sighting.squawk && plot.time - sighting.squawk_time < kModeAEmergencyLasts;
  if (is_asked || !is_emergency(plot.code)) {
    const bool is_refuted = is_asked || (plot.code != 0 && !is_own_level(plot.code, sighting));
    return is_refuted && runs_.erase(sighting.target) > 0
               ? std::optional(ModeAEmergency{sighting.target, plot.time, std::nullopt})
               : std::nullopt;
  }
  Run& run = runs_[sighting.target];
  if (run.code != plot.code) {
    run = {plot.code, plot.time, plot.time};
  }
  run.last = std::max(run.last, plot.time);
  if (run.last - run.first < kAloneFor) {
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
