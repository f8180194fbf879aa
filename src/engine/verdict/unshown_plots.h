// Finds the aircraft whose Mode A/C replies lanes keep placing well, far from any report. It asks
// no tracker, so it holds whatever has gone wrong with those. A plain value that serial.h can
// encode.
#pragma once

#include <span>
#include <tuple>
#include <vector>

#include "engine/lane_output.h"
#include "engine/target_table.h"

namespace wam::engine {

class UnshownPlots {
 public:
  struct Count {
    std::uint32_t unreported = 0;
    std::uint32_t reported = 0;  // Mode A/C targets.
  };

  void add(std::span<const LaneOutput> lanes, const Publication& publication);  // For every tick.
  [[nodiscard]] Count look(WallTime now, const Network& network);               // Once a second.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.plots_m_, self.shown_, self.senders_);
  }

 private:
  struct Shown {
    Target target;
    WallTime time;
    Eigen::Vector3f ground_m = Eigen::Vector3f::Zero();
  };

  struct Sender {
    Eigen::Vector3f ground_m = Eigen::Vector3f::Zero();
    WallTime heard;
    std::uint32_t seconds = 0;  // In which it was heard.
  };

  void follow(const Eigen::Vector3f& ground_m, WallTime now);

  std::vector<Eigen::Vector3f> plots_m_;  // The ground below those since the last look.
  TargetTable<Shown> shown_;
  std::vector<Sender> senders_;  // By rising z.
};

}  // namespace wam::engine
