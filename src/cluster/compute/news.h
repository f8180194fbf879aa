// What a node's heartbeat says of its computing.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/compute/units.h"
#include "cluster/ids.h"

namespace wam::cluster {

struct CheckpointNews {
  TickNumber tick = 0;  // 0: it has none.
  // Of that tick's cut, which tells whose history it is. 0 if it is an engine's empty start.
  Digest cut = 0;
  std::uint32_t epoch = 0;
  std::uint32_t engine_version = 0;  // Just after an upgrade it is not the node's.
  Digest manifest = 0;

  bool operator==(const CheckpointNews&) const = default;
};

struct PlanRevision {
  std::uint64_t number = 0;
  Digest contents = 0;

  auto operator<=>(const PlanRevision&) const = default;
};

constexpr TickNumber kLiveWithinTicks = 12;

// Its publisher has never begun this tick. Nor will it until the cut `until` is settled, or one
// after `since` that has a ruling.
struct Hold {
  TickNumber tick = 0;
  TickNumber since = 0;
  TickNumber until = 0;
};

// See crowds.h. The ticks are the last for which this node has two votes.
struct Crowd {
  engine::TileId tile = 0;
  TickNumber agreed = 0;
  TickNumber fed = 0;  // By the lanes.
};

struct EngineNews {
  std::uint32_t version = 0;
  bool out_of_service = false;
  PlanRevision plan;
  UnitSet wanted;   // Send it these units' input.
  UnitSet live;     // It computes these, less than kLiveWithinTicks behind the publishers.
  UnitSet leaving;  // It may let go of these at any moment.
  UnitSet disputed;
  TickNumber ticks_behind = 0;  // The publishers, with the last of the units that have been live.
  TickNumber computed = 0;      // By its calibrator.
  std::optional<WallTime> fitted_until;  // See FitExchange::ready_until().
  std::optional<TickNumber> published;   // None if it runs no publisher.
  TickNumber begun = 0;  // The last tick that a publisher has, since the node started.
  std::optional<Hold> hold;
  bool publisher_disputed = false;  // By every other, of late.
  std::vector<recording::Skip> failures;
  // No later cut may skip a stage for these failures, since the node then tries it again.
  TickNumber failures_stand_until = 0;
  bool has_retried = false;              // They came although it had tried again.
  std::optional<TickNumber> on_no_disk;  // The first that it seeks, and every member says it lacks.
  std::vector<Crowd> crowds;             // Only while it runs a publisher that keeps up.
};

// On a node's processors, of late. For the whole cluster, on its links too.
enum class Pressure : std::uint8_t {
  kIdle,
  kBusy,     // It has mostly had something to compute.
  kStarved,  // Even its own thread, which carries blocks and cuts, has to wait.
};

struct LoadNews {
  Pressure pressure = Pressure::kIdle;
  bool may_be_starved = false;  // It is, or shows the first signs.
};

}  // namespace wam::cluster
