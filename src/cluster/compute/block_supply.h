// Finds the traffic of a tick: in memory if its gateways' messages came, and else from its holders.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/compute/block_cache.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

constexpr Duration kNotFoundAfter = 10s;

class BlockSupply {
 public:
  BlockSupply(Mesh& mesh, BlockCache& cache) : mesh_(mesh), cache_(cache) {}

  void on_part(const BlockPart& part);
  // Call for each block or part that arrives unasked.
  void on_arrival(NodeId from, BlockId id);
  void on_absent(NodeId node, const BlockAbsent& absent);

  struct Gathered {
    std::vector<SharedBytes> blocks;
    LaneSet lanes;  // Those that were asked for and are in all of them, which may be none.
  };

  // The cut's blocks in order, or nothing while no part of some is here. What lacks any of `lanes`
  // is fetched meanwhile.
  // For a `live` tick a part has a moment to come by itself, and is then asked of all its holders
  // at once, unless so many are missing that this node's own links must be full. For a past tick
  // one holder is asked at a time, and none again while answers to earlier requests flow.
  // While its gateway's earlier blocks are still arriving, only a holder on a much quicker link is
  // asked, and only if reports are held up. No node is asked twice while its answer
  // may be in a queue.
  [[nodiscard]] std::optional<Gathered> gather(const recording::Cut& cut, const LaneSet& lanes,
                                               bool live);

  [[nodiscard]] std::size_t searches() const { return searches_.size(); }

  void poll();
  // The ticks whose traffic has been sought in vain for a long time.
  [[nodiscard]] std::set<TickNumber> ticks_not_found() const;
  // Those sought for `patience` from `since` on, of which every member has just said that it lacks
  // a block.
  [[nodiscard]] std::set<TickNumber> ticks_on_no_disk(SteadyTime since, Duration patience) const;

 private:
  struct Search {
    TickNumber tick = 0;
    SteadyTime began;
    SteadyTime asked;
    SteadyTime last_wanted;
    std::size_t tries = 0;
    bool live = false;         // When it was last asked for.
    bool turned_away = false;  // No answer is awaited, so the next node is asked at once.
    std::map<NodeId, SteadyTime> absent;      // When each node last said so.
    std::map<NodeId, SteadyTime> unanswered;  // When each was asked.

    [[nodiscard]] bool is_long(SteadyTime since, Duration patience) const;
  };

  // The newest block of a source that has come from a node.
  struct Arrival {
    std::uint64_t number = 0;
    SteadyTime at;
  };

  [[nodiscard]] bool is_on_its_way(NodeId gateway, BlockId id) const;
  [[nodiscard]] bool reports_are_held_up() const;
  // Asks those holders whose messages come much sooner than the gateway's.
  void seek_by_a_detour(const FetchPart& fetch, const recording::GatewayReach& gateway);
  [[nodiscard]] SteadyTime next_try(const Search& search, bool live) const;
  void seek(const FetchPart& fetch, const std::vector<NodeId>& holders);
  [[nodiscard]] std::vector<NodeId> whom_to_ask(BlockId id, const std::vector<NodeId>& holders,
                                                bool live, std::size_t tries) const;

  Mesh& mesh_;
  BlockCache& cache_;
  std::map<BlockId, Search> searches_;
  std::map<std::pair<NodeId, std::uint64_t>, Arrival> arrivals_;
  // For past ticks: when the last answer came to any request that was made up to each time.
  std::map<SteadyTime, SteadyTime> answered_;
};

}  // namespace wam::cluster
