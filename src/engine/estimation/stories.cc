#include "engine/estimation/stories.h"

#include <Eigen/LU>

#include "engine/calibration/fit/arithmetic.h"

namespace wam::engine {
namespace {

using Eigen::Matrix2d;
using maths::square;

// No report is made with more noise than this.
constexpr double kMostNoiseM = 50;
// A fix that is coarser than this counts for little in any position that is reported.
constexpr double kCoarseM = 150;
// An ellipse leaves a circle about as often as its major axis would with this share of the minor's
// variance added.
constexpr double kMinorShare = 0.6;

// The normal distribution's upper tail, to within 0.00015 (Bowling and others, 2009).
constexpr int kStepsInASigma = 64;
constexpr int kTailSteps = 2 * static_cast<int>(Stories::kNoTailSigmas) * kStepsInASigma;
const auto kTails = []() noexcept {
  std::array<float, kTailSteps + 2> tails{};
  for (int step = 0; step < kTailSteps; ++step) {
    const double x = static_cast<double>(step) / kStepsInASigma - Stories::kNoTailSigmas;
    tails[step] = static_cast<float>(1 / (1 + maths::exp(x * (1.5976 + 0.070566 * x * x))));
  }
  return tails;
}();

double tail(double sigmas) {
  const double steps = std::min<double>(
      kTailSteps, std::max(0.0, (sigmas + Stories::kNoTailSigmas) * kStepsInASigma));
  const auto step = static_cast<int>(steps);
  return kTails[step] + (steps - step) * (kTails[step + 1] - kTails[step]);
}

}  // namespace

inline double Stories::chance_of_miss(double mean_m, double variance_m2) {
  if (cannot_miss(mean_m, variance_m2)) {
    return 0;
  }
  const double per_sigma = 1 / std::sqrt(variance_m2);
  return tail((kPromisedM - mean_m) * per_sigma) + tail((kPromisedM + mean_m) * per_sigma);
}

Stories::Stories(const Matrix2d& fix_m2, double noise_m, double height_noise_m)
    : counts_((Matrix2d::Identity() + fix_m2 / square(kCoarseM)).inverse()),
      noise_m2_(square(std::min(noise_m, kMostNoiseM))),
      height_noise_m2_(square(std::min(height_noise_m, kMostNoiseM))),
      usual_risk_(chance_of_miss(0, noise_m2_)) {}

void Stories::add(const Fault& fault, double chance, double evidence, double allowed,
                  const FixError& error) {
  if (evidence > log_unit_) {
    const double scale = maths::exp(log_unit_ - evidence);
    log_unit_ = evidence;
    one_ *= scale;
    odds_ *= scale;
    for (Sum& sum : sums_) {
      sum.gained *= scale;
    }
  }
  // Several faults may be true at once. They compete for what the residuals add to their odds,
  // and one that explains those takes nothing else from the rest.
  const double ratio = quick_exp(std::max(evidence - (evidence > 0 ? log_unit_ : 0), -100.0));
  const double kept = evidence > 0 ? chance : chance * ratio;
  const double gained = evidence > 0 ? chance * std::max(ratio - one_, 0.0) : 0;
  odds_ += gained;
  const auto add_to = [&](Sum& sum, double mean_m, double spread_m2, double noise_m2,
                          double usual) {
    const double share =
        std::max(chance_of_miss(mean_m, spread_m2 + noise_m2) - usual, 0.0) / allowed;
    sum.kept += kept * share;
    sum.gained += gained * share;
    sum.largest *= 1 - gained / odds_;
    if (const double part = (kept + gained / odds_) * share; part > sum.largest) {
      sum.largest = part;
      sum.chief = {fault, std::max(std::sqrt(square(mean_m) + spread_m2), kPromisedM)};
    }
  };
  const auto& [mean_m, spread_m2] = error;
  const Matrix2d aside_m2 = counts_ * spread_m2.topLeftCorner<2, 2>() * counts_;
  const double level_m = (counts_ * mean_m.head<2>()).norm();
  const double level_m2 =
      kMinorShare * aside_m2.trace() + (1 - kMinorShare) * square(major_sigma_m(aside_m2));
  add_to(sums_[kPlace], level_m, level_m2, noise_m2_, usual_risk_);
  if (fault.kind == FaultKind::kAltitude) {  // The timing and the map are then right.
    return;
  }
  // The promise of a report with a height is in three dimensions, and one fault moves all three.
  // What the place misses by itself is no fault of the height.
  const double aside = chance_of_miss(level_m, level_m2 + noise_m2_);
  add_to(sums_[kTimedHeight], maths::hypot(level_m, mean_m[2]), level_m2 + spread_m2(2, 2),
         height_noise_m2_, aside);
  add_to(sums_[kMap], maths::hypot(level_m, mean_m[3]), level_m2 + spread_m2(3, 3),
         square(kAltimeterSigmaM), aside);
}

}  // namespace wam::engine
