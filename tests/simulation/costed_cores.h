// Lets the tiny world's jobs take as long as a nation's would, on uneven machines of four cores.
// The planner, the ballots, the gateways and the rule for overload are the real ones.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "cluster/shell.h"
#include "nation_costs.h"
#include "timeline.h"
#include "wires.h"

namespace wam::simulation {

struct World;

class CostedCores {
 public:
  static constexpr std::size_t kCores = 4;

  // Call it before any time has passed. The world has kCrowdStations idle stations. A typical
  // machine takes `slowness` times the measured costs, and the slowest `spread` times the quickest.
  CostedCores(World& world, double slowness, double spread);
  ~CostedCores();
  CostedCores(const CostedCores&) = delete;
  CostedCores& operator=(const CostedCores&) = delete;

  // Does `work` at once, and returns how long the node's cores take for it.
  [[nodiscard]] Duration compute(NodeId node, const Action& work);
  // These two are for that work to call.
  void on_step(recording::StageId stage, engine::TickNumber tick);
  [[nodiscard]] cluster::ThreadTime thread_time();

  // The share of the time in which that node may run.
  [[nodiscard]] double allowance(NodeId node) const { return allowance(hosts_.at(node)); }

  // Its calibrator alone takes that many times as long.
  void slow_calibration(NodeId node, double times) { hosts_.at(node).calibration_slowness = times; }

  NationCosts costs;
  std::optional<double> confined_to;  // The share that each node gets of the cores that it needs.

 private:
  struct Host {
    double slowness = 1;
    double calibration_slowness = 1;
    std::array<Duration, kCores> free_at{};
    engine::TickNumber calibrated = 0;
    Duration calibrated_at{};
  };

  [[nodiscard]] double allowance(const Host& host) const;
  void calibrate_through(engine::TickNumber tick);
  // Returns how soon it is done. `is_urgent` work gets a core at once, at the expense of what runs.
  Duration charge(double seconds, bool is_urgent);

  World& world_;
  std::map<NodeId, Host> hosts_;
  // Of the work that is being done.
  Host* host_ = nullptr;
  bool is_of_the_calibrator_ = false;
  Duration used_{};
  Duration ends_at_{};
};

}  // namespace wam::simulation
