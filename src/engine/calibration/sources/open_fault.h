// A fault that may have misled a region's clocks, and that the replies have not ruled out.
#pragma once

#include <Eigen/Core>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "engine/calibration/fit/doubts.h"

namespace wam::engine {

// For a fault of value x, the log of the replies' likelihood ratio is
// pull x - x information x / 2. A fault with one number uses the first of the three.
struct FaultEvidence {
  Eigen::Matrix3d information = Eigen::Matrix3d::Zero();
  Eigen::Vector3d pull = Eigen::Vector3d::Zero();
  // With a lower fault of value y as well, it is the sum of the two, less x shared y.
  std::map<Fault, Eigen::Matrix3d> shared;
};

struct OpenFault {
  // Another that is there as well. Its value goes by the same z.
  struct Second {
    Fault fault;
    Eigen::Vector3d mean_m = Eigen::Vector3d::Zero();
    Eigen::Matrix3d spread_m = Eigen::Matrix3d::Zero();
  };
  // Its value is mean_m + spread_m * z, for three independent standard normal z.
  struct Size {
    double chance = 0;
    Eigen::Vector3d mean_m = Eigen::Vector3d::Zero();
    Eigen::Matrix3d spread_m = Eigen::Matrix3d::Zero();
    std::optional<Second> second;
  };

  Fault fault;
  std::vector<Size> sizes;
  double largest_m = 0;    // Of their means plus their spreads.
  bool is_likely = false;  // In some size.
  bool is_gross = false;   // It may well be too large for the slopes below to hold.
  // How much of it the clocks allow for, and how much the arrivals do.
  Eigen::Vector3d allowed_m = Eigen::Vector3d::Zero();
  Eigen::Vector3d moved_m = Eigen::Vector3d::Zero();
  // For each metre of it: by how much each clock makes arrivals late, and the error of the
  // weather's terms.
  std::vector<Eigen::RowVector3d> clocks_m;
  Eigen::Matrix<double, HeightEvidence::kTerms, 3> weather_m = decltype(weather_m)::Zero();
};

// Replaces the priors in `all`, which rise, by what follows from the evidence for each, and drops
// the sizes that are ruled out. Returns the chance that there is no fault.
double weigh_together(std::span<OpenFault> all, std::span<const FaultEvidence* const> evidence);

}  // namespace wam::engine
