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

}  // namespace

Duration age_limit(const Prospect& prospect) {
  if (prospect.stations_return) {
    return kLeastLimit;
  }
  const Duration wait =
      std::max(std::min(kRoundTripsThroughAFailure * prospect.round_trip, kMostForAFailure),
               kWaitWithNoQueue + kSlownessOfAQueue * prospect.queue);
  return std::clamp(kPromisedAge - wait, kLeastLimit,
                    prospect.strained ? kOldestUnderStrain : engine::kOldestReport);
}

}  // namespace wam::cluster
