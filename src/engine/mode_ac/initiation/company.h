// What its neighbours suggest of an aircraft that is not known yet. Aircraft in an approach keep in
// line, are heard by the same stations, and often share a squawk or a level.
#pragma once

#include <optional>

#include "engine/mode_ac/tracking/sky.h"

namespace wam::engine {

struct Company {
  std::optional<Eigen::Vector3d> velocity_m_per_s;  // In ECEF.
  std::optional<double> height_m;
  Ears ears;
  ExpectedCodes codes;  // At most two.
};

[[nodiscard]] Company company_at(const Ecef& position, WallTime time, Sky& sky, const Sites& sites);

}  // namespace wam::engine
