// A cut decides one tick: its time and its blocks. The chain of cuts is the cluster's history.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/serial.h"
#include "engine/tick.h"
#include "recording/block.h"
#include "recording/settings.h"

namespace wam::recording {

// The blocks that one gateway adds in this tick: those after `reach - count`, up to `reach`.
struct GatewayReach {
  NodeId gateway = 0;
  std::uint64_t source = 0;
  std::uint64_t reach = 0;
  std::uint32_t count = 0;
  std::vector<NodeId> holders;  // Nodes to which these blocks were sent.

  bool operator==(const GatewayReach&) const = default;
};

// A lane's id, a tile's stage, one of those below, or one of overdue.h.
using StageId = std::uint8_t;
constexpr StageId stage_of_tile(engine::TileId tile) {
  return static_cast<StageId>(engine::kLaneCount + tile);
}
// An upgrade took over before the tick was published, so it has no reports and no status.
constexpr StageId kUnsentStage = 252;
// Goes with the skip of a tick that may have been published without it. `seq` leaps.
constexpr StageId kNumberingStage = 251;
// No node has all the tick's blocks, so it is computed without any. Nothing is reset.
constexpr StageId kTrafficStage = 253;
constexpr StageId kCalibratorStage = 254;
constexpr StageId kPublisherStage = 255;

// The engine failed at an earlier tick, in every copy of a stage. In that tick the stage is reset
// and given no input.
struct Skip {
  engine::TickNumber tick = 0;
  StageId stage = 0;
  std::uint32_t engine_version = engine::kEngineVersion;

  auto operator<=>(const Skip&) const = default;
};

// A change of engine, carried in every cut from its start until the one that has the ledger.
struct Upgrade {
  std::uint32_t from_version = 0;
  std::uint32_t to_version = 0;
  // The new engine starts here with no state. That is at the switch, but in cuts of engines up to
  // version 4 it may be earlier, with no reports until then.
  engine::TickNumber starts_at = 0;
  std::optional<engine::TickNumber> switch_at;
  std::optional<Bytes> ledger;  // What its publisher takes over just before `switch_at`.

  bool operator==(const Upgrade&) const = default;
};

// The first ticks that retention has not given up. Cuts are kept from the lower.
struct Floors {
  engine::TickNumber receptions = 0;
  engine::TickNumber reports = 0;

  bool operator==(const Floors&) const = default;
  [[nodiscard]] engine::TickNumber cuts() const { return std::min(receptions, reports); }
  [[nodiscard]] Floors at_least(Floors other) const {
    return {std::max(receptions, other.receptions), std::max(reports, other.reports)};
  }
  [[nodiscard]] Floors at_most(Floors other) const {
    return {std::min(receptions, other.receptions), std::min(reports, other.reports)};
  }
};

// The nodes whose votes settle a cut, each list rising. docs/consensus.md has the rules.
struct Electorate {
  std::vector<NodeId> present;
  std::vector<NodeId> next;  // Of the cuts that follow. Empty if they stay the same.

  bool operator==(const Electorate&) const = default;
};

// Reports do not wait for this tile. The tick takes its results up to so many ticks before.
struct LateTile {
  engine::TileId tile = 0;
  std::uint8_t behind = 0;

  bool operator==(const LateTile&) const = default;
};

struct Cut {
  engine::Tick tick;
  std::uint32_t epoch = 0;
  Digest parent = 0;  // hash() of the cut before, or 0 in the first.
  NodeId proposer = 0;
  std::uint32_t engine_version = 0;    // Whose reports count in this tick.
  std::vector<GatewayReach> gateways;  // The engine takes their blocks in this order.
  std::vector<Skip> skips;
  std::optional<Settings> settings;  // In force from this tick. Always in an epoch's first cut.
  std::optional<Upgrade> upgrade;
  serial::Edition<2> edition_2;
  Floors floors;
  // Tick time has risen ever since this tick, in which it was set back. 0 if it never was.
  engine::TickNumber rising_since = 0;
  Electorate electorate;
  serial::Edition<4> edition_4;
  // Fits wait this long past their due time, since the nodes do not have them yet.
  Duration fit_overtime{};
  serial::Edition<5> edition_5;
  Duration seq_lead{};        // Of the seq clock over tick time. See seq_leap.h.
  std::uint64_t leap_to = 0;  // The least `seq` of this tick.
  Duration oldest_report = engine::kOldestReport;  // At the tick's time.
  serial::Edition<6> edition_6;
  std::vector<LateTile> late_tiles;

  bool operator==(const Cut&) const = default;

  [[nodiscard]] bool switches_engine() const {
    return upgrade && upgrade->switch_at == tick.number;
  }

  [[nodiscard]] Position position() const { return {epoch, tick.number}; }
  [[nodiscard]] Digest hash() const { return serial::lasting_digest(*this); }

  [[nodiscard]] std::vector<BlockId> blocks() const {
    std::vector<BlockId> ids;
    for (const GatewayReach& gateway : gateways) {
      for (std::uint32_t back = gateway.count; back > 0; --back) {
        ids.push_back({gateway.source, gateway.reach - back + 1});
      }
    }
    return ids;
  }
};

}  // namespace wam::recording
