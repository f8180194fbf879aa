#include "cluster/compute/block_cache.h"

#include <gtest/gtest.h>

namespace wam::cluster {
namespace {

TEST(BlockCache, TheOldestMakeWayOnceItIsFull) {
  constexpr std::uint64_t kFitting = 64;
  const SharedBytes traffic = share(Bytes(BlockCache::kMostBytes / kFitting));
  BlockCache cache;
  for (std::uint64_t number = 1; number <= 2 * kFitting; ++number) {
    cache.add({{{1, number}, traffic}, ~LaneSet{}}, {});
  }
  EXPECT_FALSE(cache.find({1, kFitting}, {}));
  EXPECT_TRUE(cache.find({1, kFitting + 1}, {}));
  cache.expire(SteadyTime{} + 1min);
  EXPECT_EQ(traffic.use_count(), 1);
}

TEST(BlockCache, MuchTrafficIsKeptOnlyWhileLiveTicksMayNeedIt) {
  BlockCache cache;
  for (std::uint64_t second = 1; second <= 6; ++second) {
    cache.add({{{1, second}, share(Bytes(BlockCache::kUsualBytes / 2))}, ~LaneSet{}},
              SteadyTime{} + static_cast<int>(second) * 1s);
  }
  cache.expire(SteadyTime{} + 6s);
  EXPECT_FALSE(cache.find({1, 2}, {}));
  EXPECT_TRUE(cache.find({1, 3}, {}));
  cache.expire(SteadyTime{} + 10s);
  EXPECT_TRUE(cache.find({1, 5}, {}));
}

}  // namespace
}  // namespace wam::cluster
