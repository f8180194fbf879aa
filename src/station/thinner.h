// Follows the gateways' orders to send only part of the fresh receptions for now.
#pragma once

#include <map>
#include <vector>

#include "protocol/windows.h"
#include "station/run.h"

namespace wam::station {

class Thinner {
 public:
  void follow(cluster::Thinning order, SteadyTime now);

  [[nodiscard]] bool has_orders(SteadyTime now) const { return now < until_; }
  // `pieces` gains what is to be sent now. Unless that is all of it, the run must wait as backlog.
  [[nodiscard]] bool keeps_whole(const Run& run, SteadyTime now, std::vector<Run>& pieces) const;

 private:
  struct Order {
    cluster::Windows windows;
    SteadyTime until;
  };

  std::map<StationId, Order> orders_;
  SteadyTime until_;  // Of the newest.
  std::vector<Address> beacons_;
};

}  // namespace wam::station
