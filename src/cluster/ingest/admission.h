// Decides whether a gateway takes a run of receptions, and notes what the agents' clocks say.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "cluster/ingest/news.h"
#include "protocol/identity.h"
#include "protocol/station_protocol.h"

namespace wam::cluster {

// A receiver in New York hears 6,000 messages a second, and the channel holds about 45,000.
constexpr double kMaxStationReceptionsPerSecond = 50'000;

class Admission {
 public:
  // Empty if the run is taken. A fresh one is then charged to its station's rate.
  [[nodiscard]] std::optional<Refusal> check(const Network& network, const Identity& sender,
                                             const Upload& upload, const UploadedRun& run,
                                             SteadyTime now);

  // The wall clocks of the agents heard lately, which lag by their links' delay.
  [[nodiscard]] std::vector<AgentClock> agent_clocks(SteadyTime now) const;

 private:
  struct StationRecord {
    double charged = 0;  // Receptions not yet paid off by the passing of time.
    std::optional<SteadyTime> heard;
    WallTime sent;
    std::size_t place = 0;  // Where it was last found in Network::stations, which saves a search.
  };

  [[nodiscard]] StationRecord* record_of(const Network& network, StationId station);  // If known.

  boost::unordered_flat_map<StationId, StationRecord> stations_;
};

}  // namespace wam::cluster
