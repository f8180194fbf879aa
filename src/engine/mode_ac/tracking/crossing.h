// What the watches for a track that crosses to another aircraft have in common.
#pragma once

#include <cstdint>

#include "engine/estimation/track_filter.h"
#include "engine/mode_ac/tracking/kinematics.h"
#include "geo/maths.h"

namespace wam::engine {

// By rising doubt.
enum class CrossingDoubt : std::uint8_t {
  kNone,
  kPossible,    // The neighbour may yet be heard.
  kUnresolved,  // The track must not go on as the same target.
};

// A neighbour that can come in less is within the place that the publisher holds for it.
constexpr Duration kShortestCrossing = 2s;
// By then no display shows the neighbour.
constexpr Duration kLongestCrossingDoubt = 11s;
constexpr double kOnCourseM = 50;
// Aircraft that are closer may be one target.
constexpr float kOneTargetM = 80;

// How far from its course an aircraft can be after `unheard`, at that acceleration.
[[nodiscard]] inline double off_course_m(Duration unheard, double m_per_s2) {
  return kOnCourseM + m_per_s2 * maths::square(to_seconds(unheard)) / 2;
}

// A plain value that serial.h can encode.
struct StraightFlight {
  WallTime time;
  Eigen::Vector3f position_ecef_m = Eigen::Vector3f::Zero();
  Eigen::Vector3f velocity_m_per_s = Eigen::Vector3f::Zero();

  [[nodiscard]] static StraightFlight of(WallTime time, const Forecast& place) {
    return {time, place.position.cast<float>(), place.velocity_m_per_s.cast<float>()};
  }
  [[nodiscard]] Ecef at(WallTime then) const {
    return position_ecef_m.cast<double>() +
           to_seconds(then - time) * velocity_m_per_s.cast<double>();
  }
};

// East and north.
[[nodiscard]] inline Eigen::Vector2f level_offset_m(const Ecef& from, const Ecef& to) {
  return (rough_axes(from).topRows<2>() * (to - from)).cast<float>();
}

}  // namespace wam::engine
