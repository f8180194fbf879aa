#include "sim/traffic/interrogations.h"

#include <algorithm>

#include "sim/traffic/reply.h"

namespace wam::sim {
namespace {

constexpr std::size_t kRadarsInRange = 7;
constexpr double kRadarSearchGapS = 60;
constexpr double kAnswerChance = 0.92;   // A transponder is sometimes busy or suppressed.
constexpr double kAllCallChance = 0.08;  // Of a pass. Otherwise the radar has locked it out.
constexpr double kTurnaroundS = 3e-6;

}  // namespace

// Finds the first pass of the beam that is centred later than `after_s`.
void Interrogations::aim(Sweep& sweep, double after_s, const Flight& flight, Random& random) const {
  const Radar& radar = *sweep.radar;
  const double bearing = angle_of(flight.at(0).point - radar.place.point);
  const double pass_s = radar.first_turn_s + radar.turn_s * bearing / (2 * kPi);
  sweep.centre_s = pass_s + radar.turn_s * std::ceil((after_s - pass_s) / radar.turn_s);
  double pulses = world_->scenario.mode_ac_per_s * radar.turn_s / (kRadarsInRange * kAnswerChance);
  if (mode_s_ && !radar.classic) {
    pulses = random.chance(kAllCallChance) ? 3 : 0;
  }
  sweep.half_dwell_s = pulses * radar.pulse_gap_s / 2;
}

void Interrogations::look_for_radars(double start_s, const Flight& flight, Random& random) {
  if (start_s < next_search_s_) {
    return;
  }
  sweeps_.clear();
  const std::size_t in_range = under_one_radar_ ? 1 : kRadarsInRange;
  for (const std::size_t radar : nearest(world_->radars, flight.at(0).point, in_range)) {
    aim(sweeps_.emplace_back(Sweep{&world_->radars[radar]}), start_s, flight, random);
  }
  next_search_s_ = start_s + kRadarSearchGapS * random.uniform(0.5, 1.5);
}

// Every aircraft in the beam answers the same pulses, which ask for code and altitude in turn.
void Interrogations::answer(const Sweep& sweep, double start_s, const Flight& flight,
                            Random& random, std::vector<Prompt>& prompts) const {
  const Radar& radar = *sweep.radar;
  const double from_s = std::max(start_s, sweep.centre_s - sweep.half_dwell_s);
  const double to_s = std::min(start_s + kSliceS, sweep.centre_s + sweep.half_dwell_s);
  auto pulse = static_cast<std::int64_t>(std::ceil(from_s / radar.pulse_gap_s));
  for (; static_cast<double>(pulse) * radar.pulse_gap_s < to_s; ++pulse) {
    if (!random.chance(kAnswerChance)) {
      continue;
    }
    const double pulse_s = static_cast<double>(pulse) * radar.pulse_gap_s;
    const Motion motion = flight.at(pulse_s - start_s);
    const double range_m = std::hypot((motion.point - radar.place.point).norm(),
                                      motion.pressure_alt_m - radar.place.geodetic.height_m);
    const Trigger classic = pulse % 2 == 0 ? Trigger::kModeA : Trigger::kModeC;
    prompts.push_back({pulse_s + range_m / kLightMPerS + kTurnaroundS + random.normal(50e-9),
                       mode_s_ && !radar.classic ? Trigger::kAllCall : classic,
                       radar.interrogator});
  }
}

void Interrogations::answer(double start_s, const Flight& flight, Random& random,
                            std::vector<Prompt>& prompts) {
  const double end_s = start_s + kSliceS;
  for (Sweep& sweep : sweeps_) {
    if (sweep.centre_s - sweep.half_dwell_s < end_s) {
      answer(sweep, start_s, flight, random, prompts);
    }
    if (sweep.centre_s + sweep.half_dwell_s < end_s) {
      aim(sweep, end_s + sweep.radar->turn_s * (under_one_radar_ ? 1.5 : 0.5), flight, random);
    }
  }
}

}  // namespace wam::sim
