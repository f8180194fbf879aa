#include "net/shortlist.h"

#include <fmt/core.h>
#include <algorithm>
#include <span>
#include <utility>

#include "base/error.h"

namespace wam::net {
namespace {

constexpr int kLinesWanted = 2;
// Time for TCP, TLS and a first answer over an 80 ms link. After it the next node is dialled too.
constexpr Duration kTimeToAnswer = 400ms;
// For each line that is overdue. When a crowd connects at once all nodes are slow, and dialling one
// after another would multiply the handshakes that make them so.
constexpr int kPatienceFactor = 4;
constexpr int kLeisureFactor = 8;  // For a second line, while the first serves.
constexpr Duration kFirstPenalty = 250ms;
// Dialling a dead node is cheap, and bounds how long clients stay away after a cold start. Trying a
// node that answers but serves badly costs traffic.
constexpr Duration kLongestPenaltyWhenClosed = 1s;
constexpr Duration kLongestPenaltyWhenOpen = 8s;
// A line that lasted this long is not flapping, whatever went before, and is dialled again soon.
constexpr Duration kServedAfter = 2s;
// From letting one stand-in go until the next. An idle line costs a node as much in a minute as one
// handshake does, so it is better kept than dialled again and again.
constexpr Duration kBetweenPartings = 30s;
constexpr Duration kForgetFailureAfter = 30s;

}  // namespace

Shortlist::Shortlist(Switchboard& switchboard, const std::vector<recording::Member>& nodes,
                     std::uint64_t seed, Duration spread)
    : switchboard_(switchboard), random_(seed), spread_(spread) {
  set_nodes(nodes);
}

void Shortlist::set_nodes(const std::vector<recording::Member>& nodes) {
  std::vector<Entry> entries;
  for (const recording::Member& node : nodes) {
    const auto known = std::ranges::find(entries_, node.id, [](auto& e) { return e.member.id; });
    entries.push_back(known != entries_.end() ? *known : Entry{});
    entries.back().member = node;
    if (known != entries_.end()) {
      entries_.erase(known);
    }
  }
  for (Entry& gone : entries_) {
    hang_up(gone);
  }
  entries_ = std::move(entries);
}

std::vector<NodeId> Shortlist::tend(const std::function<bool(NodeId)>& needed) {
  const std::size_t wanted = dial_what_is_missing();
  hurried_ = false;
  const SteadyTime now = switchboard_.now();
  const bool may_part = now >= next_parting_;
  std::vector<NodeId> spare;
  for (Entry& entry : std::span(entries_).subspan(wanted)) {
    const bool proven = entry.state == State::kAnswered;
    if (entry.state != State::kClosed && (may_part || !proven) && !needed(entry.member.id)) {
      next_parting_ = proven ? now + kBetweenPartings : next_parting_;
      hang_up(entry);
      spare.push_back(entry.member.id);
    }
  }
  return spare;
}

// Returns how far down the list it has to look for enough sound lines.
std::size_t Shortlist::dial_what_is_missing() {
  const SteadyTime now = switchboard_.now();
  int sound = 0;
  int serving = 0;  // Sound, or vouched for.
  int hopeful = 0;
  Duration patience = kTimeToAnswer;
  std::size_t next = 0;
  while (next < entries_.size() && sound < kLinesWanted) {
    Entry& entry = entries_[next++];
    const bool shunned = now < entry.shunned_until;
    if (entry.state == State::kClosed && !shunned && serving + hopeful < kLinesWanted &&
        may_dial(entry, serving)) {
      entry.state = State::kDialling;
      entry.dialled = now;
      switchboard_.dial(entry.member, false);
    }
    const int leisure = serving > 0 && !hurried_ ? kLeisureFactor : 1;
    if (entry.state == State::kAnswered) {
      sound += static_cast<int>(!shunned);
      serving += static_cast<int>(!shunned || entry.vouched);
    } else if (entry.state != State::kClosed && now - entry.dialled < patience * leisure) {
      ++hopeful;
    } else if (entry.state != State::kClosed) {
      patience *= kPatienceFactor;
    }
  }
  if (serving >= kLinesWanted) {
    short_until_.reset();
  }
  return next;
}

// `serving` counts the lines to better nodes.
bool Shortlist::may_dial(const Entry& entry, int serving) {
  const SteadyTime now = switchboard_.now();
  if (serving == 0 || hurried_ || &entry - entries_.data() < kLinesWanted) {
    return true;
  }
  if (!short_until_) {
    short_until_ = now + spread_ * static_cast<int>(25 + random_() % 76) / 100;
  }
  return now >= *short_until_;
}

void Shortlist::opened(NodeId node) { entries_[rank(node)].state = State::kOpen; }

void Shortlist::answered(NodeId node) { entries_[rank(node)].state = State::kAnswered; }

void Shortlist::shun(NodeId node) {
  Entry& entry = entries_[rank(node)];
  entry.vouched = false;
  if (switchboard_.now() >= entry.shunned_until) {
    penalise(entry, kLongestPenaltyWhenOpen);
  }
}

void Shortlist::hurry() { hurried_ = true; }

void Shortlist::vouch(NodeId node) { entries_[rank(node)].vouched = true; }

void Shortlist::pardon(NodeId node) { entries_[rank(node)].shunned_until = {}; }

void Shortlist::redial(NodeId node) {
  hang_up(entries_[rank(node)]);
  pardon(node);
}

void Shortlist::drop(NodeId node, const std::string& reason) {
  Entry& entry = entries_[rank(node)];
  const bool had_served =
      entry.state == State::kAnswered && switchboard_.now() - entry.dialled >= kServedAfter;
  hang_up(entry);
  penalise(entry, kLongestPenaltyWhenClosed);
  if (had_served) {
    entry.shunned_until = switchboard_.now() + jittered(kFirstPenalty);
  }
  last_failure_ = fmt::format("node {} at {}:{}: {}", entry.member.name, entry.member.host,
                              entry.member.port, reason);
  switchboard_.warn(last_failure_);
}

void Shortlist::penalise(Entry& entry, Duration longest) {
  const SteadyTime now = switchboard_.now();
  const bool repeated = entry.failed && now - *entry.failed < kForgetFailureAfter;
  entry.penalty = repeated ? std::min(2 * entry.penalty, longest) : kFirstPenalty;
  entry.failed = now;
  entry.shunned_until = now + jittered(entry.penalty);
}

Duration Shortlist::jittered(Duration wait) {
  return wait * static_cast<int>(75 + random_() % 26) / 100;
}

void Shortlist::hang_up(Entry& entry) {
  if (entry.state != State::kClosed) {
    entry.state = State::kClosed;
    entry.burdened = false;
    switchboard_.hang_up({entry.member.id});
  }
}

bool Shortlist::is_open(NodeId node) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.member.id == node && entry.state >= State::kOpen;
  });
}

bool Shortlist::is_sound(NodeId node) const {
  const Entry& entry = entries_[rank(node)];
  return entry.state == State::kAnswered && switchboard_.now() >= entry.shunned_until;
}

bool Shortlist::prefers(NodeId node, NodeId other) const {
  const auto merit = [this](NodeId one) {
    return std::pair(entries_[rank(one)].burdened, rank(one));
  };
  return merit(node) < merit(other);
}

std::optional<NodeId> Shortlist::best_where(const std::function<bool(NodeId)>& eligible) const {
  std::optional<NodeId> merely_open;
  for (const Entry& entry : entries_) {
    if (entry.state < State::kOpen || !eligible(entry.member.id)) {
      continue;
    }
    if (is_sound(entry.member.id)) {
      return entry.member.id;
    }
    merely_open = merely_open.value_or(entry.member.id);
  }
  return merely_open;
}

const recording::Member& Shortlist::member(NodeId node) const {
  return entries_[rank(node)].member;
}

std::size_t Shortlist::rank(NodeId node) const {
  const auto found = std::ranges::find(entries_, node, [](auto& e) { return e.member.id; });
  ensure(found != entries_.end(), "a line belongs to a node on the shortlist");
  return static_cast<std::size_t>(found - entries_.begin());
}

}  // namespace wam::net
