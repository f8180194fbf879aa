// A calibrator and some lanes, stepped together through the ticks on the compute threads. A run
// starts from a checkpoint, and two that have reached the same tick can be joined into one.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cluster/jobs.h"
#include "cluster/peers/node_protocol.h"

namespace wam::engine {
class Context;
}

namespace wam::cluster {

using LaneHook = std::function<void(LaneId, TickNumber, Bytes&)>;

// What a publisher needs of a tick, besides the lanes' results.
struct Basis {
  SharedCut cut;
  Digest cut_hash = 0;
  std::shared_ptr<const recording::Settings> settings;
  std::shared_ptr<const engine::Context> context;
  SharedBytes calibrator;  // Saved in a checkpoint's tick.
  bool publisher_skips = false;

  [[nodiscard]] TickNumber tick() const { return cut->tick.number; }
};

class Run : public std::enable_shared_from_this<Run> {
 public:
  struct Input {
    SharedCut cut;
    Digest cut_hash = 0;
    std::vector<SharedBytes> blocks;
    std::vector<recording::StageId> skipping;
  };

  struct Yield {
    Basis basis;  // Without a context if the calibrator failed, which ends the run.
    std::vector<LaneResult> results;
    std::vector<LaneState> states;
    std::vector<recording::StageId> failed;  // Lanes that failed are no longer in the run.
  };

  Run(Jobs& jobs, SharedCheckpoint start, const LaneSet& lanes, LaneHook after_lane_step);

  [[nodiscard]] TickNumber next_tick() const { return next_tick_; }
  [[nodiscard]] const LaneSet& lanes() const { return lanes_; }
  [[nodiscard]] bool busy() const { return busy_; }
  [[nodiscard]] bool has_stepped() const { return has_stepped_; }

  // None of these may be called while the run is busy. `done` is dropped along with the run.
  void step(Input input, std::function<void(Yield)> done);
  void drop(const LaneSet& lanes);
  void absorb(Run& other);  // Both have stepped, and to the same tick.

 private:
  struct Stages;
  struct Step;

  void step_lanes(const std::shared_ptr<Step>& step);
  void finish(const std::shared_ptr<Step>& step);

  Jobs& jobs_;
  std::shared_ptr<Stages> stages_;
  LaneSet lanes_;
  TickNumber next_tick_;
  bool busy_ = false;
  bool has_stepped_ = false;
  std::function<void(Yield)> done_;
};

}  // namespace wam::cluster
