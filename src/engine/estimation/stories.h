// The chance that one fix breaks the promise, summed over the stories of what may be wrong.
#pragma once

#include <Eigen/Core>
#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <optional>

#include "engine/calibration/fit/doubts.h"
#include "engine/solving/solver.h"
#include "geo/maths.h"

namespace wam::engine {

// The promise is of the 95th percentile. That is for a glitch, which spoils one report, and a
// lasting fault spoils many in a row.
constexpr double kWorstGlitchRisk = 0.05;
constexpr double kWorstRisk = 0.01;
// Well under the prior of a wrong survey, so that an untested site gets no benefit of the doubt.
constexpr double kWorstUntestedRisk = 0.0002;

// At most 0.06 under the logarithm: a number's bits give the chord between two powers of two.
[[nodiscard]] inline double log_from_below(double x) {
  return static_cast<double>(std::bit_cast<std::int64_t>(x) - std::bit_cast<std::int64_t>(1.0)) *
         (std::numbers::ln2 * 0x1p-52);
}

// How far a fix is off in one story: east, north, in its timed height, and in the map's.
struct FixError {
  Eigen::Vector4d mean_m;
  Eigen::Matrix4d spread_m2;
};

// Sums the risks of all stories, each weighed by its chance given the residuals.
class Stories {
 public:
  enum Quantity : std::uint8_t { kPlace, kTimedHeight, kMap, kQuantities };

  static constexpr double kPromisedM = 150;
  static constexpr double kNoTailSigmas = 5;

  Stories(const Eigen::Matrix2d& fix_m2, double noise_m, double height_noise_m);

  // Such a story changes nothing, unless the residuals tell for it.
  [[nodiscard]] bool is_harmless(const FixError& error) const {
    const auto& [mean_m, spread_m2] = error;
    return cannot_miss(
        std::sqrt(mean_m.head<2>().squaredNorm() + mean_m.tail<2>().cwiseAbs2().maxCoeff()),
        spread_m2(0, 0) + spread_m2(1, 1) +
            std::max({noise_m2_, spread_m2(2, 2) + height_noise_m2_,
                      spread_m2(3, 3) + maths::square(kAltimeterSigmaM)}));
  }

  // `evidence` is the log of the residuals' likelihood ratio.
  void add(const Fault& fault, double chance, double evidence, double allowed,
           const FixError& error);

  [[nodiscard]] std::optional<Doubt> doubt_of(Quantity quantity) const {
    const Sum& sum = sums_.at(quantity);
    return sum.kept + sum.gained / odds_ > 1 ? std::optional(sum.chief) : std::nullopt;
  }
  [[nodiscard]] double doubt_m2(Quantity quantity) const {
    return maths::square(doubt_of(quantity).value_or(Doubt{}).off_m);
  }

 private:
  static bool cannot_miss(double mean_m, double variance_m2) {
    const double room_m = kPromisedM - std::abs(mean_m);
    return room_m > 0 && maths::square(room_m) > maths::square(kNoTailSigmas) * variance_m2;
  }

  static double chance_of_miss(double mean_m, double variance_m2);

  // As shares of the risk that is allowed.
  struct Sum {
    double kept = 0;
    double gained = 0;
    double largest = 0;
    Doubt chief;
  };

  Eigen::Matrix2d counts_;  // How much of the fix's error a track that can be reported takes on.
  double noise_m2_;
  double height_noise_m2_;
  double usual_risk_;
  double log_unit_ = 0;  // Gained odds are in this unit, so that none overflows.
  double one_ = 1;
  double odds_ = 1;
  std::array<Sum, kQuantities> sums_;
};

}  // namespace wam::engine
