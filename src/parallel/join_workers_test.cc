#include <gtest/gtest.h>
#include <tbb/global_control.h>
#include <tbb/task_arena.h>
#include <unistd.h>
#include <atomic>
#include <cstdlib>

namespace wam::parallel {
namespace {

std::atomic<bool> worker_runs;

struct Worker {
  Worker() {
    worker_runs = true;
    worker_runs.notify_all();
  }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() { worker_runs = false; }
};

// This runs after the program's static destructors, and before those of its libraries.
[[gnu::destructor]] void fail_if_a_worker_runs() {
  if (worker_runs) {
    _exit(1);
  }
}

void start_a_worker_and_exit() {
  {
    tbb::task_arena arena(2);
    arena.enqueue([] { thread_local const Worker kWorker; });
    worker_runs.wait(false);
  }
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): the exit is what is tested.
}

TEST(JoinWorkers, NoneIsLeftForOneTbbToDetach) {
  EXPECT_EXIT(start_a_worker_and_exit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace wam::parallel
