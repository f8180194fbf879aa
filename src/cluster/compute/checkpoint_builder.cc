#include "cluster/compute/checkpoint_builder.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/contains.h"
#include "cluster/ticks/credit.h"

namespace wam::cluster {
namespace {

constexpr std::size_t kMostMisses = 4;
// Two other copies were quicker, which is no reason to load a link with what is being made here.
constexpr Duration kOwnCopyAwaited = 200ms;
// A continent's states, some 60 MB, then take half the time to the next checkpoint. At the links'
// own speed they would fill a voter's thread, and cuts and results would wait behind them.
constexpr std::int64_t kBytesPerTick = 750'000;

}  // namespace

void CheckpointBuilder::begin(recording::Checkpoint without_units,
                              std::vector<Ballots::Taken> results) {
  without_units.lanes.resize(engine::kLaneCount);
  without_units.tiles.resize(engine::kTileCount);
  // The one under way is finished first, or a slow link would never finish any.
  queue_.resize(std::min<std::size_t>(queue_.size(), 1));
  UnitSet own;
  for (std::size_t id = 0; id < kUnitCount; ++id) {
    own[id] = contains(results[id].witnesses, mesh_.self());
  }
  const UnitSet& live = mesh_.mine().engine.live;
  if ((live & ~own).any()) {
    ask_at_ = std::max(ask_at_, mesh_.now() + kOwnCopyAwaited);
  }
  queue_.push_back({std::move(without_units), std::move(results), own | live});
  poll();
}

void CheckpointBuilder::on_states(NodeId node, const States& states) {
  transfer_.on_answer(node);
  if (queue_.empty()) {
    return;
  }
  Building& building = queue_.front();
  recording::Checkpoint& checkpoint = building.checkpoint;
  for (const SavedState& state : states.states) {
    const UnitId id = state.stage;
    if (node != mesh_.self()) {
      ask_at_ = std::max(ask_at_, mesh_.now()) +
                length_after(checkpoint.tick) * std::ssize(*state.saved) / kBytesPerTick;
    }
    if (id < kUnitCount && building.missing[id] && state.tick == checkpoint.tick.number &&
        digest(*state.saved) == building.results[id].state) {
      (is_lane(id) ? checkpoint.lanes[id] : checkpoint.tiles[id - engine::kLaneCount]) =
          state.saved;
      building.missing.reset(id);
      progressed_ = true;
    }
  }
  if (building.missing.none()) {
    std::vector<Digest> digests;
    digests.reserve(kUnitCount);
    for (const Ballots::Taken& result : building.results) {
      digests.push_back(result.state);
    }
    checkpoints_.on_made(std::make_shared<recording::Checkpoint>(std::move(checkpoint)),
                         std::move(digests));
    queue_.pop_front();
  }
  poll();
}

void CheckpointBuilder::poll() {
  while (!queue_.empty() && !transfer_.is_under_way() && mesh_.now() >= ask_at_) {
    Building& building = queue_.front();
    building.misses += std::exchange(progressed_, false) ? 0 : 1;
    if (building.misses <= kMostMisses && ask_for_more(building)) {
      return;
    }
    mesh_.count("checkpoints_left_out");
    queue_.pop_front();
    progressed_ = true;
  }
}

// This node's own states cost nothing, and so come first.
bool CheckpointBuilder::ask_for_more(Building& building) {
  FetchStates fetch{FetchStates::Source::kTick, building.checkpoint.tick.number};
  if (const auto own = ids_of(std::exchange(building.own, {})); !own.empty()) {
    fetch.stages.assign(own.begin(), own.end());
    transfer_.ask(mesh_.self(), fetch);
    return true;
  }
  const auto missing = ids_of(building.missing);
  // Each publisher starts at another place, so that they do not all ask one node at once.
  auto holders = building.results[missing[missing.size() * (mesh_.self() % 3) / 3]].witnesses;
  holders.erase(std::remove_if(holders.begin(), holders.end(),
                               [&](NodeId node) {
                                 const Peer* peer = mesh_.peer(node);
                                 return peer == nullptr || !peer->responsive;
                               }),
                holders.end());
  if (holders.empty()) {
    return false;
  }
  const NodeId holder = holders[(mesh_.self() + building.misses) % holders.size()];
  std::ranges::copy_if(missing, std::back_inserter(fetch.stages),
                       [&](UnitId id) { return contains(building.results[id].witnesses, holder); });
  transfer_.ask(holder, fetch);
  return true;
}

}  // namespace wam::cluster
