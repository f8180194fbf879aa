#include "cluster/compute/computation.h"

#include <fmt/core.h>
#include <algorithm>
#include <limits>
#include <utility>

#include "base/contains.h"
#include "cluster/ticks/upgrade.h"

namespace wam::cluster {
namespace {

using recording::Skip;
using recording::StageId;

constexpr std::size_t kMostRuns = 3;
constexpr TickNumber kLiveWithinTicks = 12;
constexpr TickNumber kPrefetchTicks = 40;
// Going through those ticks after every event took 7% of a lagging node's time.
constexpr Duration kPrefetchPeriod = 5ms;
// From this far behind a checkpoint, loading it is quicker than computing up to it.
constexpr TickNumber kTooFarBehind = 120;
constexpr Duration kStuckAfter = 1s;
constexpr Duration kThirdOpinionTakes = 3s;  // At most, on a busy machine.
constexpr Duration kRestAfterSameFailure = 1s;
constexpr TickNumber kMostResultTicks = 4 * kCheckpointTicks;

TickNumber back_from(TickNumber tick, TickNumber ticks) { return tick - std::min(tick, ticks); }

std::string stage_name(StageId stage) {
  if (stage < engine::kLaneCount) {
    return fmt::format("lane {}", stage);
  }
  if (stage == recording::kTrafficStage) {
    return "the search for receptions";
  }
  return stage == recording::kCalibratorStage ? "calibration" : "the publisher";
}

}  // namespace

Computation::Computation(Mesh& mesh, Jobs& jobs, const CutLog& log, BlockSupply& supply,
                         Checkpoints& checkpoints, LaneHook after_lane_step, PublicationSink sink)
    : mesh_(mesh),
      jobs_(jobs),
      log_(log),
      supply_(supply),
      checkpoints_(checkpoints),
      after_lane_step_(std::move(after_lane_step)),
      sink_(std::move(sink)),
      outbox_(mesh),
      lost_traffic_(mesh, log.chain(), supply) {}

void Computation::on_results(NodeId node, const LaneResults& results) {
  if (publishing_) {
    publishing_->on_results(node, results);
  }
}

void Computation::on_states(const LaneStates& states) {
  if (publishing_) {
    publishing_->on_states(states);
  }
}

void Computation::on_odd_copy(const OddCopy& odd) {
  if (!std::exchange(mine().out_of_service, true)) {
    mesh_.shell().log(Severity::kError,
                      fmt::format("this node's result for lane {} in tick {} differs from two "
                                  "others; it computes nothing more until it is restarted",
                                  odd.lane, odd.tick));
    stop_all();
    checkpoints_.discard();
  }
}

void Computation::stop_all() {
  stop_runs();
  publishing_.reset();
}

void Computation::stop_runs() {
  runs_.clear();
  past_needed_since_.reset();
  disputed_since_.reset();
  outbox_.forget_before(std::numeric_limits<TickNumber>::max());
}

void Computation::review() {
  const Chain::Link* top = log_.chain().top();
  if (mine().out_of_service || mesh_.peer(mesh_.self()) == nullptr ||
      (top != nullptr && !has_work_for(*top->cut, mine().version))) {
    stop_all();
    duty_ = {};
  } else {
    // Also after the switch: every node may have restarted before this engine's first checkpoint.
    const recording::Upgrade* upgrade = log_.chain().newest_upgrade();
    if (upgrade != nullptr && upgrade->to_version == mine().version &&
        checkpoints_.begin_at(upgrade->warm_up_from)) {
      stop_all();
    }
    // While no ticks come, this node may be the one that is cut off, and should take on nothing.
    if (runs_.empty() || log_.since_settled() < kStuckAfter) {
      duty_ = lane_duty(mesh_);
    }
    lost_traffic_.review();
    forget_mended_failures();
    stop_what_is_lost();
    start_what_is_missing();
  }
  const TickNumber newest = runs_.empty() ? 0 : runs_.front()->next_tick();
  outbox_.forget_before(std::max(back_from(checkpoints_.newest_known(), kCheckpointTicks),
                                 back_from(newest, kMostResultTicks)));
  tell();
}

bool Computation::is_left_behind(TickNumber next_tick, SteadyTime progressed) const {
  const TickNumber checkpoint = checkpoints_.newest_known();
  return next_tick + kTooFarBehind <= checkpoint ||
         (next_tick <= checkpoint && mesh_.now() - progressed > kStuckAfter);
}

// After the voters have restarted from their disks, they may all be further back than the results
// that this node has kept, and there may be no checkpoint to lift them past.
bool Computation::publishers_need_the_past() {
  const auto published = mesh_.best_published(mine().version);
  const bool needed = published && !runs_.empty() && *published >= checkpoints_.newest_known() &&
                      *published + 1 < runs_.front()->next_tick() &&
                      !outbox_.has(*published + 1, runs_.front()->lanes());
  past_needed_since_ =
      needed ? past_needed_since_.value_or(mesh_.now()) : std::optional<SteadyTime>();
  return needed && mesh_.now() - *past_needed_since_ > kStuckAfter;
}

// There may be no third node, or all three may differ. A fault that does not repeat itself is then
// mended by computing again, and each attempt gets longer than the last.
bool Computation::dispute_is_stuck() {
  if (runs_.empty() || (duty_.disputed & runs_.front()->lanes()).none()) {
    disputed_since_.reset();
    recomputations_ = duty_.disputed.any() ? recomputations_ : 0;
    return false;
  }
  disputed_since_ = disputed_since_.value_or(mesh_.now());
  return mesh_.now() - *disputed_since_ > kThirdOpinionTakes * (1 + recomputations_);
}

void Computation::stop_what_is_lost() {
  if (dispute_is_stuck()) {
    mesh_.shell().log(Severity::kError, "no two copies of a lane agree; computing it again");
    mesh_.count("disputes_recomputed");
    ++recomputations_;
    stop_runs();  // The publisher remembers the dispute, and so takes no lone result.
  }
  if (checkpoints_.is_odd()) {
    mesh_.shell().log(Severity::kError,
                      "this node's state differs from two others; loading theirs");
    mesh_.count("own_state_differed");
    checkpoints_.discard();
    stop_all();
  }
  if (publishers_need_the_past() ||
      (!runs_.empty() && is_left_behind(runs_.front()->next_tick(), progressed_))) {
    stop_all();
  }
  if (publishing_ && publishing_->failed()) {
    note_failure(publishing_->next_tick(), recording::kPublisherStage);
  }
  if (publishing_ && (publishing_->failed() || !mesh_.is_voter() ||
                      is_left_behind(publishing_->next_tick(), publishing_->last_progress()))) {
    publishing_.reset();
  }
  const TickNumber newest = checkpoints_.newest_known();
  if (std::erase_if(runs_, [&](const auto& run) {
        return run->next_tick() + kCheckpointTicks + kTooFarBehind <= newest;
      }) > 0) {
    mesh_.count("catch_ups_restarted");
  }
}

void Computation::start_what_is_missing() {
  LaneSet lanes = duty_.assigned & ~running();
  for (const Skip& failure : mine().failures) {
    if (failure.stage < engine::kLaneCount) {
      lanes.reset(failure.stage);
    }
  }
  const bool publisher =
      mesh_.is_voter() && !publishing_ && !is_blocked(recording::kPublisherStage);
  if ((lanes.none() && !publisher && !runs_.empty()) || runs_.size() >= kMostRuns ||
      log_.settled() == 0 || mesh_.now() < rest_until_ || is_blocked(recording::kCalibratorStage)) {
    return;
  }
  const SharedCheckpoint start = checkpoints_.acquire();
  if (!start) {
    return;
  }
  if (runs_.empty()) {
    progressed_ = mesh_.now();
  }
  runs_.push_back(std::make_shared<Run>(jobs_, start, lanes, after_lane_step_));
  mesh_.count("catch_ups_started");
  if (publisher) {
    publishing_ = std::make_shared<Publishing>(mesh_, jobs_, checkpoints_, start, sink_);
  }
}

// A stage that failed is tried again once a cut lets it skip that tick, or a checkpoint is past it.
void Computation::forget_mended_failures() {
  std::erase_if(mine().failures, [&](const Skip& failure) {
    return failure.tick <= checkpoints_.newest_known() ||
           contains(log_.chain().skips_up_to(log_.settled()), failure);
  });
}

bool Computation::is_blocked(StageId stage) const {
  return std::ranges::count(mesh_.mine().engine.failures, stage, &Skip::stage) > 0;
}

void Computation::note_failure(TickNumber tick, StageId stage) {
  const Skip failure{tick, stage, mine().version};
  mine().failures.push_back(failure);
  if (std::exchange(last_failure_, failure) == failure) {
    rest_until_ = mesh_.now() + kRestAfterSameFailure;
  }
  mesh_.announce();
  mesh_.count("engine_failures");
  mesh_.shell().log(Severity::kError, fmt::format("{} failed in tick {}", stage_name(stage), tick));
}

LaneSet Computation::running() const {
  LaneSet lanes;
  for (const auto& run : runs_) {
    lanes |= run->lanes();
  }
  return lanes;
}

void Computation::advance() {
  join_runs();
  const bool may_prefetch = mesh_.now() >= prefetch_at_;
  for (const auto& run : runs_) {
    if (!run->busy() &&
        (run == runs_.front() || run->next_tick() < runs_.front()->next_tick() ||
         (run->next_tick() == runs_.front()->next_tick() && runs_.front()->busy()))) {
      if ((run->lanes() & duty_.relieved).any()) {
        run->drop(duty_.relieved);
      }
      step(run, may_prefetch);
    }
  }
  if (publishing_) {
    publishing_->poll(log_);
    publishing_->hand_over(log_);
  }
}

void Computation::join_runs() {
  std::erase_if(runs_, [main = runs_.empty() ? nullptr : runs_.front()](const auto& run) {
    const bool joins = run != main && !run->busy() && !main->busy() && run->has_stepped() &&
                       main->has_stepped() && run->next_tick() == main->next_tick();
    if (joins) {
      main->absorb(*run);
    }
    return joins;
  });
}

void Computation::step(const std::shared_ptr<Run>& run, bool may_prefetch) {
  const TickNumber tick = run->next_tick();
  const TickNumber settled = log_.settled();
  const Chain::Link* link = log_.chain().at(tick);
  const TickNumber published =
      std::max(mesh_.best_published(mine().version).value_or(0), checkpoints_.newest_known());
  if (tick > settled || link == nullptr || tick > published + kMostTicksAhead ||
      !link->cut->is_computed_by(mine().version)) {
    return;
  }
  if (const auto& upgrade = link->cut->upgrade; upgrade && upgrade->warm_up_from == tick &&
                                                upgrade->to_version == mine().version &&
                                                run->has_stepped()) {
    return;  // It is left over from an earlier warm-up.
  }
  const bool live = tick + kLiveWithinTicks >= settled;
  const std::vector<Skip> skips = log_.chain().skips_up_to(settled);
  const Skip lost{tick, recording::kTrafficStage, mine().version};
  std::optional<std::vector<SharedBytes>> blocks;
  if (contains(skips, lost)) {
    blocks.emplace();
  } else if (!contains(mine().failures, lost)) {
    blocks = supply_.gather(*link->cut, run->lanes(), live);
  }
  if (!blocks && may_prefetch) {
    prefetch_at_ = mesh_.now() + kPrefetchPeriod;
    for (TickNumber later = tick + 1; later <= std::min(settled, tick + kPrefetchTicks); ++later) {
      static_cast<void>(supply_.gather(*log_.chain().at(later)->cut, run->lanes(), live));
    }
  }
  if (!blocks) {
    return;
  }
  Run::Input input{link->cut, link->hash, std::move(*blocks)};
  for (const Skip& skip : skips) {
    if (skip.tick == tick && skip.engine_version == mine().version) {
      input.skipping.push_back(skip.stage);
    }
  }
  run->step(std::move(input),
            [this, &stepped = *run](const Run::Yield& yield) { on_yield(stepped, yield); });
}

void Computation::on_yield(const Run& run, const Run::Yield& yield) {
  for (const StageId stage : yield.failed) {
    note_failure(yield.basis.tick(), stage);
  }
  const bool is_main = &run == runs_.front().get();
  if (!yield.basis.context) {
    if (is_main) {
      stop_all();
    }
    std::erase_if(runs_, [&](const auto& other) { return other.get() == &run; });
    return;
  }
  if (is_main) {
    progressed_ = mesh_.now();
  }
  mesh_.count("lane_ticks_computed", yield.results.size());
  outbox_.send(yield);
  if (publishing_) {
    publishing_->on_basis(yield.basis);
  }
}

void Computation::tell() {
  EngineNews& news = mine();
  const auto before = std::tuple(news.wanted, news.disputed);
  news.wanted = duty_.assigned | running();
  news.disputed = publishing_ ? publishing_->disputed() : LaneSet{};
  news.live.reset();
  for (const auto& run : runs_) {
    if (run->next_tick() + kLiveWithinTicks > log_.settled()) {
      news.live |= run->lanes();
    }
  }
  news.computed = runs_.empty() ? 0 : runs_.front()->next_tick() - 1;
  news.published = publishing_ ? std::optional(publishing_->next_tick() - 1) : std::nullopt;
  if (before != std::tuple(news.wanted, news.disputed)) {
    mesh_.announce();
  }
}

TickNumber Computation::needs_from() const {
  TickNumber first = std::numeric_limits<TickNumber>::max();
  for (const auto& run : runs_) {
    first = std::min(first, run->next_tick());
  }
  return first;
}

bool Computation::is_catching_up() const {
  return mesh_.mine().engine.live != mesh_.mine().engine.wanted;
}

void Computation::add_problems(std::vector<std::string>& problems) const {
  for (const Skip& failure : mesh_.mine().engine.failures) {
    problems.push_back(fmt::format("{} failed in tick {} on {}", stage_name(failure.stage),
                                   failure.tick, mesh_.name_of(mesh_.self())));
  }
  if (mesh_.mine().engine.disputed.any()) {
    problems.emplace_back("two copies of a lane disagree, and reports wait for a third");
  }
  if (const auto ticks = supply_.ticks_not_found(); !ticks.empty()) {
    problems.push_back(
        fmt::format("no node within reach has the receptions of tick {}", *ticks.begin()));
  }
}

}  // namespace wam::cluster
