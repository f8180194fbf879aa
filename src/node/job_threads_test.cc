#include "node/job_threads.h"

#include <gmock/gmock.h>
#include <unistd.h>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <latch>
#include <new>
#include <numeric>
#include <thread>

#include "net/test_cluster.h"
#include "node/crash_guard.h"

// The sanitizers have allocators of their own.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
#define WAM_ALLOCATIONS_CAN_FAIL

namespace {
thread_local int failing_allocation = 0;  // Counted from the next one, which is 1.
}

[[gnu::noinline]] void* operator new(std::size_t bytes) {
  const bool fails = failing_allocation > 0 && --failing_allocation == 0;
  void* const memory = fails ? nullptr : std::malloc(std::max<std::size_t>(bytes, 1));
  return memory != nullptr ? memory : throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t /*bytes*/) noexcept {
  std::free(memory);
}
#endif

namespace wam::node {
namespace {

using cluster::Queue;

int recurse(int depth) {
  std::array<volatile char, 1024> frame{};
  frame[0] = static_cast<char>(depth);
  return depth < 0 ? 0 : recurse(depth + 1) + frame[0];
}

__attribute__((no_sanitize("address", "undefined"))) void write_to_nowhere() {
  volatile int* volatile nowhere = nullptr;
  *nowhere = 1;  // NOLINT(clang-analyzer-core.NullDereference): the crash is what is tested.
}

class NodeJobs : public testing::Test {
 protected:
  bool computes(std::function<void()> work) {
    std::optional<bool> outcome;
    jobs.compute(std::move(work), [&](bool succeeded) { outcome = succeeded; });
    EXPECT_TRUE(net::run_until(loop, [&] { return outcome.has_value(); }));
    return outcome.value_or(false);
  }

  net::Loop loop;
  JobThreads jobs{loop};
};

TEST_F(NodeJobs, AFailingComputationFailsOnlyItself) {
  const std::vector<std::function<void()>> failures{[] { throw std::runtime_error("planted"); },
                                                    [] { std::abort(); }, [] { __builtin_trap(); },
                                                    write_to_nowhere, [] { recurse(0); }};
  for (int round = 0; round < 2; ++round) {
    for (const auto& failure : failures) {
      EXPECT_FALSE(computes(failure));
      EXPECT_TRUE(computes([] {}));
    }
  }
}

TEST_F(NodeJobs, ACrashAsideFailsOnlyItsOwnJob) {
  for (const bool crashes : {true, false}) {
    std::optional<bool> outcome;
    jobs.compute_aside(
        [crashes] {
          if (crashes) {
            std::abort();
          }
        },
        [&](bool succeeded) { outcome = succeeded; });
    ASSERT_TRUE(net::run_until(loop, [&] { return outcome.has_value(); }));
    EXPECT_EQ(outcome, !crashes);
  }
}

TEST_F(NodeJobs, ACrashedJobIsNeverDestroyedAndOthersAre) {
  const auto held = std::make_shared<int>();
  EXPECT_FALSE(computes([held] { throw std::runtime_error("planted"); }));
  EXPECT_EQ(held.use_count(), 1);
  EXPECT_FALSE(computes([held] { std::abort(); }));
  EXPECT_EQ(held.use_count(), 2);
}

TEST(CrashGuard, EndsAJobThatNeverReturnsButNotOneThatWaits) {
  std::thread([] {
    EXPECT_FALSE(run_guarded([] { std::this_thread::sleep_for(1500ms); }, 1s));
    const std::atomic<bool> never = false;
    const auto failure = run_guarded(
        [&] {
          while (!never) {
          }
        },
        1s);
    EXPECT_TRUE(failure && failure->crashed);
  }).join();
}

TEST_F(NodeJobs, NoJobMeetsWhatAFailedOneLeftOnItsThread) {
  static thread_local bool half_done = false;
  EXPECT_FALSE(computes([] {
    half_done = true;
    throw std::runtime_error("planted");
  }));
  for (int i = 0; i < 20; ++i) {
    EXPECT_TRUE(computes([] { EXPECT_FALSE(half_done); }));
  }
}

TEST_F(NodeJobs, AJobThatWaitsForEverIsNoticed) {
  std::latch lock(1);
  bool ended = false;
  jobs.compute([&] { lock.wait(); }, [&](bool) { ended = true; });
  EXPECT_TRUE(computes([] {}));
  EXPECT_FALSE(jobs.is_stuck_for(30s, 20s));
  EXPECT_TRUE(jobs.is_stuck_for(30s, 20s));
  lock.count_down();
  ASSERT_TRUE(net::run_until(loop, [&] { return ended; }));
  EXPECT_FALSE(jobs.is_stuck_for(30s, 20s));
}

TEST_F(NodeJobs, AQueueKeepsItsOrderAndWaitsForNoOther) {
  std::latch disk(1);
  jobs.run(
      Queue::kBlockLog, [&] { disk.wait(); }, nullptr);
  std::vector<int> worked;
  std::vector<int> done;
  std::vector<int> expected(200);
  std::iota(expected.begin(), expected.end(), 0);
  for (const int i : expected) {
    jobs.run(
        Queue::kCutLog, [&, i] { worked.push_back(i); }, [&, i] { done.push_back(i); });
  }
  EXPECT_TRUE(net::run_until(loop, [&] { return done.size() == expected.size(); }));
  disk.count_down();
  jobs.stop();
  EXPECT_EQ(worked, expected);
  EXPECT_EQ(done, expected);
}

TEST_F(NodeJobs, EveryComputeThreadCanWorkAtOnce) {
  std::latch all(static_cast<std::ptrdiff_t>(jobs.compute_threads()));
  std::size_t done = 0;
  for (std::size_t i = 0; i < jobs.compute_threads(); ++i) {
    jobs.compute([&] { all.arrive_and_wait(); }, [&](bool) { ++done; });
  }
  EXPECT_TRUE(net::run_until(loop, [&] { return done == jobs.compute_threads(); }));
}

TEST_F(NodeJobs, IdleThreadsHelpAJobAndTheirFailureIsTheJobs) {
  std::latch both(2);
  EXPECT_TRUE(computes([&] { jobs.for_each(2, [&](std::size_t) { both.arrive_and_wait(); }); }));

  const std::vector<std::function<void()>> failures{[] { throw std::runtime_error("planted"); },
                                                    write_to_nowhere};
  for (const auto& failure : failures) {
    std::atomic<int> others = 0;
    EXPECT_FALSE(computes([&] {
      jobs.for_each(100, [&](std::size_t index) { index == 50 ? failure() : void(++others); });
    }));
    EXPECT_EQ(others, 99);
  }
}

#ifdef WAM_ALLOCATIONS_CAN_FAIL
TEST(NodeJobsShortOfMemory, NoHelperOutlivesTheJobThatCalledIt) {
  for (int allocation = 1; allocation <= 10; ++allocation) {
    std::atomic<int> begun = 0;
    const std::function<void(std::size_t)> part = [&](std::size_t) {
      ++begun;
      std::this_thread::sleep_for(1ms);
    };
    net::Loop loop;
    JobThreads jobs{loop};
    std::optional<bool> outcome;
    jobs.compute(
        [&] {
          failing_allocation = allocation;
          jobs.for_each(20, part);
          failing_allocation = 0;
        },
        [&](bool succeeded) { outcome = succeeded; });
    ASSERT_TRUE(net::run_until(loop, [&] { return outcome.has_value(); }));
    jobs.stop();
    // A job that fails has unwound, so nothing may have been left to run on its objects.
    EXPECT_EQ(begun, outcome == true ? 20 : 0) << allocation;
  }
}
#endif

TEST(CrashGuardDeathTest, ACrashOutsideAJobStillEndsTheProcess) {
  ASSERT_FALSE(run_guarded([] {}));
  EXPECT_DEATH(write_to_nowhere(), "");
  EXPECT_DEATH(static_cast<void>(run_guarded([] { ::kill(::getpid(), SIGABRT); })), "");
}

}  // namespace
}  // namespace wam::node
