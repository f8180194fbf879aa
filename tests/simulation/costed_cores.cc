#include "costed_cores.h"

#include <algorithm>
#include <cmath>

#include "cluster/compute/units.h"
#include "process.h"
#include "world.h"

namespace wam::simulation {
namespace {

// One tile has the corridor, and threads help it with half of that.
constexpr recording::StageId kCorridorsTile = engine::kLaneCount + 7;
constexpr double kCorridorsShare = 0.3;

}  // namespace

CostedCores::CostedCores(World& world, double slowness, double spread) : world_(world) {
  for (Station& station : world.first_settings.network.stations) {
    station.clock = station.id >= kFirstCrowdStation ? ClockSource::kGnss : station.clock;
  }
  for (const auto& [id, machine] : world.machines) {
    machine->cluster_file = world.first_settings;
    const double draw = static_cast<double>(world.timeline.chance.below(101)) / 100;
    hosts_[id].slowness = slowness * std::pow(spread, draw - 0.5);
  }
  world.costed = this;
}

CostedCores::~CostedCores() { world_.costed = nullptr; }

Duration CostedCores::compute(NodeId node, const Action& work) {
  host_ = &hosts_.at(node);
  is_of_the_calibrator_ = true;
  ends_at_ = world_.timeline.now();
  work();
  if (is_of_the_calibrator_) {
    calibrate_through(host_->calibrated + 1);
  }
  host_ = nullptr;
  return ends_at_ - world_.timeline.now();
}

// A job that names no stage may also be a saving, or hold several ticks. So each tick is charged
// with the first job that may have calibrated it, or else with the first that needs it.
void CostedCores::calibrate_through(engine::TickNumber tick) {
  const Duration now = world_.timeline.now();
  while (host_->calibrated < std::min(tick, costs.newest())) {
    const double seconds = costs.of(++host_->calibrated).calibrator * host_->calibration_slowness;
    host_->calibrated_at = std::max(host_->calibrated_at, now) + charge(seconds, true);
    ends_at_ = std::max(ends_at_, host_->calibrated_at);
  }
}

void CostedCores::on_step(recording::StageId stage, engine::TickNumber tick) {
  if (host_ == nullptr) {
    return;
  }
  is_of_the_calibrator_ = false;
  calibrate_through(tick);
  const NationCosts::OfTick cost = costs.of(tick);
  if (stage < engine::kLaneCount) {
    charge(cost.lanes / engine::kLaneCount, false);
  } else if (stage == kCorridorsTile) {
    charge(cost.tiles * kCorridorsShare / 2, false);
    charge(cost.tiles * kCorridorsShare / 2, false);
  } else if (stage < cluster::kUnitCount) {
    charge(cost.tiles * (1 - kCorridorsShare) / (engine::kTileCount - 1), false);
  } else if (stage == recording::kPublisherStage) {
    charge(cost.publisher, true);
  }
}

cluster::ThreadTime CostedCores::thread_time() {
  if (host_ == nullptr) {
    return {};  // The node's own thread.
  }
  is_of_the_calibrator_ = false;
  return {SteadyTime{} + used_, used_};
}

double CostedCores::allowance(const Host& host) const {
  const double needed =
      NationCosts::kCoresOfThreeCopies * host.slowness / static_cast<double>(hosts_.size());
  return confined_to ? std::min(*confined_to * needed / kCores, 1.0) : 1;
}

Duration CostedCores::charge(double seconds, bool is_urgent) {
  const auto running = std::ranges::count_if(world_.machines, [](const auto& machine) {
    return machine.second->process() != nullptr && machine.second->process()->life()->running();
  });
  const double outside =
      costs.outside_the_engine() * host_->slowness / static_cast<double>(running);
  const double left = std::max(allowance(*host_) - outside / kCores, 0.02);
  const auto taking = [&](double share_of_a_core) {
    return std::chrono::duration_cast<Duration>(1s * seconds * host_->slowness / share_of_a_core);
  };
  const Duration now = world_.timeline.now();
  Duration& free_at = *std::ranges::min_element(host_->free_at);
  free_at = std::max(free_at, now) + taking(left);
  used_ += taking(left);
  const Duration took = is_urgent ? taking(std::min(kCores * left, 1.0)) : free_at - now;
  ends_at_ = std::max(ends_at_, now + took);
  return took;
}

}  // namespace wam::simulation
