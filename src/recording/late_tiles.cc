#include "recording/late_tiles.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace wam::recording {

engine::TickNumber ticks_behind(std::span<const LateTile> late, engine::TileId tile) {
  const auto found = std::ranges::find(late, tile, &LateTile::tile);
  return found != late.end() ? found->behind : 0;
}

engine::TileOutput joined(engine::TileOutput earlier, engine::TileOutput later) {
  if (later.began) {
    return later;
  }
  const auto append = [](auto& to, auto& from) { std::ranges::move(from, std::back_inserter(to)); };
  append(earlier.drafts, later.drafts);
  append(earlier.ended, later.ended);
  append(earlier.gap_fillers, later.gap_fillers);
  append(earlier.emergencies, later.emergencies);
  append(earlier.misstamping, later.misstamping);
  for (const auto& [refusal, count] : later.refusals) {
    earlier.refusals[refusal] += count;
  }
  return earlier;
}

std::span<const engine::TileOutput> HeldOutputs::take(std::span<const engine::TileOutput> made,
                                                      std::span<const LateTile> late) {
  const bool holds_any = std::ranges::any_of(late, [](LateTile each) { return each.behind > 0; });
  if (!std::exchange(holds_any_, holds_any) && !holds_any) {
    return made;
  }
  taken_.assign(made.size(), {});
  for (std::size_t tile = 0; tile < made.size(); ++tile) {
    std::deque<engine::TileOutput>& held = held_.at(tile);
    held.push_back(made[tile]);
    for (; held.size() > ticks_behind(late, static_cast<engine::TileId>(tile)); held.pop_front()) {
      taken_[tile] = joined(std::move(taken_[tile]), std::move(held.front()));
    }
  }
  return taken_;
}

}  // namespace wam::recording
