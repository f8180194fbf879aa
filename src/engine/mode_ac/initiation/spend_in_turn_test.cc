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

TEST(SpendInTurn, GivesWhatTakingTurnsWouldWhereverTheBudgetEnds) {
  constexpr std::size_t kJobs = 40;
  for (std::int64_t granted = -1; granted < 2500; ++granted) {
    std::int64_t expected_left = granted;
    std::vector<std::size_t> expected;
    while (expected.size() < kJobs && expected_left > 0) {
      expected.push_back(take_steps(expected.size(), expected_left));
    }
    std::int64_t left = granted;
    ASSERT_EQ(spend_in_turn(kJobs, left, last_first, take_steps), expected) << granted;
    ASSERT_EQ(left, expected_left) << granted;
  }
}

}  // namespace
}  // namespace wam::engine
