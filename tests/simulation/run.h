// One run of the simulation: start a cluster, strike it with faults, mend them, require it to
// recover, and audit its disks.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "geo/time.h"

namespace wam::simulation {

// Reports may be 750 ms old through one fault, and are about 150 ms old without.
constexpr Duration kLongestDelay = 600ms;

// What is left open is drawn from the seed.
struct Plan {
  std::uint64_t seed = 1;
  std::optional<int> nodes;
  std::vector<std::string> faults;  // These strike, in this order, and nothing else does.
  int rounds = 1;                   // Of faults and recovery.
  int idle_stations = 0;            // Sixty make the fits large enough to share.
  bool large_states = false;        // Checkpoints then only name those of other nodes.
  bool crowded = false;  // The tiles are dear, in bursts, so that cuts name them as late.
};

struct Result {
  std::optional<std::string> failure;
  std::string summary;  // The size of the cluster, and the faults.
  std::string story;    // The faults and every node's log, in order.
  Duration simulated{};
  Duration longest_delay{};  // Of reports, where one fault hit one machine.
  std::uint64_t reports = 0;
};

[[nodiscard]] Result run(const Plan& plan);

}  // namespace wam::simulation
