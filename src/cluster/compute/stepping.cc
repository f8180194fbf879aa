// The part of Computation that hands each stage its input.
#include <algorithm>
#include <utility>

#include "base/contains.h"
#include "cluster/compute/computation.h"

namespace wam::cluster {
namespace {

using recording::Skip;

// About 40 ticks of five gateways. Counted in blocks, since an overloaded cluster's ticks are long.
constexpr std::size_t kPrefetchBlocks = 200;
constexpr TickNumber kPrefetchTicks = 40;
// Going through those ticks after every event took 7% of a lagging node's time.
constexpr Duration kPrefetchPeriod = 5ms;
// From this lag on, news of progress that is a heartbeat old could be taken for an overload.
constexpr TickNumber kLagWorthTellingTicks = 5;

// Lanes would drop the receptions of such a tick, so they are neither fetched nor decoded.
bool is_shed(const recording::Cut& cut) { return cut.tick.shedding == engine::Shedding::kReports; }

}  // namespace

void Computation::advance() {
  if (!calibration_) {
    return;
  }
  step_calibration();
  // The newest first, since reports wait for those.
  const boost::container::small_vector<std::pair<TickNumber, UnitSet>, 4> waiting(
      crew_->waiting().rbegin(), crew_->waiting().rend());
  for (const auto& [tick, units] : waiting) {
    step_units(tick, units & ~all_lanes());
    step_units(tick, units & all_lanes());
  }
  if (publishing_) {
    const TickNumber tick = publishing_->next_tick();
    if (const SharedBasis basis = calibration_->at(publishing_->next_step());
        basis && publishing_->is_idle() && !reports_.is_full()) {
      publishing_->poll(log_, basis, inbox_, skipped_in(basis->tick()));
    }
    publishing_->hand_over(log_);
    if (std::exchange(mine().published, tick - 1) != tick - 1 &&
        tick + kLagWorthTellingTicks <= log_.settled()) {
      mesh_.beat(engine::kTickLength * 3 / 2);
    }
  }
}

bool Computation::may_compute(TickNumber tick) const {
  const Chain::Link* link = tick <= log_.settled() ? log_.chain().at(tick) : nullptr;
  return link != nullptr && link->cut->is_computed_by(mesh_.mine().engine.version) &&
         tick <=
             std::max(best_published().value_or(0), checkpoints_.newest_known()) + kMostTicksAhead;
}

std::vector<StageId> Computation::skipped_in(TickNumber tick) const {
  std::vector<StageId> stages;
  for (const Skip& skip : log_.chain().skips_up_to(log_.settled())) {
    if (skip.tick == tick && skip.engine_version == mesh_.mine().engine.version) {
      stages.push_back(skip.stage);
    }
  }
  return stages;
}

std::optional<BlockSupply::Gathered> Computation::traffic_of(TickNumber tick,
                                                             const LaneSet& lanes) {
  if (contains(skipped_in(tick), recording::kTrafficStage)) {
    return BlockSupply::Gathered{.lanes = lanes};
  }
  const TickNumber settled = log_.settled();
  const auto gather = [&](TickNumber of, bool live) {
    const Chain::Link* link = log_.chain().at(of);
    return link != nullptr
               ? supply_.gather(*link->cut, is_shed(*link->cut) ? LaneSet{} : lanes, live)
               : std::nullopt;
  };
  const bool live = tick + kLiveWithinTicks >= settled;
  const bool given_up =
      contains(mine().failures, Skip{tick, recording::kTrafficStage, mine().version});
  auto traffic = given_up ? std::nullopt : gather(tick, live);
  if ((!traffic || traffic->lanes != lanes) && mesh_.now() >= prefetch_at_) {
    prefetch_at_ = mesh_.now() + kPrefetchPeriod;
    for (TickNumber later = tick + 1;
         later <= std::min(settled, tick + kPrefetchTicks) && supply_.searches() < kPrefetchBlocks;
         ++later) {
      static_cast<void>(gather(later, live));
    }
  }
  return traffic;
}

void Computation::step_calibration() {
  const TickNumber tick = calibration_->next_tick();
  if (calibration_->busy() || calibration_->failed() || !may_compute(tick)) {
    return;
  }
  const Chain::Link& link = *log_.chain().at(tick);
  if (const auto& upgrade = link.cut->upgrade; upgrade && upgrade->warm_up_from == tick &&
                                               upgrade->to_version == mine().version &&
                                               calibration_->has_stepped()) {
    return;  // It is left over from an earlier warm-up.
  }
  // Any part of a block will do. One that must be fetched had better serve the lanes too.
  const UnitSet to_follow =
      crew_->running() &
      ~crew_->running_where([tick](const Crew::Member& member) { return member.next_tick > tick; });
  if (auto traffic = traffic_of(tick, lanes_in(to_follow))) {
    calibration_->step({link.cut, link.hash, std::move(traffic->blocks),
                        contains(skipped_in(tick), recording::kCalibratorStage),
                        is_checkpoint_tick(tick)});
  }
}

void Computation::step_units(TickNumber tick, const UnitSet& units) {
  Crew::Order order{units.any() ? calibration_->at(tick) : nullptr};
  // No report waits for these, so they must not take the threads from those that one does.
  order.in_background = (units & ~(newcomers_ & duty_.covered & ~duty_.disputed)).none();
  if (!order.basis || (order.in_background && crew_->is_busy_in_background())) {
    return;
  }
  if ((units & all_lanes()).none()) {
    Ballots::Count count =
        inbox_.gather({tick, tiles_in(units)}, tick + kLiveWithinTicks <= front());
    order.units = count.served.any() ? units_of(count.served) : UnitSet{};
    for (Ballots::Taken& of_lane : count.taken) {
      order.inputs.push_back(std::move(of_lane.output));
    }
  } else if (is_shed(*order.basis->cut)) {
    order.units = units;
  } else if (auto traffic = traffic_of(tick, lanes_in(units))) {
    order.units = units_of(traffic->lanes);
    order.inputs = std::move(traffic->blocks);
  }
  if (order.units.none()) {
    return;
  }
  for (const StageId stage : skipped_in(tick)) {
    if (stage < kUnitCount) {
      order.skipping.set(stage);
    }
  }
  order.saving = state_server_.awaited();
  crew_->step(std::move(order));
}

void Computation::on_yield(const Crew::Yield& yield) {
  if (yield.failed.any()) {
    for (const UnitId unit : ids_of(yield.failed)) {
      note_failure(yield.tick, unit);
    }
  }
  mesh_.count("unit_ticks_computed", yield.results.size());
  outbox_.send(yield.tick, yield.results);
  state_server_.on_yield(yield);
}

}  // namespace wam::cluster
