// All that calibration remembers of one station and of one beacon.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "engine/calibration/clock_table.h"
#include "engine/calibration/clocks/beacon_cell.h"
#include "engine/calibration/errors/station_errors.h"
#include "engine/calibration/health/clock_watch.h"
#include "engine/calibration/health/delivery.h"
#include "engine/calibration/integrity/integrity.h"

namespace wam::engine {

// Stations that beacons have tied together within the last second. Where two parts of one island
// meet, a beacon may be failing. Has meaning within one adjustment only.
using PartId = std::uint32_t;

// A station's clock against network time by beacons alone, as of the last adjustment.
struct AdjustedClock {
  TimeMap<StationTime, NetworkTime> map;
  float offset_ns2 = 0;  // At the last measurement.
  float growth_ns2_per_s2 = 0;
  float noise_ns2 = 0;
  IslandId island = 0;
  PartId part = 0;
  // The length of air that it rests on: its beacons' paths, and those that place their cells.
  float air_path_m = 0;
};

// The stamps of the accepted beacon measurements since the clock last jumped, newest first.
struct Measurements {
  std::uint8_t count = 0;
  std::array<StationTime, StationClock::kRemembered> times{};

  void note(StationTime arrival);
};

struct StationRecord {
  StationId id = 0;
  Geodetic position;
  StationClock clock;  // As in the table in force, unless `integrity` bars it there.
  Measurements measured;
  ClockWatch watch;
  Delivery delivery;
  StationErrors errors;
  Integrity integrity;
  std::uint32_t cell = 0;                 // The nearest of the beacons that it last heard.
  std::optional<AdjustedClock> adjusted;  // Empty while no beacon ties it to another station.

  // Both need `adjusted`. The second is of the clock and the bias, just after a measurement.
  [[nodiscard]] float noise_ns2() const { return errors.noise_ns2.value_or(adjusted->noise_ns2); }
  [[nodiscard]] float steady_ns2() const {
    return errors.bias_ns2 + adjusted->offset_ns2 + watch.doubt_ns2();
  }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.id, self.position, self.clock, self.measured, self.watch, self.delivery,
                    self.errors, self.integrity, self.cell, self.adjusted);
  }
};

struct BeaconRecord {
  Address address = 0;
  Geodetic position;
  BeaconCell cell;
  TimeMap<CellTime, NetworkTime> to_network;
  std::uint32_t generation = 0;            // Of the cell's scale that `to_network` is for.
  std::optional<Eigen::Vector3d> shift_m;  // Where it seems to be instead, along the ECEF axes.
  std::vector<std::uint32_t> neighbours;   // The nearest other beacons. Not saved.
  std::uint8_t findings = 0;               // How many checks in a row have found it there.
  bool sender_is_refuted = false;          // By aircraft, and its cell has another to follow.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.address, self.position, self.cell, self.to_network, self.generation,
                    self.shift_m, self.findings, self.sender_is_refuted);
  }
};

// Both as in the network description.
struct Records {
  std::vector<StationRecord> stations;
  std::vector<BeaconRecord> beacons;
  Air air;  // That the paths' flight times are for.
};

// Brings `records` in line with an edited network. What is known of clocks outlives a new survey;
// what was learned of the old one's errors does not. Does nothing but fill in the paths' geometry
// if the network is the one that the records were made for.
void reconcile(Records& records, const Sites& sites);

// Sets the path's `index`, `flight_ns` and `beyond_horizon`.
void survey(Path& path, const Beacon& beacon, StationIndex station, const Sites& sites, Air air);

// Works out every path's flight time anew, if `air` is not that of the records.
void change_air(Records& records, const Sites& sites, Air air);

}  // namespace wam::engine
