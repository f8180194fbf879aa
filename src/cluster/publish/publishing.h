// A voter's copy of the last stage: takes every unit's result for each tick, steps the engine's
// publisher, and makes the checkpoints. It starts from a checkpoint.
#pragma once

#include <functional>
#include <memory>

#include "cluster/compute/calibration.h"
#include "cluster/compute/checkpoint_builder.h"
#include "cluster/compute/duty.h"
#include "cluster/compute/result_inbox.h"
#include "cluster/consensus/cut_log.h"
#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "cluster/publish/published.h"
#include "engine/report.h"

namespace wam::cluster {

// No stage runs further ahead of the best publisher, which bounds what waits for it in memory.
constexpr TickNumber kMostTicksAhead = 200;

using PublicationSink = std::function<void(const SharedPublished&)>;

class Publishing : public std::enable_shared_from_this<Publishing> {
 public:
  Publishing(Mesh& mesh, Jobs& jobs, Checkpoints& checkpoints, Planner& planner,
             const SavedState& start, PublicationSink sink);

  [[nodiscard]] TickNumber next_tick() const { return next_tick_; }
  [[nodiscard]] SteadyTime last_progress() const { return progressed_; }
  [[nodiscard]] bool failed() const { return failed_; }  // At next_tick(). It is then of no use.
  [[nodiscard]] bool is_idle() const { return !busy_ && !failed_; }

  void on_states(NodeId node, const States& states) { builder_.on_states(node, states); }
  void review() { builder_.poll(); }
  // While it is idle. `basis` is of next_tick().
  void poll(const CutLog& log, const SharedBasis& basis, ResultInbox& inbox,
            std::span<const StageId> skipped);
  // Sends the ledger to the voters, if an upgrade switches away from this engine at the next tick.
  void hand_over(const CutLog& log);

 private:
  struct Stage;
  struct Step;

  void note_results(const Step& step);
  void finish(Step& step);

  Mesh& mesh_;
  Jobs& jobs_;
  Planner& planner_;
  PublicationSink sink_;
  std::shared_ptr<Stage> stage_;
  TickNumber next_tick_;
  bool busy_ = false;
  bool failed_ = false;
  CheckpointBuilder builder_;
  SteadyTime progressed_;
  SteadyTime hand_over_at_;
};

}  // namespace wam::cluster
