// Plays receptions to one or two centres in real time, acting as every station. The caller's thread
// reads ahead, and deals the stations to a few threads that send.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "net/cluster_file.h"
#include "radio/reception.h"
#include "station/gateway_plan.h"
#include "station/tape.h"

namespace wam::station {

struct PlayOptions {
  std::optional<Duration> shift;  // None: whatever makes them start now.
  std::filesystem::path acked;    // Optional.
  Duration patience = 120s;       // For a cluster that acknowledges nothing.
  bool connections_per_station = false;
  // Receptions that may be unacknowledged. None: what fits in a third of the machine's memory.
  std::optional<std::uint64_t> most_waiting;
  // Divides the stations among several programs. This one, from 0, ignores the others' stations.
  std::size_t share = 0;
  std::size_t shares = 1;
  std::optional<std::vector<StationId>> only;  // Likewise, where the caller has divided them.
};

// `next` gives the receptions in order of delivery, and then false. Prints the shift on standard
// output. Returns true when every reception is acknowledged by every centre, and false after SIGINT
// or SIGTERM. Throws Error.
[[nodiscard]] bool play(const std::vector<net::ClusterFile>& centres, const PlayOptions& options,
                        const std::vector<Station>& stations,
                        const std::function<bool(Reception&)>& next);
// The same, with no limit on what is unacknowledged.
[[nodiscard]] bool play(const std::vector<net::ClusterFile>& centres, const PlayOptions& options,
                        const std::vector<Station>& stations, const Tape& tape);

}  // namespace wam::station
