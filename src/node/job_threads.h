// A node's work off its own thread: one thread for each disk queue, and a pool for computing.
// cluster/shell.h gives the contract.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <map>

#include "cluster/shell.h"
#include "net/loop.h"
#include "node/workers.h"

namespace wam::node {

class JobThreads {
 public:
  explicit JobThreads(net::Loop& loop);

  void run(cluster::Queue queue, std::function<void()> work, std::function<void()> done);
  void compute(std::function<void()> work, std::function<void(bool)> done);
  void compute_aside(std::function<void()> work, std::function<void(bool)> done);
  // One for each processor that the node may use at present.
  [[nodiscard]] std::size_t compute_threads() const {
    return std::min(compute_threads_, allowed_processors());
  }
  // An engine::ForEach, for work on the compute threads. What `job` throws, and its crash, are the
  // caller's.
  void for_each(std::size_t count, const std::function<void(std::size_t)>& job);

  // Whether one computation has been under way for `limit`, counted in calls `period` apart, so
  // that a pause of the whole process does not count.
  [[nodiscard]] bool is_stuck_for(Duration limit, Duration period);

  // Waits for the running jobs and drops the rest. The loop must not run again afterwards.
  void stop();

 private:
  void compute_on(Workers& workers, std::function<void()> work, std::function<void(bool)> done);

  net::Loop& loop_;
  std::array<Workers, 6> queues_;
  std::size_t compute_threads_;
  std::uint64_t next_computation_ = 0;
  std::map<std::uint64_t, Duration> computations_;  // Those under way, and for how long.
  Workers computers_;
  Workers aside_;
};

}  // namespace wam::node
