// Fits the offsets of three or more tied islands together.
//
// A Crossing measures one pair, and takes the reply's other islands as nearly right. So two groups
// of islands can drift apart while each member only confirms the rest of its own group.
#pragma once

#include <Eigen/Core>
#include <span>

#include "engine/calibration/network_time/crossings.h"

namespace wam::engine {

struct JointTie {
  Eigen::VectorXd late_ns;
  Eigen::MatrixXd covariance_ns2;

  // Whether the replies show how these two stand to each other.
  [[nodiscard]] bool holds(Eigen::Index one, Eigen::Index other) const;
};

// `islands` rise, and the result is in their order.
[[nodiscard]] JointTie fit_jointly(std::span<const IslandId> islands,
                                   std::span<const SharedReply> replies, const Records& records,
                                   NetworkTime now);

}  // namespace wam::engine
