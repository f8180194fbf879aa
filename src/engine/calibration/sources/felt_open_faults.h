// A region's open faults, as they bear on one fix. There may be two thousand, so all are first
// bounded side by side, and only those that could move the fix are worked out.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <vector>

#include "engine/calibration/fit/doubts.h"
#include "engine/calibration/sources/open_fault.h"

namespace wam::engine {

struct FeltOpenFaults {
  struct Row {
    Sight sight;
    const float* effects = nullptr;  // On its clock. Null unless that is one of the piece's.
  };

  const OpenFaults& all;
  HeightTerms weather;
  boost::container::static_vector<Row, kMostArrivals> rows;  // At least one has effects.

  // Whether a fault that is too large for its slopes to hold has moved these clocks.
  [[nodiscard]] bool are_grossly_misled() const;
  // As Exposure::open_faults.
  void operator()(const ByStation<3>& gain, const Eigen::Vector3d& height_gain, double least_m,
                  const FaultVisitor& visit) const;
};

}  // namespace wam::engine
