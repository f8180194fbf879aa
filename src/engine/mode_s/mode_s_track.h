// One Mode S aircraft: where it is, which of its replies are worth solving, and its reports. A
// plain value that serial.h can encode.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "engine/cadence.h"
#include "engine/calibration/context.h"
#include "engine/estimation/clearance.h"
#include "engine/estimation/echo_watch.h"
#include "engine/estimation/jump_watch.h"
#include "engine/estimation/root_watch.h"
#include "engine/estimation/track_filter.h"
#include "engine/lane_output.h"
#include "engine/mode_s/adsb_check.h"
#include "engine/mode_s/ground_watch.h"
#include "engine/mode_s/mode_s_claims.h"
#include "engine/mode_s/mode_s_heights.h"
#include "engine/mode_s/mode_s_wants.h"
#include "engine/solving/witnesses.h"

namespace wam::engine {

// A reception this soon after a reply was sent may be of that reply, at the edge of its range.
constexpr Duration kSameReply = 2500us;

// A reply, and where and when it was sent.
struct SolvedReply {
  const Frame& frame;
  const Witnesses& witnesses;
  const Fix& fix;
  WallTime sent;
  // The timing's height as read at an altitude that is in doubt. It leans towards that altitude.
  std::optional<Height> timed_at_claim;
};

// Height less pressure altitude near `position`, for an aircraft that has taught us nothing yet.
[[nodiscard]] Height regional_offset(const Context& context, const Ecef& position,
                                     double pressure_alt_m);

// By the altitude in `frame`, if it has one.
[[nodiscard]] std::optional<Height> stated_height(const Frame& frame, Height regional_offset);

// As a Sighting holds them.
[[nodiscard]] std::array<float, 3> floats(const Eigen::Vector3d& vector);

class ModeSTrack {
 public:
  ModeSTrack() = default;  // Only to be loaded into.
  ModeSTrack(Address address, const Context& context, const SolvedReply& first);

  // The prior and the height for solving `frame`, if it is this aircraft's.
  void prepare(const Frame& frame, WallTime heard, SolveOptions& options) const;

  // By an altitude that is in doubt.
  [[nodiscard]] std::optional<Height> doubted_height(WallTime time) const {
    return heights_.doubted(time, regional_offset_);
  }

  // Sets the risk of a fix that was solved from this track's prediction.
  void weigh(const Witnesses& witnesses, SignalKind kind, WallTime sent, Fix& fix) const;

  // The distance from the prediction to the fix, as a share of what the aircraft could have flown.
  [[nodiscard]] double miss(const SolvedReply& reply) const;

  // Whether the fix is kilometres above or below this aircraft, as a misplaced station can put it.
  [[nodiscard]] bool belies_height(const SolvedReply& reply) const;

  // Whether no climb leads to the altitude in `frame` from its own, which the timing has borne out.
  [[nodiscard]] bool is_belied_by(const Frame& frame, WallTime time) const;
  // Whether its altitude and its timing both put the sender at a level where the timing of this
  // aircraft's own replies says that it is not. Altitudes alone may differ by a faulty encoder.
  [[nodiscard]] bool is_from_another_level(const SolvedReply& reply) const;
  // Whether the timing alone puts the sender where this aircraft could not have got to.
  [[nodiscard]] bool cannot_have_sent(const SolvedReply& reply) const;

  // Whether the two could be one aircraft, misplaced: they are near, and neither their altitudes
  // nor the kinds of their addresses part them.
  [[nodiscard]] bool resembles(const ModeSTrack& other) const;
  [[nodiscard]] bool is_at_another_level(const ModeSTrack& other) const;
  // Whether either could take the other's reply after a short silence.
  [[nodiscard]] bool is_within_reach_of(const ModeSTrack& other) const;

  // Whether their altitudes are too far apart for one aircraft to have had both.
  [[nodiscard]] bool is_beyond_climb_of(const ModeSTrack& other) const;

  // A reply that may be this aircraft's, before any fix of it is followed. `fix` may be null.
  void listen(const Frame& frame, WallTime heard, const Witnesses& witnesses, const Fix* fix);
  // `reply` was solved from this track's prediction, and is not where the aircraft could be.
  void note_stray(const SolvedReply& reply);
  // Late stations may bring a second group of a reply that was solved without them.
  [[nodiscard]] bool is_new(const SolvedReply& reply) const;
  // `reply` must be new.
  void follow(const Context& context, const SolvedReply& reply);
  // It has just taken `reply`, and is the aircraft that `former` has watched so far.
  void succeed(const EchoWatch& former, const SolvedReply& reply);

  // Reports `reply`, which it has just followed, if a report is due. Says why if it will not.
  std::optional<Refusal> report(const Context& context, const SolvedReply& reply, bool shared,
                                ModeSOutput& output);
  // For the publisher. Empty if there was one within the last second.
  [[nodiscard]] std::optional<Sighting> sight();
  // Owns up to slots that have passed without a report.
  void note_withheld(WallTime now, Refusal reason, ModeSOutput& output);

  // `frame` was not solved, and says nothing new.
  void renew(const Frame& frame, WallTime heard) { claims_.hear(frame, heard); }
  // Takes a frame that says only what the track expects: its altitude, its position in ADS-B, or
  // its callsign. `known` is as wants() gave it.
  [[nodiscard]] bool take_if_expected(const Frame& frame, WallTime heard, const raw::Words& known);
  // Some may have been another aircraft's.
  void forget_claims() { claims_.forget(); }
  // `frame` was wanted, and could not be solved.
  void note_unsolved(const Frame& frame, WallTime heard) { adsb_.hear(frame, heard); }

  [[nodiscard]] ModeSWants wants(Shedding shedding) const;
  [[nodiscard]] WallTime next_due() const { return cadence_.next_due(airspace_); }
  [[nodiscard]] WallTime last_fix() const { return filter_.time(); }
  // Whether it may be on the wrong one of two places that are too far apart for a report.
  [[nodiscard]] bool is_ambiguous() const;
  [[nodiscard]] const TrackFilter& filter() const { return filter_; }
  [[nodiscard]] const ModeSHeights& heights() const { return heights_; }
  [[nodiscard]] const EchoWatch& echoes() const { return echoes_; }
  [[nodiscard]] const ModeSClaims& claims() const { return claims_; }

  // Starts to fetch from memory what a sweep will need.
  void prefetch_times() const {
    prefetch_line(&confirmed_);
    prefetch_line(&accounted_);
    prefetch_line(&filter_);
  }

  [[nodiscard]] const Target& target() const { return target_; }
  [[nodiscard]] bool announced() const { return announced_.ns != 0; }
  [[nodiscard]] bool confirmed() const { return confirmed_; }
  void confirm(std::uint8_t twin) {
    confirmed_ = true;
    target_.twin = twin;
  }
  void retire() { confirmed_ = false; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.target_, self.confirmed_, self.airspace_, self.cadence_, self.announced_,
                    self.accounted_, self.surveyed_, self.altitude_tried_, self.regional_offset_,
                    self.spot_ecef_m_, self.filter_, self.clearance_, self.roots_, self.ground_,
                    self.heights_, self.claims_, self.adsb_, self.doubted_, self.doubted_chance_,
                    self.reported_, self.course_, self.jumps_, self.echoes_, self.timed_level_,
                    self.last_frame_);
  }

 private:
  struct Course {
    WallTime time;
    Eigen::Vector3f position_ecef_m = Eigen::Vector3f::Zero();
    Eigen::Vector3f velocity_ecef_m_per_s = Eigen::Vector3f::Zero();
  };

  struct TimedLevel {
    WallTime time;
    Height height;
  };

  [[nodiscard]] std::optional<Height> timed_level(WallTime time) const;
  [[nodiscard]] double distance_m(const ModeSTrack& other) const;
  [[nodiscard]] bool has_leapt(const SolvedReply& reply) const;
  [[nodiscard]] Duration averaging_time() const;
  [[nodiscard]] bool may_be_another(const SolvedReply& reply) const;
  void take_in(const Context& context, const SolvedReply& reply);

  Target target_;
  bool confirmed_ = false;
  Airspace airspace_ = Airspace::kTerminal;
  Cadence cadence_;
  WallTime announced_;
  WallTime accounted_;       // Empty slots before this have been noted.
  WallTime surveyed_;        // When the airspace and the regional offset were last looked up.
  WallTime altitude_tried_;  // The last reply of a kind that holds an altitude, usable or not.
  Frame last_frame_;
  Height regional_offset_;
  Eigen::Vector3f spot_ecef_m_ = Eigen::Vector3f::Zero();  // It has not been seen to leave it.
  TrackFilter filter_;
  Clearance clearance_;
  RootWatch roots_;
  GroundWatch ground_;
  ModeSHeights heights_;
  ModeSClaims claims_;
  AdsbCheck adsb_;
  Fault doubted_;  // What last put a fix in doubt.
  float doubted_chance_ = 0;
  std::optional<Course> reported_;  // By the last report that had a velocity.
  CourseWatch course_;
  JumpWatch jumps_;
  EchoWatch echoes_;
  std::optional<TimedLevel> timed_level_;  // Of the last reply that had its own altitude.
};

}  // namespace wam::engine
