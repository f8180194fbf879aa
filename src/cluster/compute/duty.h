// Which units this node should compute at present.
//
// One voter keeps the plan of who runs what, and every node follows the newest that it has seen.
// Nothing rests on their agreeing: a node lets go of a unit only when it sees its successors run.
#pragma once

#include <map>
#include <set>
#include <span>

#include "cluster/compute/cost_meter.h"
#include "cluster/compute/relief.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

struct Duty {
  UnitSet assigned;
  UnitSet relieved;  // Not assigned here, and live on all the nodes that they are assigned to.
  UnitSet covered;   // Live on two other nodes, so that no report waits for this one.
  UnitSet disputed;
};

class Planner {
 public:
  Planner(Mesh& mesh, PlanRevision& followed) : mesh_(mesh), followed_(followed) {}

  void on_plan(const Plan& plan);
  void on_results(std::span<const Ballots::Taken> of_tick, WallTime time);
  void review();
  [[nodiscard]] Duty duty() const;
  [[nodiscard]] const Costs& costs() const { return meter_.costs(); }
  [[nodiscard]] int relief_pct() const { return relief_.share_pct(); }

 private:
  [[nodiscard]] bool is_mine_to_make() const;
  [[nodiscard]] UnitSet disputed() const;
  void revise();
  void adopt(Plan plan);

  Mesh& mesh_;
  PlanRevision& followed_;
  Plan plan_;
  CostMeter meter_;
  Relief relief_;
  std::set<NodeId> settled_in_;  // They have run all their units since they came within reach.
  SteadyTime revise_at_;
  SteadyTime even_out_at_;
  SteadyTime pass_on_at_;
};

// The least number of responsive nodes that compute any one lane or tile.
[[nodiscard]] std::size_t fewest_live_copies(const Mesh& mesh);

}  // namespace wam::cluster
