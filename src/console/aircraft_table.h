// Each aircraft's last report, and the updates of it that were withheld. Not thread-safe.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "engine/calibration/sites.h"
#include "engine/mode_s/mode_s_output.h"
#include "engine/report.h"

namespace wam::console {

// None for a Mode A/C track: a reply that is not placed is not known to be that aircraft's. None
// also where only the reports are known.
using Reason = std::optional<engine::Refusal>;

[[nodiscard]] std::string_view reason_name(Reason reason);
[[nodiscard]] std::string_view reason_meaning(Reason reason);

// Updates in a row that were missed for one reason.
struct Misses {
  WallTime first_due;
  WallTime due;  // The last.
  Reason reason;
  std::uint32_t count = 1;
};

struct Aircraft {
  enum class Presence : std::uint8_t {
    kGone,
    kLostOrGone,  // Its track has ended, and only the reports are known.
    kUnplaced,    // It is heard, and has never been reported.
    kLost,        // Its track has ended, but it is still heard, or could not be.
    kTracked,
  };

  struct FormerSquawk {
    std::uint16_t code = 0;
    WallTime until;
  };

  engine::Target target;
  std::optional<engine::Report> last;
  Presence presence = Presence::kGone;
  WallTime heard;  // The last sign of it.
  Reason why;      // It was not placed then.
  std::uint32_t made = 0;
  std::uint32_t missed = 0;
  // Oldest first. Of misses, the longest recent runs are kept.
  boost::container::static_vector<Misses, 10> misses;
  boost::container::static_vector<FormerSquawk, 4> former_squawks;
  std::string former_callsign;  // Or the only one, while it has no report.
  WallTime accounted;           // No update before this is still to be counted.

  [[nodiscard]] bool tracked() const { return presence == Presence::kTracked; }
  // Its newest update was withheld.
  [[nodiscard]] bool withheld() const;
  [[nodiscard]] bool in_emergency() const;  // By its last report.
  [[nodiscard]] bool false_adsb() const;
};

// What the reports do not say of an aircraft that is withheld, lost or unplaced.
struct Unreported {
  engine::Target target;
  Reason reason;
  std::string callsign;  // If it has had no report.
};

class AircraftTable {
 public:
  enum class Knows : std::uint8_t { kAll, kOnlyReports };

  // The engine tells of an aircraft that it hears and cannot place every 5 s.
  static constexpr Duration kHeardWithin = 12s;
  // Long enough for a controller's call about a lost aircraft to reach the operator.
  static constexpr Duration kRemembered = 10min;
  static constexpr Duration kEmergencyRemembered = 1h;

  AircraftTable() = default;
  explicit AircraftTable(Knows knows) : knows_(knows) {}

  void on_report(const engine::Report& report);
  // True if it counts as a missed update: the aircraft is tracked. sweep() counts the others'.
  bool on_withheld(const engine::Withheld& withheld);
  void on_ended(const engine::Target& target);
  // Ticks before `now` were not seen, so their slots are not to count as missed.
  void resume_at(WallTime now) { resumed_ = now; }

  // Call it each second. Forgets old aircraft, and returns the reason of each missed update that
  // the engine does not tell of: those of Mode A/C tracks, and of aircraft without a track.
  [[nodiscard]] std::vector<Reason> sweep(WallTime now, const engine::Sites& sites,
                                          const engine::Verdict& verdict);

  [[nodiscard]] std::vector<Unreported> unreported() const;
  // Completes one that knows only the reports, from one that knew all at the time.
  void learn(const std::vector<Unreported>& unreported, WallTime now);
  // Takes those in an emergency of which this table has had no report.
  void recall_emergencies(const AircraftTable& earlier);

  [[nodiscard]] const std::unordered_map<std::uint64_t, Aircraft>& all() const { return table_; }

 private:
  Aircraft* entry(const engine::Target& target);
  bool note_miss(Aircraft& aircraft, WallTime now, const engine::Sites& sites) const;

  std::unordered_map<std::uint64_t, Aircraft> table_;
  WallTime resumed_;
  Knows knows_ = Knows::kAll;
};

}  // namespace wam::console
