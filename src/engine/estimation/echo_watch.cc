#include "engine/estimation/echo_watch.h"

#include <Eigen/LU>
#include <algorithm>

#include "engine/estimation/linear_fix.h"
#include "engine/estimation/track_filter.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// With the noise of a fix, a shift of this much may break the promise.
constexpr double kHarmfulM = 100;
// A course is good to these, at one standard deviation, and for so long.
constexpr double kCourseM = 15;
constexpr double kManoeuvreMPerS2 = 7;
constexpr Duration kCourseLasts = 6s;
// The log of the likelihood ratio that shows an echo, or rules it out.
constexpr double kDecisive = 10;
// An echo is a step, so the fixes after it keep their old velocity.
constexpr Duration kStaysFor = 1s;
constexpr double kUsualTurnMPerS2 = 3;
// By then an aircraft is on another path.
constexpr Duration kEchoLasts = 2min;

// The log of the likelihood ratio that a station is late by x is pull x - visible x^2 / 2.
struct Test {
  double pull = 0;
  double visible = 0;

  [[nodiscard]] double log_ratio(double late_m) const {
    return late_m * (pull - 0.5 * visible * late_m);
  }
  // With nothing visible, the pull is only what the solver left unsettled.
  [[nodiscard]] bool rules_out(double late_m) const {
    return log_ratio(late_m) < -kDecisive && visible * square(late_m) > kDecisive;
  }
  [[nodiscard]] double late_m() const { return pull / std::max(visible, 1e-12); }
  [[nodiscard]] Test operator+(const Test& other) const {
    return {pull + other.pull, visible + other.visible};
  }
};

Test by_residuals(const Residuals& used, Eigen::Index row) {
  const Eigen::Vector4d slope = used.slope.row(row);
  return {used.pull[row], used.weight[row] - slope.dot(used.covariance_m2 * slope)};
}

// Of a fix from a course, east and north.
struct Leap {
  Eigen::Vector2d off_m = Eigen::Vector2d::Zero();
  Eigen::Matrix2d weight = Eigen::Matrix2d::Zero();

  Leap(const Course& from, WallTime time, const Fix& fix) {
    if (time - from.time > kCourseLasts) {
      return;
    }
    const double seconds = to_seconds(time - from.time);
    off_m = rough_axes(fix.position_ecef_m).topRows<2>() *
            (fix.position_ecef_m - from.position_m.cast<double>() -
             seconds * from.velocity_m_per_s.cast<double>());
    const double flight_m2 = square(kCourseM) + square(seconds) * from.velocity_variance +
                             square(0.5 * kManoeuvreMPerS2 * square(seconds));
    weight = (2 * fix.covariance_m2 + flight_m2 * Eigen::Matrix2d::Identity()).inverse();
  }

  [[nodiscard]] Test test(const Eigen::Vector2d& gain) const {
    return {gain.dot(weight * off_m), gain.dot(weight * gain)};
  }
  [[nodiscard]] double chi_square() const { return off_m.dot(weight * off_m); }
};

// The row that explains the leap best, and by how much it is late. Empty if none explains it.
std::optional<std::pair<Eigen::Index, double>> cause_of(const Leap& leap, const LinearFix& linear) {
  std::optional<std::pair<Eigen::Index, double>> cause;
  double best = std::max(0.5 * leap.chi_square() - kDecisive, kDecisive);
  for (Eigen::Index row = 0; row < linear.gain.rows(); ++row) {
    const Test test = by_residuals(linear.used, row) + leap.test(linear.gain.row(row).head<2>());
    if (const double log_ratio = test.log_ratio(test.late_m()); log_ratio > best) {
      best = log_ratio;
      cause = {row, test.late_m()};
    }
  }
  return cause;
}

Course shifted(Course course, WallTime time, const Fix& fix) {
  course.velocity_variance +=
      static_cast<float>(square(kUsualTurnMPerS2 * to_seconds(time - course.time)));
  course.time = time;
  course.position_m = fix.position_ecef_m.cast<float>();
  return course;
}

// Most echoes pass at once. A course from after the leap has the echo in it.
bool has_ended(double late_m, bool course_is_older, const Test& by_course) {
  return course_is_older ? by_course.log_ratio(late_m) < 0
                         : by_course.log_ratio(-late_m) > kDecisive / 2;
}

}  // namespace

void EchoWatch::on_fix(const Fix& fix, std::span<const Timing> timings, const Course& course) {
  const WallTime time = course.time;
  const Leap leap(before_, time, fix);
  const bool has_leapt = leap.off_m.norm() > kHarmfulM && leap.chi_square() > 2 * kDecisive;
  if (echo_ && time - echo_->shifted.time > (echo_->has_stayed ? kEchoLasts : kCourseLasts)) {
    echo_.reset();
  }
  in_doubt_ = false;
  if (has_leapt || echo_) {
    const LinearFix linear(fix, timings, false, 0);
    if (const auto cause = has_leapt && !echo_ ? cause_of(leap, linear) : std::nullopt;
        cause && cause->second > 0) {
      echo_ = {timings[cause->first].station_ecef_m.cast<float>(),
               static_cast<float>(cause->second), shifted(before_, time, fix)};
    }
    const auto own = std::ranges::find_if(timings, [&](const Timing& each) {
      return echo_ && (each.station_ecef_m.cast<float>() - echo_->station_ecef_m).norm() <= 1;
    });
    if (echo_ && own != timings.end()) {
      const Eigen::Index row = own - timings.begin();
      const Eigen::Vector2d gain = linear.gain.row(row).head<2>();
      echo_->has_stayed = time - echo_->shifted.time > kStaysFor;
      if (Leap(echo_->shifted, time, fix).chi_square() > kDecisive) {
        echo_.reset();
        before_ = course;
      } else if (has_ended(echo_->late_m, before_.time < echo_->shifted.time, leap.test(gain)) ||
                 by_residuals(linear.used, row).rules_out(echo_->late_m)) {
        echo_.reset();
      }
      in_doubt_ = echo_ && gain.norm() * echo_->late_m > kHarmfulM;
    }
  }
  if (!has_leapt && !fix.doubt()) {
    before_ = course;
  }
}

}  // namespace wam::engine
