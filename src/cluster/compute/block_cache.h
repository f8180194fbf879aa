// The blocks and parts of the last few seconds, in memory.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <utility>

#include "cluster/peers/node_protocol.h"

namespace wam::cluster {

class BlockCache {
 public:
  // Beyond these the oldest are read from a disk if needed, which usually has them in its cache.
  static constexpr std::size_t kUsualBytes = 32 << 20;
  static constexpr std::size_t kMostBytes = 512 << 20;  // Of those that live ticks may need.

  struct Part {
    SharedBytes traffic;
    LaneSet lanes;
  };

  void add(const BlockPart& part, SteadyTime now) {
    if (find(part.block.id, part.lanes)) {
      return;
    }
    parts_[key_of(part.block.id)].push_back({part.block.traffic, part.lanes});
    added_.emplace_back(now, part.block.id);
    bytes_ += part.block.traffic->size();
    while (bytes_ > kMostBytes && added_.size() > 1) {
      drop_oldest();
    }
  }

  // The part that holds most of these lanes, or null. Valid until the next change.
  [[nodiscard]] const Part* fullest(BlockId id, const LaneSet& lanes) const {
    const auto found = parts_.find(key_of(id));
    if (found == parts_.end()) {
      return nullptr;
    }
    return &*std::ranges::max_element(
        found->second, {}, [&](const Part& part) { return (part.lanes & lanes).count(); });
  }

  // Traffic that holds at least these lanes, or null.
  [[nodiscard]] SharedBytes find(BlockId id, const LaneSet& lanes) const {
    const Part* part = fullest(id, lanes);
    return part != nullptr && (lanes & ~part->lanes).none() ? part->traffic : nullptr;
  }

  void expire(SteadyTime now) {
    while (!added_.empty() && now - added_.front().first > (bytes_ > kUsualBytes ? kLive : kKept)) {
      drop_oldest();
    }
  }

 private:
  // A catch-up starts at most one checkpoint back, so it seldom has to read a disk.
  static constexpr Duration kKept = 6s;
  static constexpr Duration kLive = 3s;  // Twice the lag at which reports are worthless.

  using Key = std::pair<std::uint64_t, std::uint64_t>;

  static Key key_of(BlockId id) { return {id.source, id.number}; }

  void drop_oldest() {
    const auto found = parts_.find(key_of(added_.front().second));
    auto& parts = found->second;
    bytes_ -= parts.front().traffic->size();
    parts.erase(parts.begin());
    if (parts.empty()) {
      parts_.erase(found);
    }
    added_.pop_front();
  }

  boost::unordered_flat_map<Key, boost::container::small_vector<Part, 1>> parts_;
  std::deque<std::pair<SteadyTime, BlockId>> added_;
  std::size_t bytes_ = 0;
};

}  // namespace wam::cluster
