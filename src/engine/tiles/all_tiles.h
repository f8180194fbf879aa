// Every tile, stepped on one thread.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "engine/calibration/context.h"
#include "engine/tiles/tile.h"
#include "engine/tiles/tile_input.h"

namespace wam::engine {

struct AllTiles {
  std::vector<Tile> tiles;
  std::vector<TileDealer> dealers;

  AllTiles() {
    for (std::size_t id = 0; id < kTileCount; ++id) {
      tiles.emplace_back(static_cast<TileId>(id));
    }
  }

  [[nodiscard]] std::vector<TileOutput> step(const Context& context,
                                             std::span<const LaneOutput> lanes) {
    return step(
        context, lanes, [] {}, [] {});
  }

  // The same, with calls for a benchmark: once the inputs are dealt, and after each tile.
  [[nodiscard]] std::vector<TileOutput> step(const Context& context,
                                             std::span<const LaneOutput> lanes,
                                             const auto& after_dealing, const auto& after_tile) {
    dealers.resize(lanes.size());
    std::array<std::vector<const TileInput*>, kTileCount> inputs;
    for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
      for (const TileInput& input : dealers[lane].deal(lanes[lane], context.tiling())) {
        inputs.at(input.tile).push_back(&input);
      }
    }
    after_dealing();
    std::vector<TileOutput> outputs;
    outputs.reserve(kTileCount);
    for (std::size_t id = 0; id < kTileCount; ++id) {
      outputs.push_back(tiles[id].step(context, inputs.at(id)));
      after_tile();
    }
    return outputs;
  }

  void save_and_load() {
    for (Tile& tile : tiles) {
      tile = Tile::load(tile.save()).value();
    }
  }
};

}  // namespace wam::engine
