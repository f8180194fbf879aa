// The units that run on this node. Each has its own next tick, and those that wait for the same one
// are stepped together. So a unit that starts in the past joins the others by catching up.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "cluster/compute/unit_step.h"

namespace wam::cluster {

class Crew : public std::enable_shared_from_this<Crew> {
 public:
  struct Member {
    std::shared_ptr<Unit> unit;
    TickNumber started_after = 0;
    TickNumber next_tick = 0;
    SteadyTime progressed;
    std::uint32_t work_us = 0;    // Of its last step.
    std::uint32_t peak_us = 0;    // Of its last few. Thinned ticks are full and empty by turns.
    std::size_t state_bytes = 0;  // When it was last saved.
  };

  struct Input {
    SharedBasis basis;
    std::vector<SharedBytes> parts;  // As UnitStep::inputs.
    UnitSet skipping;
  };

  struct Order {
    UnitSet units;               // Lanes or tiles, all waiting for the first tick.
    std::vector<Input> ticks;    // Consecutive.
    UnitSet saving;              // After the last, once its results are out.
    bool in_background = false;  // It gets one thread.
  };

  // Of a step, or of the saving after one.
  struct Yield {
    TickNumber tick = 0;
    std::vector<UnitResult> results;
    std::vector<SavedState> states;
    std::vector<Snapshots::OfUnit> snapshots;  // Those of the states that are of this tick.
    UnitSet failed;                            // These no longer run.
  };

  Crew(Jobs& jobs, const Shell& shell, UnitHook after_unit_step,
       std::function<void(const Yield&)> on_yield);

  [[nodiscard]] const UnitSet& running() const { return running_; }
  [[nodiscard]] const Member& member(UnitId unit) const { return members_.at(unit); }
  // The units that are not in a step, by the tick that they need next.
  [[nodiscard]] const std::map<TickNumber, UnitSet>& waiting() const { return waiting_; }
  [[nodiscard]] bool is_busy_in_background() const { return background_steps_ > 0; }

  template <class Test>
  [[nodiscard]] UnitSet running_where(Test test) const {
    UnitSet units;
    for (const UnitId id : ids_of(running_)) {
      units[id] = test(members_[id]);
    }
    return units;
  }

  void start(const SavedState& state);
  void stop(const UnitSet& units);  // At any time. What a step under way yields for them is lost.
  void step(Order order);
  void leave_threads(std::size_t count);  // To the calibrator and the publisher.

 private:
  struct Underway;
  struct Saving;

  template <class Work>
  void start_jobs(const std::shared_ptr<Work>& work);
  void share_threads();
  [[nodiscard]] std::size_t jobs_for(std::size_t work_us, std::size_t units) const;
  void finish(const std::shared_ptr<Underway>& underway);
  void finish(const std::shared_ptr<Saving>& saving);
  void go_on_after(const Underway& underway);
  void finish(const Underway& underway, const UnitStep& step);
  void stop_waiting(const UnitSet& units);

  Jobs& jobs_;
  const Shell& shell_;
  UnitHook after_unit_step_;
  std::function<void(const Yield&)> on_yield_;
  std::array<Member, kUnitCount> members_;
  UnitSet running_;
  std::map<TickNumber, UnitSet> waiting_;
  std::vector<std::shared_ptr<Underway>> underway_;
  std::size_t threads_left_ = 0;
  int background_steps_ = 0;
};

}  // namespace wam::cluster
