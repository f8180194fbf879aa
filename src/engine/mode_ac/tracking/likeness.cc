#include "engine/mode_ac/tracking/likeness.h"

#include <algorithm>
#include <cmath>

namespace wam::engine {
namespace {

// An altitude that has gained a pulse is often off by a few steps.
constexpr double kSameLevelFt = 300;
constexpr double kSteepClimbFtPerS = 70;

// Two tracks of one aircraft agree to this, and a turn at 30 degrees of bank adds the second.
constexpr double kSameVelocityMPerS = 40;
constexpr double kTurnMPerS2 = 6;

// A sighting from a few pairs of stations is now and then five deviations off.
constexpr double kTailSigmas = 2;

// How far a turn at 3 g leads, for as long as the next sighting may take.
double hard_turn_m(Duration unseen) {
  const double seconds = std::min(std::abs(to_seconds(unseen)), 3.0);
  return 0.5 * 30 * seconds * seconds;
}

}  // namespace

Likeness::Likeness(const ModeAcTrack& track, WallTime time)
    : place(track.filter().predict(time)),
      altitude_ft(track.codes().sure_altitude_ft(track.time())),
      squawk(track.codes().squawk(track.time())),
      squawk_heard(squawk ? track.codes().last_heard(*squawk) : WallTime{}),
      codes(track.codes().expected()),
      age(std::chrono::abs(time - track.time())) {
  if (track.filter().velocity_m_per_s()) {
    velocity_ecef_m_per_s = track.velocity_m_per_s(track.time());
  }
}

Likeness::Likeness(const ModeSNeighbour& neighbour, WallTime time)
    : place(neighbour.predict(time)),
      tail_m(kTailSigmas * neighbour.last.sigma_m + hard_turn_m(time - neighbour.last.time)),
      altitude_ft(neighbour.last.pressure_alt_ft),
      squawk(neighbour.last.squawk),
      squawk_heard(std::max(neighbour.squawk_heard, neighbour.last.squawk_time)),
      codes(neighbour.codes()),
      age(std::chrono::abs(time - neighbour.last.time)) {
  if (const auto& velocity = neighbour.last.velocity_ecef_m_per_s) {
    velocity_ecef_m_per_s = vector_of(*velocity);
  }
}

bool levels_differ(std::optional<std::int32_t> one_ft, std::optional<std::int32_t> other_ft,
                   Duration between) {
  return one_ft && other_ft &&
         std::abs(*one_ft - *other_ft) >
             kSameLevelFt + kSteepClimbFtPerS * std::abs(to_seconds(between));
}

bool levels_differ(const Likeness& own, const Likeness& other) {
  return levels_differ(own.altitude_ft, other.altitude_ft, other.age);
}

bool velocities_differ(const Likeness& own, const Likeness& other) {
  return own.velocity_ecef_m_per_s && other.velocity_ecef_m_per_s &&
         (*own.velocity_ecef_m_per_s - *other.velocity_ecef_m_per_s).norm() >
             kSameVelocityMPerS + kTurnMPerS2 * to_seconds(other.age);
}

}  // namespace wam::engine
