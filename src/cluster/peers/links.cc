#include "cluster/peers/links.h"

#include <algorithm>
#include <utility>

#include "base/contains.h"

namespace wam::cluster {
namespace {

// A longer route, or a queue that less traffic does not shorten, is learnt within two of these.
constexpr Duration kSpan = 2s;
// More than a tick's block.
constexpr Duration kLongestHarmlessQueue = 35ms;
constexpr Duration kFearedFor = 4s;
constexpr Duration kLoadedFor = 300ms;  // From one window of rationed traffic to the next.
constexpr Duration kWordLasts = 150ms;
// Agents that leave one full gateway take this long to fill the next.
constexpr Duration kChokeIsRememberedFor = 2s;
// While its own links come and go, a node sees queues that no sender has caused.
constexpr Duration kPeersLeaveWithin = 200ms;
constexpr Duration kPeersReturnWithin = 1s;
// What a link has held back during a break comes at once, and a full link's queue stands.
// Only a later message shows that, since the link may have broken again.
constexpr Duration kBurstEndsWithin = 100ms;

}  // namespace

bool Links::Link::is_queued() const {
  return latest - std::ranges::min(least) > kLongestHarmlessQueue;
}

bool Links::Link::queue_has_stood() const {
  return queued_since && latest_at - *queued_since >= kBurstEndsWithin;
}

void Links::on_news(NodeId from, std::uint64_t life, const LinkNews& news, std::uint64_t own_life,
                    SteadyTime now) {
  const Duration offset = now - news.sent;
  const auto [entry, is_new] = links_.try_emplace(from);
  Link& link = entry->second;
  if (is_new || link.life != life) {
    link = {life, {offset, offset}, offset, now, now};
  }
  if (now - link.span_began > kSpan) {
    link.span_began = now;
    link.least = {offset, link.least[0]};
  }
  link.least[0] = std::min(link.least[0], offset);
  if (news.echoed_life == own_life && own_life != 0) {
    link.round_trip = std::max<Duration>(std::ranges::min(link.least) + news.echoed_offset, 0s);
  }
}

LinkNews Links::news(SteadyTime now) {
  LinkNews news{now};
  if (!links_.empty()) {
    const auto after = links_.upper_bound(echoed_);
    const auto& [node, link] = after != links_.end() ? *after : *links_.begin();
    echoed_ = node;
    news.echoed_life = link.life;
    news.echoed_offset = std::ranges::min(link.least);
  }
  return news;
}

void Links::on_arrival(NodeId from, SteadyTime sent, SteadyTime now) {
  if (const auto link = links_.find(from); link != links_.end()) {
    const Duration least = std::ranges::min(link->second.least);
    const Duration queue = std::min(now - sent - least, now - held_up_until_);
    link->second.latest = least + queue;
    link->second.latest_at = now;
    if (queue > kLongestHarmlessQueue / 4) {
      loaded_until_ = now + kLoadedFor;
    }
  }
}

void Links::on_running(SteadyTime now, bool is_starved) {
  if (now - std::exchange(ran_at_, now).value_or(now) > kLongestHarmlessQueue || is_starved) {
    held_up_until_ = now;
  }
}

void Links::on_queued(NodeId from, const QueuedLinks& queued, SteadyTime now) {
  if (const auto link = links_.find(from); link != links_.end()) {
    link->second.queued_there = queued.senders;
    link->second.told_at = now;
    others_loaded_until_ = now + kWordLasts;
  }
}

std::optional<QueuedLinks> Links::queued(SteadyTime now) const {
  QueuedLinks queued;
  for (const auto& [node, link] : links_) {
    if (link.is_queued()) {
      queued.senders.push_back(node);
    }
  }
  return !queued.senders.empty() || (were_full_ && now < loaded_until_) ? std::optional(queued)
                                                                        : std::nullopt;
}

void Links::note_reach(std::size_t in_reach, SteadyTime now) {
  if (std::exchange(in_reach_, in_reach) != in_reach || in_reach == 0) {
    reach_in_doubt_until_ = std::max(
        reach_in_doubt_until_, now + (in_reach == 0 ? kPeersReturnWithin : kPeersLeaveWithin));
  }
}

void Links::review(std::span<const NodeId> in_reach, std::size_t others, SteadyTime now) {
  std::map<NodeId, std::size_t> queues;  // By sender.
  for (auto& [node, link] : links_) {
    if (now - link.told_at > kWordLasts || !contains(in_reach, node)) {
      link.queued_there.clear();
    }
    if (link.is_queued() && contains(in_reach, node)) {
      ++queues[node];
      link.queued_since = link.queued_since.value_or(now);
    } else {
      link.queued_since.reset();
      link.latest = std::ranges::min(link.least);
    }
    for (const NodeId sender : link.queued_there) {
      ++queues[sender];
    }
  }
  note_reach(in_reach.size(), now);
  bool any = false;
  for (const auto& [sender, count] : queues) {
    const bool is_self = !links_.contains(sender);
    const bool needs_no_second =
        is_self || (now >= reach_in_doubt_until_ && links_.at(sender).queue_has_stood());
    const std::size_t receivers = needs_no_second ? in_reach.size() : others;
    if ((is_self || contains(in_reach, sender)) && count >= std::min<std::size_t>(2, receivers)) {
      choked_at_[sender] = now;
      any = true;
    }
  }
  std::erase_if(choked_at_,
                [now](const auto& choke) { return now - choke.second > kChokeIsRememberedFor; });
  // Agents that have all fled to one gateway leave no second sender to show that they still are.
  full_ = any && (choked_at_.size() >= 2 || feared_);
  feared_until_ = full_ ? now + kFearedFor : feared_until_;
  feared_ = now < feared_until_;
  were_full_ = feared_ && now < std::max(loaded_until_, others_loaded_until_);
}

Duration Links::round_trip(NodeId other) const {
  const auto found = links_.find(other);
  return found != links_.end() ? found->second.round_trip : 0s;
}

}  // namespace wam::cluster
