#include "cluster/consensus/chain.h"

#include <algorithm>
#include <ranges>

namespace wam::cluster {

bool Chain::learn(const SharedCut& cut) {
  const TickNumber tick = cut->tick.number;
  if (tick == 0) {
    return false;
  }
  const bool is_top = cut->position() > top_position();
  if (is_top) {
    const bool follows = holds(tick - 1, cut->parent);
    links_.erase(links_.lower_bound(tick), links_.end());
    unsynced_.erase(unsynced_.lower_bound(tick), unsynced_.end());
    linked_from_ = follows ? linked_from_ : tick;
  } else if (tick >= linked_from_) {
    return false;
  }
  put(cut);
  link_downwards();
  return is_top;
}

void Chain::put(const SharedCut& cut) {
  const TickNumber tick = cut->tick.number;
  const Digest hash = cut->hash();
  Link& link = links_[tick];
  if (link.cut && link.hash == hash) {
    return;
  }
  link = {cut, hash};
  unsynced_.insert(tick);
  if (!cut->skips.empty()) {
    with_skips_.insert(tick);
  }
  if (cut->upgrade) {
    with_upgrade_.insert(tick);
  }
}

void Chain::link_downwards() {
  for (auto lowest = links_.find(linked_from_); lowest != links_.begin(); --linked_from_) {
    const Digest parent = lowest->second.cut->parent;
    --lowest;
    if (lowest->first != linked_from_ - 1 || lowest->second.hash != parent) {
      return;
    }
  }
}

const Chain::Link* Chain::top() const {
  return links_.empty() ? nullptr : &links_.rbegin()->second;
}

Position Chain::top_position() const {
  return links_.empty() ? Position{} : top()->cut->position();
}

const Chain::Link* Chain::at(TickNumber tick) const {
  // Every event asks for the newest few, and the way down the tree is not in the cache.
  constexpr TickNumber kNearTheTop = 8;
  if (links_.empty() || tick < linked_from_ || tick > links_.rbegin()->first) {
    return nullptr;
  }
  const TickNumber below = links_.rbegin()->first - tick;
  return below < kNearTheTop ? &std::next(links_.rbegin(), static_cast<int>(below))->second
                             : &links_.at(tick);
}

bool Chain::holds(TickNumber tick, Digest hash) const {
  const Link* link = at(tick);
  return link != nullptr && link->hash == hash;
}

std::optional<bool> Chain::descends_from(Position position, Digest hash) const {
  if (position > top_position()) {
    return std::nullopt;
  }
  if (const Link* child = at(position.tick + 1); child != nullptr) {
    return child->cut->parent == hash;
  }
  if (const Link* link = at(position.tick); link != nullptr) {
    return link->hash == hash;
  }
  // A later epoch has begun before that tick.
  return position.tick > top_position().tick ? std::optional(false) : std::nullopt;
}

std::vector<Chain::Link> Chain::unsynced() const {
  std::vector<Link> links;
  for (auto tick = unsynced_.lower_bound(linked_from_); tick != unsynced_.end(); ++tick) {
    links.push_back(links_.at(*tick));
  }
  return links;
}

void Chain::mark_synced(const Link& link) {
  const auto found = links_.find(link.cut->tick.number);
  if (found != links_.end() && found->second.hash == link.hash) {
    unsynced_.erase(found->first);
  }
}

const Chain::Link* Chain::synced_since(TickNumber first) const {
  if (links_.empty()) {
    return nullptr;
  }
  first = std::min(first, top_position().tick);
  if (first < linked_from_) {
    return nullptr;
  }
  const auto gap = unsynced_.lower_bound(first);
  if (gap == unsynced_.end()) {
    return top();
  }
  return *gap == first ? nullptr : at(*gap - 1);
}

std::vector<recording::Skip> Chain::skips_up_to(TickNumber last) const {
  std::vector<recording::Skip> skips;
  for (const TickNumber tick : with_skips_) {
    if (const Link* link = at(tick); link != nullptr && tick <= last) {
      skips.insert(skips.end(), link->cut->skips.begin(), link->cut->skips.end());
    }
  }
  return skips;
}

const recording::Upgrade* Chain::newest_upgrade() const {
  for (const TickNumber tick : std::views::reverse(with_upgrade_)) {
    if (const Link* link = at(tick); link != nullptr && link->cut->upgrade) {
      return &*link->cut->upgrade;
    }
  }
  return nullptr;
}

void Chain::forget_before(TickNumber tick) {
  tick = std::min(tick, top_position().tick);
  linked_from_ = std::max(linked_from_, tick);
  if (links_.empty() || links_.begin()->first >= tick) {
    return;
  }
  links_.erase(links_.begin(), links_.lower_bound(tick));
  unsynced_.erase(unsynced_.begin(), unsynced_.lower_bound(tick));
  with_skips_.erase(with_skips_.begin(), with_skips_.lower_bound(tick));
  with_upgrade_.erase(with_upgrade_.begin(), with_upgrade_.lower_bound(tick));
}

}  // namespace wam::cluster
