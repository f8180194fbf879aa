// A stretch of a node's stored reports, with the aircraft that a console remembered as it began.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "console/aircraft_table.h"
#include "recording/settings.h"

namespace wam::console {

// What the stored reports up to some tick say of the aircraft.
struct Recollection {
  engine::TickNumber next = 0;  // The first tick that is not in it.
  WallTime time;
  WallTime whole_since;  // No tick is missing from then on.
  AircraftTable aircraft{AircraftTable::Knows::kOnlyReports};

  void add(const engine::Publication& publication, const engine::Sites& sites);
};

using Recollections = std::vector<std::shared_ptr<const Recollection>>;

struct RecordedMoment {
  WallTime time;
  std::shared_ptr<const recording::Settings> settings;  // Null if nothing is kept of it.
  engine::NetworkCondition condition;
  std::optional<engine::Verdict> verdict;
  AircraftTable aircraft;
  Duration seen{};  // An aircraft that was lost longer before may be missing.
  std::string why_empty;

  [[nodiscard]] Network network() const { return settings ? settings->network : Network{}; }
};

struct Reel {
  WallTime from;
  WallTime to;
  std::vector<std::pair<std::shared_ptr<const recording::Settings>, engine::Publication>> ticks;
  // These three are null if it has no tick.
  std::shared_ptr<const engine::Sites> sites;
  std::shared_ptr<const Recollection> before;
  std::shared_ptr<const Recollection> long_before;   // It makes a step back cheap.
  std::vector<std::pair<WallTime, WallTime>> stops;  // From one tick to the next.
  std::string failure;

  [[nodiscard]] RecordedMoment at(WallTime time) const;
};

// These two lower the priority of the calling thread for good.

// Those of the hour before the tick `end`. Throws if the folder cannot be read.
[[nodiscard]] AircraftTable recollect_aircraft(const std::filesystem::path& data,
                                               engine::TickNumber end, const Network& network,
                                               const std::stop_token& stop);

// Reads the hour before as well, unless one of `known` lies in it.
[[nodiscard]] Reel read_reel(const std::filesystem::path& data, WallTime from, WallTime to,
                             const Recollections& known, const std::stop_token& stop);

}  // namespace wam::console
