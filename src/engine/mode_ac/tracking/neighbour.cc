#include "engine/mode_ac/tracking/neighbour.h"

#include <algorithm>
#include <cmath>

#include "engine/estimation/height_filter.h"
#include "engine/mode_ac/degarbling/pool.h"
#include "engine/mode_ac/tracking/code_filter.h"
#include "engine/mode_ac/tracking/motion_mixture.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// A jet's flight in a second and a half, and the error of a poor plot.
constexpr double kLeastFootprintM = 1200;

// One standard deviation of each.
constexpr double kAnySpeedMPerS = 180;
constexpr double kSpeedErrorMPerS = 6;
constexpr double kAccelerationMPerS2 = 5;

}  // namespace

Footprint footprint_of(const Forecast& expected) {
  const double variance_m2 = expected.level_m2() + kHardTurn.spread_m2(expected.seconds).x();
  return {ground_below(expected.position),
          static_cast<float>(kLeastFootprintM + 2 * std::sqrt(variance_m2))};
}

TrackEstimate ModeSNeighbour::predict(WallTime time) const {
  const double seconds = to_seconds(time - last.time);
  Ecef position = vector_of(last.position_ecef_m);
  double speed_sigma_m_per_s = kAnySpeedMPerS;
  if (last.velocity_ecef_m_per_s) {
    position += seconds * vector_of(*last.velocity_ecef_m_per_s);
    speed_sigma_m_per_s = kSpeedErrorMPerS;
  }
  const double variance_m2 = square(last.sigma_m) + square(speed_sigma_m_per_s * seconds) +
                             square(0.5 * kAccelerationMPerS2 * seconds * seconds);
  return {position, variance_m2 * Eigen::Matrix2d::Identity()};
}

Forecast ModeSNeighbour::in_steady_flight(WallTime time) const {
  // A sighting from a few pairs of stations has a long tail.
  constexpr double kWidening = 1.5;
  constexpr double kSteadyMPerS2 = 1.5;
  constexpr double kHeightSigmaM = 80;

  const double seconds = to_seconds(time - last.time);
  const Eigen::Vector3d velocity =
      vector_of(last.velocity_ecef_m_per_s.value_or(std::array<float, 3>{}));
  const double level_m2 =
      square(kWidening * last.sigma_m) +
      square(0.5 * std::max<double>(kSteadyMPerS2, acceleration_m_per_s2) * seconds * seconds) +
      square((last.velocity_ecef_m_per_s ? kSpeedErrorMPerS : kAnySpeedMPerS) * seconds);
  const double up_m2 = square(last.pressure_alt_ft ? kHeightSigmaM : kLooseHeightSigmaM) +
                       square(kSpeedErrorMPerS * seconds);
  return {vector_of(last.position_ecef_m) + seconds * velocity, velocity,
          Eigen::Vector3d{level_m2, level_m2, up_m2}.asDiagonal(), seconds};
}

double ModeSNeighbour::probability(WallTime time) const {
  constexpr double kOverdueS = 4;
  return 1 / (1 + square(square(to_seconds(time - last.time) / kOverdueS)));
}

bool ModeSNeighbour::is_faint(WallTime time) const {
  constexpr Duration kLasts = 15s;
  return time - std::max(last.time, excused_until) > kLateSighting || time - overdue_at < kLasts;
}

void ModeSNeighbour::on_sighting(const Sighting& sighting) {
  if (last.time.ns == 0 || (last.time < excused_until && !sighting.velocity_ecef_m_per_s)) {
    first_sighted = sighting.time;
  } else if (sighting.time - std::max(last.time, excused_until) > kLateSighting) {
    overdue_at = sighting.time;
  }
  if (last.velocity_ecef_m_per_s && sighting.velocity_ecef_m_per_s && sighting.time > last.time) {
    const Eigen::Vector3d change_m_per_s =
        vector_of(*sighting.velocity_ecef_m_per_s) - vector_of(*last.velocity_ecef_m_per_s);
    acceleration_m_per_s2 = static_cast<float>(
        change_m_per_s.norm() / std::max(to_seconds(sighting.time - last.time), 1.0));
  }
  last = sighting;
  only_mode_ac.reset();
}

void ModeSNeighbour::note_mode_ac(WallTime time, bool is_plain) {
  only_mode_ac = is_plain
                     ? std::optional(std::pair(only_mode_ac ? only_mode_ac->first : time, time))
                     : std::nullopt;
}

bool ModeSNeighbour::has_lost_mode_s() const {
  // Five squitters. Its lane also takes up to 2.1 s to want the next, and 0.6 s to miss it.
  constexpr Duration kSilentFor = 5 * kSquitterEvery;
  return only_mode_ac && only_mode_ac->second - only_mode_ac->first >= kSilentFor;
}

void ModeSNeighbour::on_reply(const CodeReading& reading, WallTime time) {
  if (!reading.legible() || !last.squawk || !last.pressure_alt_ft ||
      holds(reading.code, *last.squawk)) {
    return;
  }
  const auto holds_level = [&](int steps) {
    const std::optional<Code> sent = gillham_code(*last.pressure_alt_ft + steps * gillham::kStepFt);
    return sent && holds(reading.code, *sent);
  };
  if (std::ranges::none_of(std::array{0, -1, 1, -2, 2}, holds_level)) {
    stranger_at = std::max(stranger_at, time);
  }
}

// Only thick garbling explains why this reply can be placed and its Mode S replies cannot. Even
// then a stranger's reply tells of a wingman with no track of its own.
bool ModeSNeighbour::is_shown_by(std::optional<Code> code, WallTime time,
                                 double clutter_per_s) const {
  // After so long, a reply at its place may as well be any neighbour's.
  constexpr Duration kSightingVouches = 4s;
  constexpr Duration kWingmanLasts = 20s;

  if (time - last.time < kSquitterEvery) {
    return true;
  }
  if (clutter_per_s < Clutter::kThickPerS) {
    return false;
  }
  return (code && code == last.squawk && is_discrete(*code)) ||
         (time - last.time < kSightingVouches && time - stranger_at > kWingmanLasts);
}

double ModeSNeighbour::chance_of(const CodeReading& reading, WallTime time) const {
  // Its lane learns of a new squawk only when a radar next asks for it in Mode S.
  constexpr double kUnheardChange = 0.02;
  constexpr double kFaultyAltitude = 0.005;  // In either mode.

  double chance = reading.chance_as_squawk();
  if (last.squawk) {
    chance = kUnheardChange * chance + reading.chance_if(*last.squawk);
  }
  if (!last.pressure_alt_ft) {
    return kModeShare * (chance + reading.chance_as_altitude());
  }
  const double seconds = to_seconds(time - last.time);
  const Eigen::Vector3d up = vector_of(last.position_ecef_m).normalized();
  const double climb_m_per_s =
      last.velocity_ecef_m_per_s ? up.dot(vector_of(*last.velocity_ecef_m_per_s)) : 0;
  const double expected_ft = *last.pressure_alt_ft + climb_m_per_s * seconds / kMetresPerFoot;
  if (const std::optional<std::int32_t> read_ft = gillham_altitude_ft(reading.code)) {
    chance += level_change_chance(expected_ft, *read_ft, seconds);
  }
  for (const int off_ft : {-50, 50}) {
    const std::optional<Code> sent = gillham_code(static_cast<std::int32_t>(expected_ft) + off_ft);
    chance += sent && *sent != reading.code ? 0.5 * reading.chance_if(*sent) : 0;
  }
  return kModeShare * (chance + kFaultyAltitude * reading.chance_as_altitude());
}

}  // namespace wam::engine
