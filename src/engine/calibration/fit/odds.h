// The odds of each size of one fault that has a value, from its prior and its likelihood.
#pragma once

#include <boost/container/static_vector.hpp>
#include <limits>
#include <optional>
#include <vector>

#include "engine/calibration/fit/story.h"

namespace wam::engine {

// One size of a fault, given the evidence.
struct Branch {
  std::optional<std::uint8_t> size;  // Empty for none at all.
  double log_odds = 0;               // Against the adjustment's story.
  double log_ratio = 0;              // The part of that which is not the prior.
  Eigen::Vector3d mean_m = Eigen::Vector3d::Zero();
  Eigen::Matrix3d spread_m = Eigen::Matrix3d::Zero();
};

// The log likelihood of a fault's value v is gradient' v - v' information v / 2.
struct Parabola {
  Eigen::Matrix3d information = Eigen::Matrix3d::Zero();
  Eigen::Vector3d gradient = Eigen::Vector3d::Zero();
};

class Odds {
 public:
  Odds(const Fault& fault, const Evidence& evidence, const Story& story);

  [[nodiscard]] const Fault& fault() const { return fault_; }
  // In the order of the sizes. `log_odds` is added to each, and only those over `least` are given.
  [[nodiscard]] std::vector<Branch> branches(
      const Parabola& parabola, double log_odds = 0,
      double least = -std::numeric_limits<double>::infinity()) const;

 private:
  static constexpr std::size_t kMostSizes = 12;

  Fault fault_;
  std::span<const FaultSize> sizes_;
  boost::container::static_vector<FaultPrior, kMostSizes> priors_;
};

}  // namespace wam::engine
