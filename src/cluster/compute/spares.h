// Keeps a node's *spare* units, which two others run too, ready for a loss. What lags would have to
// be made up just when the node has least to spare, so it had better run fewer and keep them level.
// See journal/slow-third-copy.md.
#pragma once

#include <optional>
#include <span>

#include "cluster/compute/units.h"
#include "cluster/ids.h"

namespace wam::cluster {

class Spares {
 public:
  struct Spare {
    UnitId unit = 0;
    Duration lag{};  // Behind the reports.
    std::uint32_t work_us = 0;
  };

  // Returns those to let go of, so that the rest catch up. Call it every few milliseconds.
  [[nodiscard]] UnitSet review(std::span<const Spare> spares, SteadyTime now);

 private:
  // Lag falls only as a job ends, so its least in a stretch is what counts.
  struct Stretch {
    SteadyTime began;
    Duration least_lag = Duration::max();
  };

  Stretch stretch_;
  Duration lag_before_{};
};

}  // namespace wam::cluster
