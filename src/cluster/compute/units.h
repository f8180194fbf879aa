// A unit is a lane or a tile: a piece of the engine that is placed, compared and moved by itself.
#pragma once

#include <bitset>
#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <cstdint>

#include "engine/tick.h"
#include "recording/cut.h"

namespace wam::cluster {

using recording::StageId;
using UnitId = StageId;  // The lanes come first.

constexpr std::size_t kUnitCount = engine::kLaneCount + engine::kTileCount;
using UnitSet = std::bitset<kUnitCount>;

// Who takes a unit's output: each tile, by its id, and then the publisher.
using Readers = std::bitset<engine::kTileCount + 1>;
constexpr std::uint8_t kPublisherReader = engine::kTileCount;

[[nodiscard]] constexpr bool is_lane(UnitId unit) { return unit < engine::kLaneCount; }

[[nodiscard]] inline UnitSet all_lanes() { return ~UnitSet{} >> engine::kTileCount; }

[[nodiscard]] inline boost::container::static_vector<UnitId, kUnitCount> ids_of(
    const UnitSet& units) {
  boost::container::static_vector<UnitId, kUnitCount> ids;
  for (std::size_t id = 0; id < kUnitCount; ++id) {
    if (units[id]) {
      ids.push_back(static_cast<UnitId>(id));
    }
  }
  return ids;
}

// `count` bits of `from`, starting at `first`, as bits of a `To` that start at `to_first`.
template <class To, class From>
[[nodiscard]] To copy_bits(const From& from, std::size_t first, std::size_t count,
                           std::size_t to_first = 0) {
  To to;
  for (std::size_t bit = 0; bit < count; ++bit) {
    to[to_first + bit] = from[first + bit];
  }
  return to;
}

[[nodiscard]] inline engine::LaneSet lanes_in(const UnitSet& units) {
  return copy_bits<engine::LaneSet>(units, 0, engine::kLaneCount);
}
[[nodiscard]] inline Readers tiles_in(const UnitSet& units) {
  return copy_bits<Readers>(units, engine::kLaneCount, engine::kTileCount);
}
[[nodiscard]] inline UnitSet units_of(const engine::LaneSet& lanes) {
  return copy_bits<UnitSet>(lanes, 0, engine::kLaneCount);
}
[[nodiscard]] inline UnitSet units_of(const Readers& tiles) {
  return copy_bits<UnitSet>(tiles, 0, engine::kTileCount, engine::kLaneCount);
}

}  // namespace wam::cluster
