#include "cluster/compute/state_supply.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/contains.h"

namespace wam::cluster {
namespace {

using Source = FetchStates::Source;

constexpr Duration kRestAfterNothing = 100ms;

}  // namespace

void StateSupply::on_states(NodeId node, const States& states) {
  transfer_.on_answer(node);
  if (states.states.empty()) {
    rest_until_ = mesh_.now() + kRestAfterNothing;
    return;
  }
  for (const SavedState& state : states.states) {
    mesh_.count("state_bytes_fetched", node != mesh_.self() ? state.saved->size() : 0);
    if (states.source == Source::kPresent) {
      copies_.push_back(state);
    } else {
      of_checkpoint_[state.stage] = state;
    }
  }
}

bool StateSupply::may_ask() const {
  return !transfer_.is_under_way() && mesh_.now() >= rest_until_;
}

std::vector<SavedState> StateSupply::from_checkpoint(const std::vector<StageId>& stages) {
  // One that a newer checkpoint has just overtaken is still used, or a slow link would chase on.
  std::erase_if(of_checkpoint_, [&](const auto& held) {
    return !contains(stages, held.first) ||
           held.second.tick + kCheckpointTicks < checkpoints_.newest_known();
  });
  FetchStates fetch{Source::kNewestCheckpoint};
  std::ranges::copy_if(stages, std::back_inserter(fetch.stages),
                       [&](StageId stage) { return !of_checkpoint_.contains(stage); });
  std::vector<SavedState> states;
  if (fetch.stages.empty()) {
    for (const StageId stage : stages) {
      states.push_back(std::move(of_checkpoint_.extract(stage).mapped()));
    }
  } else if (const std::vector<NodeId> holders = checkpoints_.holders_of_newest();
             may_ask() && !holders.empty()) {
    transfer_.ask(holders[(mesh_.self() + turn_++) % holders.size()], fetch);
  }
  return states;
}

std::vector<SavedState> StateSupply::take_copies(const UnitSet& units) {
  UnitSet open = units;
  std::vector<SavedState> states;
  for (SavedState& state : std::exchange(copies_, {})) {
    if (state.stage < kUnitCount && open[state.stage]) {
      open.reset(state.stage);
      states.push_back(std::move(state));
    }
  }
  return states;
}

void StateSupply::ask_for_copies(const UnitSet& units, const std::map<NodeId, UnitSet>& giving_up) {
  if (!may_ask()) {
    return;
  }
  UnitSet given_up;
  for (const auto& [node, of_node] : giving_up) {
    given_up |= of_node;
  }
  std::vector<std::pair<NodeId, UnitSet>> donors;
  for (const Peer& peer : mesh_.peers()) {
    const auto own = giving_up.find(peer.id());
    const UnitSet offered = units & peer.news.engine.live &
                            (own != giving_up.end() ? own->second | ~given_up : ~given_up);
    if (peer.responsive && peer.id() != mesh_.self() && offered.any()) {
      donors.emplace_back(peer.id(), offered);
    }
  }
  if (!donors.empty()) {
    const auto& [donor, offered] = donors[(mesh_.self() + turn_++) % donors.size()];
    const auto ids = ids_of(offered);
    transfer_.ask(donor, {.source = Source::kPresent, .stages = {ids.begin(), ids.end()}});
  }
}

void StateSupply::clear() {
  of_checkpoint_.clear();
  copies_.clear();
}

}  // namespace wam::cluster
