// Holds back a new Mode A/C target or code until it has been repeated. A Mode A/C reply has no
// sender, so a tracker may make an aircraft, or a code, out of its neighbours' replies, and its own
// odds cannot show that. But such a mistake seldom lasts for three reports. This looks at nothing
// but the reports (journal/bugs/false-mode-ac-targets.md). A plain value that serial.h can encode.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "engine/publishing/ledger.h"
#include "engine/publishing/track_match.h"
#include "engine/target_table.h"

namespace wam::engine {

class Probation {
 public:
  Probation() = default;
  // The ledger's targets have been shown, with their codes.
  explicit Probation(const Ledger& ledger);

  void on_mode_s(const Report& report);

  // `report` is of a Mode A/C target, under its lasting id. False if it must not be published yet.
  // Takes out the codes that must not. An emergency code never waits, nor does its report.
  [[nodiscard]] bool admit(Report& report);

  void sweep(WallTime now);  // Call it about once a second.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.places_, self.histories_);
  }

 private:
  // Of a target's last report, published or not.
  struct Place {
    Target target;
    WallTime time;
    std::int32_t lat_e6 = 0;
    std::int32_t lon_e6 = 0;
    std::optional<Velocity> velocity;

    [[nodiscard]] TrackState state() const;
  };
  struct Level {
    WallTime time;
    std::int32_t altitude_ft = 0;
    float climb_ft_per_s = 0;
  };
  // What the trackers have said of a Mode A/C target. The counts stop at what is needed.
  struct History {
    Target target;
    std::uint8_t reports = 0;
    std::uint16_t squawk = 0;
    std::uint8_t squawk_reports = 0;
    std::optional<Level> level;

    // These take in the report's code, and say whether it may be stated.
    bool repeats_squawk(const Report& report);
    bool repeats_altitude(const Report& report);
  };

  const Place& note_place(const Report& report);
  [[nodiscard]] bool has_neighbour(const Place& own) const;

  TargetTable<Place> places_;
  TargetTable<History> histories_;
};

}  // namespace wam::engine
