// Runs seeds of the simulation side by side. docs/testing.md says how to use it.
#include <CLI/CLI.hpp>
#include <atomic>
#include <cstdio>
#include <mutex>
#include <thread>

#include "faults.h"
#include "run.h"

namespace wam::simulation {
namespace {

struct Options {
  Plan first;
  std::uint64_t seeds = 1;
  unsigned threads = 1;
  bool story = false;
  bool until_failure = false;
};

class Tally {
 public:
  void add(const Options& options, const Plan& plan, const Result& result) {
    const std::scoped_lock held(mutex_);
    if (options.story) {
      fmt::print("{}", result.story);
    }
    if (result.failure) {
      ++failed;
      fmt::print("seed {} FAILED at {:.3f} s: {} [{}]\n", plan.seed, to_seconds(result.simulated),
                 *result.failure, result.summary);
      std::fflush(stdout);
    } else {
      ++passed_;
    }
    simulated_ += result.simulated;
    reports_ += result.reports;
    longest_delay_ = std::max(longest_delay_, result.longest_delay);
  }

  void print() const {
    fmt::print("{:.0f} s simulated, {} reports, longest delay through one fault {} ms\n",
               to_seconds(simulated_), reports_, to_ms(longest_delay_));
    fmt::print("{} passed, {} failed\n", passed_, failed.load());
  }

  std::atomic<std::uint64_t> failed = 0;

 private:
  std::mutex mutex_;
  std::uint64_t passed_ = 0;
  std::uint64_t reports_ = 0;
  Duration simulated_{};
  Duration longest_delay_{};
};

bool all_pass(const Options& options) {
  Tally tally;
  std::atomic<std::uint64_t> taken = 0;
  const auto work = [&] {
    for (std::uint64_t index = taken++; index < options.seeds; index = taken++) {
      if (options.until_failure && tally.failed > 0) {
        return;
      }
      Plan plan = options.first;
      plan.seed += index;
      tally.add(options, plan, run(plan));
    }
  };
  {
    std::vector<std::jthread> threads;
    threads.reserve(options.threads);
    for (unsigned i = 0; i < options.threads; ++i) {
      threads.emplace_back(work);
    }
  }
  tally.print();
  return tally.failed == 0;
}

int run_program(int count, char** arguments) {
  std::vector<std::string> names;
  for (const Fault& fault : catalogue()) {
    names.emplace_back(fault.name);
  }
  Options options;
  CLI::App app("Runs the cluster's real logic under simulated faults, each run from a seed.");
  app.add_option("--seed", options.first.seed, "The first seed");
  app.add_option("--seeds", options.seeds, "How many seeds to run");
  app.add_option("--threads", options.threads, "How many at once")->check(CLI::Range(1, 1024));
  app.add_option("--nodes", options.first.nodes, "The size of every cluster")
      ->check(CLI::IsMember({1, 3, 4, 5, 12}));
  app.add_option("--fault", options.first.faults, "Strike with just these, in this order")
      ->check(CLI::IsMember(names));
  app.add_option("--rounds", options.first.rounds, "Of faults and recovery, in each run")
      ->check(CLI::PositiveNumber);
  app.add_option("--idle-stations", options.first.idle_stations, "60 make fits that nodes share");
  app.add_flag("--large-states", options.first.large_states, "Checkpoints only name the states");
  app.add_flag("--crowded", options.first.crowded, "Make the tiles dear, in bursts");
  app.add_flag("--story", options.story, "Print the faults and every node's log");
  app.add_flag("--until-failure", options.until_failure, "Stop at the first seed that fails");
  CLI11_PARSE(app, count, arguments);
  return all_pass(options) ? 0 : 1;
}

}  // namespace
}  // namespace wam::simulation

int main(int count, char** arguments) try {
  return wam::simulation::run_program(count, arguments);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
