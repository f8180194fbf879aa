// Each aircraft's last report, and the updates of it that were withheld. Not thread-safe.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "engine/calibration/sites.h"
#include "engine/mode_s/mode_s_output.h"
#include "engine/report.h"

namespace wam::console {

// None for a Mode A/C track: a reply that is not placed is not known to be that aircraft's.
using Reason = std::optional<engine::Refusal>;

[[nodiscard]] std::string_view reason_name(Reason reason);
[[nodiscard]] std::string_view reason_meaning(Reason reason);

struct Miss {
  WallTime due;
  Reason reason;
};

struct Aircraft {
  engine::Target target;
  std::optional<engine::Report> last;
  bool tracked = false;  // It has been reported, and its track has not ended.
  std::uint32_t made = 0;
  std::uint32_t missed = 0;                          // While it was tracked.
  boost::container::static_vector<Miss, 10> misses;  // The newest, oldest first.
  WallTime accounted;                                // The time of its last report or miss.

  // Its newest update was withheld.
  [[nodiscard]] bool withheld() const;
  [[nodiscard]] bool in_emergency() const;
  [[nodiscard]] bool false_adsb() const;
};

class AircraftTable {
 public:
  void on_report(const engine::Report& report);
  // True if an update was due: the aircraft is tracked.
  bool on_withheld(const engine::Withheld& withheld);
  void on_ended(const engine::Target& target);
  // Ticks before `now` were not seen, so their slots are not to count as missed.
  void resume_at(WallTime now) { resumed_ = now; }

  // Call it each second. Forgets old aircraft, and returns how many Mode A/C updates were missed.
  std::uint32_t sweep(WallTime now, const engine::Sites& sites);

  [[nodiscard]] const std::unordered_map<std::uint64_t, Aircraft>& all() const { return table_; }

 private:
  Aircraft* entry(const engine::Target& target);
  bool note_mode_ac_miss(Aircraft& aircraft, WallTime now, const engine::Sites& sites) const;

  std::unordered_map<std::uint64_t, Aircraft> table_;
  WallTime resumed_;
};

}  // namespace wam::console
