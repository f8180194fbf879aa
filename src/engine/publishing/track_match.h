// Weighs whether two reports, from different tracks, are of one aircraft.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "engine/report.h"
#include "geo/geodesy.h"

namespace wam::engine {

// What a report says of its aircraft, in a form that is quick to compare.
struct TrackState {
  WallTime time;
  Eigen::Vector3f ground_ecef_m = Eigen::Vector3f::Zero();
  Eigen::Vector3f velocity_ecef_m_per_s = Eigen::Vector3f::Zero();  // Level.
  bool has_velocity = false;
  float sigma_m = 0;
  std::optional<std::uint16_t> squawk;
  std::optional<std::int32_t> pressure_alt_ft;
  std::optional<float> solved_at_m;  // As in Draft.

  [[nodiscard]] Ecef ground() const { return ground_ecef_m.cast<double>(); }
};

[[nodiscard]] TrackState state_of(const Report& report);

// A quick test that all pairs pass for which either of the two below could say yes.
[[nodiscard]] inline bool is_within_flight(const Eigen::Vector3f& ground_ecef_m, WallTime time,
                                           const TrackState& b) {
  constexpr double kFastestMPerS = 700;
  constexpr double kWorstErrorM = 2000;
  const double farthest_m = kWorstErrorM + kFastestMPerS * std::abs(to_seconds(b.time - time));
  return (ground_ecef_m - b.ground_ecef_m).squaredNorm() < farthest_m * farthest_m;
}

// How far apart they are at one moment, if each flies on as it states.
[[nodiscard]] double distance_m(const TrackState& a, const TrackState& b);

// The natural logarithm of the likelihood of one aircraft over that of two, in busy airspace.
[[nodiscard]] double match_log_odds(const TrackState& a, const TrackState& b);

// What a crowd takes off that, with so many other targets within kCrowdM. Where either has no
// altitude, their tracks' heights tell a crowd's aircraft apart.
constexpr double kCrowdM = 2000;
[[nodiscard]] double crowding_loss(const TrackState& a, const TrackState& b, int neighbours);

// Whether one aircraft could be behind both, were either much more wrong than it states.
[[nodiscard]] bool may_overlap(const TrackState& a, const TrackState& b);

}  // namespace wam::engine
