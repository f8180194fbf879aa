#include "cluster/compute/crowds.h"

#include <algorithm>

#include "cluster/compute/checkpoints.h"
#include "recording/late_tiles.h"

namespace wam::cluster {
namespace {

// In a tick, on average. A crowd's bursts are five to ten times its mean, and so outlast a tick.
constexpr double kCrowdFromUs = 8000;
constexpr double kCrowdUntilUs = kCrowdFromUs / 2;
// Lanes are stepped together, so any one shows how far they have come.
constexpr UnitId kAnyLane = 0;

}  // namespace

void review_crowds(std::vector<Crowd>& crowds, const Costs& costs) {
  const auto cost_of = [&](engine::TileId tile) {
    return costs.at(recording::stage_of_tile(tile));
  };
  std::erase_if(crowds, [&](const Crowd& crowd) { return cost_of(crowd.tile) < kCrowdUntilUs; });
  for (engine::TileId tile = 0; tile < engine::kTileCount; ++tile) {
    if (cost_of(tile) > kCrowdFromUs && std::ranges::count(crowds, tile, &Crowd::tile) == 0) {
      crowds.push_back({tile});
    }
  }
}

void follow_crowds(std::vector<Crowd>& crowds, const Ballots& ballots, std::size_t witnesses,
                   TickNumber stepped) {
  const auto agreed_through = [&](UnitId unit, TickNumber tick) {
    while (ballots.is_agreed(unit, tick + 1, witnesses)) {
      ++tick;
    }
    return tick;
  };
  for (Crowd& crowd : crowds) {
    crowd.fed = agreed_through(kAnyLane, std::max(crowd.fed, stepped));
    crowd.agreed =
        agreed_through(recording::stage_of_tile(crowd.tile),
                       std::max(crowd.agreed, stepped - std::min(stepped, kMostTicksLate)));
  }
}

// A cut names the result that is being made, which then has until that cut's lanes are done. While
// it is the lanes that are behind, the crowd is taken no later after them than it now comes.
std::vector<recording::LateTile> late_tiles(std::span<const Crowd> crowds,
                                            const recording::Cut& last, const recording::Cut& cut) {
  const TickNumber tick = cut.tick.number;
  // Nothing that is still to be taken lasts through these.
  const bool is_punctual = is_checkpoint_tick(tick) || cut.upgrade || cut.rising_since == tick;
  std::vector<recording::LateTile> late;
  for (const Crowd& crowd : crowds) {
    const TickNumber wanted = std::min(tick - std::min(tick, crowd.agreed + 1),
                                       1 + crowd.fed - std::min(crowd.fed, crowd.agreed));
    const TickNumber most =
        std::min(recording::ticks_behind(last.late_tiles, crowd.tile) + 1, kMostTicksLate);
    late.push_back({crowd.tile, static_cast<std::uint8_t>(
                                    is_punctual ? 0 : std::clamp<TickNumber>(wanted, 1, most))});
  }
  return late;
}

TickNumber ticks_late(UnitId unit, const Chain::Link* in_cut) {
  return in_cut == nullptr || is_lane(unit) || unit >= kUnitCount
             ? 0
             : recording::ticks_behind(in_cut->cut->late_tiles,
                                       static_cast<engine::TileId>(unit - engine::kLaneCount));
}

TickNumber tick_that_takes(const recording::Skip& step, const Chain& chain) {
  TickNumber tick = step.tick;
  while (tick < step.tick + ticks_late(step.stage, chain.at(tick))) {
    ++tick;
  }
  return tick;
}

}  // namespace wam::cluster
