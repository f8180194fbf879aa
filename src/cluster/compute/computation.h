// Keeps this node computing what it should: the calibrator, its lanes and tiles, and the publisher
// if it is a voter. It decides what to start and stop, and hands each stage its input.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/compute/block_supply.h"
#include "cluster/compute/duty.h"
#include "cluster/compute/fit_exchange.h"
#include "cluster/compute/result_outbox.h"
#include "cluster/compute/snapshot_supply.h"
#include "cluster/compute/spares.h"
#include "cluster/compute/state_keeper.h"
#include "cluster/compute/state_supply.h"
#include "cluster/consensus/cut_log.h"
#include "cluster/publish/publishing.h"
#include "cluster/ticks/lost_traffic.h"

namespace wam::cluster {

class Computation {
 public:
  Computation(Mesh& mesh, Jobs& jobs, const CutLog& log, BlockSupply& supply,
              Checkpoints& checkpoints, const ReportQueue& reports, UnitHook after_unit_step,
              PublicationSink sink);

  void on_plan(const Plan& plan) { planner_.on_plan(plan); }
  void on_results(NodeId node, const Results& results);
  void on_fetch(NodeId node, const FetchResults& fetch);
  void on_snapshots(NodeId node, const Snapshots& saved);
  void on_slices(const BlobSlices& slices);
  void on_digests(NodeId node, const PublishedDigests& theirs);
  void on_odd_copy(const OddCopy& odd);
  [[nodiscard]] FitExchange& fits() { return *fits_; }

  void review();   // Decides what to start and stop. Call it every few milliseconds.
  void advance();  // Starts whatever work has its input. Call it after every event.

  // The earliest tick whose cut is still needed.
  [[nodiscard]] TickNumber needs_from() const;
  [[nodiscard]] std::shared_ptr<const engine::Context> newest_calibration() const;  // Or null.
  [[nodiscard]] bool is_catching_up() const;
  [[nodiscard]] int relief_pct() const { return planner_.relief_pct(); }  // See relief.h.
  [[nodiscard]] const Seconded& seconded() const { return seconded_; }
  void add_problems(std::vector<std::string>& problems) const;

 private:
  [[nodiscard]] TickNumber front() const;
  [[nodiscard]] TickNumber next_awaited(UnitId unit) const;
  [[nodiscard]] UnitSet behind(TickNumber tick, TickNumber by) const;
  [[nodiscard]] UnitSet about_to_compute(TickNumber tick) const;
  [[nodiscard]] bool has_work() const;
  [[nodiscard]] bool has_failed(StageId stage) const;
  [[nodiscard]] bool is_left_behind(TickNumber next_tick, SteadyTime progressed) const;
  [[nodiscard]] bool publishers_are_stuck_for(Duration time) const;
  [[nodiscard]] bool publisher_comes_later(const UnitSet& to_copy) const;
  [[nodiscard]] bool calibration_keeps_up() const;
  [[nodiscard]] bool dispute_is_stuck();

  void withdraw_failures();
  void watch_progress();
  void stop_computing();
  void stop_all();
  void stop_what_is_lost();
  [[nodiscard]] UnitSet spares_to_rest();
  void stop_units(const UnitSet& were_covered);
  void start_what_is_missing();
  void start_from_checkpoint(const std::vector<StageId>& stages);
  [[nodiscard]] TickNumber first_useful_snapshot() const;
  void copy_units(const UnitSet& at_leisure, const UnitSet& at_once);
  void forget_the_past();

  [[nodiscard]] bool may_compute(TickNumber tick) const;
  [[nodiscard]] std::vector<StageId> skipped_in(TickNumber tick) const;
  [[nodiscard]] UnitSet units_skipped_in(TickNumber tick) const;
  [[nodiscard]] std::optional<BlockSupply::Gathered> traffic_of(TickNumber tick,
                                                                const LaneSet& lanes);
  [[nodiscard]] bool has_begun(const recording::Skip& step) const;
  [[nodiscard]] bool serial_stages_come_first() const;
  [[nodiscard]] UnitSet kind_of(const UnitSet& units) const;
  [[nodiscard]] bool awaits_stragglers(TickNumber tick, const UnitSet& units) const;
  void heed_skips();
  void step_calibration();
  [[nodiscard]] TickNumber last_of_job_from(TickNumber tick) const;
  [[nodiscard]] std::optional<Crew::Input> input_of(TickNumber tick, UnitSet& units);
  void step_units(TickNumber tick, const UnitSet& units);
  void step_publisher();
  void on_yield(const Crew::Yield& yield);
  void note_failure(TickNumber tick, StageId stage);
  void tell();

  Mesh& mesh_;
  EngineNews& news_ = mesh_.claim(&Heartbeat::engine);
  Jobs& jobs_;
  const CutLog& log_;
  BlockSupply& supply_;
  Checkpoints& checkpoints_;
  const ReportQueue& reports_;
  PublicationSink sink_;
  UnitHook after_step_;
  Planner planner_{mesh_, news_.plan};
  ResultInbox inbox_{mesh_, [this](TickNumber tick) { return about_to_compute(tick); }};
  SkipsHeeded heeded_;
  std::vector<recording::Skip> skips_;  // Those that have been heeded, and are still in the chain.
  ResultOutbox outbox_{mesh_, heeded_};
  std::shared_ptr<FitExchange> fits_ = std::make_shared<FitExchange>(mesh_, jobs_);
  std::shared_ptr<Calibration> calibration_;
  std::shared_ptr<Crew> crew_;
  Seconded seconded_;
  Punctuality punctuality_{mesh_, news_, log_};
  std::shared_ptr<Publishing> publishing_;
  StateKeeper keeper_{mesh_, heeded_};
  SnapshotSupply snapshots_{mesh_};
  Spares spares_;
  StateSupply state_supply_{mesh_, checkpoints_};
  LostTraffic lost_traffic_{mesh_, news_, log_.chain(), supply_};

  Duty duty_;
  UnitSet crowds_;         // As the newest cut names them.
  UnitSet from_the_past_;  // The publishers wait for results that no copy has kept.
  UnitSet resting_;        // Spares that are not stepped, and are let go once they have a snapshot.
  UnitSet newcomers_;      // They have not yet been live here.
  SteadyTime calibration_began_;
  // When a node last asked in vain for results from before the unit started here.
  std::array<SteadyTime, kUnitCount> past_wanted_at_{};
  std::pair<TickNumber, SteadyTime> calibrated_;  // The next tick, and since when it has been.
  std::pair<TickNumber, SteadyTime> published_;   // The last tick, and since when more is owed.
  std::pair<TickNumber, SteadyTime> furthest_;  // The last that any has published, and since when.
  recording::Skip last_failure_;
  TickNumber retries_ = 0;  // Since a checkpoint last passed it.
  SteadyTime rest_until_;
  SteadyTime prefetch_at_;
  std::optional<SteadyTime> disputed_since_;
  std::optional<SteadyTime> publisher_disputed_at_;
  int recomputations_ = 0;  // In this dispute.
};

}  // namespace wam::cluster
