#include "engine/publishing/track_match.h"

#include <algorithm>
#include <numbers>

#include "engine/report_place.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// One standard deviation of each.
constexpr double kLeastPositionErrorM = 20;  // Two tracks may have used other stations.
constexpr double kVelocityErrorMPerS = 10;
constexpr double kUnknownVelocityMPerS = 150;
constexpr double kAccelerationMPerS2 = 3;
constexpr double kAltitudeErrorFt = 100;
constexpr double kHeightErrorFt = 330;
constexpr double kClimbFtPerS = 30;

// A busy approach has one aircraft in about this much ground, and spreads them over these levels.
constexpr double kAreaOfOneM2 = 25e6;
constexpr double kSpanOfLevelsFt = 10'000;

// A squawk that ends in 00 is shared by a third of the traffic around, and any other by one
// aircraft in some hundreds. Either code of a track is new or misread about once in fifty.
constexpr double kSameSharedSquawkLogOdds = 1;
constexpr double kSameDiscreteSquawkLogOdds = 6;
constexpr double kOtherCodeLogOdds = -4;

// A report that is further off than this is false, and not merely inaccurate.
constexpr double kGrossErrorM = 1000;

struct Miss {
  double squared_m2 = 0;
  double variance_m2 = 0;  // Along each axis.
};

// The mean of the two velocities is exact for a steady acceleration.
Miss miss_of(const TrackState& a, const TrackState& b) {
  const double seconds = to_seconds(b.time - a.time);
  const int velocities = static_cast<int>(a.has_velocity) + static_cast<int>(b.has_velocity);
  const Eigen::Vector3d flown_m =
      (a.velocity_ecef_m_per_s + b.velocity_ecef_m_per_s).cast<double>() * seconds /
      std::max(velocities, 1);
  return {(b.ground() - a.ground() - flown_m).squaredNorm(),
          square(kLeastPositionErrorM) + square(a.sigma_m) + square(b.sigma_m) +
              square(seconds * (velocities > 0 ? kVelocityErrorMPerS : kUnknownVelocityMPerS)) +
              square(0.5 * kAccelerationMPerS2 * seconds * seconds)};
}

double level_log_odds(double apart_ft, double error_ft, Duration between) {
  const double variance_ft2 = square(error_ft) + square(kClimbFtPerS * to_seconds(between));
  return std::max(maths::log(kSpanOfLevelsFt / std::sqrt(2 * std::numbers::pi * variance_ft2)) -
                      0.5 * square(apart_ft) / variance_ft2,
                  kOtherCodeLogOdds);
}

double altitude_log_odds(const TrackState& a, const TrackState& b) {
  return a.pressure_alt_ft && b.pressure_alt_ft
             ? level_log_odds(*a.pressure_alt_ft - *b.pressure_alt_ft, kAltitudeErrorFt,
                              b.time - a.time)
             : 0;
}

double squawk_log_odds(const TrackState& a, const TrackState& b) {
  if (!a.squawk || !b.squawk) {
    return 0;
  }
  if (*a.squawk != *b.squawk) {
    return kOtherCodeLogOdds;
  }
  return (*a.squawk & 077) == 0 ? kSameSharedSquawkLogOdds : kSameDiscreteSquawkLogOdds;
}

}  // namespace

TrackState state_of(const Report& report) {
  const Ecef ground = ground_of(report);
  TrackState state{.time = report.time,
                   .ground_ecef_m = ground.cast<float>(),
                   .has_velocity = report.velocity.has_value(),
                   .sigma_m = 0.01F * static_cast<float>(report.accuracy.major_cm),
                   .squawk = report.squawk,
                   .pressure_alt_ft = report.pressure_alt_ft};
  if (const auto& velocity = report.velocity) {
    const Eigen::Vector3d local(0.01 * velocity->east_cm_per_s, 0.01 * velocity->north_cm_per_s, 0);
    state.velocity_ecef_m_per_s = (east_north_up(ground).transpose() * local).cast<float>();
  }
  return state;
}

double distance_m(const TrackState& a, const TrackState& b) {
  return std::sqrt(miss_of(a, b).squared_m2);
}

double match_log_odds(const TrackState& a, const TrackState& b) {
  const Miss miss = miss_of(a, b);
  return maths::log(kAreaOfOneM2 / (2 * std::numbers::pi * miss.variance_m2)) -
         0.5 * miss.squared_m2 / miss.variance_m2 + altitude_log_odds(a, b) + squawk_log_odds(a, b);
}

double crowding_loss(const TrackState& a, const TrackState& b, int neighbours) {
  if (neighbours == 0) {
    return 0;
  }
  double loss = maths::log(neighbours * kAreaOfOneM2 / (std::numbers::pi * square(kCrowdM)));
  if (a.solved_at_m && b.solved_at_m && !(a.pressure_alt_ft && b.pressure_alt_ft)) {
    loss -= level_log_odds((*a.solved_at_m - *b.solved_at_m) / kMetresPerFoot, kHeightErrorFt,
                           b.time - a.time);
  }
  return std::max(loss, 0.0);
}

bool may_overlap(const TrackState& a, const TrackState& b) {
  const Miss miss = miss_of(a, b);
  return miss.squared_m2 < square(kGrossErrorM) + square(3) * miss.variance_m2;
}

}  // namespace wam::engine
