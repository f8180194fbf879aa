// What a Mode S aircraft says about itself: its squawk, its callsign, and whether the position that
// it claims in ADS-B is true. Fed only with replies that were solved onto this aircraft's track, so
// that nothing is taken from another with the same address. A plain value that serial.h can encode.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

#include "engine/estimation/track_filter.h"
#include "engine/mode_s/mode_s_wants.h"
#include "engine/report.h"
#include "radio/mode_s.h"

namespace wam::engine {

class ModeSIdentity {
 public:
  // `track` has just taken this reply's fix.
  void learn(const Frame& frame, const TrackFilter& track);

  // An unsolved reply carried the known squawk.
  void renew_squawk(WallTime heard) { squawk_time_ = std::max(squawk_time_, heard); }
  [[nodiscard]] WallTime squawk_stale_at() const;
  // As in ModeSWants.
  [[nodiscard]] std::uint16_t raw_squawk() const { return raw_squawk_; }
  [[nodiscard]] std::uint64_t raw_callsign() const { return raw_callsign_; }

  void describe(WallTime now, Report& report) const;
  [[nodiscard]] std::optional<Code> squawk() const { return squawk_; }
  [[nodiscard]] WallTime squawk_time() const { return squawk_time_; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.squawk_, self.raw_squawk_, self.squawk_time_, self.raw_callsign_,
                    self.callsign_, self.adsb_time_, self.adsb_distance_dm_, self.adsb_,
                    self.adsb_doubted_);
  }

 private:
  void compare_adsb(const Frame& frame, const TrackFilter& track);

  std::optional<Code> squawk_;
  std::uint16_t raw_squawk_ = raw::kNoSquawk;
  WallTime squawk_time_;
  std::uint64_t raw_callsign_ = 0;
  std::string callsign_;
  WallTime adsb_time_;
  std::uint32_t adsb_distance_dm_ = 0;
  AdsbVerdict adsb_ = AdsbVerdict::kNotHeard;
  bool adsb_doubted_ = false;  // The last comparison went against the verdict.
};

}  // namespace wam::engine
