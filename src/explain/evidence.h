// All that the recording holds about some aircraft around one moment, found by replaying it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "engine/calibration/clock_table.h"
#include "engine/calibration/health/health.h"
#include "engine/mode_s/mode_s_output.h"
#include "explain/query.h"
#include "recording/history/history.h"

namespace wam::explain {

struct Period {
  WallTime from;
  WallTime to;  // Not included.

  [[nodiscard]] bool contains(WallTime time) const { return from <= time && time < to; }
  [[nodiscard]] bool overlaps(const Period& other) const {
    return std::max(from, other.from) < std::min(to, other.to);
  }
};

// Whether the engine could use a reception, and if not, why.
enum class Fate : std::uint8_t {
  kUsable,
  kLate,
  kBacklog,
  kShed,
  kUnknownStation,
  kDisabledStation,
  kNotCalibrated,
  kStaleCalibration,
  kFaultyStation,
};

struct Hearing {
  WallTime time;  // By the station's agent, where its clock is not calibrated.
  StationId station = 0;
  Frame frame;
  Fate fate = Fate::kUsable;
  Duration delay{};  // Until the tick that brought it.
  std::optional<Duration> calibration_age;
  engine::IslandId island = 0;
};

// One aircraft; or, with no target, whoever sent a Mode A code and was not tracked.
struct Subject {
  std::optional<engine::Target> target;
  std::string callsign;
  std::set<Code> squawks;
  std::vector<engine::Report>
      reports;  // As stored, from a minute before, to show when it was last seen.
  std::vector<engine::Withheld> withheld;
  std::vector<Hearing> hearings;  // By time.
  std::vector<WallTime> placed;   // Mode A replies that were solved, near its track if it has one.
  std::vector<std::pair<WallTime, engine::Fault>> doubted;  // Those that the gate on risk fails.
  Duration slot{};                                          // How often a report was due.
  std::set<Code>
      nearby_codes;  // For a Mode A/C track with no squawk: of the replies placed near it.
  std::set<std::uint8_t> other_twins;  // Those on its address that were not asked about.
  std::set<StationId> unsaved;         // Some of what these heard in the slot was not found.

  [[nodiscard]] bool is(const engine::Target& reported) const {
    return target == without_twin(reported) && !other_twins.contains(reported.twin);
  }
  [[nodiscard]] bool is_mode_s() const {
    return target && target->kind == engine::TargetKind::kModeS;
  }
  // Those by which its Mode A/C replies are sought.
  [[nodiscard]] const std::set<Code>& codes() const {
    return squawks.empty() ? nearby_codes : squawks;
  }
  [[nodiscard]] Period slot_around(WallTime time) const {
    return {time - slot / 2, time + slot / 2};
  }
  // Null if it has none.
  [[nodiscard]] const engine::Report* report_nearest(WallTime time) const;
};

// Ticks in which gateways left a share of the fresh receptions with the agents.
struct Overload {
  Period period;
  int put_off_pct = 0;
};

struct Evidence {
  WallTime at;
  Period period;  // Around it, as far as the recording and its version of the engine go.
  Network network;
  engine::NetworkHealth health;  // At that moment.
  std::vector<Period> stalls;    // With no tick, or no room to save anything.
  std::vector<Overload> overloads;
  std::vector<WallTime> overdue;  // Ticks that waited so long that reports were withheld.
  std::vector<Subject> subjects;
  std::vector<engine::Target> left_out;  // That also match, beyond the most that are explained.
  std::set<StationId> silent;  // Enabled, yet nothing that they heard at that moment was found.
};

// Throws Error if `at` is outside the recording, or belongs to another version of the engine.
[[nodiscard]] Evidence gather(recording::History& history, const Query& query, WallTime at,
                              Duration around);

}  // namespace wam::explain
