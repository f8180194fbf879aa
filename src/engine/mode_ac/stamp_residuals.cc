#include "engine/mode_ac/stamp_residuals.h"

#include <Eigen/Geometry>
#include <Eigen/LU>
#include <algorithm>
#include <bit>

#include "engine/estimation/track_filter.h"
#include "engine/mode_ac/tracking/detection.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Of a height that an altitude gives, and of any other.
constexpr double kKnownHeightM = 100;
constexpr double kAnyHeightM = 3000;

Eigen::Matrix3d height_information(bool has_altitude) {
  return Eigen::Vector3d(0, 0, 1 / maths::square(has_altitude ? kKnownHeightM : kAnyHeightM))
      .asDiagonal();
}

int spare_of(StationMask used, int known) {
  return std::popcount(used) + known - static_cast<int>(kFewestArrivals);
}

}  // namespace

StampResiduals::StampResiduals(const Plot& plot, const std::optional<Forecast>& sender,
                               const Context& context)
    : place_(plot.position()),
      used_((StationMask{1} << plot.hearings.size()) - 1),
      spare_(spare_of(used_, sender ? 3 : static_cast<int>(plot.may_be_altitude))) {
  const Timings timings =
      timings_of(group_of(plot, context), context.to_network(plot.time), Prior{place_}, context);
  if (sender) {
    fit(timings, sender->covariance_m2.inverse(), rough_axes(place_) * (sender->position - place_));
  } else if (const auto coded =
                 plot.may_be_altitude ? height_of(plot.code, place_, context) : std::nullopt) {
    fit(timings, height_information(true), {0, 0, coded->value_m - vertical_at(place_).height_m});
  } else {
    fit(timings, height_information(false));
  }
}

StampResiduals::StampResiduals(const Timings& timings, const Fix& fix)
    : place_(fix.position_ecef_m),
      used_(fix.used),
      spare_(spare_of(used_, static_cast<int>(!fix.height_is_own))) {
  fit(timings, height_information(!fix.height_is_own));
}

void StampResiduals::fit(const Timings& timings, const Eigen::Matrix3d& known,
                         const Eigen::Vector3d& known_m) {
  const double height_m = vertical_at(place_).height_m;
  const Eigen::Matrix3d axes = rough_axes(place_);
  StampEvidence::Column weights = StampEvidence::Column::Zero();
  StampEvidence::Column sent_m = weights;
  for (StationMask left = used_; left != 0; left &= left - 1) {
    const int row = std::countr_zero(left);
    const Cue cue = cue_of(timings[row], place_, height_m, axes);
    rows_.row(row) = cue.direction.homogeneous();
    weights[row] = 1 / cue.variance_m2;
    sent_m[row] = cue.sent_m;
  }
  const decltype(rows_) slopes = weights.asDiagonal() * rows_;
  Eigen::Matrix4d information = rows_.transpose().lazyProduct(slopes);
  Eigen::Vector4d gradient = slopes.transpose().lazyProduct(sent_m);
  information.topLeftCorner<3, 3>() += known;
  gradient.head<3>() += known * known_m;
  const decltype(rows_) gains = slopes.lazyProduct(information.inverse().eval());
  evidence_.pull = weights.cwiseProduct(sent_m) - gains.lazyProduct(gradient);
  evidence_.visible = -gains.lazyProduct(slopes.transpose());
  evidence_.visible.diagonal() += weights;
}

void StampEvidence::allow_for(Eigen::Index station, double sigma_m) {
  const Column shared = visible.col(station);
  const Column gain = shared / (shared[station] + 1 / maths::square(sigma_m));
  pull -= gain * double{pull[station]};
  visible -= gain * shared.transpose();
}

StampEvidence::Test StampEvidence::test(StationMask late) const {
  double weight = 0;
  double sum = 0;
  for (; late != 0; late &= late - 1) {
    const int row = std::countr_zero(late);
    sum += pull[row];
    weight += visible(row, row);
    for (StationMask others = late & (late - 1); others != 0; others &= others - 1) {
      weight += 2 * visible(std::countr_zero(others), row);
    }
  }
  return Test::of(sum, weight);
}

}  // namespace wam::engine
