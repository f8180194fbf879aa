// What its neighbours suggest of an aircraft that is not known yet. Aircraft in an approach keep in
// line, are heard by the same stations, and often share a squawk or a level.
#pragma once

#include <optional>

#include "engine/mode_ac/tracking/scene.h"

namespace wam::engine {

struct LocalTraffic {
  std::optional<Eigen::Vector3d> velocity_m_per_s;  // In ECEF.
  std::optional<double> height_m;
  DetectionRates rates;
  ExpectedCodes codes;  // At most two.
};

[[nodiscard]] LocalTraffic traffic_at(const Ecef& position, WallTime time, const Scene& scene);

}  // namespace wam::engine
