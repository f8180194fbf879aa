// Collects the units' results for this node's tiles and publisher, and asks for those that do not
// come by themselves.
#pragma once

#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "cluster/compute/ballots.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

class ResultInbox {
 public:
  // The units whose copy on this node computes that tick next.
  using MadeHere = std::function<UnitSet(TickNumber)>;

  ResultInbox(Mesh& mesh, MadeHere made_here) : mesh_(mesh), made_here_(std::move(made_here)) {}

  void on_results(NodeId node, const Results& results);

  // Serves none of the readers while something is missing. The results of a `past` tick were sent
  // long ago, and are asked for at once.
  [[nodiscard]] Ballots::Count gather(Ballots::Need need, bool past);

  [[nodiscard]] const Ballots& ballots() const { return ballots_; }
  [[nodiscard]] UnitSet disputed() const { return ballots_.disputed(); }
  // Results outside these ticks are forgotten, and refused.
  void keep(TickNumber first, TickNumber last);
  void clear() { ballots_ = {}; }

 private:
  struct Wait {
    SteadyTime since;
    SteadyTime look_at;
    bool has_asked_all = false;
  };
  struct Asked {
    FetchResults fetch;
    SteadyTime at;                         // Or when its answers last came.
    std::vector<NodeId> awaited;           // Their answers have not ended.
    std::map<NodeId, TickNumber> reached;  // By each node's answer.
  };

  void seek(const Ballots::Need& need, bool past);
  [[nodiscard]] UnitSet supplied_by_others_than(NodeId node) const;
  // False if all of it has been asked for already.
  bool ask(std::span<const NodeId> nodes, FetchResults fetch, bool shares_out);

  Mesh& mesh_;
  MadeHere made_here_;
  Ballots ballots_;
  TickNumber first_ = 0;
  TickNumber last_ = 0;
  std::map<std::pair<TickNumber, bool>, Wait> waits_;  // By tick, and whether of the publisher.
  std::vector<Asked> asked_;
};

}  // namespace wam::cluster
