#include "engine/estimation/course_watch.h"

#include <cmath>
#include <utility>

#include "engine/calibration/sources/clock_errors.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// A drag moves each fix only a little from the last, so the course is one from this long ago.
// The trials are in journal/time-sources.md.
constexpr Duration kCourseSpacing = 700ms;
constexpr Duration kClocksAreCheckedIn = 1500ms;
constexpr double kOffCourseM = 60;
// At 45 degrees of bank.
constexpr double kSteepTurnMPerS2 = 10;

// A track that a passing error has thrown off comes back closer than this.
constexpr double kOnCourseM = kOffCourseM / 2;
constexpr double kOnCourseMPerS = 30;

// Level, and squared.
double off_m2(const Course& old, const Course& now) {
  const auto seconds = static_cast<float>(to_seconds(now.time - old.time));
  const Eigen::Vector3f off_m = now.position_m - old.position_m - seconds * old.velocity_m_per_s;
  return off_m.squaredNorm() - square(off_m.dot(now.position_m)) / now.position_m.squaredNorm();
}

bool has_left(const Course& old, const Course& now) {
  const auto seconds = static_cast<float>(to_seconds(now.time - old.time));
  return old.time.ns != 0 &&
         off_m2(old, now) > square(kOffCourseM + seconds * std::sqrt(old.velocity_variance) +
                                   0.5 * kSteepTurnMPerS2 * square(seconds));
}

bool is_back_on(const Course& old, const Course& now) {
  return old.time.ns != 0 && off_m2(old, now) < square(kOnCourseM) &&
         (now.velocity_m_per_s - old.velocity_m_per_s).squaredNorm() < square(kOnCourseMPerS);
}

}  // namespace

void CourseWatch::follow(const Course& course) {
  // The courses that it has had meanwhile were false, and to leave those means nothing.
  if (has_just_left_ && is_back_on(left_, course)) {
    newer_ = older_ = left_;
    left_at_ = {};
  }
  if (course.time - newer_.time >= kCourseSpacing) {
    older_ = std::exchange(newer_, course);
  }
  if (has_left(older_, course) || has_left(newer_, course)) {
    left_ = course.time - left_at_ < kClocksAreCheckedIn ? left_ : older_;
    left_at_ = course.time;
  }
  has_just_left_ = course.time - left_at_ < kClocksAreCheckedIn;
}

bool CourseWatch::may_be_dragged(std::span<const StationId> stations,
                                 const Context& context) const {
  const ClockErrors* const errors = context.clock_errors();
  return has_just_left_ && errors != nullptr && errors->can_step_together(stations);
}

}  // namespace wam::engine
