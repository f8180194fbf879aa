#include "engine/tiles/stamp_turns.h"

#include <utility>

namespace wam::engine {
namespace {

constexpr Duration kPeriod = 1s;
// All that a few aircraft give.
constexpr std::uint32_t kFreePlots = 16;

constexpr std::size_t kWordBits = 64;

}  // namespace

void StampTurns::begin_tick(WallTime now, std::size_t station_count) {
  if (const std::int64_t period = Duration{now.ns} / kPeriod;
      std::exchange(period_, period) != period) {
    taken_ = 0;
    tested_.clear();
  }
  tested_.resize(station_count / kWordBits + 1);
}

bool StampTurns::take(const Plot& plot) {
  if (plot.trust == Trust::kDoubtful) {
    return false;
  }
  bool has_turn = taken_ < kFreePlots;
  for (const Hearing& hearing : plot.hearings) {
    std::uint64_t& word = tested_[hearing.station / kWordBits];
    const std::uint64_t bit = std::uint64_t{1} << hearing.station % kWordBits;
    has_turn |= (std::exchange(word, word | bit) & bit) == 0;
  }
  taken_ += static_cast<std::uint32_t>(has_turn);
  return has_turn;
}

}  // namespace wam::engine
