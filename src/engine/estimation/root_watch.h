// Whether a track may be following the wrong one of two places that fit its arrival times, such as
// its mirror image in a line of stations. A track can choose between them only while they stay
// apart. Once they have met, it is in doubt until the timing rules the other out. A plain value
// that serial.h can encode.
#pragma once

#include <Eigen/Core>
#include <cstdint>
#include <tuple>

#include "engine/solving/solver.h"

namespace wam::engine {

class RootWatch {
 public:
  // `fix` is the track's, which had predicted it to within `expected_sigma_m`.
  void on_fix(const Fix& fix, double expected_sigma_m);

  [[nodiscard]] bool in_doubt() const { return proofs_wanted_ > 0; }
  // What to add to the track's covariance, east and north, so that its ellipse holds both places.
  [[nodiscard]] Eigen::Matrix2d doubt_m2() const;
  // Whether a height from timing alone may be that of an image in the plane of the stations, whose
  // highest is at `level_m`. A tilted plane puts it higher than a level one.
  [[nodiscard]] bool doubts(Height timed, double level_m) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.rival_m_, self.proofs_wanted_);
  }

 private:
  // One fix may owe its verdict to an echo.
  static constexpr std::uint8_t kProofs = 3;

  Eigen::Vector3f rival_m_ = Eigen::Vector3f::Zero();  // East, north and up, as lately seen.
  std::uint8_t proofs_wanted_ = kProofs;               // Fixes in a row that have no rival.
};

}  // namespace wam::engine
