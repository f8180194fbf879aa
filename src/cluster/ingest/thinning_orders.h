// Keeps the agents that thin their uploads told of the windows, for as long as links are short.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>

#include "cluster/shell.h"
#include "protocol/windows.h"

namespace wam::cluster {

class ThinningOrders {
 public:
  void on_offer(ClientId client) { agents_.try_emplace(client); }
  void on_closed(ClientId client) { agents_.erase(client); }

  // Call for each fresh run. Returns an order if one is due, for the caller to give its windows.
  // One more is due once thinning is no longer `wanted`.
  [[nodiscard]] std::optional<Thinning> due(ClientId client, StationId station, bool wanted,
                                            const Network& network, SteadyTime now);

 private:
  struct Agent {
    std::map<StationId, SteadyTime> told_at;
    std::optional<std::uint32_t> revision;  // Of the network whose beacons it has.
  };

  boost::unordered_flat_map<ClientId, Agent> agents_;
};

}  // namespace wam::cluster
