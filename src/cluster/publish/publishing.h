// A voter's copy of the last stage: takes every lane's result for each tick, steps the engine's
// publisher, and makes the checkpoints. It starts from a checkpoint.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "cluster/compute/checkpoint_builder.h"
#include "cluster/compute/checkpoints.h"
#include "cluster/compute/run.h"
#include "cluster/consensus/cut_log.h"
#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "cluster/publish/ballots.h"
#include "cluster/publish/published.h"
#include "engine/report.h"

namespace wam::cluster {

// Lanes run no further ahead of the best publisher, which bounds what waits for it in memory.
constexpr TickNumber kMostTicksAhead = 200;

using SharedPublication = std::shared_ptr<const engine::Publication>;
using PublicationSink = std::function<void(const SharedPublished&)>;

class Publishing : public std::enable_shared_from_this<Publishing> {
 public:
  Publishing(Mesh& mesh, Jobs& jobs, Checkpoints& checkpoints, SharedCheckpoint start,
             PublicationSink sink);

  [[nodiscard]] TickNumber next_tick() const { return next_tick_; }
  [[nodiscard]] SteadyTime last_progress() const { return progressed_; }
  [[nodiscard]] bool failed() const { return failed_; }  // At next_tick(). It is then of no use.
  [[nodiscard]] LaneSet disputed() const { return ballots_.disputed(); }

  void on_basis(const Basis& basis);
  void on_results(NodeId node, const LaneResults& results);
  void on_states(const LaneStates& states);
  void poll(const CutLog& log);
  // Sends the ledger to the voters, if an upgrade switches away from this engine at the next tick.
  void hand_over(const CutLog& log);

 private:
  struct Stage;
  struct Step;

  [[nodiscard]] bool in_window(TickNumber tick) const;
  [[nodiscard]] std::vector<Ballots::Expected> expected() const;
  void ask_again(const LaneSet& open);
  void finish(Step& step);

  Mesh& mesh_;
  Jobs& jobs_;
  Checkpoints& checkpoints_;
  PublicationSink sink_;
  std::shared_ptr<Stage> stage_;
  TickNumber next_tick_;
  bool busy_ = false;
  bool failed_ = false;
  std::map<TickNumber, Basis> bases_;
  Ballots ballots_;
  CheckpointBuilder builder_;
  SteadyTime progressed_;
  std::optional<SteadyTime> ask_at_;
  SteadyTime hand_over_at_;
};

}  // namespace wam::cluster
