// The odds of each size of one fault that has a value, from its prior and its likelihood.
#pragma once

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

// One size of a fault at its site.
struct FaultPrior {
  double log_chance = 0;
  Eigen::Vector3d mean_m = Eigen::Vector3d::Zero();
  // The value is the mean plus this times three standard normal numbers.
  Eigen::Matrix3d spread_m = Eigen::Matrix3d::Zero();
};

class Odds {
 public:
  Odds(const Fault& fault, const Evidence& evidence, const Story& story);

  [[nodiscard]] const Fault& fault() const { return fault_; }
  // No change at a site puts its survey into feet.
  [[nodiscard]] double log_chance(std::size_t size) const {
    return log_chances_[size] + (sizes_[size].in_feet ? 0 : log_suspicion_) +
           (sizes_[size].mean_m > 0 ? log_share_if_late_ : log_share_if_early_);
  }
  [[nodiscard]] double log_suspicion() const { return log_suspicion_; }
  [[nodiscard]] FaultPrior prior(std::size_t size) const;
  // In the order of the sizes. `log_odds` is added to each, and only those over `least` are given.
  [[nodiscard]] std::vector<Branch> branches(
      const Parabola& parabola, double log_odds = 0,
      double least = -std::numeric_limits<double>::infinity()) const;

 private:
  // A place's are east, north and up.
  [[nodiscard]] Eigen::Vector3d mean_m(const FaultSize& size) const;

  Fault fault_;
  std::span<const FaultSize> sizes_;
  std::span<const double> log_chances_;
  double log_suspicion_ = 0;
  double log_share_if_late_ = 0;  // These two are of reflectors.
  double log_share_if_early_ = 0;
  Eigen::Matrix3d axes_ = Eigen::Matrix3d::Identity();  // From those to the value's.
  double height_m_ = 0;
};

}  // namespace wam::engine
