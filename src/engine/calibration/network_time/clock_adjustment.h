// Joins the beacons' cells into network time, and so finds each station's clock.
//
// A station that hears two beacons measures the difference between their cells' scales. One robust
// least-squares fit over all such differences places every cell at once, so errors do not pile up
// along a chain and a bad station is outvoted. Only measurements under 2 s old join cells; what
// stays connected is an island.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/calibration/network_time/graph_fit.h"
#include "engine/calibration/network_time/islands.h"
#include "engine/calibration/records.h"

namespace wam::engine {

// Holds only working storage: what it gives never depends on its earlier calls.
class ClockAdjustment {
 public:
  // Sets each station's `adjusted` and each beacon's `to_network`. Returns the islands by IslandId,
  // largest first.
  [[nodiscard]] const std::vector<Island>& adjust(Records& records, WallTime tick_time,
                                                  NetworkTime now);
  // Whether that adjustment left the gross error of a path half learned.
  [[nodiscard]] bool is_learning() const { return learning_; }
  // How many values of PartId that adjustment gave out.
  [[nodiscard]] std::size_t part_count() const { return part_count_; }

 private:
  // One path's word on its station's clock, at the station's Hearer::at.
  struct Reading {
    Path* path = nullptr;
    GraphFit::Node beacon = 0;
    double age_ns = 0;
    double ns = 0;  // After `now`.
    double rate = 0;
    double filter_ns2 = 0;
    double variance_ns2 = 0;  // That, and the doubt about the path and its beacon.
    double rate_variance_ns2_per_s2 = 0;
    std::optional<double> residual_ns;  // Against all its station's readings, if there are others.
  };
  struct Hearer {
    StationIndex station = 0;
    StationTime at;  // About the present.
    std::span<Reading> readings;
    // If not, its paths are in doubt, and it only follows its first beacon.
    bool bridges = true;
    double coasted_s = 0;  // From its newest measurement until `at`.
  };
  struct Bridge {
    const Reading* from = nullptr;
    const Reading* to = nullptr;
    double share = 0;  // Less than 1 where a station has more than two beacons.
    bool seconded = false;
  };

  void collect_readings(Records& records, WallTime tick_time, NetworkTime now);
  void collect_hearers(const Records& records, WallTime tick_time);
  void weigh_cells(const Records& records);
  void read(const Records& records, NetworkTime now);
  void drop_vague_readings();
  void collect_bridges(std::size_t beacon_count);
  void drop_foreign_readings();
  void find_seconders();
  // Returns the largest change of any cell's offset.
  double place_cells(Records& records, NetworkTime now);
  void find_placing_errors(const Records& records);
  void find_islands(std::size_t beacon_count);
  void find_parts(Records& records);
  void learn_path_biases(std::size_t beacon_count);
  [[nodiscard]] AdjustedClock combine(const Hearer& hearer, NetworkTime now) const;

  std::vector<std::uint32_t> first_reading_;  // By station, and one more for the end.
  std::vector<double> cell_misfits_ns2_;
  std::vector<double> placing_ns2_;  // By cell: its variance against the cells around it.
  std::vector<Reading> readings_;
  std::vector<Hearer> hearers_;
  std::vector<Bridge> bridges_;
  std::vector<std::uint32_t> last_of_pair_;  // These two chain the bridges of each pair of cells.
  std::vector<std::uint32_t> earlier_of_pair_;
  std::vector<GraphFit::Edge> edges_;
  std::vector<GraphFit::Difference> differences_;
  GraphFit fit_;
  std::vector<Island> islands_;
  std::size_t part_count_ = 0;
  bool learning_ = false;
  std::vector<std::optional<AdjustedClock>> previous_;
  std::vector<double> scratch_ns_;
  std::vector<double> scratch_rates_;
};

}  // namespace wam::engine
