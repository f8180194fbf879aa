#include "cluster/compute/relief.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace wam::cluster {
namespace {

// Where stations cost as much as the engine, a node that is twice as slow should have none.
constexpr double kPctPerExcess = 100;
// The other's own thread must still have room to decode them.
constexpr double kMostPct = 60;
// Each move costs an upload sent twice.
constexpr double kLeastChangePct = 15;
constexpr Duration kBetweenChanges = 2s;
// Of a tick. Below it neither node is short of anything.
constexpr double kLeastWorkUs = 10'000;

}  // namespace

void Relief::review(const View& view, const CostMeter& meter, SteadyTime now) {
  const Peer* other = nullptr;
  int others = 0;
  for (const Peer& peer : view.peers()) {
    if (peer.responsive && peer.id() != view.self()) {
      other = &peer;
      ++others;
    }
  }
  double wanted_pct = 0;
  if (others == 1 && std::reduce(meter.costs().begin(), meter.costs().end()) > kLeastWorkUs) {
    const double excess = meter.time_taken_by(view.self()) / meter.time_taken_by(other->id()) - 1;
    wanted_pct = std::clamp(excess * kPctPerExcess, 0.0, kMostPct);
  }
  if (now >= holds_until_ && std::abs(wanted_pct - share_pct_) >= kLeastChangePct) {
    share_pct_ = wanted_pct < kLeastChangePct ? 0 : static_cast<int>(wanted_pct);
    holds_until_ = now + kBetweenChanges;
  }
}

}  // namespace wam::cluster
