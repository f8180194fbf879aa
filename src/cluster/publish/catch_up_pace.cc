#include "cluster/publish/catch_up_pace.h"

#include <algorithm>

#include "engine/tick.h"

namespace wam::cluster {
namespace {

// Over a tick, which is how seldom an idle node may look, or the pace could not rise.
constexpr Duration kQueueAllowed = 30ms;
constexpr std::uint64_t kSpareBytes = 8 << 10;  // Enough that the receiver acknowledges at once.
// A little faster than the live feed, so that it catches up even if others keep the queue full.
constexpr Duration kLongestStep = engine::kTickLength * 9 / 10;

}  // namespace

void CatchUpPace::observe(SteadyTime now, const Transit& transit) {
  const std::uint64_t before = samples_.empty() ? 0 : samples_.back().delivered;
  const std::uint64_t delivered =
      std::max(before, sent_ - std::min<std::uint64_t>(sent_, transit.bytes));
  const Duration period = transit.least_round_trip + kQueueAllowed;
  samples_.push_back({now, delivered});
  while (samples_.size() > 1 && now - samples_[1].at >= period) {
    samples_.pop_front();
  }
  const Sample& oldest = samples_.front();
  const double share = to_seconds(period) / to_seconds(std::max(period, now - oldest.at));
  limit_ = delivered + kSpareBytes +
           static_cast<std::uint64_t>(share * static_cast<double>(delivered - oldest.delivered));
  due_ = std::max(due_, now - 4 * kLongestStep);
}

bool CatchUpPace::admits(std::size_t bytes) {
  const SteadyTime now = samples_.back().at;
  if (sent_ >= limit_ && now < due_) {
    return false;
  }
  sent_ += bytes;
  due_ = std::min(due_, now) + kLongestStep;
  return true;
}

}  // namespace wam::cluster
