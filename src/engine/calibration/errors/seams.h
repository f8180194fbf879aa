// Finds and closes seams: lines on the map where clocks disagree by a large fixed amount, because a
// beacon, or the only station that joins two regions, is badly surveyed.
//
// Learning each station's bias against its neighbours would only smear such a step into a slope,
// which fixes absorb by moving. So replies that a troubled station heard are kept for a second, and
// then all biases and all those positions are solved together. Stations far from any trouble share
// one unknown for each beacon cell, so a whole region can move at little cost.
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

class Seams {
 public:
  // One measurement of a reply, linearised about its fix.
  struct Row {
    static constexpr StationIndex kHeight = ~StationIndex{0};

    StationIndex station = kHeight;
    std::array<float, 3> slope{};  // A unit vector.
    float late_ns = 0;             // For the height, its excess as a time of flight.
    float variance_ns2 = 0;        // That a sound station would have.
  };

  void add_troubled(std::span<const Row> reply) {
    troubled_.emplace_back(reply.begin(), reply.end());
  }
  // Notes only that its stations agree with each other.
  void add_calm(std::span<const Row> reply);

  // What has been noted of it was measured from a place that no longer holds.
  void forget(StationIndex station);

  [[nodiscard]] bool is_mending(StationIndex station) const {
    return station < mending_.size() && mending_[station] > 1;
  }

  // By how much each station is late, but for a constant in each island, or nothing if no seam
  // shows. Forgets the replies.
  // `cells` has each station's beacon cell.
  [[nodiscard]] std::optional<std::vector<double>> close(std::span<const std::uint32_t> cells);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.troubled_, self.agreeing_, self.mending_);
  }

 private:
  std::vector<std::vector<Row>> troubled_;
  std::vector<std::pair<StationIndex, StationIndex>> agreeing_;
  std::vector<std::uint8_t> mending_;  // By station: how many more solves it takes part in.
};

}  // namespace wam::engine
