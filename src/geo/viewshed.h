// What the ground hides from one antenna, along straight lines over an Earth of 4/3 the radius.
// There is no diffraction. Thread-safe.
#pragma once

#include <Eigen/Core>
#include <vector>

#include "geo/terrain.h"

namespace wam {

class Viewshed {
 public:
  // The cells beside the antenna do not count, since a model has trees and roofs in them.
  Viewshed(const Terrain& terrain, const Geodetic& antenna);

  [[nodiscard]] bool hides(const Geodetic& place) const;

 private:
  // From this range on, nothing lower than this is seen.
  struct Crest {
    float range_m = 0;
    float slope = 0;
  };

  [[nodiscard]] double slope_to(double range_m, const Geodetic& place) const;

  double height_m_;
  Eigen::Matrix3d east_north_up_;
  std::vector<std::vector<Crest>> crests_;  // By bearing, and then rising in both.
};

}  // namespace wam
