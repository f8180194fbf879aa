// The engine's input. Everything that it yields is a pure function of the sequence of ticks.
#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/edition.h"
#include "engine/verdict/verdict.h"
#include "geo/time.h"
#include "radio/reception.h"

namespace wam::engine {

// Rises whenever the same ticks could give other reports, or saved state changes its layout.
constexpr std::uint32_t kEngineVersion = 7;

// Two copies of 96 lanes divide evenly among 3, 4, 6, 8, 12, 16 and 24 nodes.
constexpr std::size_t kLaneCount = 96;
using LaneId = std::uint8_t;
using LaneSet = std::bitset<kLaneCount>;

// The areas in which Mode A/C aircraft are tracked are dealt out among this many tiles.
constexpr std::size_t kTileCount = 96;
using TileId = std::uint8_t;
using TileSet = std::bitset<kTileCount>;

using TickNumber = std::uint64_t;  // The first tick is 1.

// The usual distance between ticks. A failure may stretch one to any length.
constexpr Duration kTickLength = 25ms;

// What an overloaded cluster leaves undone. Each level includes those before it.
enum class Shedding : std::uint8_t {
  kNothing,
  kBacklog,  // Gateways take little backlog. The engine works as usual.
  kSurplus,  // Receptions and replies that no due report needs are dropped.
  kReports,  // Lanes drop all their input. Only calibration goes on.
};

// No report leaves the engine later than this after its reply. The rest of the promised 1.5 s is
// for the cluster, with room for an election. A cut may allow less.
constexpr Duration kOldestReport = 1100ms;

struct Tick {
  TickNumber number = 0;
  WallTime time;  // Rises strictly, but in a tick that sets it back and resets every stage.
  Shedding shedding = Shedding::kNothing;
  serial::Edition<2> edition_2;
  std::vector<ClusterFault> faults;  // They go into the verdict, and change no report.
  // How much of each second's fresh traffic gateways are to leave with the agents from now on.
  std::uint8_t put_off_pct = 0;

  bool operator==(const Tick&) const = default;
};

// A run of consecutively numbered receptions from one station.
struct Batch {
  StationId station = 0;
  std::uint64_t stream = 0;        // Random, and new at each start of the station's agent.
  std::uint64_t first_number = 0;  // (station, stream, number) names a reception.
  std::uint32_t count = 0;
  bool backlog = false;  // Saved, but too old to be of use to the engine.
  // Of the last reception, which shows how far the link has got even where that is left out.
  StationTime last_arrival;
  WallTime last_delivered;

  bool operator==(const Batch&) const = default;
};

// Batches and their receptions: the first batch's `count` receptions, then the second's, and so on.
struct Traffic {
  std::vector<Batch> batches;
  std::vector<Reception> receptions;

  bool operator==(const Traffic&) const = default;
};

}  // namespace wam::engine
