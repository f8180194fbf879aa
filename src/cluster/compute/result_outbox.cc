#include "cluster/compute/result_outbox.h"

#include <algorithm>
#include <iterator>

#include "base/contains.h"
#include "cluster/compute/checkpoints.h"
#include "cluster/publish/ballots.h"

namespace wam::cluster {
namespace {

// A state is large and its digest is in both copies' results, so one copy sends it: the publisher's
// own, or else each in turn. If that has cost the publisher its last checkpoint, all do.
bool owes_state(const Mesh& mesh, const Mesh::Peer& publisher, LaneId lane, TickNumber tick) {
  const Heartbeat& news = publisher.news;
  if (publisher.id() == mesh.self() || news.engine.checkpoint.tick + kCheckpointTicks < tick) {
    return true;
  }
  if (news.engine.live[lane]) {
    return false;
  }
  std::vector<NodeId> copies;
  for (const Mesh::Peer& peer : mesh.peers()) {
    if (peer.responsive && mesh.shares_engine(peer) && peer.news.engine.live[lane] &&
        contains(news.hears, peer.id())) {
      copies.push_back(peer.id());
    }
  }
  return copies.empty() || copies[(lane + publisher.id()) % copies.size()] == mesh.self();
}

}  // namespace

void ResultOutbox::send(const Run::Yield& yield) {
  if (yield.results.empty()) {
    return;
  }
  const TickNumber tick = yield.basis.tick();
  std::vector<LaneResult>& kept = kept_[tick];
  kept.insert(kept.end(), yield.results.begin(), yield.results.end());

  std::vector<NodeId> publishers;
  for (const Mesh::Peer& peer : mesh_.peers()) {
    const auto& published = peer.news.engine.published;
    if (peer.responsive && mesh_.shares_engine(peer) && peer.member.voter &&
        tick + kTicksStillCompared > published.value_or(0)) {
      publishers.push_back(peer.id());
    }
  }
  mesh_.send(publishers, LaneResults{mesh_.mine().engine.version, tick, yield.results});
  for (const NodeId publisher : publishers) {
    LaneStates states{tick, {}};
    std::ranges::copy_if(yield.states, std::back_inserter(states.states),
                         [&](const LaneState& state) {
                           return owes_state(mesh_, *mesh_.peer(publisher), state.lane, tick);
                         });
    if (!states.states.empty()) {
      mesh_.send(publisher, states, Channel::kBulk);
    }
  }
}

void ResultOutbox::on_fetch(NodeId publisher, const FetchResults& fetch) {
  for (auto kept = kept_.lower_bound(fetch.first); kept != kept_.end() && kept->first <= fetch.last;
       ++kept) {
    LaneResults answer{mesh_.mine().engine.version, kept->first, {}};
    std::ranges::copy_if(kept->second, std::back_inserter(answer.results),
                         [&](const LaneResult& result) { return fetch.lanes[result.lane]; });
    if (!answer.results.empty()) {
      mesh_.send(publisher, answer);
    }
  }
}

bool ResultOutbox::has(TickNumber tick, const LaneSet& lanes) const {
  LaneSet missing = lanes;
  if (const auto kept = kept_.find(tick); kept != kept_.end()) {
    for (const LaneResult& result : kept->second) {
      missing.reset(result.lane);
    }
  }
  return missing.none();
}

}  // namespace wam::cluster
