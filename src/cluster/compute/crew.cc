#include "cluster/compute/crew.h"

#include <algorithm>
#include <utility>

#include "cluster/compute/checkpoints.h"

namespace wam::cluster {
namespace {

// Another thread must be woken, has a cold cache, and sorts the step's inputs again. So it gets
// this much work, which the reports then wait for. journal/hand-overs.md has the trials.
constexpr std::size_t kWorkPerJobUs = 2500;
// Helpers are woken several times in a tile's step.
constexpr std::size_t kWorthHelpersUs = 1500;
constexpr std::size_t kBytesSavedPerMicrosecond = 500;
// A unit that has not yet been stepped here shows its cost only by the size of its state.
constexpr std::size_t kBytesPerCatchUp = 200'000;

}  // namespace

struct Crew::Underway {
  UnitStep step;
  bool in_background = false;
  std::size_t most_jobs = 1;
  std::size_t jobs_running = 0;
};

Crew::Crew(Jobs& jobs, const Shell& shell, UnitHook after_unit_step,
           std::function<void(const Yield&)> on_yield)
    : jobs_(jobs),
      shell_(shell),
      after_unit_step_(std::move(after_unit_step)),
      on_yield_(std::move(on_yield)) {}

void Crew::start(const SavedState& state) {
  members_.at(state.stage) = {.unit = make_unit(state),
                              .started_after = state.tick,
                              .next_tick = state.tick + 1,
                              .progressed = shell_.now(),
                              .state_bytes = state.saved->size()};
  running_.set(state.stage);
  waiting_[state.tick + 1].set(state.stage);
}

void Crew::stop_waiting(const UnitSet& units) {
  for (auto& [tick, waiting] : waiting_) {
    waiting &= ~units;
  }
  std::erase_if(waiting_, [](const auto& entry) { return entry.second.none(); });
}

void Crew::stop(const UnitSet& units) {
  for (const UnitId id : ids_of(units & running_)) {
    members_[id] = {};
  }
  running_ &= ~units;
  stop_waiting(units);
}

std::shared_ptr<Crew::Underway> Crew::prepare(Order order) {
  auto underway = std::make_shared<Underway>();
  UnitStep& step = underway->step;
  step.basis = std::move(order.basis);
  step.inputs = std::move(order.inputs);
  step.after_unit_step = after_unit_step_;
  step.thread_time = [&shell = shell_] { return shell.thread_time(); };
  auto ids = ids_of(order.units);
  // The longest first, so that the threads end together.
  std::ranges::stable_sort(ids, std::greater{}, [&](UnitId id) { return members_[id].work_us; });
  const bool has_helpers = !order.in_background && members_[ids.front()].work_us > kWorthHelpersUs;
  step.for_each = has_helpers ? jobs_.for_each() : engine::one_by_one;
  std::size_t work_us = 0;
  step.tasks.reserve(ids.size());
  for (const UnitId id : ids) {
    const Member& member = members_[id];
    const bool saves = order.saving[id] || is_checkpoint_tick(step.basis->tick());
    step.tasks.push_back({id, member.unit, order.skipping[id], saves, member.state_bytes});
    work_us += member.work_us + (saves ? member.state_bytes / kBytesSavedPerMicrosecond : 0);
  }
  underway->in_background = order.in_background;
  if (!order.in_background && work_us >= kWorkPerJobUs) {
    underway->most_jobs =
        std::min({1 + work_us / kWorkPerJobUs, jobs_.compute_threads(), ids.size()});
  }
  return underway;
}

void Crew::step(Order order) {
  stop_waiting(order.units);
  background_steps_ += order.in_background ? 1 : 0;
  run_jobs(prepare(std::move(order)));
}

void Crew::catch_up(const std::vector<Order>& orders) {
  const Order& last = orders.back();
  auto ids = ids_of(last.units);
  std::ranges::stable_sort(ids, std::greater{},
                           [&](UnitId id) { return members_[id].state_bytes; });
  std::size_t bytes = 0;
  for (const UnitId id : ids) {
    bytes += members_[id].state_bytes;
  }
  std::vector<UnitSet> shares(last.in_background ? 1
                                                 : std::min({1 + bytes / kBytesPerCatchUp,
                                                             jobs_.compute_threads(), ids.size()}));
  for (std::size_t index = 0; index < ids.size(); ++index) {
    shares[index % shares.size()].set(ids[index]);
  }
  stop_waiting(last.units);
  for (const UnitSet& share : shares) {
    std::vector<std::shared_ptr<Underway>> steps;
    for (Order order : orders) {
      order.units &= share;
      if (order.units.any()) {
        steps.push_back(prepare(std::move(order)));
      }
    }
    background_steps_ += last.in_background ? 1 : 0;
    jobs_.compute(
        weak_from_this(),
        [steps] {
          for (const auto& underway : steps) {
            underway->step.work();
          }
        },
        [this, steps](bool /*succeeded*/) { finish_catch_up(steps); });
  }
}

// After a failure, the step in which it came goes on as any other, and the later ones are dropped.
void Crew::finish_catch_up(const std::vector<std::shared_ptr<Underway>>& steps) {
  const auto units_in = [this](const Underway& underway) {
    UnitSet units;
    for (const UnitStep::Task& task : underway.step.tasks) {
      units[task.id] = members_[task.id].unit == task.unit;
    }
    return units;
  };
  background_steps_ -= steps.back()->in_background ? 1 : 0;
  for (const UnitId id : ids_of(units_in(*steps.back()))) {
    waiting_[members_[id].next_tick].set(id);
  }
  for (const auto& underway : steps) {
    stop_waiting(units_in(*underway));
    underway->in_background = false;
    const bool is_done = std::ranges::all_of(
        underway->step.tasks, [](const UnitStep::Task& task) { return task.result.has_value(); });
    run_jobs(underway);
    if (!is_done) {
      return;
    }
  }
}

// A job that fails leaves its unit without a result, and further jobs take the units after it.
void Crew::run_jobs(const std::shared_ptr<Underway>& underway) {
  if (underway->step.next_task >= underway->step.tasks.size()) {
    finish(*underway);
    return;
  }
  underway->jobs_running = underway->most_jobs;
  for (std::size_t job = 0; job < underway->most_jobs; ++job) {
    jobs_.compute(
        weak_from_this(), [underway] { underway->step.work(); },
        [this, underway](bool /*succeeded*/) {
          if (--underway->jobs_running == 0) {
            run_jobs(underway);
          }
        });
  }
}

void Crew::finish(const Underway& underway) {
  background_steps_ -= underway.in_background ? 1 : 0;
  Yield yield{underway.step.basis->tick()};
  yield.results.reserve(underway.step.tasks.size());
  const SteadyTime now = shell_.now();
  for (const UnitStep::Task& task : underway.step.tasks) {
    Member& member = members_[task.id];
    if (member.unit != task.unit) {
      continue;
    }
    if (!task.result) {
      yield.failed.set(task.id);
      continue;
    }
    yield.results.push_back(*task.result);
    member.work_us = task.result->work_us;
    member.progressed = now;
    waiting_[++member.next_tick].set(task.id);
    if (task.saved) {
      member.state_bytes = task.saved->size();
      yield.states.push_back({task.id, yield.tick, task.saved, task.saved_name});
    }
  }
  if (yield.failed.any()) {
    stop(yield.failed);
  }
  on_yield_(yield);
}

}  // namespace wam::cluster
