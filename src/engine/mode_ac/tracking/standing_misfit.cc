#include "engine/mode_ac/tracking/standing_misfit.h"

#include <Eigen/LU>
#include <algorithm>
#include <cmath>

#include "engine/estimation/track_filter.h"
#include "engine/mode_ac/tracking/detection.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// journal/bugs/wrong-mode-ac-codes.md has the trade-off for these. A station's stated lasting error
// is cautious, and much of it only moves the fix. Either share of that variance may be left.
constexpr std::array kLastingShares{0.03, 0.3};
constexpr double kTellingOdds = 30;

constexpr float kMostFixes = 30;

using PerStation = Eigen::Matrix<double, kMostHearings, 1>;  // Rows past the last have no weight.
using Slopes = Eigen::Matrix<double, kMostHearings, 4>;      // By east, north, up and send time.

// Weighted least squares in the place and the send time.
class Refit {
 public:
  Refit(const Slopes& slopes, const PerStation& weights) : slopes_(&slopes), weights_(&weights) {
    constexpr double kHeightSigmaM = 100;
    Eigen::Matrix4d information = slopes.transpose().lazyProduct(weights.asDiagonal() * slopes);
    information(2, 2) += 1 / square(kHeightSigmaM);
    covariance_ = information.inverse();
  }

  // What no other place and send time would explain.
  [[nodiscard]] PerStation rest_of(const PerStation& late_m) const {
    return late_m -
           *slopes_ * (covariance_ * (slopes_->transpose() * weights_->cwiseProduct(late_m)));
  }
  // Of the density of the arrivals where they fit exactly, but for a constant factor.
  [[nodiscard]] double peak() const {
    return std::sqrt(covariance_.determinant() *
                     (weights_->array() > 0).select(weights_->array(), 1.0).prod());
  }

 private:
  const Slopes* slopes_;
  const PerStation* weights_;
  Eigen::Matrix4d covariance_;
};

// The likelihood of a pair over that of one aircraft. A station is early by half the difference of
// the two ways to it, which depends on the pair's bearing and on which of them the radar asks
// first.
double pair_ratio(const Refit& refit, const Slopes& slopes, const PerStation& weights,
                  const PerStation& rest_m) {
  constexpr double kHalfApartM = 25;
  constexpr double kHalfApartM2 = 10 * 10;
  // Of each eighth of a half circle, and then on to three quarters of a circle.
  constexpr std::array kSines{0.0,   0.383, 0.707, 0.924,  1.0,    0.924,
                              0.707, 0.383, 0.0,   -0.383, -0.707, -0.924};
  constexpr std::size_t kBearings = 8;
  constexpr std::array kLeads{-0.5, 0.0, 0.5};

  double sum = 0;
  for (std::size_t i = 0; i < kBearings; ++i) {
    const PerStation along = slopes.col(0) * kSines[i] + slopes.col(1) * kSines[i + kBearings / 2];
    for (const double lead : kLeads) {
      const PerStation pattern = -(along.array() + lead).abs();
      const PerStation weighted = weights.cwiseProduct(pattern);
      const double pull = weighted.dot(rest_m) + kHalfApartM / kHalfApartM2;
      const double weight = weighted.dot(refit.rest_of(pattern)) + 1 / kHalfApartM2;
      const double gain = square(pull) / weight - square(kHalfApartM) / kHalfApartM2;
      sum += maths::exp(std::min(gain / 2, 100.0)) / std::sqrt(weight * kHalfApartM2);
    }
  }
  return sum / (kBearings * kLeads.size());
}

}  // namespace

StandingMisfit::Mean& StandingMisfit::mean_of(StationId station) {
  auto* mean = std::ranges::find(means_, station, &Mean::station);
  if (mean == means_.end()) {
    mean = &(means_.back() = {station});
  }
  std::rotate(means_.begin(), mean, std::next(mean));
  return means_.front();
}

bool StandingMisfit::on_fix(const Group& group, NetworkTime epoch, const Fix& fix,
                            const Context& context) {
  const Group used = those_used(group, fix);
  if (used.size() <= kFewestArrivals) {
    return false;
  }
  const Ecef& place = fix.position_ecef_m;
  const Eigen::Matrix3d axes = rough_axes(place);
  const Timings timings = timings_of(used, epoch, Prior{place}, context);
  Slopes slopes = Slopes::Zero();
  PerStation late_m = PerStation::Zero();
  PerStation weights = PerStation::Zero();
  PerStation lasting = PerStation::Ones();  // As a share of the variance.
  for (Eigen::Index row = 0; const Timing& timing : timings) {
    const Cue cue = cue_of(timing, place, fix.height.value_m, axes);
    slopes.row(row) << cue.direction.transpose(), 1;
    late_m[row] = cue.sent_m;
    weights[row] = 1 / cue.variance_m2;
    lasting[row++] = timing.lasting_ns2.value_or(0) / timing.variance_ns2;
  }
  late_m = Refit(slopes, weights).rest_of(late_m);
  PerStation noise = PerStation::Zero();  // Likewise, what is left of it in the mean.
  for (Eigen::Index row = 0; const Leftover& heard : used) {
    Mean& mean = mean_of(context.sites()[heard.station].id);
    mean.fixes = std::min(mean.fixes + 1, kMostFixes);
    mean.residual_m += (static_cast<float>(late_m[row]) - mean.residual_m) / mean.fixes;
    late_m[row] = mean.residual_m;
    noise[row] = (1 - lasting[row]) / mean.fixes;
    const auto lasting_m2 = static_cast<float>(lasting[row] / weights[row]);
    mean.lasting_m2 += (lasting_m2 - mean.lasting_m2) / mean.fixes;
    lasting[row] = std::max(lasting[row], mean.lasting_m2 * weights[row]);
    ++row;
  }

  double of_one = 0;
  double of_two = 0;
  for (const double share : kLastingShares) {
    const PerStation of_means = weights.cwiseQuotient(share * lasting + noise);
    const Refit refit(slopes, of_means);
    const PerStation rest_m = refit.rest_of(late_m);
    const double chi_square = of_means.cwiseProduct(late_m).dot(rest_m);
    const double fit = maths::exp(-std::min(chi_square / 2, 100.0));
    of_one += refit.peak() * fit;
    // A pair can do no better than fit exactly.
    if (fit * kTellingOdds < 1) {
      of_two += refit.peak() * fit * pair_ratio(refit, slopes, of_means, rest_m);
    } else if (share == kLastingShares.front()) {
      return false;  // Larger errors fit better still.
    }
  }
  return of_two > kTellingOdds * of_one;
}

}  // namespace wam::engine
