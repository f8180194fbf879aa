// Air traffic control, done in advance: a flight is cleared only if it stays 3 NM or 1,000 ft from
// every flight that was booked before it.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>

#include "sim/traffic/flight.h"

namespace wam::sim {

// Not thread-safe. `now_s` must never fall.
class Separation {
 public:
  // `flight` starts at `now_s`, and must come to an end.
  [[nodiscard]] bool clear(const Flight& flight, double now_s) const;
  void book(const Flight& flight, double now_s);

 private:
  using Cell = boost::container::small_vector<Eigen::Vector3f, 2>;  // x, y and pressure altitude.
  using Snapshot = boost::unordered_flat_map<std::pair<int, int>, Cell>;

  [[nodiscard]] static bool conflicts(const Snapshot& snapshot, const Motion& motion);

  std::map<std::int64_t, Snapshot> snapshots_;  // By their number since the start of the run.
};

}  // namespace wam::sim
