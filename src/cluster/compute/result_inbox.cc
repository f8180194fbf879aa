#include "cluster/compute/result_inbox.h"

#include <fmt/core.h>
#include <boost/container/small_vector.hpp>

#include "base/contains.h"

namespace wam::cluster {
namespace {

constexpr Duration kPatience = 120ms;
constexpr Duration kLongestInQueue = 1s;
constexpr Duration kBetweenLooks = 5ms;
// A catch-up has one such stretch under way, which bounds its share of the links. Over a round trip
// of 80 ms it still runs at five times the pace of the ticks.
constexpr TickNumber kTicksPerFetch = 16;

}  // namespace

void ResultInbox::on_results(NodeId node, const Results& results) {
  if (results.tick < first_ || results.tick > last_) {
    return;
  }
  if (results.ends_an_answer) {
    for (Asked& asked : asked_) {
      if (asked.fetch.last == results.tick && asked.fetch.readers == results.readers) {
        std::erase(asked.awaited, node);
      }
    }
    return;
  }
  // Each node answers tick by tick. Results that get no further show no answer on its way, and
  // could otherwise put off the next request for ever.
  for (Asked& asked : asked_) {
    if (asked.fetch.channel == Channel::kBulk && asked.fetch.first <= results.tick &&
        results.tick <= asked.fetch.last && asked.reached[node] < results.tick) {
      asked.reached[node] = results.tick;
      asked.at = mesh_.now();
    }
  }
  const UnitSet disputed_before = ballots_.disputed();
  for (const Ballots::Dissent& dissent : ballots_.add(node, results, mesh_.now())) {
    mesh_.send(dissent.node, dissent.copy);
  }
  if (const UnitSet fresh = ballots_.disputed() & ~disputed_before; fresh.any()) {
    mesh_.count("lane_copies_disagreed", fresh.count());
    mesh_.shell().log(
        Severity::kError,
        fmt::format("copies of {} lanes or tiles disagree in tick {}; a third node will decide",
                    fresh.count(), results.tick));
  }
}

Ballots::Count ResultInbox::gather(Ballots::Need need, bool past) {
  need.witnesses = mesh_.quorum();
  Ballots::Count count = ballots_.count(need);
  if (count.served.none()) {
    seek(need, past);
  }
  return count;
}

void ResultInbox::seek(const Ballots::Need& need, bool past) {
  const SteadyTime now = mesh_.now();
  Wait& wait =
      waits_.try_emplace({need.tick, need.readers[kPublisherReader]}, now, now).first->second;
  if (now < wait.look_at) {
    return;
  }
  wait.look_at = now + kBetweenLooks;
  std::erase_if(asked_, [&](const Asked& asked) {
    const bool may_be_queued = std::ranges::any_of(asked.awaited, [&](NodeId node) {
      const Peer* peer = mesh_.peer(node);
      return peer != nullptr && peer->responsive;
    });
    return now - asked.at > (may_be_queued ? kLongestInQueue : kPatience);
  });
  const Ballots::Lack lack = ballots_.lack(need, now);
  FetchResults fetch{need.tick, need.tick + kTicksPerFetch - 1, lack.open, need.readers,
                     past ? Channel::kBulk : Channel::kLive};
  // A node that is behind because its link is full must not ask for what it is about to make.
  const UnitSet made_here = made_here_(need.tick);
  if (past || now - wait.since > kPatience) {
    fetch.digests_only = made_here | lack.supplied;
    // Any node may have them, since a unit leaves its results behind when it moves.
    std::vector<NodeId> nodes;
    for (const Peer& peer : mesh_.peers()) {
      if (peer.responsive) {
        nodes.push_back(peer.id());
      }
    }
    fetch.was_in_vain = wait.has_asked_all;
    wait.has_asked_all |= ask(nodes, fetch, now - wait.since < kPatience);
  }
  if (past) {
    return;
  }
  fetch.also_as_they_come = true;
  fetch.digests_only.reset();
  for (const auto& [node, units] : lack.unsupplied) {
    fetch.units = now - wait.since < kSecondCopyWait ? units & ~made_here : units;
    ask({&node, 1}, fetch, false);
  }
}

// One output is enough, so the other nodes that run a unit take turns to supply it.
UnitSet ResultInbox::supplied_by_others_than(NodeId node) const {
  UnitSet units;
  for (std::size_t unit = 0; unit < kUnitCount; ++unit) {
    boost::container::small_vector<NodeId, 4> copies;
    for (const Peer& peer : mesh_.peers()) {
      if (peer.id() != mesh_.self() && peer.responsive && peer.news.engine.live[unit]) {
        copies.push_back(peer.id());
      }
    }
    units[unit] = contains(copies, node) && copies[unit % copies.size()] != node;
  }
  return units;
}

bool ResultInbox::ask(std::span<const NodeId> nodes, FetchResults fetch, bool shares_out) {
  for (const Asked& asked : asked_) {
    const FetchResults& earlier = asked.fetch;
    if (earlier.first <= fetch.first && fetch.first <= earlier.last &&
        (fetch.readers & ~earlier.readers).none() &&
        (earlier.also_as_they_come || !fetch.also_as_they_come)) {
      fetch.units &= ~earlier.units | (earlier.digests_only & ~fetch.digests_only);
    }
  }
  if (fetch.units.any()) {
    asked_.push_back({fetch, mesh_.now(), {nodes.begin(), nodes.end()}});
    for (const NodeId node : nodes) {
      FetchResults of_node = fetch;
      of_node.digests_only |= shares_out ? supplied_by_others_than(node) : UnitSet{};
      mesh_.send(node, of_node);
    }
    mesh_.count(fetch.also_as_they_come ? "outputs_asked_of_second_copy" : "results_fetched");
  }
  return fetch.units.any();
}

void ResultInbox::keep(TickNumber first, TickNumber last) {
  first_ = first;
  last_ = last;
  ballots_.forget_before(first);
  waits_.erase(waits_.begin(), waits_.lower_bound({first, false}));
}

}  // namespace wam::cluster
