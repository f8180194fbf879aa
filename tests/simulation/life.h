// Whether one process runs. Its events are lost once it has died, and wait while it is paused.
#pragma once

#include <memory>
#include <vector>

#include "base/trace.h"
#include "timeline.h"

namespace wam::simulation {

class Life : public std::enable_shared_from_this<Life> {
 public:
  // A trace names the `node`.
  explicit Life(Timeline& timeline, int node = 0) : timeline_(timeline), node_(node) {}

  [[nodiscard]] bool alive() const { return alive_; }
  [[nodiscard]] bool running() const { return alive_ && pauses_ == 0; }

  void after(Duration delay, Action action) {
    timeline_.after(delay, [self = shared_from_this(), action = std::move(action)]() mutable {
      if (self->running()) {
        trace::simulate(self->node_, self->timeline_.now() / 1us);
        action();
      } else if (self->alive_) {
        self->held_.push_back(std::move(action));
      }
    });
  }

  void end() {
    alive_ = false;
    held_.clear();
  }

  void pause() { ++pauses_; }

  // Threads wake in no particular order.
  void resume() {
    --pauses_;
    for (Action& action : std::exchange(held_, {})) {
      after(timeline_.chance.between(0ms, 3ms), std::move(action));
    }
  }

 private:
  Timeline& timeline_;
  int node_;
  bool alive_ = true;
  int pauses_ = 0;
  std::vector<Action> held_;
};

}  // namespace wam::simulation
