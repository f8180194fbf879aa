// What one node ought to hold: every cut; its share of the blocks; and, if it is a voter, every
// publication and each span's first checkpoint. Nodes that see the same keepers agree on the
// shares.
#pragma once

#include <cstddef>
#include <vector>

#include "recording/cut.h"
#include "recording/layout.h"

namespace wam::cluster::upkeep {

// One more than an acknowledgement needs, so that after one failure there are still two.
constexpr std::size_t kCopies = 3;

// Stands for the blocks that a node should hold.
struct Share {
  bool kept = false;  // False for a node that is leaving, which should hold none.
  // Sorted. Each is of a keeper and of the node whose share this is, so that no node takes the
  // audit in a copied folder for its own. Empty if they are so few that each holds every block.
  std::vector<Digest> keepers;

  bool operator==(const Share&) const = default;

  // A further keeper takes blocks off the others, and never gives them any.
  [[nodiscard]] bool includes(const Share& other) const;
};

struct Duties {
  recording::NodeId self = 0;
  bool voter = false;
  std::vector<recording::Member> keepers;  // Members that are neither leaving nor down for long.

  bool operator==(const Duties&) const = default;

  // The first kCopies keepers in different zones: those to which the blocks were sent, and then
  // others in an order that is drawn from the source and the span. So the loss of a node moves only
  // its own copies, and spreads them over all the rest.
  [[nodiscard]] bool should_hold(const recording::GatewayReach& blocks,
                                 recording::TickNumber tick) const;

  [[nodiscard]] Share share() const;
};

}  // namespace wam::cluster::upkeep
