#include "cluster/compute/standby_watch.h"

#include <algorithm>
#include <utility>

#include "base/contains.h"

namespace wam::cluster {
namespace {

// Copies are this far apart at a checkpoint, on a busy machine.
constexpr Duration kLateAfter = 100ms;
// Waking costs as much as running for 0.6 s.
constexpr Duration kDoubtLasts = 1500ms;
constexpr Duration kStalledAfter = 200ms;
constexpr Duration kBetweenSlowNodes = 250ms;
constexpr Duration kBetweenSlowNodesInOverload = 5s;

struct CopyCount {
  UnitSet once;
  UnitSet twice;

  void add(const UnitSet& units) {
    twice |= once & units;
    once |= units;
  }
};

}  // namespace

// On a loaded cluster half the nodes are behind the quickest, and standing in for them all would
// overload it. So that is done for one at a time, unless reports stand still or a link is cut.
void StandbyWatch::weigh_complaints(bool stalled, bool overloaded) {
  const SteadyTime now = view_.now();
  std::map<NodeId, int> complaints;
  for (const Peer& reader : view_.peers()) {
    if (!reader.responsive) {
      continue;
    }
    for (const NodeId node : reader.news.engine.late) {
      if (node != reader.id() && !contains(reader.news.hears, node)) {
        doubted_until_[node] = now + kDoubtLasts;
      } else if (stalled && !overloaded) {
        in_the_way_until_[node] = now + kDoubtLasts;
      } else {
        ++complaints[node];
      }
    }
  }
  const Duration gap = overloaded && !stalled ? kBetweenSlowNodesInOverload : kBetweenSlowNodes;
  const auto worst =
      std::ranges::max_element(complaints, {}, [](const auto& of) { return of.second; });
  const auto present = complaints.find(slow_);
  if (worst != complaints.end() && now - slow_since_ >= gap &&
      (present == complaints.end() || present->second < worst->second)) {
    slow_ = worst->first;
    slow_since_ = now;
  }
  if (complaints.contains(slow_)) {
    slow_until_ = now + kDoubtLasts;
  }
}

UnitSet StandbyWatch::review(Duration reports_stalled_for, bool overloaded) {
  const SteadyTime now = view_.now();
  // After a stall of this node's own, all others seem silent until their messages have been read.
  const bool can_judge = now - std::exchange(reviewed_, now) < kHeartbeatPeriod;
  weigh_complaints(reports_stalled_for > kStalledAfter,
                   overloaded && reports_stalled_for < 3 * kStalledAfter);
  CopyCount running;
  CopyCount able;
  for (const Peer& peer : view_.peers()) {
    if (can_judge && peer.introduced && view_.is_silent(peer)) {
      doubted_until_[peer.id()] = now + kDoubtLasts;
    }
    if (peer.responsive && peer.id() != view_.self() && now >= doubted_until_[peer.id()]) {
      const EngineNews& news = peer.news.engine;
      able.add(news.live | news.ready);
      const bool is_slow =
          (peer.id() == slow_ && now < slow_until_) || now < in_the_way_until_[peer.id()];
      running.add(is_slow ? UnitSet{} : news.live);
    }
  }
  // Without a snapshot it would start from the checkpoint, which only the lack of any other is
  // worth.
  return ~able.twice | (~running.twice & (view_.mine().engine.ready | view_.mine().engine.live));
}

std::vector<NodeId> late_nodes(const View& view, const Planner& planner, const Ballots& ballots) {
  std::vector<NodeId> late;
  if (std::ranges::none_of(view.peers(),
                           [](const Peer& peer) { return peer.news.engine.standby.any(); })) {
    return late;
  }
  const TickNumber front = view.best_published().value_or(0);
  Ballots::Turnout turnout =
      ballots.turnout(front - std::min(front, kLiveWithinTicks), view.now() - kLateAfter);
  for (const Peer& peer : view.peers()) {
    const UnitSet expected =
        planner.to_run_on(peer.id()) & (peer.responsive ? peer.news.engine.live : ~UnitSet{});
    if ((expected & turnout.polled & ~turnout.in_time[peer.id()]).any()) {
      late.push_back(peer.id());
    }
  }
  return late;
}

}  // namespace wam::cluster
