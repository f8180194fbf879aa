// What a node's heartbeat says of its gateway.
#pragma once

#include <cstdint>
#include <vector>

#include "geo/time.h"
#include "protocol/station_protocol.h"

namespace wam::cluster {

struct BlockCounts {
  std::uint64_t sealed = 0;   // Since the node started.
  std::uint64_t waiting = 0;  // The latest of those, which are neither settled nor given up.
};

struct GatewayNews {
  bool hears_stations = false;   // One has lately sent something, if only a keep-alive.
  bool holds_backlog = false;    // A block does that has waited within the last half second.
  std::uint8_t vouching = 0;     // Its stations that saw the last stop begin, up to kWitnesses.
  HistoryMark lost_mark;         // The highest that a connected station shows and history lacks.
  std::uint32_t stations = 0;    // That have sent it fresh traffic in the last seconds.
  std::uint8_t unasked_pct = 0;  // What it puts off by itself, if that is more than the cut asks.
};

struct AgentClock {
  StationId station = 0;
  WallTime reading;
};

// What the clocks of the agents that talk to its gateway read a moment ago.
struct AgentClocks {
  struct Lag {
    StationId station = 0;
    std::int64_t behind_ms = 0;
  };

  WallTime latest;
  std::vector<Lag> stations;
};

}  // namespace wam::cluster
