// Which tracks search the pool in a tick, over which span, and what they find.
#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "engine/mode_ac/tracking/scene.h"

namespace wam::engine {

// A reply that a track has found. It may yet go to another.
struct Find {
  std::uint32_t searcher = 0;  // Its row.
  ReplyHypothesis reply;
};

struct SearchResult {
  std::deque<Find> finds;
  std::int64_t work = 0;      // In the degarbler's units.
  std::size_t cut_short = 0;  // Searches that ran out of their budget.
};

// Those that hear many aircraft which the lanes seldom find.
[[nodiscard]] std::vector<StationIndex> stations_of_hidden(const TrackTable& table,
                                                           const Context& context);

// Whether tracks look back in this tick, for all that has come since they last did.
[[nodiscard]] bool is_time_to_look_back(WallTime from, WallTime to);

// Of every track that wants a reply, in parallel and each with its own budget. The tick's new
// receptions are of replies sent from `from` until `to`.
[[nodiscard]] SearchResult search_pool(WallTime from, WallTime to, const Scene& scene);

// For finds that have lost receptions to better ones.
[[nodiscard]] SearchResult search_again(std::span<const Find* const> lost, const Scene& scene);

}  // namespace wam::engine
