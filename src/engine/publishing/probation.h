// Says which of the tiles' Mode A/C reports are published. A Mode A/C reply has no sender, so a
// tracker may make an aircraft, or a code, out of its neighbours' replies, and its own odds cannot
// show that. But such a mistake seldom lasts for three reports, and a second target lies where the
// first is shown. This looks at nothing but the reports (journal/bugs/false-mode-ac-targets.md). A
// plain value that serial.h can encode.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "engine/cadence.h"
#include "engine/mode_ac/draft.h"
#include "engine/publishing/ledger.h"
#include "engine/publishing/shown_places.h"
#include "engine/target_table.h"

namespace wam::engine {

class Probation {
 public:
  Probation() = default;
  // The ledger's targets have been shown, with their codes.
  explicit Probation(const Ledger& ledger);

  // `draft` is of a Mode A/C target, under its lasting id. Gives the reason if it must not be
  // published, and takes out the codes that must not. An emergency code never waits, nor does its
  // report.
  [[nodiscard]] std::optional<Refusal> admit(Draft& draft);
  // For a report that was admitted: whether it is the first of its slot.
  [[nodiscard]] bool is_due(const Report& report, Airspace airspace) const;
  void on_published(const Report& report);                       // Of any target.
  void forget(const Target& target) { places_.forget(target); }  // Its track has ended.
  // The new id takes over the history and the place of the old, which must be ended. One that
  // was never published begins its probation again.
  void rename(const Target& from, const Target& to);

  void sweep(WallTime now);  // Call it about once a second.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.places_, self.histories_);
  }

 private:
  struct Level {
    WallTime time;
    std::int32_t altitude_ft = 0;
    float climb_ft_per_s = 0;
  };
  // What the trackers have said of a Mode A/C target. The counts stop at what is needed.
  struct History {
    Target target;
    WallTime began;
    WallTime time;
    Cadence published;
    bool squawk_is_fresh = false;  // A reply has carried it since the last report was published.
    bool passed = false;           // That is not taken back when a neighbour comes.
    std::uint8_t reports = 0;
    std::uint16_t squawk = 0;
    std::uint8_t squawk_reports = 0;
    std::optional<Level> level;
    ShownPlaces::Codes codes;  // Of the last draft, even if they are in doubt.

    // These take in the report's code, and say whether it may be stated.
    bool repeats_squawk(const Report& report);
    bool repeats_altitude(const Report& report);
  };

  [[nodiscard]] bool passes(const Draft& draft, History& history) const;

  ShownPlaces places_;
  TargetTable<History> histories_;
};

}  // namespace wam::engine
