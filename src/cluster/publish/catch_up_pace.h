// How fast a consumer that is behind gets the past. Left to itself, TCP fills the queue of the
// narrowest link, and live reports and the nodes' own messages wait in it. So, as in LEDBAT
// (RFC 6817), no more is in transit than the link delivers in a round trip and a short wait.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

#include "cluster/shell.h"

namespace wam::cluster {

class CatchUpPace {
 public:
  // Call it before each round of sending.
  void observe(SteadyTime now, const Transit& transit);
  // Whether a publication of this size may go now. If so, it counts as sent.
  [[nodiscard]] bool admits(std::size_t bytes);

 private:
  struct Sample {
    SteadyTime at;
    std::uint64_t delivered = 0;
  };

  std::deque<Sample> samples_;  // The first is the newest that is a whole period old.
  std::uint64_t sent_ = 0;
  std::uint64_t limit_ = 0;  // For `sent_`.
  SteadyTime due_;           // Of the next publication, at the least pace.
};

}  // namespace wam::cluster
