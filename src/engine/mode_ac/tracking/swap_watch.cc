#include "engine/mode_ac/tracking/swap_watch.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "engine/mode_ac/tracking/track_table.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr double kHardestTurnMPerS2 = 30;

// Only by a code that the track had before, and has heard since.
bool codes_tell_apart(const Track& track, const Track& other, WallTime since) {
  constexpr double kOneLevelFt = 200;
  constexpr double kClimbFtPerS = 50;
  constexpr double kSure = 0.95;

  const auto are_telling = [&](const auto& own, const auto& its) {
    return own && its && own->heard.time >= since &&
           std::min(own->probability, its->probability) > kSure;
  };
  const auto squawk = track.codes().squawk();
  const auto its_squawk = other.codes().squawk();
  if (are_telling(squawk, its_squawk) &&
      std::max(track.squawk_since(), other.squawk_since()) < since &&
      !holds(its_squawk->heard.code, squawk->heard.code)) {
    return true;
  }
  const auto level = track.codes().altitude();
  const auto its_level = other.codes().altitude();
  return are_telling(level, its_level) &&
         std::abs(*gillham_altitude_ft(level->heard.code) -
                  *gillham_altitude_ft(its_level->heard.code)) >
             kOneLevelFt +
                 kClimbFtPerS * std::abs(to_seconds(level->heard.time - its_level->heard.time));
}

}  // namespace

void SwapWatch::on_sure_reply(WallTime sent, const Forecast& place) {
  if (last_.time.ns != 0 && sent - last_.time > kShortestCrossing) {
    before_silence_ = last_;
    found_ = sent;
    is_new_ = true;
  }
  last_ = StraightFlight::of(sent, place);
}

void SwapWatch::add(const Rival& rival) {
  if (std::ranges::count(rivals_, rival.target, &Rival::target) == 0) {
    rivals_.push_back(rival);
  }
}

void SwapWatch::find_rivals(const Track& track, TrackTable& table) {
  const Ecef place = last_.at(found_);
  table.tracks_near(ground_below(place), [&](const Track& other, std::uint32_t row) {
    SwapWatch& its = table.tracks()[row].correlation().swaps;
    const StraightFlight& line =
        found_ - its.found_ < kShortestCrossing ? its.before_silence_ : its.last_;
    const Duration unheard = found_ - std::max(before_silence_.time, line.time);
    const double reach_m = off_course_m(unheard, kHardestTurnMPerS2);
    if (&other != &track && other.was_reported() && unheard > kShortestCrossing &&
        before_silence_.time - other.correlation().shown.last < kLongestCrossingDoubt &&
        level_distance_m2(line.at(found_), place) < square(reach_m)) {
      const Eigen::Vector2f side_m = level_offset_m(before_silence_.at(found_), line.at(found_));
      add({other.target(), found_, side_m});
      its.add({track.target(), found_, -side_m});
    }
  });
}

// A formation that turns keeps its order, and two aircraft that pass each other do so on their
// lines.
bool SwapWatch::is_accounted_for(const Rival& rival, const SwapWatch& its) const {
  constexpr double kLeastShareKept = 0.25;

  const WallTime now = std::max(last_.time, its.last_.time);
  const Eigen::Vector2f side_m = level_offset_m(last_.at(now), its.last_.at(now));
  return found_ - its.last_.time < kShortestCrossing &&
         ((side_m - rival.side_m).norm() < kOnCourseM ||
          side_m.dot(rival.side_m) > kLeastShareKept * rival.side_m.squaredNorm());
}

CrossingDoubt SwapWatch::judge(const Track& track, TrackTable& table) {
  if (std::exchange(is_new_, false) && track.was_reported()) {
    find_rivals(track, table);
  }
  if (rivals_.empty()) {
    return CrossingDoubt::kNone;
  }
  table.tracks_near(ground_below(track.motion().position()), [&](const Track& other,
                                                                 std::uint32_t row) {
    SwapWatch& its = table.tracks()[row].correlation().swaps;
    const auto rival = std::ranges::find(rivals_, other.target(), &Rival::target);
    if (rival == rivals_.end()) {
      return;
    }
    if (const bool both = is_accounted_for(*rival, its);
        both || codes_tell_apart(track, other, rival->since)) {
      if (both || its.last_.time < rival->since - kShortestCrossing) {
        std::erase_if(its.rivals_, [&](const Rival& one) { return one.target == track.target(); });
      }
      rivals_.erase(rival);
    }
  });
  if (rivals_.empty()) {
    return CrossingDoubt::kNone;
  }
  if (track.time() - rivals_.front().since < kLongestCrossingDoubt) {
    return CrossingDoubt::kPossible;
  }
  rivals_.clear();
  return CrossingDoubt::kUnresolved;
}

}  // namespace wam::engine
