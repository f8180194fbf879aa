// What upkeep needs to know of the node and the cluster around it.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/peers/heartbeat.h"
#include "cluster/shell.h"
#include "recording/cut.h"

namespace wam::cluster {

class View;

struct UpkeepInput {
  const recording::Settings& settings;
  std::vector<NodeId> live;                 // The nodes that this one hears. It may be among them.
  const recording::Cut* settled = nullptr;  // A recent one, if any is known.
  bool busy = false;                        // Catching up or overloaded: the past can wait.
  bool nothing_saved_yet = false;           // No node knows of a cut, or has sealed a block.
  engine::TickNumber published = 0;         // By every voter.
  // The newest checkpoint that any member names. Later reports may still be on their way to a disk.
  engine::TickNumber checkpointed = ~engine::TickNumber{0};
  // Of every member. None if it is out of reach.
  std::map<NodeId, std::optional<BlockCounts>> gateways;

  [[nodiscard]] engine::TickNumber settled_tick() const {
    return settled != nullptr ? settled->tick.number : 0;
  }
};

[[nodiscard]] UpkeepInput upkeep_input(const View& view, const recording::Cut* settled,
                                       bool catching_up);

}  // namespace wam::cluster
