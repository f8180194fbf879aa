// Turns the evidence for each of a region's suspects into its chances, size by size. They share all
// belief among them.
#pragma once

#include <Eigen/Core>
#include <map>
#include <span>

#include "engine/calibration/sources/open_fault.h"

namespace wam::engine {

// For a place that is off by x, the log of the replies' likelihood ratio is
// pull x - x information x / 2.
struct PlaceEvidence {
  Eigen::Matrix3d information = Eigen::Matrix3d::Zero();
  Eigen::Vector3d pull = Eigen::Vector3d::Zero();
  // With a lower station off by y as well, it is the sum of the two, less x shared y.
  std::map<StationId, Eigen::Matrix3d> shared;
};

struct SuspectEvidence {
  Fault fault;
  // Of a fault with one number.
  double information = 0;
  double pull = 0;
  // Of a place.
  const PlaceEvidence* evidence = nullptr;
  const Ecef* position = nullptr;

  const OpenFault::Size* earlier = nullptr;  // A size that it may have, besides the usual ones.
  bool is_moved = false;                     // If there is no fault, the first such move is one.
};

// `all` rise. The result has a fault for each, with the sizes that are not ruled out, and no
// effects.
[[nodiscard]] OpenFaults weigh_together(std::span<const SuspectEvidence> all);

}  // namespace wam::engine
