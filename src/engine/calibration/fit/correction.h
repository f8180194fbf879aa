// What the fit has put in force for one station or beacon.
#pragma once

#include <Eigen/Core>
#include <optional>
#include <tuple>
#include <vector>

#include "engine/calibration/echo.h"
#include "geo/time.h"

namespace wam::engine {

struct Shift {
  Eigen::Vector3d ecef_m = Eigen::Vector3d::Zero();  // From its survey to where it seems to be.
  bool is_certain = false;                           // Enough to name the site.
  bool is_usual = false;                             // All sites around it are about as far off.
};

struct Correction {
  // Two surveys of a metre or two, and some standing multipath on the beacon paths.
  static constexpr float kFirstBiasNs2 = 12 * 12;

  WallTime as_of;                  // The time of the evidence.
  double bias_ns = 0;              // By which its arrivals are late.
  float bias_ns2 = kFirstBiasNs2;  // Against its neighbours.
  std::optional<float> noise_ns2;  // Empty until aircraft have been heard.
  Duration mode_ac_late{};         // Beyond its bias.
  Echoes echoes{};
  std::vector<Reflector> reflectors;
  std::optional<Shift> shift;  // Its arrivals are solved from there.
  bool is_tested = false;      // Enough replies have been compared with it.
  bool is_excluded = false;    // It has a fault that cannot be taken out.
  bool is_faulty = false;      // That is certain enough to name it.
  bool misfits = false;        // No story explains its latest replies.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.as_of, self.bias_ns, self.bias_ns2, self.noise_ns2, self.mode_ac_late,
                    self.echoes, self.reflectors, self.shift, self.is_tested, self.is_excluded,
                    self.is_faulty, self.misfits);
  }
};

}  // namespace wam::engine
