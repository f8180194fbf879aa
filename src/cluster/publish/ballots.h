// Compares the copies of each lane's result, and decides which a publisher may use.
//
// A result is taken once two nodes agree on it. A lone one is taken if no other copy is expected,
// or the other is late. Results that differ are disputed until a third node sides with one, or
// a node computes its own again and then agrees.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <map>
#include <optional>
#include <vector>

#include "cluster/peers/node_protocol.h"

namespace wam::cluster {

// A copy that is later than this is not compared any more.
constexpr TickNumber kTicksStillCompared = 40;
// How long a lone result waits for a copy that is expected. It is what a node's death adds to the
// age of reports, until that node is no longer expected.
constexpr Duration kSecondCopyWait = 60ms;

class Ballots {
 public:
  struct Dissent {
    NodeId node = 0;
    OddCopy copy;
  };

  // A node, and the lanes whose results it can be expected to send.
  struct Expected {
    NodeId node = 0;
    LaneSet lanes;
  };

  struct Count {
    std::vector<LaneResult> taken;  // In the order of the lanes.
    LaneSet open;
    std::size_t alone = 0;  // Of those taken, how many no second copy has checked.
  };

  // Returns the nodes that these results have shown to be outvoted.
  std::vector<Dissent> add(NodeId node, const LaneResults& results, SteadyTime now);

  [[nodiscard]] Count count(TickNumber tick, const std::vector<Expected>& expected,
                            SteadyTime now) const;

  [[nodiscard]] LaneSet disputed() const;
  void forget_before(TickNumber tick);

 private:
  struct Vote {
    NodeId node = 0;
    LaneResult result;
  };
  struct Box {
    boost::container::small_vector<Vote, 2> votes;
    SteadyTime opened;

    std::optional<std::uint8_t> agreed;  // The first vote that another agrees with.

    void add(Vote vote);
    [[nodiscard]] const Vote* majority() const { return agreed ? &votes[*agreed] : nullptr; }
  };

  std::map<TickNumber, std::array<Box, engine::kLaneCount>> boxes_;
  std::map<TickNumber, LaneSet> disputes_;
};

}  // namespace wam::cluster
