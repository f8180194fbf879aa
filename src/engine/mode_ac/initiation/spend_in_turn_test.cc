#include "engine/mode_ac/initiation/spend_in_turn.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

// Takes up to `number` + 1 steps that cost 3 each, and says how many.
std::size_t take_steps(std::size_t number, std::int64_t& budget) {
  std::size_t steps = 0;
  for (; steps <= number && budget > 0; ++steps) {
    budget -= 3;
  }
  return steps;
}

void last_first(std::size_t count, const std::function<void(std::size_t)>& job) {
  while (count > 0) {
    job(--count);
  }
}

TEST(SpendInTurn, DoesNoWorkBeyondTheBudgetAndIsTheSameInAnyOrder) {
  constexpr std::size_t kJobs = 40;
  for (std::int64_t granted = 1; granted < 4000; ++granted) {
    std::int64_t done = 0;
    const auto counted = [&](std::size_t number, std::int64_t& budget) {
      const std::size_t steps = take_steps(number, budget);
      done += 3 * static_cast<std::int64_t>(steps);
      return steps;
    };
    std::int64_t left = granted;
    const std::vector<std::size_t> steps = spend_in_turn(kJobs, left, last_first, counted);
    ASSERT_EQ(done, granted - left);
    ASSERT_LE(done, granted + 8 * 3) << "each job of a batch may finish a step";
    ASSERT_TRUE(left <= 0 || steps.size() == kJobs) << granted;
    left = granted;
    ASSERT_EQ(spend_in_turn(kJobs, left, one_by_one, take_steps), steps) << granted;
  }
}

}  // namespace
}  // namespace wam::engine
