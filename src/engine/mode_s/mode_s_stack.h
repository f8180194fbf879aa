// The aircraft on one address that may have sent a reply, and which of them did.
#pragma once

#include <vector>

#include "engine/mode_s/mode_s_track.h"

namespace wam::engine {

// The frame and the tracks must outlive it.
class ModeSStack {
 public:
  ModeSStack(const Frame& frame, WallTime heard) : frame_(frame), heard_(heard) {}

  // Adds `track` if the reply fits it. That is tried at its own height, since another's moves the
  // fix.
  void try_on(const ModeSTrack& track, Witnesses witnesses);

  // Whether one is passing over another, so that the place of the reply cannot tell whose it is.
  [[nodiscard]] bool has_two_levels() const { return has_two_levels_; }
  // Null if nothing tells.
  [[nodiscard]] const ModeSTrack* owner() const;

 private:
  struct Member {
    const ModeSTrack* track = nullptr;
    Fix fix;
  };

  [[nodiscard]] const ModeSTrack* owner_by_altitude(double altitude_m) const;
  [[nodiscard]] const ModeSTrack* owner_by_timing() const;
  [[nodiscard]] const ModeSTrack* owner_by_squawk(Code code) const;

  const Frame& frame_;
  WallTime heard_;
  std::vector<Member> members_;
  bool has_two_levels_ = false;
};

}  // namespace wam::engine
