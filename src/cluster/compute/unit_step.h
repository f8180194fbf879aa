// One or more ticks of some lanes, or of some tiles, as the compute threads see them.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "cluster/compute/calibration.h"
#include "engine/for_each.h"

namespace wam::cluster {

// The engine's state of one unit. It is loaded by its first step.
class Unit;
[[nodiscard]] std::shared_ptr<Unit> make_unit(const SavedState& start);

// From any thread. A step under way then yields nothing more for it.
void call_off(Unit& unit);

struct SavedUnit {
  SharedBytes bytes;
  Digest name = 0;
};
// The unit keeps it until its next step.
[[nodiscard]] SavedUnit save_unit(Unit& unit);

struct UnitStep {
  struct Task {
    UnitId id = 0;
    std::shared_ptr<Unit> unit;
    bool skips = false;
    std::optional<UnitResult> result;  // Stays empty if the unit fails.
    SavedUnit before;                  // Only in the tick after a checkpoint's.
  };

  SharedBasis basis;
  std::vector<SharedBytes>
      inputs;  // For lanes the tick's blocks, and for tiles the lanes' outputs.
  std::vector<Task> tasks;
  UnitHook after_unit_step;
  engine::ForEach for_each;
};

struct UnitSteps {
  std::vector<UnitStep> ticks;  // Consecutive, and with the same units in the same order.
  std::function<ThreadTime()> thread_time;
  std::atomic<std::size_t> next_task = 0;

  [[nodiscard]] std::size_t units() const { return ticks.front().tasks.size(); }
  // Takes units through all the ticks until none is left, or it is to `make_way`. Several threads
  // may call it at once.
  void work(const std::function<bool()>& make_way);
};

}  // namespace wam::cluster
