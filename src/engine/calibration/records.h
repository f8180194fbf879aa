// All that calibration remembers of one station and of one beacon.
#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "engine/calibration/clock_table.h"
#include "engine/calibration/clocks/beacon_cell.h"
#include "engine/calibration/fit/correction.h"
#include "engine/calibration/fit/fault.h"
#include "engine/calibration/health/clock_watch.h"
#include "engine/calibration/health/delivery.h"
#include "engine/calibration/sources/gnss_status.h"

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
  StationClock clock;  // As in the table in force, unless it is barred there.
  Measurements measured;
  TimeSource source = TimeSource::kBeacon;  // Of `adjusted`.
  Measurements measured_otherwise;          // These count while that is not a beacon.
  WallTime named_at;                        // When it last had the source that `clock` names.
  float discord_ns2 = 0;  // By how much more its sources differ than their variances explain.
  GnssStatus gnss;
  WallTime cell_dragged_at;  // When many hearers of one of its beacons were last spoofed.
  ClockWatch watch;
  Delivery delivery;
  std::optional<AdjustedClock> adjusted;  // Empty while nothing ties it to another station.
  float beacon_noise_ns2 = ClockFilter::kFirstNoiseNs2;  // As of the last time that it had that.

  Correction correction;
  WallTime sampled_at;
  WallTime steady_since;  // When its clock or its place last changed against the others'.
  WallTime unsettled_at;  // The same, by too much for an older correction to stand.
  std::optional<WallTime> contradicted_since;  // Its beacons put it far from its survey.

  // Two send on the address of its only beacon, and no aircraft has yet told which is right.
  bool doubts_sender = false;

  [[nodiscard]] bool is_unsettled() const { return unsettled_at > correction.as_of; }
  // It takes no part in reports.
  [[nodiscard]] bool is_barred() const {
    return correction.is_excluded || correction.misfits || contradicted_since || doubts_sender ||
           is_unsettled();
  }
  [[nodiscard]] bool may_bridge() const {
    return !correction.is_excluded && (!correction.shift || correction.shift->is_usual) &&
           !contradicted_since;
  }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.id, self.position, self.clock, self.measured, self.source,
                    self.measured_otherwise, self.named_at, self.discord_ns2, self.gnss,
                    self.cell_dragged_at, self.watch, self.delivery, self.adjusted,
                    self.beacon_noise_ns2, self.correction, self.sampled_at, self.steady_since,
                    self.unsettled_at, self.contradicted_since, self.doubts_sender);
  }
};

// The mean of PathBias::total_ns() since it last changed, but for a constant of the beacon's.
struct PathMean {
  double ns = 0;
  float drift_ns = 0;      // The last seconds' readings less the mean.
  float variance_ns2 = 0;  // Of one reading.
  float signal_centi_dbfs = 0;
  std::uint32_t count = 0;
  std::uint8_t misses = 0;  // Readings in a row that were far from it.
  WallTime since;
  WallTime seen;
};

struct BeaconRecord {
  Address address = 0;
  Geodetic position;
  BeaconCell cell;
  TimeMap<CellTime, NetworkTime> to_network;
  std::uint32_t generation = 0;           // Of the cell's scale that `to_network` is for.
  std::vector<std::uint32_t> neighbours;  // The nearest other beacons. Not saved.
  boost::container::flat_map<StationId, PathMean> means;
  std::optional<Shift> shift;      // Its hearers' biases make up for it.
  bool sender_is_refuted = false;  // By the fit, so its cell should follow another if it has one.
  WallTime sender_since;
  SignalKind kind = SignalKind::kShort;  // Of its last transmission.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.address, self.position, self.cell, self.to_network, self.generation,
                    self.means, self.shift, self.sender_is_refuted, self.sender_since, self.kind);
  }
};

// Both as in the network description.
struct Records {
  std::vector<StationRecord> stations;
  std::vector<BeaconRecord> beacons;
};

// Brings `records` in line with an edited network. What is known of clocks outlives a new survey;
// what was learned of the old one's errors does not. Does nothing but fill in the paths' geometry
// if the network is the one that the records were made for.
void reconcile(Records& records, const Sites& sites, WallTime now);

// Sets the path's `index`, `beyond_horizon` and `flight_ns`, which is through the reference
// atmosphere. The fit makes up for the air of the day.
void survey(Path& path, const Beacon& beacon, StationIndex station, const Sites& sites);

// With each misplaced station moved to where it seems to be.
[[nodiscard]] std::shared_ptr<const Sites> corrected_sites(const Sites& surveyed,
                                                           const Records& records);

}  // namespace wam::engine
