// Compares the copies of each unit's result, and decides which a tile or a publisher may use.
//
// A result is taken once two nodes agree on it, and a lone one only in a cluster of one node.
// Results that differ are disputed until a third node sides with one, or a node
// computes its own again and then agrees.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "cluster/peers/node_protocol.h"

namespace wam::cluster {

// A copy that is later than this is not compared any more.
constexpr TickNumber kTicksStillCompared = 40;
// A second copy that takes longer than this after the first is late.
constexpr Duration kSecondCopyWait = 60ms;

class Ballots {
 public:
  struct Dissent {
    NodeId node = 0;
    OddCopy copy;
  };

  // Tiles need the results of the lanes, and the publisher those of all units.
  struct Need {
    TickNumber tick = 0;
    Readers readers;
    std::size_t witnesses = 2;  // The fewest nodes that must agree.
    UnitSet excused;            // Nothing is needed of these, and what is taken of them is empty.

    [[nodiscard]] std::size_t units() const {
      return readers[kPublisherReader] ? kUnitCount : engine::kLaneCount;
    }
  };

  struct Taken {
    SharedBytes output;
    Digest state = 0;
    boost::container::small_vector<NodeId, 3> witnesses;
    boost::container::small_vector<std::uint32_t, 3> work_us;  // Of each witness.
    boost::container::small_vector<Duration, 3> delays;        // Likewise, since the first copy.
  };

  struct Count {
    Readers served;            // Those of the readers for whom everything is there.
    std::vector<Taken> taken;  // By unit, unless none is served.
  };

  struct Lack {
    UnitSet open;                          // All that lack an output, or enough votes.
    std::map<NodeId, UnitSet> unsupplied;  // These nodes' digests came, and no output in time.
    UnitSet supplied;                      // Their output is here.
  };

  // Returns the nodes that these results have shown to be outvoted.
  std::vector<Dissent> add(NodeId node, const Results& results, SteadyTime now);

  [[nodiscard]] Count count(const Need& need) const;
  [[nodiscard]] bool is_agreed(UnitId unit, TickNumber tick, std::size_t witnesses) const;
  [[nodiscard]] Lack lack(const Need& need, SteadyTime now) const;

  [[nodiscard]] UnitSet disputed() const;
  void forget_before(TickNumber tick);

 private:
  struct Vote {
    NodeId node = 0;
    ResultDigests digests;
    std::uint32_t work_us = 0;
    Duration delay{};
  };
  struct Parcel {
    Digest whole = 0;
    Readers readers;
    SharedBytes sections;
  };
  struct Box {
    boost::container::small_vector<Vote, 3> votes;
    boost::container::small_vector<Parcel, 1> parcels;
    SteadyTime opened;
    std::optional<Vote> majority;

    bool add(const Vote& vote);  // False if it changes nothing.
    [[nodiscard]] bool is_unanimous() const;
    [[nodiscard]] const Vote* leading() const;  // Null while it is empty or disputed.
    // The one that serves most of `readers`. Null if none serves any.
    [[nodiscard]] const Parcel* parcel_for(const Vote& vote, const Readers& readers) const;
  };

  [[nodiscard]] bool was_unseconded_before(TickNumber tick, std::size_t unit, SteadyTime now) const;
  static void name_dissent(const Box& box, const OddCopy& copy, std::vector<Dissent>& dissents);

  std::map<TickNumber, std::array<Box, kUnitCount>> boxes_;
  std::map<TickNumber, UnitSet> disputes_;
};

}  // namespace wam::cluster
