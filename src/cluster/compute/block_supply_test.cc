#include "cluster/compute/block_supply.h"

#include <gtest/gtest.h>

#include "cluster/peers/test_mesh.h"

namespace wam::cluster {
namespace {

TEST(BlockSupply, ACatchUpAsksForItsOwnLanesAndNotAgainWhileAnswersFlow) {
  constexpr std::uint32_t kBlocks = 20;
  TestMesh node(5, 5);
  node.mesh.claim(&Heartbeat::engine).wanted.set();
  BlockCache cache;
  BlockSupply supply(node.mesh, cache);
  const recording::Cut cut{.gateways = {{1, 77, kBlocks, kBlocks, {1, 2, 3}}}};
  const LaneSet lanes = LaneSet{}.set(3);
  const std::vector<FetchPart>& fetches = node.wires.fetches;

  for (std::size_t answered = 0; answered < kBlocks - 1; ++answered) {
    EXPECT_FALSE(supply.gather(cut, lanes, false));
    ASSERT_EQ(fetches.size(), kBlocks);
    EXPECT_EQ(fetches[answered].lanes, lanes);
    node.pass(40ms);
    supply.on_part({{fetches[answered].block, share(Bytes{})}, lanes});
  }
  node.pass(60ms);
  EXPECT_FALSE(supply.gather(cut, lanes, false));
  ASSERT_EQ(fetches.size(), kBlocks + 1);
  supply.on_part({{fetches.back().block, share(Bytes{})}, lanes});
  EXPECT_TRUE(supply.gather(cut, lanes, false));
}

TEST(BlockSupply, TheNextHolderIsAskedAsSoonAsOneSaysThatItHasNoCopy) {
  TestMesh node(5, 5);
  BlockCache cache;
  BlockSupply supply(node.mesh, cache);
  const recording::Cut cut{.gateways = {{1, 77, 3, 1, {1, 2, 3}}}};
  EXPECT_FALSE(supply.gather(cut, {}, false));
  for (const NodeId holder : {1, 2, 1, 2}) {
    supply.on_absent(holder, {{77, 3}});
    EXPECT_FALSE(supply.gather(cut, {}, false));
  }
  EXPECT_EQ(node.wires.fetches.size(), 3U);
}

// A node that waits for one block fetches the others again and again, as they leave its cache.
TEST(BlockSupply, AnswersToLaterRequestsDoNotPutOffAskingAnotherHolder) {
  TestMesh node(5, 5);
  BlockCache cache;
  BlockSupply supply(node.mesh, cache);
  const auto cut_of = [](std::uint64_t block) {
    return recording::Cut{.gateways = {{1, 77, block, 1, {1, 2, 3}}}};
  };
  const auto times_asked = [&](std::uint64_t block) {
    return std::ranges::count(node.wires.fetches, BlockId{77, block}, &FetchPart::block);
  };

  for (std::uint64_t later = 2; later < 20; ++later) {
    EXPECT_FALSE(supply.gather(cut_of(1), {}, false));
    node.pass(10ms);
    EXPECT_FALSE(supply.gather(cut_of(later), {}, false));
    node.pass(10ms);
    supply.on_part({{{77, later}, share(Bytes{})}, {}});
    supply.poll();
  }
  EXPECT_GE(times_asked(1), 3);
}

}  // namespace
}  // namespace wam::cluster
