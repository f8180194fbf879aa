#include "engine/estimation/echo_watch.h"

#include <Eigen/LU>
#include <algorithm>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "engine/calibration/sites.h"
#include "engine/estimation/linear_fix.h"
#include "engine/estimation/track_filter.h"
#include "engine/solving/limits.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// With the noise of a fix, a shift of this much may break the promise.
constexpr double kHarmfulM = 100;
// The gate allows for a fainter echo anyway.
constexpr double kFaintM = 40;
constexpr double kLongestEchoM = 5000;
// A course is good to these, at one standard deviation, and for so long.
constexpr double kCourseM = 10;
constexpr double kManoeuvreMPerS2 = 7;
constexpr double kClimbMPerS = 15;
constexpr Duration kCourseLasts = 6s;
// The log of the likelihood ratio that shows an echo, or rules it out.
constexpr double kDecisive = 10;
// An echo is a step, so the replies after it keep their old velocity.
constexpr Duration kStaysFor = 1s;
constexpr double kUsualTurnMPerS2 = 3;
// Once it has stayed, one reply may deny it by a glitch of its own.
constexpr std::uint8_t kDenials = 8;
// So long after a reply last showed it, an aircraft is on another path.
constexpr Duration kEchoLasts = 5min;

// After a longer silence, a turn can hide a step. The velocities on both sides of it tell more, if
// they are no farther apart than the second of these. The later one takes the third to measure.
constexpr Duration kShortestGap = 3s;
constexpr Duration kLongestBridge = 18s;
constexpr Duration kVelocityTakes = 2s;
constexpr double kChangeOfTurnMPerS2 = 2;

Ecef place_at(const Course& course, WallTime time) {
  return course.position_m.cast<double>() +
         to_seconds(time - course.time) * course.velocity_m_per_s.cast<double>();
}

// How far from its course an aircraft may have got, on each level axis and in height.
std::pair<double, double> leeway_m2(const Bearings& from, double seconds) {
  return {square(kCourseM) + square(seconds) * from.course.velocity_variance +
              square(0.5 * kManoeuvreMPerS2 * square(seconds)),
          from.height_m2 + square(kClimbMPerS * seconds)};
}

// A Trial finds the place that suits both the arrivals and the course best. So it passes if the
// place of their fix already does, as for nine replies in ten. The margin is for its being linear.
bool keeps_to(const Bearings& from, WallTime time, const Fix& fix) {
  constexpr double kMargin = 0.8;
  const auto [level_m2, height_m2] = leeway_m2(from, to_seconds(time - from.course.time));
  const Ecef& place = fix.position_ecef_m;
  const Eigen::Vector3d off_m = place - place_at(from.course, time);
  const double above_m2 = square(off_m.dot(place)) / place.squaredNorm();
  return fix.left_out == 0 &&
         fix.chi_square + (off_m.squaredNorm() - above_m2) / level_m2 + above_m2 / height_m2 <
             kMargin * chi_square_limit(std::popcount(fix.used) - 1);
}

// The arrivals of one reply, against those that a course predicts. All is linear about that.
class Trial {
 public:
  Trial(const Bearings& from, WallTime time, std::span<const Timing> timings)
      : from_(from), time_(time), seconds_(to_seconds(time - from.course.time)) {
    place_ = place_at(from.course, time);
    axes_ = rough_axes(place_);
    const Rays rays = rays_to(place_, vertical_at(place_).height_m, 0, timings);
    const Eigen::Index count = std::ssize(timings);
    ByStation<4> rows(count, 4);
    ByStation<1> late_m(count);
    weight_.resize(count);
    for (Eigen::Index i = 0; i < count; ++i) {
      rows.row(i) = rays[i].row;
      late_m[i] = rays[i].late_m;
      weight_[i] = rays[i].weight;
    }
    late_m.array() -= late_m.mean();
    slope_ = weight_.asDiagonal() * rows;
    const auto [flight_m2, height_m2] = leeway_m2(from, seconds_);
    Eigen::Matrix4d information = rows.transpose().lazyProduct(slope_);
    information.topLeftCorner<2, 2>() +=
        (from.level_m2.cast<double>() + flight_m2 * Eigen::Matrix2d::Identity()).inverse();
    information(2, 2) += 1 / height_m2;
    covariance_m2_ = information.inverse();
    step_m_ = covariance_m2_ * slope_.transpose().lazyProduct(late_m);
    pull_ = weight_.cwiseProduct(late_m) - slope_.lazyProduct(step_m_);
    chi_square_ = pull_.dot(late_m);
  }

  // By how much that row is late, if it is the only one.
  [[nodiscard]] double late_m(Eigen::Index row) const { return pull_[row] / visible(row); }
  [[nodiscard]] double log_ratio(Eigen::Index row, double late_m) const {
    return late_m * (pull_[row] - 0.5 * visible(row) * late_m);
  }
  [[nodiscard]] bool fits(Eigen::Index row, double late_m) const {
    return chi_square_ - 2 * log_ratio(row, late_m) <
           chi_square_limit(static_cast<int>(pull_.size()) - 1);
  }

  // The old course, from where the aircraft is if that row is late.
  [[nodiscard]] Bearings onset(Eigen::Index row) const {
    const Eigen::Vector4d step_m =
        step_m_ - covariance_m2_ * slope_.row(row).transpose() * late_m(row);
    Bearings onset = from_;
    onset.course.time = time_;
    onset.course.position_m = (place_ + axes_.transpose() * step_m.head<3>()).cast<float>();
    onset.course.velocity_variance += static_cast<float>(square(kUsualTurnMPerS2 * seconds_));
    onset.height_m2 += static_cast<float>(square(kClimbMPerS * seconds_));
    return onset;
  }

 private:
  [[nodiscard]] double visible(Eigen::Index row) const {
    const Eigen::Vector4d slope = slope_.row(row);
    return std::max(weight_[row] - slope.dot(covariance_m2_ * slope), 1e-12);
  }

  const Bearings& from_;
  WallTime time_;
  double seconds_;
  Ecef place_;
  Eigen::Matrix3d axes_;
  ByStation<1> weight_;
  ByStation<4> slope_;
  ByStation<1> pull_;
  Eigen::Matrix4d covariance_m2_;
  Eigen::Vector4d step_m_;
  double chi_square_ = 0;
};

// Any receiver at its site has the same echo.
std::optional<Eigen::Index> row_of(const Eigen::Vector3f& station_ecef_m,
                                   std::span<const Timing> timings) {
  const auto own = std::ranges::find_if(timings, [&](const Timing& each) {
    return (each.station_ecef_m.cast<float>() - station_ecef_m).norm() < Sites::kSamePlaceM;
  });
  return own != timings.end() ? std::optional(own - timings.begin()) : std::nullopt;
}

bool fits(const std::optional<Fix>& fix) {
  return fix && fix->chi_square < chi_square_limit(fix->spare);
}

// Whether the first fits, and the second does so decisively worse.
bool beats(const std::optional<Fix>& one, const std::optional<Fix>& other) {
  return one && fits(one) && (!other || other->chi_square > one->chi_square + 2 * kDecisive);
}

double level_m(const Ecef& one, const Ecef& other) {
  return (rough_axes(one).topRows<2>() * (one - other)).norm();
}

// All that is known of an aircraft that has no course.
Bearings anywhere_near(const Fix& fix, WallTime time, Height height) {
  constexpr float kAnyM2 = 1e8;
  const Eigen::Vector3d up = rough_axes(fix.position_ecef_m).row(2);
  const Ecef place = fix.position_ecef_m + (height.value_m - fix.height.value_m) * up;
  return {{time, place.cast<float>()},
          kAnyM2 * Eigen::Matrix2f::Identity(),
          static_cast<float>(square(height.sigma_m))};
}

// Whether its residuals rule out, at each station, an echo that would have moved it by `off_m`.
bool rules_out_echoes(const Fix& fix, std::span<const Timing> timings,
                      const Eigen::Vector2d& off_m) {
  const LinearFix linear(fix, timings, false, 0);
  const Residuals& used = linear.used;
  for (Eigen::Index row = 0; row < std::ssize(timings); ++row) {
    const Eigen::Vector2d gain = linear.gain.row(row).head<2>();
    const double late_m = gain.dot(off_m) / std::max(gain.squaredNorm(), 1e-12);
    if (late_m * gain.norm() > kHarmfulM &&
        late_m * (used.pull[row] - 0.5 * used.visible[row] * late_m) > -kDecisive) {
      return false;
    }
  }
  return true;
}

// Where a steady acceleration leads from `before`, if it gives the velocity from `after` to `fix`.
Bearings bridged(Bearings before, const Course& after, const Fix& fix, WallTime time) {
  const double seconds = to_seconds(time - before.course.time);
  const double measured_s = to_seconds(time - after.time);
  const Eigen::Matrix<double, 2, 3> level = rough_axes(fix.position_ecef_m).topRows<2>();
  const Eigen::Vector3d velocity =
      (fix.position_ecef_m - after.position_m.cast<double>()) / measured_s;
  const Eigen::Vector3d change =
      level.transpose() * level * (velocity - before.course.velocity_m_per_s.cast<double>());
  const double lever_s = square(seconds) / (2 * seconds - measured_s);
  const double turn_m2 = square(kChangeOfTurnMPerS2 * square(seconds) / 8) +
                         square(seconds - lever_s) * before.course.velocity_variance;
  const Eigen::Matrix2d velocity_m2 = 2 * fix.covariance_m2 / square(measured_s);
  before.level_m2 +=
      (square(lever_s) * velocity_m2 + turn_m2 * Eigen::Matrix2d::Identity()).cast<float>();
  before.height_m2 += static_cast<float>(square(kClimbMPerS * seconds));
  before.course = {time, (place_at(before.course, time) + lever_s * change).cast<float>(),
                   before.course.velocity_m_per_s + change.cast<float>(),
                   static_cast<float>(velocity_m2.trace() + square(kUsualTurnMPerS2 * measured_s))};
  return before;
}

}  // namespace

bool EchoWatch::has_suspects(WallTime now) const {
  return std::ranges::any_of(suspects_, [&](const Suspect& each) { return now < each.until; });
}

Height EchoWatch::height_at(WallTime time) const {
  return {height_.value_m,
          maths::hypot(height_.sigma_m, kClimbMPerS * to_seconds(time - height_at_))};
}

std::optional<Fix> EchoWatch::solved(std::span<const Timing> timings, const Suspect* suspect,
                                     std::optional<Height> height) const {
  constexpr double kAny = 1e6;
  boost::container::static_vector<Timing, kMostArrivals> all(timings.begin(), timings.end());
  SolveOptions options{
      .height = height, .worst_sigma_m = kAny, .most_exclusions = 0, .worst_misfit = kAny};
  if (suspect != nullptr) {
    if (const auto row = row_of(suspect->station_ecef_m, timings)) {
      all[*row].time_ns -= suspect->late_m / kLightMetresPerNs;
    }
  }
  if (!before_.course.position_m.isZero()) {
    options.prior = Prior{before_.course.position_m.cast<double>()};
  }
  const auto result = solve({all.data(), all.size()}, options);
  const Fix* const fix = std::get_if<Fix>(&result);
  return fix != nullptr ? std::optional(*fix) : std::nullopt;
}

// Each station whose being late explains the arrivals about as well as anything does. An echo on a
// beacon's path makes it early instead. That shows in every aircraft, so the fit soon takes over.
void EchoWatch::suspect_any(const Bearings& from, WallTime time, std::span<const Timing> timings) {
  const Trial trial(from, time, timings);
  const auto log_ratio = [&](Eigen::Index row) { return trial.log_ratio(row, trial.late_m(row)); };
  double least = kDecisive;
  for (Eigen::Index row = 0; row < std::ssize(timings); ++row) {
    least = std::max(least, log_ratio(row) - kDecisive / 2);
  }
  for (Eigen::Index row = 0; row < std::ssize(timings); ++row) {
    if (const double late_m = trial.late_m(row);
        std::abs(late_m) > kFaintM && std::abs(late_m) < kLongestEchoM && log_ratio(row) > least &&
        trial.fits(row, late_m)) {
      suspects_.push_back({timings[row].station_ecef_m.cast<float>(), static_cast<float>(late_m),
                           trial.onset(row), time + kCourseLasts});
    }
  }
  height_ = {vertical_at(from.course.position_m.cast<double>()).height_m,
             std::sqrt(from.height_m2)};
  height_at_ = from.course.time;
}

void EchoWatch::try_again(Suspect& suspect, WallTime time, std::span<const Timing> timings) const {
  const std::optional<Eigen::Index> row = row_of(suspect.station_ecef_m, timings);
  if (!row) {
    return;
  }
  const std::optional<Fix> with = solved(timings, &suspect, height_at(time));
  const std::optional<Fix> without = solved(timings, nullptr, height_at(time));
  const bool shows = beats(with, without);
  // The altitude may be what is false.
  bool is_denied =
      beats(without, with) || (!fits(without) && timings.size() > kFewestArrivals &&
                               beats(solved(timings, nullptr, {}), solved(timings, &suspect, {})));
  const Duration age = time - suspect.onset.course.time;
  if (fits(without) && age < kCourseLasts) {
    // Most echoes pass at once, and a turn leaves that course.
    const Trial trial(suspect.onset, time, timings);
    is_denied =
        is_denied || trial.log_ratio(*row, suspect.late_m) < 0 || !trial.fits(*row, suspect.late_m);
  }
  if (fits(without) && before_.course.time > suspect.onset.course.time &&
      time - before_.course.time < kCourseLasts) {
    // A later course has the echo in it, so its end is a step back.
    is_denied =
        is_denied || Trial(before_, time, timings).log_ratio(*row, -suspect.late_m) > kDecisive / 2;
  }
  suspect.denials = is_denied ? suspect.denials + 1 : 0;
  if (suspect.denials >= (suspect.has_stayed ? kDenials : 1)) {
    suspect.until = {};
  } else if (!is_denied && age > kStaysFor && (shows || !suspect.has_stayed)) {
    suspect.has_stayed = true;
    suspect.until = suspect.late_m > 0 ? time + kEchoLasts : suspect.until;
  }
}

void EchoWatch::on_reply(WallTime time, std::span<const Timing> timings,
                         std::optional<Height> stated, std::uint32_t corrected, const Fix* own) {
  if (stated && !suspects_.empty() && suspects_.front().onset.had_altitude) {
    height_ = *stated;
    height_at_ = time;
  }
  // The fit sees no step. It may put the misfit down to another station, and so hide it.
  for (const Suspect& suspect : suspects_) {
    if (const auto row = row_of(suspect.station_ecef_m, timings)) {
      corrected &= ~(1U << *row);
    }
  }
  for (Suspect& suspect : suspects_) {
    if (time < suspect.until && (!suspect.has_stayed || corrected == 0)) {
      try_again(suspect, time, timings);
    }
  }
  if (!suspects_.empty() && !has_suspects(time)) {
    suspects_.clear();
    before_.course.time = {};  // Or a turn would pass for a step again.
  }
  const bool has_a_course = time - before_.course.time < kCourseLasts;
  has_stepped_ = has_a_course && (own == nullptr || !keeps_to(before_, time, *own)) &&
                 !Trial(before_, time, timings).fits(0, 0);
  if (has_stepped_ && suspects_.empty()) {
    suspect_any(before_, time, timings);
  }
  // With no course to go by, four stations cannot tell a false altitude from an echo.
  if ((has_stepped_ || !has_a_course) && suspects_.empty() && stated && before_.had_altitude &&
      timings.size() == kFewestArrivals) {
    if (const std::optional<Fix> fix = solved(timings, nullptr, stated); fix && !fits(fix)) {
      suspect_any(anywhere_near(*fix, time, *stated), time, timings);
    }
  }
}

void EchoWatch::bridge(const Fix& fix, std::span<const Timing> timings, WallTime time,
                       bool is_steady) {
  if (time - std::exchange(fixed_at_, time) > kShortestGap && !gap_) {
    gap_ = Gap{before_};
  }
  if (!gap_) {
    return;
  }
  const Course& old = gap_->before.course;
  const Ecef& place = fix.position_ecef_m;
  if (time - old.time > kLongestBridge || !suspects_.empty() || fix.spare > 1 ||
      rules_out_echoes(fix, timings,
                       rough_axes(place).topRows<2>() * (place - place_at(old, time)))) {
    gap_.reset();
  } else if (is_steady && !gap_->after) {
    gap_->after = Course{time, fix.position_ecef_m.cast<float>()};
  } else if (is_steady && time - gap_->after->time > kVelocityTakes) {
    suspect_any(bridged(gap_->before, *gap_->after, fix, time), time, timings);
    gap_.reset();
  }
}

void EchoWatch::on_fix(const Fix& fix, std::span<const Timing> timings, const Course& course,
                       bool is_steady) {
  bridge(fix, timings, course.time, is_steady);
  const auto spoils = [&](const Suspect& suspect) {
    if (course.time >= suspect.until) {
      return false;
    }
    const std::optional<Fix> right = solved(timings, &suspect, height_at(course.time));
    return !right ||
           level_m(right->position_ecef_m, course.position_m.cast<double>()) > kHarmfulM ||
           level_m(right->position_ecef_m, fix.position_ecef_m) > kHarmfulM;
  };
  in_doubt_ = gap_ || std::ranges::any_of(suspects_, spoils);
  if (is_steady && !has_stepped_ && !fix.doubt()) {
    before_ = {course, fix.covariance_m2.cast<float>(),
               static_cast<float>(square(fix.height.sigma_m)), !fix.height_is_own};
  }
}

}  // namespace wam::engine
