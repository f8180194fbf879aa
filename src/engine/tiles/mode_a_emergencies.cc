#include "engine/tiles/mode_a_emergencies.h"

#include <algorithm>

namespace wam::engine {
namespace {

// A turn of an approach radar, in which a second transponder at its place would have shown.
constexpr Duration kAloneFor = 4s;
// Two whose replies merge answer alone only now and then.
constexpr Duration kWingmanLasts = 30s;
// Stands for any that is no emergency's, and not the one from Mode S.
constexpr Code kOtherSquawk = 0;

bool is_own_level(Code code, const Sighting& sighting) {
  const std::optional<std::int32_t> feet = gillham_altitude_ft(code);
  return feet && std::abs(*feet - sighting.pressure_alt_ft.value_or(*feet)) <= 2 * gillham::kStepFt;
}

// The run that `code` belongs to, if any. A wingman's pulses add to an emergency, and do not end
// it.
std::optional<Code> news_in(Code code, const Sighting& sighting) {
  if (is_emergency(code)) {
    return code;
  }
  const bool belies = sighting.squawk && code != sighting.squawk &&
                      !(is_emergency(*sighting.squawk) && holds(code, *sighting.squawk));
  return belies ? std::optional(kOtherSquawk) : std::nullopt;
}

// If it follows `emergency`.
bool shows_a_wingman(Code code, Code emergency, const Sighting& sighting) {
  return !is_emergency(code) && (holds(emergency, code) || code == sighting.squawk);
}

}  // namespace

std::optional<ModeAEmergency> ModeAEmergencies::on_plot(const Plot& plot,
                                                        const Sighting& sighting) {
  const bool is_asked = sighting.squawk && plot.time - sighting.squawk_time < kModeAEmergencyLasts;
  if (!is_asked && (plot.code == 0 || is_own_level(plot.code, sighting))) {
    return std::nullopt;
  }
  const std::optional<Code> news = is_asked ? std::nullopt : news_in(plot.code, sighting);
  const auto found = runs_.find(sighting.target);
  const auto former = found != runs_.end() ? std::optional(found->second.code) : std::nullopt;
  const bool was_emergency = is_emergency(former.value_or(0));
  if (was_emergency && !is_asked && shows_a_wingman(plot.code, *former, sighting)) {
    accompanied_[sighting.target] = plot.time;
  }
  if (!news) {
    runs_.erase(sighting.target);
  } else if (Run& run = runs_[sighting.target]; former != news) {
    run = {*news, plot.time, plot.time};
  } else if (run.last = std::max(run.last, plot.time); run.last - run.first >= kAloneFor) {
    if (was_emergency && accompanied_.contains(sighting.target) && news != sighting.squawk) {
      return ModeAEmergency{sighting.target, run.last, std::nullopt, sighting.squawk};
    }
    return ModeAEmergency{sighting.target, run.last, was_emergency ? news : std::nullopt,
                          sighting.squawk};
  }
  if (!former || former == news || (was_emergency && is_emergency(plot.code))) {
    return std::nullopt;
  }
  // An emergency code among others puts the squawk from Mode S in doubt, unless it is that squawk.
  const Code emergency = was_emergency ? *former : plot.code;
  const bool is_doubted = !is_asked && is_emergency(emergency) && emergency != sighting.squawk;
  return ModeAEmergency{sighting.target, plot.time, std::nullopt,
                        is_doubted ? sighting.squawk : std::nullopt};
}

void ModeAEmergencies::sweep(WallTime now) {
  std::erase_if(accompanied_, [now](const auto& entry) {
    return std::chrono::abs(now - entry.second) > kWingmanLasts;
  });
  std::erase_if(runs_, [now](const auto& entry) {
    return std::chrono::abs(now - entry.second.last) > kModeAEmergencyLasts;
  });
}

}  // namespace wam::engine
