#include "assess/wall_clocks.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace wam::assess {
namespace {

constexpr engine::TickNumber kStretchTicks = 100;
// An agent whose link falls so far behind sends backlog, so a lag that lasts is its clock's.
constexpr Duration kLeastError = 3s;
// No link makes a hand-over later than the tick that took it.
constexpr Duration kLeastAhead = 100ms;

void keep_least(auto& lags, StationId station, Duration lag) {
  Duration& least = lags.try_emplace(station, lag).first->second;
  least = std::min(least, lag);
}

}  // namespace

void WallClocks::note(const engine::Tick& tick, std::span<const engine::Batch> fresh) {
  ByStation& lags = stretches_[tick.number / kStretchTicks].least_lag;
  for (const engine::Batch& batch : fresh) {
    keep_least(lags, batch.station, tick.time - batch.last_delivered);
  }
}

void WallClocks::settle() {
  std::erase_if(stretches_, [&](const auto& one) { return one.first + 1 < settled_; });
  for (auto& [number, stretch] : stretches_) {
    // What a stalled link brings at last is soon followed by what is prompt.
    ByStation around;
    const auto end = stretches_.upper_bound(number + 1);
    for (auto near = stretches_.lower_bound(std::max<engine::TickNumber>(number, 1) - 1);
         near != end; ++near) {
      for (const auto& [station, lag] : near->second.least_lag) {
        keep_least(around, station, lag);
      }
    }
    std::vector<Duration> lags;
    std::ranges::copy(around | std::views::values, std::back_inserter(lags));
    std::ranges::sort(lags);
    stretch.slow_by.clear();
    for (const auto& [station, lag] : around) {
      const Duration error = lag - lags[lags.size() / 2];
      if (std::min(error, lag) > kLeastError || std::max(error, lag) < -kLeastAhead) {
        stretch.slow_by[station] = error;
      }
    }
    settled_ = number;
  }
}

void WallClocks::correct(engine::TickNumber tick, std::span<Reception> receptions) const {
  // Its stamps may have been set by that clock. So far from UTC, they count as a free counter's.
  constexpr Duration kFarFromUtc = 365 * 24h;

  const ByStation& slow_by = stretches_.at(tick / kStretchTicks).slow_by;
  for (Reception& reception : slow_by.empty() ? std::span<Reception>{} : receptions) {
    if (const auto error = slow_by.find(reception.station); error != slow_by.end()) {
      reception.delivered = reception.delivered + error->second;
      reception.arrival = reception.arrival - kFarFromUtc;
    }
  }
}

}  // namespace wam::assess
