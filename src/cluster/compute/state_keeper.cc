#include "cluster/compute/state_keeper.h"

#include <algorithm>
#include <iterator>

#include "cluster/compute/checkpoints.h"
#include "cluster/ticks/tick_length.h"

namespace wam::cluster {
namespace {

// The units take turns, so that no tick saves many, and their snapshots are half a period old on
// average.
constexpr std::size_t kTurns = 4;

UnitSet whose_turn(TickNumber tick, TickNumber period) {
  UnitSet units;
  for (std::size_t turn = 0; turn < kTurns; ++turn) {
    for (std::size_t unit = turn; turn * period / kTurns == tick % period && unit < kUnitCount;
         unit += kTurns) {
      units.set(unit);
    }
  }
  return units;
}

}  // namespace

TickNumber StateKeeper::period() const {
  return kSnapshotTicks / (usual_tick_length(mesh_.settings().network) / engine::kTickLength);
}

UnitSet StateKeeper::due_to(const Peer& peer, TickNumber tick) const {
  const EngineNews& news = peer.news.engine;
  if (!peer.responsive || peer.id() == mesh_.self() || news.computed + kSnapshotTicks < tick) {
    return {};
  }
  const UnitSet lacking = news.wanted & ~news.live;
  return lacking.any() ? lacking & whose_turn(tick, period()) : lacking;
}

UnitSet StateKeeper::snapshots_due(TickNumber tick) const {
  UnitSet units;
  for (const Peer& peer : mesh_.peers()) {
    units |= due_to(peer, tick);
  }
  return units & mesh_.mine().engine.live;
}

void StateKeeper::on_yield(const Crew::Yield& yield) {
  for (const SavedState& state : yield.states) {
    mesh_.blobs().offer(state.name, kept_[state.tick][state.stage] = state.saved);
  }
  if (yield.snapshots.empty()) {
    return;
  }
  for (const Peer& peer : mesh_.peers()) {
    const UnitSet due = due_to(peer, yield.tick);
    Snapshots saved{yield.tick, {}, skips_};
    std::ranges::copy_if(yield.snapshots, std::back_inserter(saved.units),
                         [&](const Snapshots::OfUnit& each) { return due[each.unit]; });
    if (!saved.units.empty()) {
      mesh_.send(peer.id(), saved);
    }
  }
}

void StateKeeper::forget_before(TickNumber of_checkpoints, TickNumber of_snapshots) {
  std::erase_if(kept_, [&](const auto& of_tick) {
    const TickNumber tick = of_tick.first;
    return tick < (is_checkpoint_tick(tick) ? of_checkpoints : of_snapshots) &&
           std::ranges::none_of(mesh_.peers(), [tick](const Peer& peer) {
             return peer.alive && peer.news.states.fetching == tick;
           });
  });
}

}  // namespace wam::cluster
