// Deals a lane's output out among the tiles.
#pragma once

#include <span>
#include <vector>

#include "engine/lane_output.h"
#include "engine/mode_ac/tracker_input.h"
#include "engine/tiles/tiling.h"

namespace wam::engine {

// A tile tracks aircraft this far outside its area: a minute of flight, so that it knows each one,
// and each one's neighbours, before it has to report it.
constexpr double kTrackedMarginM = 15'000;

// What one lane has for one tile in one tick. It crosses the network.
struct TileInput {
  TileId tile = 0;
  TrackerInput found;
  std::vector<Report> mode_s_reports;  // Without their stations and registers.

  bool operator==(const TileInput&) const = default;
};

// Keeps its memory from one output to the next.
class TileDealer {
 public:
  // One input for each tile that gets something, valid until the next call. The publisher needs
  // nothing of `output.mode_ac`.
  std::span<const TileInput> deal(const LaneOutput& output, const Tiling& tiling);

  [[nodiscard]] std::span<const TileInput> dealt() const { return {inputs_.data(), used_}; }

 private:
  std::vector<TileInput> inputs_;
  std::size_t used_ = 0;
  Report bare_;
};

}  // namespace wam::engine
