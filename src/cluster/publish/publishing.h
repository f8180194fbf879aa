// A voter's copy of the last stage: takes every unit's result for each tick, steps the engine's
// publisher, and makes the checkpoints. It starts from a checkpoint. What it makes of a tick is
// held back until another voter has made the same.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "cluster/compute/calibration.h"
#include "cluster/compute/duty.h"
#include "cluster/compute/result_inbox.h"
#include "cluster/compute/unit_step.h"
#include "cluster/consensus/cut_log.h"
#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "cluster/publish/published.h"
#include "cluster/publish/publisher_check.h"
#include "cluster/publish/punctuality.h"
#include "cluster/publish/state_saver.h"
#include "engine/report.h"

namespace wam::cluster {

// No stage runs further ahead of the best publisher, which bounds what waits for it in memory.
constexpr TickNumber kMostTicksAhead = 200;

using PublicationSink = std::function<void(const SharedPublished&)>;

class Publishing : public std::enable_shared_from_this<Publishing> {
 public:
  Publishing(Mesh& mesh, Jobs& jobs, Checkpoints& checkpoints, Planner& planner, Seconded& seconded,
             const SavedState& start, PublicationSink sink, UnitHook after_step);

  [[nodiscard]] TickNumber next_tick() const { return next_tick_; }  // To be published.
  [[nodiscard]] TickNumber next_step() const { return next_tick_ + held_.size(); }
  [[nodiscard]] SteadyTime last_progress() const { return progressed_; }
  [[nodiscard]] bool failed() const { return failed_; }  // At next_step(). It is then of no use.
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] bool is_stepping() const { return stepping_ > 0; }
  [[nodiscard]] bool has_begun(TickNumber tick) const { return tick < next_step() + stepping_; }
  // Another publisher has made something else of next_tick() or a checkpoint, and none the same.
  [[nodiscard]] bool is_contradicted() const {
    return contradicted_since_ || saver_->contradicted_since();
  }
  [[nodiscard]] bool is_disputed() const;  // It has been so for a second.

  void on_slices() { saver_->poll(); }
  void on_digests(NodeId node, const PublishedDigests& theirs);
  void review();
  // While it is idle, for next_step() and the ticks after it. False if some input is missing, or
  // the tick is held.
  [[nodiscard]] bool prepare(const CutLog& log, const SharedBasis& basis, ResultInbox& inbox,
                             std::span<const StageId> skipped, Punctuality& punctuality);
  void step();  // Through those that are prepared, if any.

 private:
  struct Stage;
  struct Step;

  void note_results(const Step& step);
  void release();
  void finish(Step& step);

  Mesh& mesh_;
  Jobs& jobs_;
  Planner& planner_;
  PublicationSink sink_;
  UnitHook after_step_;
  std::shared_ptr<Stage> stage_;
  TickNumber next_tick_;
  PublisherCheck check_;
  std::vector<recording::LateTile> late_;  // In the last tick that was prepared.
  std::vector<std::shared_ptr<Step>> prepared_;
  std::deque<std::shared_ptr<Step>> held_;  // From next_tick_ on.
  std::optional<SteadyTime> contradicted_since_;
  std::size_t stepping_ = 0;  // Ticks in the job under way.
  bool failed_ = false;
  std::shared_ptr<StateSaver> saver_;
  SteadyTime progressed_;
};

}  // namespace wam::cluster
