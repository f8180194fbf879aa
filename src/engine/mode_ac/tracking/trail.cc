#include "engine/mode_ac/tracking/trail.h"

#include <algorithm>

namespace wam::engine {
namespace {

// A change of turn shows in three bends, and a short turn in four.
constexpr std::size_t kMostUnsteady = 4;

}  // namespace

// In company a track may be drawn only half of the way, by the replies of both aircraft. A new one
// may not know its company yet.
float Trail::tolerance_m() const {
  constexpr float kSigmas = 6;  // Two bends have the errors of four places.
  return std::max(has_company_ || !steady_ ? static_cast<float>(kOnCourseM) : kOneTargetM,
                  kSigmas * sigma_m_);
}

Trail::Bend Trail::last_bend() const {
  const double after_s = to_seconds(last_.time - corner_.time);
  const double before_s = leg_ > 0s ? to_seconds(leg_) : after_s;
  const Ecef corner = corner_.at(corner_.time);
  const Eigen::Vector2d before = level_offset_m(corner, corner_.at(last_.time)).cast<double>();
  const Eigen::Vector2d after = level_offset_m(corner, last_.at(last_.time)).cast<double>();
  const double between_s = (before_s + after_s) / 2;
  const double turn_per_s =
      maths::atan2(before.x() * after.y() - before.y() * after.x(), before.dot(after)) / between_s;
  // An arc is longer than its chord.
  const auto speed_of = [&](const Eigen::Vector2d& flown_m, double seconds) {
    return flown_m.norm() / after_s * (1 + maths::square(turn_per_s * seconds) / 24);
  };
  const double from = speed_of(before, before_s);
  const double to = speed_of(after, after_s);
  // Once the trail is in doubt, the leap may be in either leg.
  const double leg_s = unsteady_.empty() ? after_s : std::max(before_s, after_s);
  return {Eigen::Vector2d((to - from) / between_s, turn_per_s * (from + to) / 2).cast<float>(),
          static_cast<float>(between_s * leg_s)};
}

// A slight bend may have been noise. Two equal ones are also what a new track gives that began on
// one aircraft, stayed two passes on another and came back.
bool Trail::is_foreseen(const Bend& bend) const {
  const Bend before = unsteady_.empty() ? steady_.value_or(Bend{}) : unsteady_.back();
  const Eigen::Vector2f straight = Eigen::Vector2f::Zero();
  const bool may_be_straight = !unsteady_.empty() || before.leap_m(straight) < tolerance_m() / 2;
  const bool may_go_on = steady_ || unsteady_.size() > 1;
  return (may_go_on && bend.leap_m(before.m_per_s2) < tolerance_m()) ||
         (may_be_straight && bend.leap_m(straight) < tolerance_m());
}

// Whether the unsteady bends lie between the steady ones, or are a short turn to one side.
bool Trail::is_one_manoeuvre(const Bend& end) const {
  if (unsteady_.empty()) {
    return true;
  }
  // A new track's first velocity may be anything, so its first bend counts only if it is taken
  // back.
  const Bend& first = unsteady_.front();
  const Bend& second = unsteady_.size() > 1 ? unsteady_[1] : end;
  const bool is_taken_back = -3 * second.lever_s2 * second.m_per_s2.dot(first.m_per_s2) >
                             first.lever_s2 * first.m_per_s2.squaredNorm();
  const Bend start = steady_.value_or(is_taken_back ? Bend{} : first);
  Eigen::Vector2f least = start.m_per_s2.cwiseMin(end.m_per_s2);
  Eigen::Vector2f most = start.m_per_s2.cwiseMax(end.m_per_s2);
  if (std::max(start.leap_m({0, 0}), end.leap_m({0, 0})) < tolerance_m()) {
    const float peak = std::ranges::max(unsteady_, {}, [](const Bend& bend) {
                         return std::abs(bend.m_per_s2.y());
                       }).m_per_s2.y();
    least.y() = std::min(least.y(), peak);
    most.y() = std::max(most.y(), peak);
  }
  return std::ranges::all_of(unsteady_, [&](const Bend& bend) {
    return bend.leap_m(bend.m_per_s2.cwiseMax(least).cwiseMin(most)) < tolerance_m();
  });
}

bool Trail::turn_corner() {
  const Bend bend = last_bend();
  bool is_one_flight = true;
  if (is_foreseen(bend) || (unsteady_.empty() && !was_silent_)) {
    is_one_flight = is_one_manoeuvre(bend);
    steady_ = bend;
    unsteady_.clear();
  } else {
    if (unsteady_.size() >= kMostUnsteady) {
      is_one_flight = false;
      steady_.reset();
      unsteady_.erase(unsteady_.begin());
    }
    unsteady_.push_back(bend);
  }
  leg_ = last_.time - corner_.time;
  corner_ = {
      last_.time, last_.position_ecef_m,
      (last_.position_ecef_m - corner_.position_ecef_m) / static_cast<float>(to_seconds(leg_))};
  was_silent_ = false;
  return is_one_flight;
}

bool Trail::follow(const StraightFlight& place, double sigma_m) {
  if (last_.time.ns == 0) {
    corner_ = last_ = place;
  }
  const Duration unheard = place.time - last_.time;
  const bool ends_leg = unheard > kBeamPass && last_.time - corner_.time >= kShortestCrossing;
  const bool is_one_flight = !ends_leg || turn_corner();
  was_silent_ |= unheard > kSlowRadarTurn;
  last_ = place;
  sigma_m_ = static_cast<float>(sigma_m);
  return is_one_flight;
}

bool Trail::is_in_doubt() const {
  if (unsteady_.empty() && !was_silent_) {
    return false;
  }
  if (last_.time - corner_.time < kShortestCrossing) {
    return true;
  }
  const Bend bend = last_bend();
  return !is_foreseen(bend) || !is_one_manoeuvre(bend);
}

}  // namespace wam::engine
