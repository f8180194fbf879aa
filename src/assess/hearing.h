// Finds an aircraft's replies among the receptions, without solving any.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "assess/flight.h"
#include "assess/service_log.h"
#include "assess/station_watch.h"

namespace wam::assess {

struct Heard {
  // Its stamp, if that is near UTC. Otherwise it is a guess from the hand-over, good to 50 ms or
  // so.
  WallTime time;
  StationTime stamp;
  std::uint32_t key = 0;  // The address, or for Mode A/C the station.
  StationId station = 0;
  Frame frame;
  bool prompt = false;  // Its link was not too late for the station to be usable.
  bool backlog = false;
  Duration link{};  // From `time` to the hand-over.
};

using HeardReply = std::span<const Heard>;  // One frame, at different stations, by rising time.

// `receptions` are one address's, by rising time. This reorders them.
void split_into_replies(std::span<Heard> receptions, std::vector<HeardReply>& replies);

// Compares the clocks of a report's stations, by the reply that is nearest to it in time.
void read_clocks(const Flight& flight, std::span<const HeardReply> replies,
                 const StationWatches& stations,
                 const std::function<std::vector<ClockReading>&(StationId)>& readings_of);

// By how much more the stamps disagree with the flight's reported place than its motion can
// explain. Nought if they cannot tell. None unless it was reported about then.
[[nodiscard]] std::optional<double> misfit_with_track_m(HeardReply receptions, const Flight& flight,
                                                        const StationWatches& stations);

struct Witnesses {
  const StationWatches& stations;
  const ServiceLog& service;
};

void hear_mode_s(HeardReply receptions, const Witnesses& witnesses, Flight& flight);
// A Mode A/C reply has no sender. It is the aircraft's if its stamps agree with that one's place.
void hear_mode_ac(Span slice, const Witnesses& witnesses, Flight& flight);

}  // namespace wam::assess
