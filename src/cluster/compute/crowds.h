// A *crowd* is a tile so dear that reports had better not wait for it. Cuts name it as late, and
// take its results some ticks after their own. See journal/late-tiles.md.
#pragma once

#include <span>
#include <vector>

#include "cluster/compute/ballots.h"
#include "cluster/compute/cost_meter.h"
#include "cluster/consensus/chain.h"

namespace wam::cluster {

// Beyond this reports wait for it, and so the rule for overload sees it.
constexpr TickNumber kMostTicksLate = 8;

void review_crowds(std::vector<Crowd>& crowds, const Costs& costs);
// `stepped` is the last tick of this node's publisher.
void follow_crowds(std::vector<Crowd>& crowds, const Ballots& ballots, std::size_t witnesses,
                   TickNumber stepped);

// For `cut`, which has its time and upgrade.
[[nodiscard]] std::vector<recording::LateTile> late_tiles(std::span<const Crowd> crowds,
                                                          const recording::Cut& last,
                                                          const recording::Cut& cut);

[[nodiscard]] TickNumber ticks_late(UnitId unit, const Chain::Link* in_cut);  // That may be null.

// The tick whose publication takes what that stage made of that tick, or else the next to be cut.
[[nodiscard]] TickNumber tick_that_takes(const recording::Skip& step, const Chain& chain);

}  // namespace wam::cluster
