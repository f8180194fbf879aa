// Bounds the work that a station's connection causes without bringing receptions, since only
// receptions have a rate of their own. The work is counted in refused runs.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster/shell.h"

namespace wam::cluster {

class Chatter {
 public:
  static constexpr double kRefusedRun = 1;
  static constexpr double kAnswer = 16;  // A message that is answered at once.

  // False if the connection has gone past its allowance.
  [[nodiscard]] bool charge(ClientId client, double work, SteadyTime now) {
    Allowance& allowance = allowances_.try_emplace(client, Allowance{kFirst, now}).first->second;
    const double earned = to_seconds(now - allowance.at) * kEachSecond;
    allowance = {std::min(allowance.left + earned, kMost) - work, now};
    return allowance.left >= 0;
  }

  void forget(ClientId client) { allowances_.erase(client); }

 private:
  // About a hundredth of the node's thread, and enough to refuse a continent's stations each tick.
  static constexpr double kEachSecond = 10'000 * kAnswer;
  static constexpr double kMost = 2 * kEachSecond;
  static constexpr double kFirst = kEachSecond / 10;  // So that dialling again gains little.

  struct Allowance {
    double left = 0;
    SteadyTime at;
  };

  boost::unordered_flat_map<ClientId, Allowance> allowances_;
};

}  // namespace wam::cluster
