// A Mode S aircraft's height, by the altitude that it claims and by the timing alone, and which of
// the two to believe. A plain value that serial.h can encode.
//
// The altitude is in doubt while something as credible puts the aircraft elsewhere: the timing, the
// altitude's own past before a jump, or the transponder's other kind of reply. It is believed again
// when the timing rules that place out, or when it jumps there.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <tuple>

#include "engine/estimation/height_filter.h"
#include "engine/estimation/track_filter.h"
#include "engine/mode_s/altitude_check.h"
#include "engine/report.h"
#include "radio/mode_s.h"

namespace wam::engine {

class ModeSHeights {
 public:
  void hear(const Frame& frame, WallTime time);
  // Whether `frame` has just the altitude that is expected, and nothing is in question.
  [[nodiscard]] bool expects(const Frame& frame, WallTime time) const;
  // Whether hearing `frame` could change what is believed.
  [[nodiscard]] bool would_change(const Frame& frame) const;
  void touch_down(WallTime time);
  void moved_on(WallTime time);  // It has left the spot where it was.
  // `regional_offset` is height less pressure altitude, as known for this place and level.
  // `at_claim` is as in SolvedReply.
  void on_fix(WallTime time, const Fix& fix, std::optional<Height> at_claim,
              Height regional_offset);

  // It has no altitude unless the aircraft's is believed.
  [[nodiscard]] const HeightFilter& believed(WallTime now) const;
  // The height by an altitude that is in doubt. Empty if there is none such.
  [[nodiscard]] std::optional<Height> doubted(WallTime now, Height regional_offset) const;
  // Whether it has had altitudes, and they are withdrawn or in doubt.
  [[nodiscard]] bool disbelieves() const { return withdrawn_ || doubt_m_ != 0 || wavers_; }
  // The last altitude, or the timing, has raised a question that more replies would help to settle.
  [[nodiscard]] bool is_unsettled() const;
  [[nodiscard]] WallTime last_altitude() const;  // Believed or not. Zero if there was none.

  // As describe_motion().
  [[nodiscard]] bool describe(const TrackFilter& track, const TrackEstimate& place,
                              Height regional_offset, Report& report) const;

  // Whether the next ADS-B velocity should be solved, for its geometric height.
  [[nodiscard]] bool wants_geometric(WallTime now, Height regional_offset) const;
  // Lets that height confirm or veto one that is unchecked. It never moves it. `report` has its
  // verdict on ADS-B.
  void check_by_geometric(Height regional_offset, Report& report) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.claimed_, self.timed_, self.check_, self.sources_, self.sent_,
                    self.stood_at_m_, self.doubted_at_, self.doubt_m_, self.timed_share_,
                    self.blank_at_, self.swerved_at_, self.standing_, self.withdrawn_, self.wavers_,
                    self.velocity_at_, self.geometric_above_m_, self.above_then_m_, self.has_left_,
                    self.is_followed_, self.lacks_integrity_);
  }

 private:
  // Replies to radars, or ADS-B. They may have different encoders.
  struct Source {
    WallTime heard;            // Its last altitude. Zero if there was none, or it was withdrawn.
    std::uint8_t dissent = 0;  // How many in a row have not fitted `claimed_`, and have each other.
    float jump_m = 0;          // How far above it the last of those was.
    bool agrees = false;       // Its last altitude was taken, and has not been called in question.
    std::optional<HeightFilter> own;  // Of its altitudes alone, while the other is heard too.
  };

  [[nodiscard]] static bool is_upheld(const Source& by, WallTime time);
  [[nodiscard]] double reach_m(const Source& source, const Source& other, WallTime time) const;
  // As HeightFilter's, which remembers the timing for far longer than an encoder takes to fail.
  [[nodiscard]] bool is_checked(WallTime time, Height regional_offset) const;
  // As sent, and the whole steps that it has climbed since. There must be a recent altitude.
  [[nodiscard]] std::int32_t stated_ft(WallTime time) const;
  [[nodiscard]] bool is_carried_too_far(WallTime time) const;
  [[nodiscard]] bool has_both_sources(WallTime time) const;
  [[nodiscard]] bool may_overshoot(WallTime time) const;
  [[nodiscard]] bool may_feign_climb(WallTime time) const;

  void hear_altitude(const Frame& frame, WallTime time);
  void hear_velocity(const Frame& frame, WallTime time);
  void accept(const PressureAltitude& altitude, WallTime time);
  void weigh_dissent(const Source& source, const Source& other, const PressureAltitude& altitude);
  void doubt(WallTime time, double above_m);
  [[nodiscard]] bool rules_out(WallTime time, double above_m, double for_above_m) const;

  HeightFilter claimed_;
  HeightFilter timed_;  // Is told no altitudes.
  AltitudeCheck check_;
  std::array<Source, 2> sources_;
  PressureAltitude sent_;            // The last that `claimed_` took.
  std::optional<float> stood_at_m_;  // Its first altitude on this spot.
  WallTime doubted_at_;
  WallTime blank_at_;          // The last blank from a source that had an altitude.
  WallTime swerved_at_;        // The last altitude that showed a hard manoeuvre.
  float doubt_m_ = 0;          // How far above the claim the other place is. Nought for none.
  float timed_share_ = 0;      // Of recent fixes: those whose timing gave a height.
  std::uint8_t standing_ = 0;  // Altitudes that have agreed, with no source against them.
  bool withdrawn_ = false;
  bool wavers_ = false;       // It has little standing, and the last altitude did not fit.
  float above_then_m_ = 0;    // As `check_` had it at the last altitude.
  bool has_left_ = false;     // The last fix was far from that.
  bool is_followed_ = false;  // Its timing alone showed that it was near.
  WallTime velocity_at_;      // The last in ADS-B.
  std::optional<float> geometric_above_m_;  // Its height less the altitude of `claimed_`.
  bool lacks_integrity_ = false;            // ADS-B's last position stated no bound on its error.
};

}  // namespace wam::engine
