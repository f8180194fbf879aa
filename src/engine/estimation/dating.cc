#include "engine/estimation/dating.h"

#include <cmath>

#include "engine/estimation/describe.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr double kPromisedM = 150;
// For a track too young to have a velocity: an airliner's cruise, and its climb.
constexpr double kAnySpeedMPerS = 250;
constexpr double kAnyClimbMPerS = 15;

Eigen::Matrix2d covariance_of(const Accuracy& accuracy) {
  const auto [east, north] = maths::sincos(accuracy.bearing_deg * maths::kRadiansPerDegree);
  const Eigen::Vector2d major_m = 0.01 * accuracy.major_cm * Eigen::Vector2d{east, north};
  const Eigen::Vector2d minor_m = 0.01 * accuracy.minor_cm * Eigen::Vector2d{north, -east};
  return major_m * major_m.transpose() + minor_m * minor_m.transpose();
}

// How far an aircraft flies in some time.
struct Way {
  Eigen::Matrix2d level_m2;
  double climb_m = 0;
};

Way way_in(Duration time, const std::optional<Velocity>& velocity) {
  const double seconds = to_seconds(time);
  Way way{square(kAnySpeedMPerS * seconds) * Eigen::Matrix2d::Identity(), kAnyClimbMPerS * seconds};
  if (velocity) {
    const Eigen::Vector2d level_m =
        0.01 * seconds *
        Eigen::Vector2i{velocity->east_cm_per_s, velocity->north_cm_per_s}.cast<double>();
    way.level_m2 = level_m * level_m.transpose();
    way.climb_m = velocity->up_cm_per_s ? 0.01 * seconds * *velocity->up_cm_per_s : way.climb_m;
  }
  return way;
}

}  // namespace

// The whole of the way counts as two standard deviations, so that the 95% bounds hold either end.
Accuracy accuracy_if_misdated(Duration doubt, const Report& report) {
  const Way way = way_in(doubt, report.velocity);
  Accuracy accuracy = ellipse_of(covariance_of(report.accuracy) + way.level_m2 / 4);
  if (const std::optional<std::uint32_t> height_cm = report.accuracy.height_cm) {
    accuracy.height_cm = std::lround(100 * maths::hypot(0.01 * *height_cm, way.climb_m / 2));
  }
  return accuracy;
}

bool allow_for_dating(Duration doubt, Report& report) {
  if (doubt <= 0s) {
    return true;
  }
  const Way way = way_in(doubt, report.velocity);
  const double farthest_m = major_sigma_m(way.level_m2) + 0.02 * report.accuracy.major_cm;
  if (farthest_m > kPromisedM) {
    return false;
  }
  const double height_sigma_m = 0.01 * report.accuracy.height_cm.value_or(0);
  report.accuracy = accuracy_if_misdated(doubt, report);
  if (!report.height_dm ||
      maths::hypot(farthest_m, std::abs(way.climb_m) + 2 * height_sigma_m) > kPromisedM) {
    drop_height(report);
  }
  return true;
}

bool allow_for_dating(const Context& context, Report& report) {
  const std::optional<StationIndex> station =
      report.stations.empty() ? std::nullopt : context.sites().index_of(report.stations.front());
  report.time_unchecked = station && context.clocks().is_utc_unchecked(*station);
  return !station || allow_for_dating(context.clocks().utc_doubt(*station), report);
}

}  // namespace wam::engine
