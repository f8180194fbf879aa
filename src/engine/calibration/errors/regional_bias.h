// Finds large biases, of single stations or of whole regions. They arise where a beacon, or the
// only station that joins two regions, is badly surveyed.
//
// Learning each station's bias against its neighbours would only smear such a step into a slope,
// which fixes absorb by moving. So replies that a troubled station heard are kept, and all biases
// and all those positions are solved together, as in a surveyor's network adjustment. Stations far
// from any trouble share one unknown for each beacon cell, so a whole region can move at little
// cost.
//
// The solve is repeated with a new variance for each station, from its own residuals. One whose
// error is no bias, because it stands elsewhere, so loses its weight and pulls nobody.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "engine/calibration/sites.h"

namespace wam::engine {

class RegionalBias {
 public:
  // One measurement of a reply, against its fix.
  struct Row {
    static constexpr StationIndex kHeight = ~StationIndex{0};

    StationIndex station = kHeight;
    std::array<float, 3> slope{};  // A unit vector.
    float range_ns = 0;            // From the station to the fix.
    float late_ns = 0;  // With no bias taken out. For the height, its excess as a time of flight.
    float variance_ns2 = 0;  // That a sound station would have.
  };
  struct Station {
    std::uint32_t cell = 0;
    double bias_ns = 0;
    bool excluded = false;
  };

  void add_troubled(std::span<const Row> reply) {
    troubled_.push_back({{reply.begin(), reply.end()}});
  }
  // Notes only that its stations agree with each other.
  void add_calm(std::span<const Row> reply);

  // What has been noted of it was measured from a place that no longer holds.
  void forget(StationIndex station);

  [[nodiscard]] bool is_mending(StationIndex station) const {
    return station < mending_.size() && mending_[station] > 1;
  }

  // Once a second. By how much each station is late beyond its bias, but for a constant in each
  // island, or nothing if no large bias shows.
  [[nodiscard]] std::optional<std::vector<double>> solve(std::span<const Station> stations);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.troubled_, self.agreeing_, self.mending_);
  }

 private:
  struct KeptReply {
    std::vector<Row> rows;
    std::uint8_t age_s = 0;
  };

  void drop_old_replies(std::size_t station_count);

  std::vector<KeptReply> troubled_;  // Oldest first.
  std::vector<std::pair<StationIndex, StationIndex>> agreeing_;
  std::vector<std::uint8_t> mending_;  // By station: how many more solves it takes part in.
};

}  // namespace wam::engine
