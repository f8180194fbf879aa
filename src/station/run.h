// Receptions get their numbers here, and travel and are spooled as runs.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/station_protocol.h"

namespace wam::station {

// Consecutively numbered receptions of one station, in the form in which they are sent.
using Run = cluster::UploadedRun;

// Small enough that a rate limit refuses little at a time.
constexpr std::size_t kLongestRun = 512;

// A node refuses other times for good, and no wall clock is so wrong that its receptions should go.
[[nodiscard]] inline WallTime nearest_sendable(WallTime wall) {
  return {std::clamp<std::int64_t>(wall.ns, 0, kLatestTimeNs - 1)};
}

// Of the last reception.
[[nodiscard]] WallTime last_delivered(const Run& run);

[[nodiscard]] std::vector<Reception> receptions_of(const Run& run);
[[nodiscard]] std::uint64_t receptions_in(const std::vector<Run>& runs);

// Gathers receptions of any stations into runs. Each station's numbers start at 0.
class RunMaker {
 public:
  // `stream` must be new: see new_stream().
  explicit RunMaker(std::uint64_t stream) : stream_(stream) {}

  // Its times must lie in [0, kLatestTimeNs).
  void add(const Reception& reception);

  [[nodiscard]] bool empty() const { return runs_.empty(); }
  [[nodiscard]] std::vector<Run> take();

 private:
  struct Source {
    std::uint64_t next_number = 0;
    std::uint64_t batch = 0;  // `run` and the times below count only if this is batch_.
    std::size_t run = 0;
    StationTime arrival;
    WallTime delivered;
  };

  std::uint64_t stream_;
  std::uint64_t batch_ = 1;
  boost::unordered_flat_map<StationId, Source> sources_;
  std::vector<Run> runs_;
};

// Random, from the operating system.
[[nodiscard]] std::uint64_t new_stream();

}  // namespace wam::station
