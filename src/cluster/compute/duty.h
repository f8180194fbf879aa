// Which units this node should compute at present.
//
// One voter keeps the plan of who runs what, and every node follows the newest that it has seen.
// Nothing rests on their agreeing: a node lets go of a unit only when it sees its successors run.
#pragma once

#include <map>
#include <set>
#include <span>

#include "cluster/compute/cost_meter.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

struct Duty {
  UnitSet assigned;  // To be run here.
  UnitSet standby;   // To be run here only while their other copies fail.
  UnitSet relieved;  // Not assigned here, and every planned node runs them or stands by.
  UnitSet covered;   // Two other nodes run them, or one does and another is ready to.
  UnitSet disputed;
};

class Planner {
 public:
  Planner(Mesh& mesh, PlanRevision& followed) : mesh_(mesh), followed_(followed) {}

  void on_plan(const Plan& plan);
  void on_results(std::span<const Ballots::Taken> of_tick);
  void review();
  [[nodiscard]] Duty duty() const;
  [[nodiscard]] UnitSet to_run_on(NodeId node) const;

 private:
  [[nodiscard]] bool is_mine_to_make() const;
  [[nodiscard]] UnitSet disputed() const;
  [[nodiscard]] std::optional<TakeOver> take_over() const;  // None if all copies are to run.
  void revise();
  void adopt(Plan plan);

  Mesh& mesh_;
  PlanRevision& followed_;
  Plan plan_;
  CostMeter meter_;
  std::set<NodeId> settled_in_;  // They have run all their units since they came within reach.
  SteadyTime revise_at_;
  SteadyTime even_out_at_;
  SteadyTime pass_on_at_;
};

// The least number of responsive nodes that compute any one lane or tile, or are ready to.
[[nodiscard]] std::size_t fewest_live_copies(const Mesh& mesh);

}  // namespace wam::cluster
