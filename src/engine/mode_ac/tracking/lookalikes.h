// The places beside a track from which its own codes come, whether or not they have tracks. Between
// two passes of a slow radar the track may cross to one of them, and fit it well. All the places
// then seem to have moved. So it is the same aircraft only if each is heard again on its old side,
// and none has appeared where the aircraft itself could be. A crossing to one that was never heard
// shows only in its trail (journal/bugs/hopping-ids.md).
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "engine/mode_ac/tracking/crossing.h"
#include "engine/mode_ac/tracking/trail.h"

namespace wam::engine {

// A plain value that serial.h can encode.
class Lookalikes {
 public:
  // For each of the track's own replies, and each like one that it was not given.
  void on_reply(WallTime sent, const Forecast& place);
  void on_other_reply(WallTime sent, const Ecef& position);
  // Of a track whose codes differ. It may have seemed alike while only its altitude was known.
  void on_unlike_reply(WallTime sent, const Ecef& position);

  // Gives kUnresolved once.
  [[nodiscard]] CrossingDoubt judge(WallTime now);
  void forgive();  // The track has no id to lose.

  // The new track has foreseen a reply so well that its course is no line between two aircraft.
  void begin_on_course();

  // Whether it has any, and is heard so seldom that a new track could be of either.
  [[nodiscard]] bool may_be_confused() const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.last_, self.silence_, self.trail_, self.is_proved_, self.is_lost_,
                    self.lost_, self.cleared_, self.forgiven_, self.sides_, self.unplaced_);
  }

 private:
  struct Side {
    Eigen::Vector2f offset_m = Eigen::Vector2f::Zero();  // East and north of the track.
    WallTime heard;
    std::uint8_t passes = 1;  // In which it was heard there.
    std::optional<WallTime> awaited_since;
  };

  struct Silence {
    WallTime began;
    WallTime ended;
    // From the track's course to where it was found.
    Eigen::Vector2f swerve_m = Eigen::Vector2f::Zero();
    // That, or the swerve before if it is more. After a crossing the course itself is false.
    float doubt_m = 0;
    // The course was unproved and drawn among like aircraft, so it may lead straight to any of
    // them.
    bool was_guessed = false;

    [[nodiscard]] bool is_in_reach(const Eigen::Vector2f& offset_m) const;
    [[nodiscard]] bool may_have_swerved_to(const Eigen::Vector2f& offset_m) const;
    [[nodiscard]] bool goes_on(const Eigen::Vector2f& next_m, Duration unheard) const;
  };

  void note(WallTime sent, const Eigen::Vector2f& offset_m);
  void end_silence(const StraightFlight& before);
  [[nodiscard]] bool awaits_a_side() const;
  [[nodiscard]] bool was_lately_lost() const;

  StraightFlight last_;
  Silence silence_;
  Trail trail_;
  // Until it has once been flown on, a new track's course may be the line between two aircraft.
  bool is_proved_ = false;
  bool is_lost_ = false;
  WallTime lost_;      // When it last may have crossed, with an id or without.
  WallTime cleared_;   // When it last gave kNone.
  WallTime forgiven_;  // Its last reply with no id to lose.
  std::vector<Side> sides_;
  std::vector<StraightFlight> unplaced_;  // Heard while the track was not.
};

}  // namespace wam::engine
