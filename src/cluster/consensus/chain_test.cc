#include "cluster/consensus/chain.h"

#include <gtest/gtest.h>
#include <memory>
#include <vector>

namespace wam::cluster {
namespace {

SharedCut cut_after(const SharedCut& parent, std::uint32_t epoch) {
  recording::Cut cut{.tick = {parent ? parent->tick.number + 1 : 1}, .epoch = epoch};
  cut.parent = parent ? parent->hash() : 0;
  return std::make_shared<const recording::Cut>(cut);
}

// Element i is tick i + 1.
std::vector<SharedCut> history(std::size_t length) {
  std::vector<SharedCut> cuts{cut_after(nullptr, 1)};
  while (cuts.size() < length) {
    cuts.push_back(cut_after(cuts.back(), 1));
  }
  return cuts;
}

TEST(Chain, LinksCutsThatComeOutOfOrder) {
  const auto cuts = history(4);
  Chain chain;
  chain.learn(cuts[0]);
  EXPECT_TRUE(chain.learn(cuts[3]));
  EXPECT_FALSE(chain.learn(cuts[1]));
  EXPECT_EQ(chain.at(2), nullptr);

  chain.learn(cuts[2]);
  EXPECT_EQ(chain.linked_from(), 1U);
  EXPECT_EQ(chain.at(2)->cut, cuts[1]);
}

TEST(Chain, ANewEpochReplacesALongerDeadFork) {
  const auto cuts = history(4);
  Chain chain;
  for (const SharedCut& cut : cuts) {
    chain.learn(cut);
  }
  const SharedCut fresh = cut_after(cuts[1], 2);
  EXPECT_TRUE(chain.learn(fresh));
  EXPECT_FALSE(chain.learn(cuts[3]));

  EXPECT_EQ(chain.top()->cut, fresh);
  EXPECT_EQ(chain.linked_from(), 1U);
  EXPECT_FALSE(chain.holds(3, cuts[2]->hash()));
}

TEST(Chain, ADeadForkDoesNotFillAGap) {
  const auto cuts = history(3);
  const SharedCut third = cut_after(cuts[1], 2);
  Chain chain;
  chain.learn(cuts[2]);
  chain.learn(cut_after(third, 2));
  EXPECT_EQ(chain.at(3), nullptr);

  chain.learn(third);
  EXPECT_TRUE(chain.holds(3, third->hash()));
}

TEST(Chain, ACutCountsAsSyncedOnlyWithAllBeforeIt) {
  Chain chain;
  for (const SharedCut& cut : history(3)) {
    chain.learn(cut);
  }
  const auto links = chain.unsynced();
  chain.mark_synced(links[2]);
  EXPECT_EQ(chain.synced_since(1), nullptr);

  chain.mark_synced(links[0]);
  EXPECT_EQ(chain.synced_since(1)->cut->tick.number, 1U);
  EXPECT_EQ(chain.synced_since(3)->cut->tick.number, 3U);
}

}  // namespace
}  // namespace wam::cluster
