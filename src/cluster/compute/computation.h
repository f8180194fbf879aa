// Keeps this node computing what it should: its lanes, and the publisher if it is a voter.
//
// There is one way to start anything. A new run begins at a checkpoint, computes forward, and is
// joined to the main run when it gets there. That serves a node that has just started, one that has
// fallen behind, a lane that moves here, a second opinion and a new voter alike.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/compute/block_supply.h"
#include "cluster/compute/checkpoints.h"
#include "cluster/compute/lane_duty.h"
#include "cluster/compute/result_outbox.h"
#include "cluster/compute/run.h"
#include "cluster/consensus/cut_log.h"
#include "cluster/publish/publishing.h"
#include "cluster/ticks/lost_traffic.h"

namespace wam::cluster {

class Computation {
 public:
  Computation(Mesh& mesh, Jobs& jobs, const CutLog& log, BlockSupply& supply,
              Checkpoints& checkpoints, LaneHook after_lane_step, PublicationSink sink);

  void on_results(NodeId node, const LaneResults& results);
  void on_states(const LaneStates& states);
  void on_fetch(NodeId node, const FetchResults& fetch) { outbox_.on_fetch(node, fetch); }
  void on_odd_copy(const OddCopy& odd);

  void review();   // Decides what to start and stop. Call it every few milliseconds.
  void advance();  // Starts whatever work has its input. Call it after every event.

  // The earliest tick whose cut is still needed.
  [[nodiscard]] TickNumber needs_from() const;
  [[nodiscard]] bool is_catching_up() const;
  void add_problems(std::vector<std::string>& problems) const;

 private:
  [[nodiscard]] EngineNews& mine() { return mesh_.mine().engine; }
  [[nodiscard]] bool is_blocked(recording::StageId stage) const;
  [[nodiscard]] LaneSet running() const;
  [[nodiscard]] bool is_left_behind(TickNumber next_tick, SteadyTime progressed) const;
  [[nodiscard]] bool publishers_need_the_past();
  [[nodiscard]] bool dispute_is_stuck();
  void stop_runs();
  void stop_all();
  void stop_what_is_lost();
  void start_what_is_missing();
  void forget_mended_failures();
  void join_runs();
  void step(const std::shared_ptr<Run>& run, bool may_prefetch);
  void on_yield(const Run& run, const Run::Yield& yield);
  void note_failure(TickNumber tick, recording::StageId stage);
  void tell();

  Mesh& mesh_;
  Jobs& jobs_;
  const CutLog& log_;
  BlockSupply& supply_;
  Checkpoints& checkpoints_;
  LaneHook after_lane_step_;
  PublicationSink sink_;
  ResultOutbox outbox_;
  LostTraffic lost_traffic_;
  std::vector<std::shared_ptr<Run>> runs_;  // The first is the main run, and no other passes it.
  std::shared_ptr<Publishing> publishing_;
  LaneDuty duty_;
  SteadyTime progressed_;
  recording::Skip last_failure_;
  SteadyTime rest_until_;
  SteadyTime prefetch_at_;
  std::optional<SteadyTime> past_needed_since_;
  std::optional<SteadyTime> disputed_since_;
  int recomputations_ = 0;  // In this dispute.
};

}  // namespace wam::cluster
