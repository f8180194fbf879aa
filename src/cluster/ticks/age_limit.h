// A report's age at its tick, and that tick's wait to be published, must add up to 1.5 s at most.
// The reports of a tick are fixed once it is cut, so the cut sets their age by the wait in
// prospect.
#pragma once

#include "geo/time.h"

namespace wam::cluster {

struct Prospect {
  Duration queue{};       // Of ticks that wait for the publishers, at its longest of late.
  Duration round_trip{};  // Between the voters.
  bool strained = false;  // Processors or links are short, so the queue may grow at any moment.
  // Stations send all that they have held back at once, and nothing shows how much is on its way.
  bool stations_return = false;
};

// A strained cluster reports nothing that is older than this at its tick.
constexpr Duration kOldestUnderStrain = 750ms;

[[nodiscard]] Duration age_limit(const Prospect& prospect);

}  // namespace wam::cluster
