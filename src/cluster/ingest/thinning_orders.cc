#include "cluster/ingest/thinning_orders.h"

#include <utility>

namespace wam::cluster {
namespace {

constexpr Duration kBetweenOrders = 180ms;  // Just under two of the longest ticks.

}  // namespace

std::optional<Thinning> ThinningOrders::due(ClientId client, StationId station, bool wanted,
                                            const Network& network, SteadyTime now) {
  const auto found = agents_.find(client);
  if (found == agents_.end()) {
    return std::nullopt;
  }
  Agent& agent = found->second;
  if (wanted) {
    const auto [told, is_first] = agent.told_at.try_emplace(station, now);
    if (!is_first && now - told->second < kBetweenOrders) {
      return std::nullopt;
    }
    told->second = now;
  } else if (agent.told_at.erase(station) == 0) {
    return std::nullopt;
  }
  Thinning order{station};
  if (std::exchange(agent.revision, network.revision) != network.revision) {
    order.beacons.emplace();
    for (const Beacon& beacon : network.beacons) {
      order.beacons->push_back(beacon.address);
    }
  }
  return order;
}

}  // namespace wam::cluster
