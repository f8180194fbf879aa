// What the publisher takes of the tiles that a cut names as late. See journal/late-tiles.md.
#pragma once

#include <array>
#include <deque>
#include <span>
#include <vector>

#include "engine/tiles/tile.h"
#include "recording/cut.h"

namespace wam::recording {

[[nodiscard]] engine::TickNumber ticks_behind(std::span<const LateTile> late, engine::TileId tile);

// Makes one output of a tile's outputs of consecutive ticks.
[[nodiscard]] engine::TileOutput joined(engine::TileOutput earlier, engine::TileOutput later);

// For one process, which has every output before it is taken.
class HeldOutputs {
 public:
  // What the tick takes. It is valid until the next call.
  [[nodiscard]] std::span<const engine::TileOutput> take(std::span<const engine::TileOutput> made,
                                                         std::span<const LateTile> late);
  [[nodiscard]] bool empty() const { return !holds_any_; }

 private:
  std::array<std::deque<engine::TileOutput>, engine::kTileCount> held_;
  bool holds_any_ = false;
  std::vector<engine::TileOutput> taken_;
};

}  // namespace wam::recording
