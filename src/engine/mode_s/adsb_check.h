// Whether an aircraft broadcasts its position in ADS-B, and whether that is true. A plain value
// that serial.h can encode.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "engine/estimation/track_filter.h"
#include "engine/report.h"
#include "radio/reception.h"

namespace wam::engine {

class AdsbCheck {
 public:
  // Any reply of the aircraft's, solved or not.
  void hear(const Frame& frame, WallTime time);
  // The aircraft was in view for `span` from `from`, so a position that was wanted would have come.
  void note_listening(WallTime from, Duration span);
  // `track` has just taken `fix`, which is this reply's.
  void compare(const Frame& frame, const Fix& fix, const TrackFilter& track);
  // Takes a position that was not solved, if it is as sound as the last. `time` may be after the
  // track's last fix.
  [[nodiscard]] bool take_if_sound(const Frame& frame, WallTime time, const TrackFilter& track);

  // From then on a position is wanted, to show that they go on. Empty if none is expected.
  [[nodiscard]] std::optional<WallTime> position_wanted_from() const;
  // Whether the next velocity should be, to show that a set whose positions are overdue has a fix.
  [[nodiscard]] bool wants_velocity() const;

  void describe(Report& report) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.heard_, self.awaited_, self.on_surface_, self.withdrawn_, self.compared_,
                    self.distance_dm_, self.verdict_, self.doubted_, self.has_fix_,
                    self.had_integrity_, self.has_integrity_);
  }

 private:
  [[nodiscard]] bool is_lost() const;

  WallTime heard_;              // The last position. Zero if there was none.
  Duration awaited_{};          // How long another has been listened for.
  bool on_surface_ = false;     // By that position.
  bool withdrawn_ = false;      // It has since said that it has none.
  bool has_fix_ = false;        // It has given a ground speed since positions became overdue.
  bool had_integrity_ = false;  // Some position has stated a bound on its error.
  bool has_integrity_ = false;  // The last one did.
  WallTime compared_;
  std::uint32_t distance_dm_ = 0;
  AdsbVerdict verdict_ = AdsbVerdict::kNotHeard;
  bool doubted_ = false;  // The last comparison went against the verdict.
};

}  // namespace wam::engine
