#include "cluster/ingest/backlog_pace.h"

#include <algorithm>
#include <cmath>

#include "engine/tick.h"

namespace wam::cluster {
namespace {

constexpr int kTicksPerSecond = 40;

// A queue stands if even the least delay of the latest ticks exceeds that of the calmest second.
constexpr std::size_t kLatestTicks = 6;
constexpr std::size_t kSecondsKept = 20;
constexpr Duration kStandingQueue = 50ms;
// That takes some ticks to show, in which a quick rise would double the pace. So it slows down
// towards this, and pauses there.
constexpr Duration kFirstQueue = 30ms;
constexpr double kJitter = 0.2;  // So much of that slows nothing.
// A long delay is some four syncs or round trips, and any block may take one more.
constexpr int kUnevennessDivisor = 4;
// A delay that keeps the pace this near the least for so long is not of the backlog's making: a
// disk has become slower, or a route longer. Other gateways see it too, and have yielded by then.
constexpr double kNearTheLeast = 4;
constexpr int kMostTicksHeldDown = 3 * kTicksPerSecond;
// About the time that a change of pace takes to show.
constexpr int kHoldTicks = 10;

// 480,000 a second: ten minutes of the peak's backlog drain in about a minute. A gateway that
// has had more fresh traffic than this may take as much backlog.
constexpr double kMostPerTick = 12'000;
// Fresh traffic itself varies by more than this, and a delay that is merely uneven must not starve
// the backlog.
constexpr double kLeastPartOfFresh = 0.1;

// Factors for each tick. The longer the pace meets no limit, the likelier it is that its last fall
// had another cause, such as a checkpoint.
constexpr double kFall = 0.6;  // At a standing queue.
constexpr double kQuickRise = 1.04;
constexpr double kIdleRise = 1.1;
constexpr int kQuickAfterTicks = 2 * kTicksPerSecond;
constexpr double kFading = 0.99;  // Of a pace that is not used, and so not tested.
// An idle node that has long met no limit need not start from the least, which costs a second.
constexpr double kIdleStart = 1;  // Times the fresh traffic.
constexpr double kMostIdleStart = kMostPerTick / 4;

}  // namespace

bool BacklogPace::queue_stands(Duration delay) {
  latest_delays_.push_back(delay);
  if (latest_delays_.size() > kLatestTicks) {
    latest_delays_.pop_front();
  }
  const Duration least = std::ranges::min(latest_delays_);
  this_second_ += least / kTicksPerSecond;
  if (++ticks_ == kTicksPerSecond) {
    seconds_.push_back(this_second_);
    this_second_ = {};
    ticks_ = 0;
  }
  if (seconds_.size() > kSecondsKept) {
    seconds_.pop_front();
  }
  const Duration calm = seconds_.empty() ? least : std::ranges::min(seconds_);
  return least > calm + std::max(kStandingQueue, calm / kUnevennessDivisor);
}

double BacklogPace::share_of_a_first_queue(Duration delay) const {
  const Duration calm = seconds_.empty() ? delay : std::ranges::min(seconds_);
  return to_seconds(delay - calm) / to_seconds(std::max(kFirstQueue, calm / 2));
}

double BacklogPace::least_per_tick() const {
  return std::max(kLeastPartOfFresh * fresh_per_tick_, 1.0);
}

void BacklogPace::on_tick(const Signs& signs) {
  const auto steps = signs.length / engine::kTickLength;
  double allowed = 0;
  for (int i = 0; i < steps; ++i) {
    step(signs, static_cast<double>(signs.fresh) / static_cast<double>(steps));
    allowed += signs.stop ? 0 : stopped_ ? least_per_tick() : per_tick_;
  }
  credit_ = std::min(credit_, 0.0) + allowed;
}

void BacklogPace::step(const Signs& signs, double fresh) {
  fresh_per_tick_ = std::lerp(fresh_per_tick_, fresh, 1.0 / kTicksPerSecond);
  most_fresh_per_tick_ = std::max(most_fresh_per_tick_, fresh_per_tick_);
  const bool stands = signs.delay && queue_stands(*signs.delay);
  const bool crowded = (stands && signs.has_block_on_the_way) || signs.stop || signs.only_the_least;
  const double stir = signs.delay ? share_of_a_first_queue(*signs.delay) : 0;
  ticks_since_fall_ = std::min(ticks_since_fall_ + 1, kQuickAfterTicks);
  if (stopped_) {
    ticks_since_fall_ = 0;  // While it is not used, the delay says nothing of the pace.
  } else if (crowded && ticks_since_fall_ >= kHoldTicks) {
    per_tick_ *= kFall;
    ticks_since_fall_ = 0;
  } else if (may_take()) {
    per_tick_ *= kFading;
    if (signs.idle && ticks_since_fall_ == kQuickAfterTicks) {
      per_tick_ = std::max(per_tick_, std::min(kIdleStart * fresh_per_tick_, kMostIdleStart));
    }
  } else if (!crowded && stir <= 1) {
    per_tick_ *= std::lerp(1.0, signs.idle ? kIdleRise : kQuickRise,
                           static_cast<double>(ticks_since_fall_) / kQuickAfterTicks *
                               std::min(1 + kJitter - stir, 1.0));
  }
  stopped_ = signs.stop || signs.only_the_least;
  const double least = least_per_tick();
  per_tick_ = std::min(std::max(per_tick_, least), std::max(kMostPerTick, most_fresh_per_tick_));
  if (stopped_ || per_tick_ >= kNearTheLeast * least) {
    ticks_held_down_ = 0;
  } else if ((crowded || !may_take()) && ++ticks_held_down_ >= kMostTicksHeldDown &&
             !seconds_.empty()) {
    seconds_ = {seconds_.back()};
    ticks_since_fall_ = 0;  // It may be at its limit after all.
    ticks_held_down_ = 0;
  }
}

}  // namespace wam::cluster
