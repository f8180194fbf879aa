// What every stage after calibration knows in one tick. Immutable, and shared between threads.
#pragma once

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "engine/calibration/atmosphere/height_map.h"
#include "engine/calibration/clock_table.h"
#include "engine/calibration/fit/doubts.h"
#include "engine/calibration/health/health.h"
#include "engine/calibration/sites.h"
#include "engine/report.h"
#include "engine/solving/propagation.h"
#include "engine/tick.h"
#include "geo/network.h"

namespace wam::engine {

class Tiling;
struct ClockErrors;

class Context {
 public:
  struct Parts {
    Tick tick;
    Duration utc_less_network{};
    Duration prompt_delay{};
    std::shared_ptr<const ClockTable> clocks;
    std::shared_ptr<const HeightMap> heights;
    std::shared_ptr<const NetworkHealth> health;
    Air air;
    std::shared_ptr<const Tiling> tiling;
    std::shared_ptr<const std::vector<std::uint8_t>> pooled;  // By StationIndex. Null for all.
    std::vector<Lack> lacks;
    Doubts doubts;
    std::shared_ptr<const ClockErrors> clock_errors;  // May be null.
    Duration oldest_report = kOldestReport;
  };
  explicit Context(Parts parts) : parts_(std::move(parts)) {}

  [[nodiscard]] const Tick& tick() const { return parts_.tick; }
  [[nodiscard]] const Network& network() const { return sites().network(); }
  [[nodiscard]] const Sites& sites() const { return parts_.clocks->sites(); }
  [[nodiscard]] const ClockTable& clocks() const { return *parts_.clocks; }
  [[nodiscard]] const Tiling& tiling() const { return *parts_.tiling; }
  [[nodiscard]] Air air() const { return parts_.air; }
  [[nodiscard]] const HeightMap& heights() const { return *parts_.heights; }
  [[nodiscard]] const Doubts& doubts() const { return parts_.doubts; }
  [[nodiscard]] const ClockErrors* clock_errors() const { return parts_.clock_errors.get(); }

  // The tie to UTC is the same for all islands. It settles in the first seconds, and then moves by
  // at most 1 ms a second unless most stations agree that it is far off.
  [[nodiscard]] WallTime to_utc(NetworkTime time) const {
    return WallTime{time.ns} + parts_.utc_less_network;
  }
  [[nodiscard]] NetworkTime to_network(WallTime time) const {
    return NetworkTime{time.ns} - parts_.utc_less_network;
  }
  [[nodiscard]] NetworkTime now() const { return to_network(parts_.tick.time); }

  // The usual delay that nine in ten of the links that are not backlogged keep within.
  [[nodiscard]] Duration prompt_delay() const { return parts_.prompt_delay; }
  // A reply that is older than this could not reach consumers in time from this tick.
  [[nodiscard]] Duration oldest_report() const { return parts_.oldest_report; }

  // Whether the tiles get all of the station's ungrouped Mode A/C receptions, or only a sample.
  [[nodiscard]] bool is_pooled(StationIndex station) const {
    return !parts_.pooled || station >= parts_.pooled->size() || (*parts_.pooled)[station] != 0;
  }

  // Made anew in the first tick of each second, and after an edit of the network.
  [[nodiscard]] const NetworkHealth& health() const { return *parts_.health; }
  [[nodiscard]] NetworkCondition condition() const;
  [[nodiscard]] const std::vector<Lack>& lacks() const { return parts_.lacks; }

 private:
  Parts parts_;
};

}  // namespace wam::engine
