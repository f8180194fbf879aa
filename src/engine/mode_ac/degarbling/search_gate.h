// What is known of an aircraft whose replies are looked for in the pool.
#pragma once

#include <Eigen/Core>
#include <boost/container/static_vector.hpp>
#include <span>

#include "engine/mode_ac/interrogations/interrogation.h"
#include "engine/solving/solver.h"
#include "geo/geodesy.h"
#include "geo/time.h"
#include "radio/mode_ac.h"

namespace wam::engine {

// A transponder takes longer than this to answer twice.
constexpr Duration kDeadTime = 50us;
// A radar's beam passes in less than this. Receptions that agree by chance do so again within a
// pass, so its replies are one witness and not several.
constexpr Duration kBeamPass = 120ms;

struct ExpectedCode {
  Code code = 0;
  bool is_altitude = false;
};
using ExpectedCodes = boost::container::static_vector<ExpectedCode, 4>;

struct SearchGate {
  NetworkTime from;  // Replies sent from this time and before the next.
  NetworkTime to;
  Ecef position = Ecef::Zero();  // Midway between them.
  Eigen::Vector3d velocity_m_per_s = Eigen::Vector3d::Zero();
  Eigen::Matrix3d covariance_m2 = Eigen::Matrix3d::Zero();  // East, north and up.
  ExpectedCodes codes;
  double other_share = 0;  // Of the aircraft's replies, those with none of these codes.
  // A reply must beat these. Those below would gain a track nothing in the thickest crowd.
  double least_odds = 100;
  std::size_t fewest = kFewestArrivals;  // Stations.
  // The mean times of volleys that need no search, rising.
  std::span<const NetworkTime> skipped;

  [[nodiscard]] NetworkTime middle() const { return from + (to - from) / 2; }
  [[nodiscard]] Ecef position_at(NetworkTime time) const {
    return position + to_seconds(time - middle()) * velocity_m_per_s;
  }
};

}  // namespace wam::engine
