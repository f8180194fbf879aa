#include "cluster/consensus/succession.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/contains.h"
#include "cluster/compute/placement.h"

namespace wam::cluster {
namespace {

using recording::kVoters;

// Both are longer than a restart, which needs no change.
constexpr Duration kDropOutAfter = 3s;
constexpr Duration kLostAfter = 10s;
// A node whose etcd would not work is not tried again sooner for the sake of its zone alone.
constexpr Duration kTimeToJoin = 5s;
constexpr Duration kFirstRetryAfter = 15s;
constexpr Duration kRetryAfter = 60s;
constexpr Duration kPollPeriod = 50ms;

// One whose disk takes no cuts is absent. One that only this node cannot hear is not.
bool is_present(const View& view, const CutLog& log, const Peer& voter) {
  if (voter.responsive || contains(view.mine().hears, voter.id())) {
    return voter.news.voter.working && log.votes_in_step(voter.id());
  }
  return std::ranges::any_of(view.peers(), [&](const Peer& other) {
    return other.responsive && other.news.voter.working && contains(other.news.hears, voter.id());
  });
}

recording::Settings with_vote(recording::Settings settings, NodeId node, bool voter) {
  std::ranges::find(settings.members, node, &recording::Member::id)->voter = voter;
  return settings;
}

}  // namespace

// Every node keeps this, since any may be the next to propose.
void Succession::note_failure_to_vote(const Peer& peer) {
  if (peer.member.voter && peer.responsive && !is_present(view_, log_, peer)) {
    idle_since_.try_emplace(peer.id(), view_.now());
  } else if (const auto idle = idle_since_.extract(peer.id());
             idle && !peer.member.voter && view_.now() - idle.mapped() > kTimeToJoin) {
    const Duration rest = failed_.contains(peer.id()) ? kRetryAfter : kFirstRetryAfter;
    failed_[peer.id()] = view_.now() + rest;
  }
}

// Time counts only while this node runs and works, or the absence might be its own.
void Succession::poll() {
  if (view_.now() - polled_ < kPollPeriod) {
    return;
  }
  const Duration passed = view_.now() - std::exchange(polled_, view_.now());
  const bool can_judge = view_.mine().voter.working;
  for (const Peer& peer : view_.peers()) {
    if (!can_judge || !log_.is_seated(peer.id()) || is_present(view_, log_, peer)) {
      absent_for_.erase(peer.id());
    } else {
      absent_for_[peer.id()] += std::min(passed, 2 * kPollPeriod);
    }
    note_failure_to_vote(peer);
  }
}

std::vector<Succession::Seat> Succession::ranked(const std::vector<NodeId>& electors) const {
  std::vector<Seat> seats;
  for (const Peer& peer : view_.peers()) {
    const bool elector = contains(electors, peer.id());
    if (!peer.member.voter && !elector) {
      continue;
    }
    const auto absence = absent_for_.find(peer.id());
    const Duration absent_for = absence != absent_for_.end() ? absence->second : Duration{};
    seats.push_back(
        {.peer = &peer,
         .absent_for = absent_for,
         .lost = absent_for > kLostAfter,
         .ready = peer.responsive && peer.news.voter.working && log_.votes_in_step(peer.id()),
         .leaving = peer.member.leaving || !peer.member.voter || peer.news.engine.out_of_service,
         .elector = elector});
  }
  for (Seat& seat : seats) {
    seat.shares_zone = std::ranges::any_of(seats, [&](const Seat& other) {
      return &other != &seat && same_zone(other.peer->member, seat.peer->member);
    });
  }
  std::ranges::sort(seats, {}, [](const Seat& seat) {
    return std::tuple(seat.lost, !seat.ready, seat.leaving, seat.shares_zone, !seat.elector,
                      seat.peer->id());
  });
  return seats;
}

std::optional<std::vector<NodeId>> Succession::next_electors(
    const std::vector<NodeId>& electors) const {
  std::vector<Seat> seats = ranked(electors);
  const auto coming =
      std::ranges::find_if(seats, [](const Seat& seat) { return seat.ready && !seat.elector; });
  const auto going = std::ranges::find(seats.rbegin(), seats.rend(), true, &Seat::elector);
  if (going == seats.rend()) {
    return std::nullopt;
  }
  if (electors.size() < kVoters && coming != seats.end()) {
    coming->elector = true;
  } else if (electors.size() >= kVoters && coming < going.base()) {
    coming->elector = true;
    going->elector = false;
  } else if (electors.size() > kVoters ||  // As after a restore from while a vote was passing.
             (electors.size() == kVoters && going->absent_for > kDropOutAfter)) {
    going->elector = false;
  } else {
    return std::nullopt;
  }
  std::vector<NodeId> next;
  for (const Seat& seat : seats) {
    if (seat.elector && !seat.ready) {
      return std::nullopt;
    }
    if (seat.elector) {
      next.push_back(seat.peer->id());
    }
  }
  std::ranges::sort(next);
  return next.size() >= view_.quorum() ? std::optional(next) : std::nullopt;
}

// For the voter that has most reason to go, if any has: from a zone with no other voter if
// possible.
const Peer* Succession::successor(const std::vector<Seat>& seats) const {
  const Seat& going = *std::ranges::max_element(seats, {}, [](const Seat& seat) {
    return std::tuple(seat.lost, seat.leaving, seat.shares_zone);
  });
  const bool short_of_voters = seats.size() < kVoters;
  const bool needed = short_of_voters || going.lost || going.leaving;
  // Two that join etcd together raise its quorum to three before either is of use.
  const bool one_is_joining = std::ranges::any_of(seats, [&](const Seat& seat) {
    const auto idle = idle_since_.find(seat.peer->id());
    return seat.peer->responsive && !seat.ready && !seat.leaving &&
           (idle == idle_since_.end() || view_.now() - idle->second < kTimeToJoin);
  });
  if (one_is_joining || (!needed && !going.shares_zone)) {
    return nullptr;
  }
  const Peer* best = nullptr;
  std::pair<std::optional<SteadyTime>, bool> least_objection;
  for (const Peer& peer : view_.peers()) {
    if (peer.member.voter || peer.member.leaving || !peer.responsive ||
        (peer.news.engine.computed == 0 && !short_of_voters) || peer.news.engine.out_of_service) {
      continue;
    }
    const auto failure = failed_.find(peer.id());
    const bool failed = failure != failed_.end() && view_.now() < failure->second;
    const bool zone_taken = std::ranges::any_of(seats, [&](const Seat& seat) {
      return (short_of_voters || &seat != &going) && same_zone(seat.peer->member, peer.member);
    });
    const std::pair objection(failed ? std::optional(failure->second) : std::nullopt, zone_taken);
    if ((needed || (!zone_taken && !failed)) && (best == nullptr || objection < least_objection)) {
      best = &peer;
      least_objection = objection;
    }
  }
  return best;
}

std::optional<recording::Settings> Succession::next_voters(const std::vector<NodeId>& electors) {
  const std::vector<Seat> seats = ranked(electors);
  if (seats.size() <= kVoters) {
    const Peer* coming = view_.alone() ? nullptr : successor(seats);
    if (coming == nullptr) {
      return std::nullopt;
    }
    return with_vote(view_.settings(), coming->id(), true);
  }
  const Seat& spare = seats.back();
  const bool replaced =
      (spare.ready || spare.leaving) &&
      std::ranges::all_of(seats | std::views::take(kVoters), [](const Seat& seat) {
        const Heartbeat& news = seat.peer->news;
        return seat.ready && news.voter.dependable &&
               (news.feed.live || news.engine.out_of_service);
      });
  if (spare.elector || !(spare.lost || replaced)) {
    return std::nullopt;
  }
  return with_vote(view_.settings(), spare.peer->id(), false);
}

}  // namespace wam::cluster
