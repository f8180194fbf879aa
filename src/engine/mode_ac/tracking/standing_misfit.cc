#include "engine/mode_ac/tracking/standing_misfit.h"

#include <Eigen/LU>
#include <algorithm>
#include <cmath>

#include "engine/estimation/track_filter.h"
#include "engine/mode_ac/tracking/detection.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Most of a station's lasting error moves the fix, and only this share of its variance shows in the
// residuals. journal/bugs/wrong-mode-ac-codes.md has the trade-off for both.
constexpr double kLastingShare = 0.3;
constexpr double kTellingSigmas = 4;

constexpr float kMostFixes = 30;

struct Residual {
  Eigen::Vector4d slope;  // By east, north, up and send time.
  double value_m = 0;
  double variance_m2 = 0;
};
using Residuals = boost::container::static_vector<Residual, kMostHearings>;

// Takes off what another place and send time would explain, and returns the chi-square of the rest.
double refit(Residuals& residuals) {
  constexpr double kHeightSigmaM = 100;

  Eigen::Matrix4d information = Eigen::Matrix4d::Zero();
  information(2, 2) = 1 / maths::square(kHeightSigmaM);
  Eigen::Vector4d gradient = Eigen::Vector4d::Zero();
  for (const Residual& one : residuals) {
    const Eigen::Vector4d weighted = one.slope * (1 / one.variance_m2);
    information += weighted * one.slope.transpose();
    gradient += weighted * one.value_m;
  }
  const Eigen::Vector4d step_m = information.inverse() * gradient;
  double chi_square = maths::square(step_m[2] / kHeightSigmaM);
  for (Residual& one : residuals) {
    one.value_m -= one.slope.dot(step_m);
    chi_square += maths::square(one.value_m) / one.variance_m2;
  }
  return chi_square;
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
  Residuals residuals;
  for (const Timing& timing : timings) {
    const Cue cue = cue_of(timing, place, fix.height.value_m, axes);
    residuals.push_back(
        {(Eigen::Vector4d() << cue.direction, 1).finished(), cue.sent_m, cue.variance_m2});
  }
  refit(residuals);
  for (std::size_t i = 0; i < used.size(); ++i) {
    Residual& residual = residuals[i];
    Mean& mean = mean_of(context.sites()[used[i].station].id);
    mean.fixes = std::min(mean.fixes + 1, kMostFixes);
    mean.residual_m += (static_cast<float>(residual.value_m) - mean.residual_m) / mean.fixes;
    const double lasting = timings[i].lasting_ns2.value_or(0) / timings[i].variance_ns2;
    residual.value_m = mean.residual_m;
    residual.variance_m2 *= kLastingShare * lasting + (1 - lasting) / mean.fixes;
  }
  const auto spare = static_cast<double>(used.size() - kFewestArrivals);
  return refit(residuals) > spare + kTellingSigmas * std::sqrt(2 * spare);
}

}  // namespace wam::engine
