#include "cluster/compute/run.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "base/contains.h"
#include "base/error.h"
#include "cluster/compute/checkpoints.h"
#include "engine/calibration/calibrator.h"
#include "engine/lane.h"
#include "recording/sorted_block.h"

namespace wam::cluster {
namespace {

// Waking another thread pays only for about a millisecond of work.
constexpr std::size_t kReceptionsPerJob = 2'500;

constexpr const char* kBlocksDecode = "a block that passed its checksum decodes";

template <class Stage>
Stage loaded(ByteView saved) {
  auto stage = Stage::load(saved);
  ensure(stage.has_value(), "a checkpoint of this engine version loads");
  return std::move(*stage);
}

}  // namespace

// Only the jobs of the current step touch these, or the node's thread between steps.
struct Run::Stages {
  SharedCheckpoint start;  // Until the first step has loaded it.
  LaneHook after_lane_step;
  std::shared_ptr<const recording::Settings> settings;
  engine::Calibrator calibrator;
  std::array<std::shared_ptr<engine::Lane>, engine::kLaneCount> lanes;
  engine::CommonInput common;  // Kept between steps only for its memory.

  void load(const LaneSet& wanted) {
    const bool first_ever = start->lanes.empty();
    settings = std::make_shared<const recording::Settings>(start->settings);
    if (!first_ever) {
      calibrator = loaded<engine::Calibrator>(start->calibrator);
    }
    for (LaneId id = 0; id < engine::kLaneCount; ++id) {
      if (wanted[id]) {
        lanes[id] = std::make_shared<engine::Lane>(
            first_ever ? engine::Lane(id) : loaded<engine::Lane>(*start->lanes[id]));
      }
    }
    start.reset();
  }
};

struct Run::Step {
  struct Slot {
    LaneId id = 0;
    std::shared_ptr<engine::Lane> lane;
    SharedBytes output;  // Stays null if the lane fails.
    SharedBytes saved;
  };

  std::shared_ptr<Stages> stages;
  Input input;
  LaneSet lanes;
  Basis basis;
  std::vector<recording::BlockDealer> dealers;
  std::vector<Slot> slots;
  std::size_t receptions = 0;
  std::atomic<std::size_t> next_slot = 0;
  std::size_t jobs_running = 0;

  [[nodiscard]] bool skips(recording::StageId stage) const {
    return contains(input.skipping, stage);
  }

  void deal() {
    stages->common.batches.clear();
    stages->common.receptions.clear();
    dealers.reserve(input.blocks.size());
    for (const SharedBytes& block : input.blocks) {
      ensure(dealers.emplace_back(*block).deal_common(stages->common), kBlocksDecode);
    }
    for (LaneId id = 0; id < engine::kLaneCount; ++id) {
      if (lanes[id]) {
        slots.push_back({id, stages->lanes[id]});
        for (const recording::BlockDealer& dealer : dealers) {
          receptions += dealer.about_how_many(id);
        }
      }
    }
  }

  void calibrate() {
    const recording::Cut& cut = *input.cut;
    if (stages->start) {
      stages->load(lanes);
    }
    if (cut.settings) {
      stages->settings = std::make_shared<const recording::Settings>(*cut.settings);
    }
    deal();
    if (skips(recording::kCalibratorStage)) {
      stages->calibrator = {};
      stages->common = {};
    }
    const std::shared_ptr<const Network> network(stages->settings, &stages->settings->network);
    auto context = stages->calibrator.step(cut.tick, network, stages->common);
    basis = {input.cut,
             input.cut_hash,
             stages->settings,
             std::move(context),
             is_checkpoint_tick(cut.tick.number) ? share(stages->calibrator.save()) : nullptr,
             skips(recording::kPublisherStage)};
  }

  void step_lane(Slot& slot, std::vector<Reception>& heard) const {
    heard.clear();
    if (skips(slot.id)) {
      *slot.lane = engine::Lane(slot.id);
    } else {
      for (const recording::BlockDealer& dealer : dealers) {
        ensure(dealer.deal_lane(slot.id, heard), kBlocksDecode);
      }
    }
    Bytes output = serial::encode(slot.lane->step(*basis.context, heard));
    if (stages->after_lane_step && !skips(slot.id)) {
      stages->after_lane_step(slot.id, basis.tick(), output);
    }
    if (is_checkpoint_tick(basis.tick())) {
      slot.saved = share(slot.lane->save());
    }
    slot.output = share(std::move(output));
  }

  void step_free_lanes() {
    std::vector<Reception> heard;  // Each lane finds its receptions still in the cache.
    heard.reserve(2 * receptions / (slots.size() + 1));
    for (std::size_t index = next_slot++; index < slots.size(); index = next_slot++) {
      step_lane(slots[index], heard);
    }
  }
};

Run::Run(Jobs& jobs, SharedCheckpoint start, const LaneSet& lanes, LaneHook after_lane_step)
    : jobs_(jobs),
      stages_(std::make_shared<Stages>()),
      lanes_(lanes),
      next_tick_(start->tick.number + 1) {
  stages_->start = std::move(start);
  stages_->after_lane_step = std::move(after_lane_step);
}

void Run::step(Input input, std::function<void(Yield)> done) {
  ensure(!busy_ && input.cut->tick.number == next_tick_, "a run takes its ticks one by one");
  busy_ = true;
  done_ = std::move(done);
  const auto step = std::make_shared<Step>();
  step->stages = stages_;
  step->input = std::move(input);
  step->lanes = lanes_;
  jobs_.compute(
      weak_from_this(),
      [step] {
        step->calibrate();
        if (step->receptions <= kReceptionsPerJob) {
          step->step_free_lanes();
        }
      },
      [this, step](bool /*succeeded*/) { step_lanes(step); });
}

// A job that fails leaves its lane without an output, and further jobs take the lanes after it.
void Run::step_lanes(const std::shared_ptr<Step>& step) {
  if (!step->basis.context || step->next_slot >= step->slots.size()) {
    finish(step);
    return;
  }
  step->jobs_running = std::min(1 + step->receptions / kReceptionsPerJob, jobs_.compute_threads());
  for (std::size_t job = step->jobs_running; job > 0; --job) {
    jobs_.compute(
        weak_from_this(), [step] { step->step_free_lanes(); },
        [this, step](bool /*succeeded*/) {
          if (--step->jobs_running == 0) {
            step_lanes(step);
          }
        });
  }
}

void Run::finish(const std::shared_ptr<Step>& step) {
  Yield yield{.basis = step->basis};
  busy_ = false;
  if (!yield.basis.context) {
    yield.basis.cut = step->input.cut;
    yield.failed.push_back(recording::kCalibratorStage);
    std::exchange(done_, nullptr)(std::move(yield));
    return;
  }
  for (const Step::Slot& slot : step->slots) {
    if (!slot.output) {
      yield.failed.push_back(slot.id);
      drop(LaneSet{}.set(slot.id));
      continue;
    }
    yield.results.push_back({slot.id, slot.output, slot.saved ? digest(*slot.saved) : 0});
    if (slot.saved) {
      yield.states.push_back({slot.id, slot.saved});
    }
  }
  ++next_tick_;
  has_stepped_ = true;
  std::exchange(done_, nullptr)(std::move(yield));
}

void Run::drop(const LaneSet& lanes) {
  for (std::size_t id = 0; id < engine::kLaneCount; ++id) {
    if (lanes[id]) {
      stages_->lanes[id].reset();
    }
  }
  lanes_ &= ~lanes;
}

void Run::absorb(Run& other) {
  for (std::size_t id = 0; id < engine::kLaneCount; ++id) {
    if (other.lanes_[id]) {
      stages_->lanes[id] = std::move(other.stages_->lanes[id]);
    }
  }
  lanes_ |= std::exchange(other.lanes_, {});
}

}  // namespace wam::cluster
