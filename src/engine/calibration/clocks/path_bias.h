// The fixed error of one path from a beacon to a station: surveys, standing multipath, refraction.
// Once it is learned, a station's clock stays where it is as its beacons come and go.
#pragma once

#include <cstdint>

namespace wam::engine {

struct PathBias {
  // Two surveys of a metre or two, and some standing multipath.
  static constexpr double kNewPathNs2 = 15 * 15;
  // More than this is outvoted at first, and is learned only once it has stayed the same for long.
  static constexpr double kGrossNs = 150;

  double ns = 0;
  // The recent mean and mean square of what it leaves unexplained.
  float rest_ns = 0;
  float misfit_ns2 = 0;
  std::uint8_t steady_rounds = 0;  // For which a gross rest has stayed the same.
  std::uint8_t conflict_rounds = 0;
  std::uint16_t rounds = 0;

  // What is learned, and what is not yet.
  [[nodiscard]] double total_ns() const { return ns + rest_ns; }
  // Whether it has stayed as far from the station's other paths as only a wrong place explains.
  [[nodiscard]] bool is_in_conflict() const;
  // Whether what is learned, or what is left, is gross, beyond what such noise explains.
  [[nodiscard]] bool is_gross(double noise_ns2) const;
  [[nodiscard]] double variance_ns2() const;
  // Once for each adjustment, with the station's clock less what this path says of it.
  // `cell_move_ns` is what has just been added to the residuals of all of its beacon's paths.
  void learn(double residual_ns, double cell_move_ns);
};

}  // namespace wam::engine
