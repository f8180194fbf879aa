// A report's age at its tick, and that tick's wait to be published, must add up to 1.5 s at most.
// The reports of a tick are fixed once it is cut, so the cut sets their age by the wait in
// prospect.
#pragma once

#include "cluster/consensus/chain.h"
#include "geo/time.h"

namespace wam::cluster {

struct Prospect {
  Duration queue{};       // Of ticks that wait for the publishers, at its longest of late.
  Duration round_trip{};  // Between the voters.
  bool strained = false;  // Processors or links are short, so the queue may grow at any moment.
  bool resumed = false;   // Traffic has, after a lull.
};

// A strained cluster reports nothing that is older than this at its tick.
constexpr Duration kOldestUnderStrain = 750ms;

// Stations that return send all that they have held back at once, and nothing shows how much is on
// its way. `now` is the time of the tick after the chain's top.
[[nodiscard]] bool traffic_has_just_resumed(const Chain& chain, WallTime now);

[[nodiscard]] Duration age_limit(const Prospect& prospect);

}  // namespace wam::cluster
