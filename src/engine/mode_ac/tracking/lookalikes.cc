#include "engine/mode_ac/tracking/lookalikes.h"

#include <algorithm>
#include <utility>

namespace wam::engine {
namespace {

// A track that is vaguer may lie between two aircraft.
constexpr double kSharpM = 70;
// Between passes a side may swing by this share of its length, and stretch by less.
constexpr float kMostSwing = 0.35F;
constexpr float kMostStretch = 0.05F;
// Five turns of an en-route radar.
constexpr Duration kSideLasts = 60s;
// Rather than stay unseen for longer, an aircraft is reported under a new id each time.
constexpr Duration kLongestHiding = 24s;
constexpr std::size_t kMostKept = 32;

// After so many on one side it is no passer-by, and no ghost.
constexpr std::uint8_t kPassesOfWingman = 2;
// A fighter's limit.
constexpr double kHardestTurnMPerS2 = 90;

bool is_same_side(const Eigen::Vector2f& known_m, const Eigen::Vector2f& heard_m) {
  return (known_m - heard_m).norm() < kMostSwing * heard_m.norm() &&
         std::abs(known_m.norm() - heard_m.norm()) < kOnCourseM + kMostStretch * heard_m.norm();
}

}  // namespace

bool Lookalikes::Silence::is_in_reach(const Eigen::Vector2f& offset_m) const {
  return offset_m.norm() < off_course_m(ended - began, kHardestTurnMPerS2);
}

bool Lookalikes::Silence::may_have_swerved_to(const Eigen::Vector2f& offset_m) const {
  // The rest of the way may have been a turn of both aircraft.
  constexpr double kLeastShare = 0.15;
  return doubt_m > std::max(kOnCourseM, kLeastShare * offset_m.norm()) && is_in_reach(offset_m);
}

// Whether the next swerve is that of the same turn.
bool Lookalikes::Silence::goes_on(const Eigen::Vector2f& next_m, Duration unheard) const {
  constexpr float kMostChange = 0.75F;
  const auto scale = static_cast<float>(
      maths::square(to_seconds(unheard) / to_seconds(std::max(ended - began, kBeamPass))));
  return swerve_m.norm() > kOnCourseM &&
         (next_m - scale * swerve_m).norm() < kMostChange * next_m.norm();
}

void Lookalikes::note(WallTime sent, const Eigen::Vector2f& offset_m) {
  if (offset_m.norm() < kOneTargetM) {
    return;
  }
  const auto miss_m = [&](const Side& side) { return (side.offset_m - offset_m).norm(); };
  if (const auto known = std::ranges::min_element(sides_, {}, miss_m);
      known != sides_.end() && is_same_side(known->offset_m, offset_m)) {
    known->passes += sent - known->heard > kBeamPass && known->passes < kPassesOfWingman ? 1 : 0;
    known->heard = std::max(known->heard, sent);
    if (last_.time - sent < kShortestCrossing) {
      known->offset_m = offset_m;
      known->awaited_since.reset();
    }
    return;
  }
  if (sides_.size() == kMostKept) {
    sides_.erase(
        std::ranges::max_element(sides_, {}, [](const Side& one) { return one.offset_m.norm(); }));
  }
  if (sent - silence_.ended < kBeamPass) {
    is_lost_ |= silence_.may_have_swerved_to(offset_m) ||
                (silence_.was_guessed && silence_.is_in_reach(offset_m));
    // A track that has crossed in small steps hears its own aircraft opposite the other's old side.
    for (Side& side : sides_) {
      if (side.heard < silence_.ended - kShortestCrossing &&
          (side.offset_m + offset_m).norm() < kOnCourseM + kMostSwing * offset_m.norm()) {
        side.awaited_since = side.awaited_since.value_or(last_.time);
      }
    }
  }
  sides_.push_back({offset_m, sent});
}

void Lookalikes::on_other_reply(WallTime sent, const Ecef& position) {
  if (std::chrono::abs(sent - last_.time) < kShortestCrossing) {
    note(sent, level_offset_m(last_.at(sent), position));
    return;
  }
  if (unplaced_.size() == kMostKept) {
    unplaced_.erase(unplaced_.begin());
  }
  unplaced_.push_back({sent, position.cast<float>()});
}

void Lookalikes::on_unlike_reply(WallTime sent, const Ecef& position) {
  std::erase_if(sides_, [&](const Side& side) {
    return (side.offset_m - level_offset_m(last_.at(sent), position)).norm() < kOnCourseM;
  });
}

void Lookalikes::end_silence(const StraightFlight& before) {
  const Eigen::Vector2f swerve_m = level_offset_m(before.at(last_.time), last_.at(last_.time));
  const bool has_settled = before.time - silence_.ended > kShortestCrossing;
  const bool is_unproved = !has_settled && !is_proved_;
  const bool is_a_turn = !has_settled && silence_.goes_on(swerve_m, last_.time - before.time);
  is_proved_ = !is_unproved || is_a_turn || swerve_m.norm() < kOnCourseM;
  silence_ = {before.time, last_.time, swerve_m,
              std::max(swerve_m.norm(), has_settled ? 0 : silence_.swerve_m.norm()),
              is_unproved && !sides_.empty()};
  for (Side& side : sides_) {
    const bool is_wingman = (is_unproved || side.passes == kPassesOfWingman) &&
                            before.time - side.heard < kShortestCrossing;
    if (is_wingman ? silence_.is_in_reach(side.offset_m)
                   : silence_.may_have_swerved_to(side.offset_m)) {
      side.awaited_since = side.awaited_since.value_or(last_.time);
    }
  }
  // It is still swinging, and no side can tell which aircraft it is on.
  is_lost_ |= !is_a_turn && !has_settled && was_lately_lost() && silence_.doubt_m > kOneTargetM &&
              !awaits_a_side();
}

bool Lookalikes::awaits_a_side() const {
  return std::ranges::any_of(sides_,
                             [](const Side& side) { return side.awaited_since.has_value(); });
}

void Lookalikes::on_reply(WallTime sent, const Forecast& place) {
  if (place.level_m2() > maths::square(kSharpM) || sent <= last_.time) {
    return;
  }
  const StraightFlight now = StraightFlight::of(sent, place);
  const StraightFlight before = last_.time.ns != 0 ? last_ : now;
  const Duration unheard = sent - before.time;
  last_ = now;
  is_lost_ |= !trail_.follow(now, std::sqrt(place.level_m2()));
  std::erase_if(sides_, [&](const Side& side) {
    return !side.awaited_since && before.time - side.heard > kSideLasts;
  });
  if (unheard == 0s) {
    silence_ = {sent, sent};
  } else if (unheard > kSlowRadarTurn) {
    end_silence(before);
  } else if (sent - silence_.ended < kBeamPass) {
    // Still vague, it may be drawn to a neighbour by the later replies of the pass.
    const Eigen::Vector2f jump_m = level_offset_m(before.at(sent), place.position);
    is_lost_ |= std::ranges::any_of(
        sides_, [&](const Side& side) { return is_same_side(side.offset_m, jump_m); });
  }
  // The track is taken to have come at a steady acceleration.
  const Eigen::Vector3d bend_m = before.at(before.time) - now.at(before.time);
  for (const StraightFlight& other : std::exchange(unplaced_, {})) {
    const double part = to_seconds(sent - other.time) / to_seconds(std::max(unheard, kBeamPass));
    note(other.time,
         level_offset_m(now.at(other.time) + part * part * bend_m, other.at(other.time)));
  }
}

CrossingDoubt Lookalikes::judge(WallTime now) {
  trail_.set_company(!sides_.empty());
  // The beam may have yet to reach the track's own aircraft.
  bool waits = (last_.time > forgiven_ && trail_.is_in_doubt()) || awaits_a_side() ||
               (silence_.doubt_m > kOnCourseM && now - silence_.ended < kBeamPass);
  // A track that has crossed swings from one aircraft to the other for some passes.
  waits |= was_lately_lost() && silence_.swerve_m.norm() > kOneTargetM &&
           last_.time - silence_.ended < kShortestCrossing &&
           last_.time - cleared_ < kLongestHiding;
  for (const Side& side : sides_) {
    is_lost_ |= last_.time - side.awaited_since.value_or(last_.time) >= kLongestCrossingDoubt;
  }
  if (is_lost_) {
    forgive();
    return CrossingDoubt::kUnresolved;
  }
  cleared_ = waits ? cleared_ : last_.time;
  return waits ? CrossingDoubt::kPossible : CrossingDoubt::kNone;
}

void Lookalikes::forgive() {
  lost_ = is_lost_ || awaits_a_side() ? last_.time : lost_;
  // Such sides may be another aircraft's, and would then vouch for a crossing back to it.
  std::erase_if(sides_, [](const Side& side) { return side.awaited_since.has_value(); });
  is_lost_ = false;
  forgiven_ = last_.time;
  silence_.doubt_m = 0;
}

void Lookalikes::begin_on_course() {
  is_proved_ = true;
  trail_ = {};
}

bool Lookalikes::was_lately_lost() const { return last_.time - lost_ < kSideLasts; }

bool Lookalikes::may_be_confused() const {
  return (!sides_.empty() || was_lately_lost()) && last_.time - silence_.ended < kShortestCrossing;
}

}  // namespace wam::engine
