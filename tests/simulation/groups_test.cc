// A cluster so large that its units keep to groups of nodes.
#include <gtest/gtest.h>

#include "run.h"
#include "seeds.h"

namespace wam::simulation {
namespace {

class Groups : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Groups, testing::Range(1, kSeeksRareSeeds ? 4 : 2));

TEST_P(Groups, KeepThePromisesThroughTheSeededFaults) {
  const Result result = run({.seed = static_cast<std::uint64_t>(GetParam()), .nodes = 16});
  EXPECT_EQ(result.failure, std::nullopt) << result.story;
}

}  // namespace
}  // namespace wam::simulation
