#include "cluster/ticks/age_limit.h"

#include <algorithm>

#include "engine/tick.h"

namespace wam::cluster {
namespace {

constexpr Duration kPromisedAge = 1500ms;
// Any tick may meet a failure: the wait for a lease's partner, etcd, and then publishing as usual.
constexpr int kRoundTripsThroughAFailure = 9;
// What is kept in hand for that shuts late links out all the time.
constexpr Duration kMostForAFailure = 500ms;
// The ticks that queue as an overload begins may take this many times their length.
constexpr int kSlownessOfAQueue = 3;
constexpr Duration kWaitWithNoQueue = 40ms;
// Nearly all reports of a long tick are older, so a lower limit would only be silence.
constexpr Duration kLeastLimit = 400ms;

// Longer than any failure that reports are to stay on time through.
constexpr Duration kLull = 1200ms;
// By then the stations that return together have done so, or their load shows as strain.
constexpr Duration kResumingTakes = 1500ms;

bool has_blocks(const recording::Cut& cut) {
  return std::ranges::any_of(cut.gateways, [](const auto& gateway) { return gateway.count > 0; });
}

}  // namespace

bool traffic_has_just_resumed(const Chain& chain, WallTime now) {
  WallTime next_traffic = now;
  for (const Chain::Link* link = chain.top();
       link != nullptr && now - next_traffic < kResumingTakes;
       link = chain.at(link->cut->tick.number - 1)) {
    if (next_traffic - link->cut->tick.time > kLull) {
      return true;
    }
    next_traffic = has_blocks(*link->cut) ? link->cut->tick.time : next_traffic;
  }
  return false;
}

Duration age_limit(const Prospect& prospect) {
  if (prospect.resumed) {
    return kLeastLimit;
  }
  const Duration wait =
      std::max(std::min(kRoundTripsThroughAFailure * prospect.round_trip, kMostForAFailure),
               kWaitWithNoQueue + kSlownessOfAQueue * prospect.queue);
  return std::clamp(kPromisedAge - wait, kLeastLimit,
                    prospect.strained ? kOldestUnderStrain : engine::kOldestReport);
}

}  // namespace wam::cluster
