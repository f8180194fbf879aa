#include "cluster/upkeep/upkeep.h"

#include "cluster/upkeep/retention.h"
#include "cluster/upkeep/test_world.h"
#include "protocol/whole_share.h"

namespace wam::cluster::upkeep {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST(Upkeep, HealthyNodesPackTheirBlocksAndFetchNothing) {
  World world(3);
  world.run(60s);
  world.expect_whole(1);
  EXPECT_EQ(world.fewest_copies(), 3U);
  EXPECT_LE(world[1].disk.list("data/intake").size(), 3U);
  EXPECT_EQ(world.summary(1).counters["blocks_repaired"], 0U);
  EXPECT_GT(world.summary(1).counters["scrubs_finished"], 0U);
  EXPECT_FALSE(world.news(1).short_of_copies);
}

TEST(Upkeep, NodeWithAnEmptyDiskGetsEverythingOverALossyNetwork) {
  World world(3);
  world.run(120s);
  world[3].stop();
  world[3].disk.restore({});
  world.run(10s);
  world[3].start();
  world.loss_percent = 5;
  world.run(1s);
  EXPECT_TRUE(world.news(3).repairing);
  world.run(60s);
  world.expect_whole(3);
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Upkeep, NodeWithAnEmptyDiskVouchesForNoCopiesUntilItHasLookedAtThemAll) {
  World world(3);
  world[2].stop();
  world.run(20s);
  world[2].start();
  world.run(200s);
  world[3].stop();
  world[3].disk.restore({});
  world[3].start();
  world.run(500ms);
  int looks = 0;
  for (; !world[3].recording->read_block({1, 1}, 1) && looks < 1000; ++looks) {
    EXPECT_TRUE(world.news(3).short_of_copies);
    world.run(100ms);
  }
  EXPECT_GT(looks, 1);
  world.run(5s);
  EXPECT_FALSE(world.news(3).short_of_copies);
}

TEST(Upkeep, VoterSaysThatItsShareIsWholeOnlyOnceItHasTheOldReportsToo) {
  World world(4);
  world.run(100s);
  ASSERT_EQ(world.summary(4).counters[kShareIsWhole], 1U);
  world.settings.members[2].voter = false;
  world.settings.members[3].voter = true;
  int with_only_receptions = 0;
  for (int looks = 0; looks < 4000 && world[4].recording->published_ticks(1, 3000).size() < 3000;
       ++looks) {
    world.run(engine::kTickLength);
    with_only_receptions += world.all_clear() ? 1 : 0;
    ASSERT_EQ(world.summary(4).counters[kShareIsWhole], 0U);
  }
  EXPECT_GT(with_only_receptions, 1);
  world.run(10s);
  EXPECT_EQ(world.summary(4).counters[kShareIsWhole], 1U);
}

TEST(Upkeep, OldRepairWaitsWhileTheNodeIsBusyAndSaysWhenCopiesAreShort) {
  World world(3);
  world[3].stop();
  world.run(40s);
  world[3].start();
  world[2].stop();
  world.busy = true;
  world.run(5s);
  EXPECT_FALSE(world[3].recording->read_block({1, 1}, 1));
  EXPECT_TRUE(world.news(3).short_of_copies);
  world.busy = false;
  world.run(15s);
  EXPECT_EQ(world.fewest_copies(), 2U);
  EXPECT_TRUE(world.news(3).short_of_copies);
  world[2].start();
  EXPECT_TRUE(world.run_until_all_clear(15s));
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Upkeep, NodeThatStaysBusyGetsItsCopiesInTheEnd) {
  World world(3);
  world.run(20s);
  world.busy = true;
  world[3].wipe();
  EXPECT_TRUE(world.run_until_all_clear(60s));
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Upkeep, NodeThatIsBusyButForMomentsGetsItsCopiesToo) {
  World world(3);
  world.run(200s);
  world[3].wipe();
  for (int spell = 0; spell < 6; ++spell) {
    world.busy = true;
    world.run(10s);
    world.busy = false;
    world.run(100ms);
  }
  EXPECT_EQ(world.fewest_copies(), 3U);
}

// Its first audit finds no peer, and the cuts below are of an earlier epoch.
TEST(Upkeep, DisksWipedInTurnOnTheAllClearAfterARestartOfAllLoseNothing) {
  World world(3);
  world.run(40s);
  world.epoch = 2;
  world.run(10s);
  for (const NodeId id : {3, 2, 1}) {
    world[id].wipe();
    world[id].deaf = true;
    world.run(300ms);
    world[id].deaf = false;
    ASSERT_TRUE(world.run_until_all_clear(30s));
    world.expect_whole(id);
    EXPECT_EQ(world.fewest_copies(), 3U);
  }
}

TEST(Upkeep, WhatWasGivenUpIsSoughtAgainBeforeTheAllClearWhenADiskComesBack) {
  World world(3);
  world.run(120s);
  world[3].stop();
  const auto only_copy = world[3].disk.snapshot();
  for (const NodeId id : {1, 2, 3}) {
    world[id].wipe();
  }
  ASSERT_TRUE(world.run_until_all_clear(150s));
  EXPECT_THAT(world.summary(1).problems, Contains(HasSubstr("between ticks 1 and")));

  world[3].stop();
  world[3].disk.restore(only_copy);
  world[3].start();
  ASSERT_TRUE(world.run_until_all_clear(60s));
  world.expect_whole(1);
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Upkeep, CopyOfAFolderThatLacksFilesIsNotTakenAtItsWord) {
  World world(3);
  world.run(140s);
  world[3].stop();
  auto copy = world[3].disk.snapshot();
  ASSERT_EQ(std::erase_if(copy,
                          [](const auto& file) {
                            return file.first.string().starts_with("data/blocks/000000000000");
                          }),
            1U);
  world[3].disk.restore(copy);
  world[3].start();
  ASSERT_TRUE(world.run_until_all_clear(20s));
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Upkeep, ReturnOfAVoterAfterAMinuteCostsWhatItMissed) {
  World world(5);
  world.run(200s);
  world[3].stop();
  world.run(10s);
  world.settings.members[2].voter = false;
  world.settings.members[3].voter = true;
  world.run(75s);  // By now its blocks have a new third copy.
  const std::uint64_t before = world.total("ticks_audited");
  world[3].start();
  ASSERT_TRUE(world.run_until_all_clear(15s));
  // Its own log is up to 30 s old, and the others go back to when it was last a keeper.
  EXPECT_LT(world.total("ticks_audited") - before, (120s + 4 * 30s) / engine::kTickLength);
  EXPECT_EQ(world.fewest_copies(), 3U);
  world.expect_whole(4);
}

TEST(Upkeep, NewVoterAndNewNodeMakeNobodyReadItsBlocksAgain) {
  World world(5);
  const recording::Member fifth = world.settings.members.back();
  world.settings.members.pop_back();
  world.run(100s);
  const std::uint64_t before = world.total("ticks_audited");
  world.settings.members[0].voter = false;
  world.settings.members[3].voter = true;
  world.settings.members.push_back(fifth);
  world.run(20s);
  EXPECT_TRUE(world.all_clear());
  EXPECT_LT(world.total("ticks_audited") - before, (100s + 5 * 25s) / engine::kTickLength);
  world.expect_whole(4);
}

TEST(Upkeep, RefillGoesOnWhereItWasAfterARestart) {
  World world(3);
  world.run(150s);
  world[3].wipe();
  world.run(5s);
  world[3].deaf = true;
  world.run(30s);
  const std::uint64_t left = world.summary(3).counters["ticks_to_audit"];
  ASSERT_GT(left, 1000U);
  ASSERT_LT(left, world.cuts.size() - 2000);
  world[3].deaf = false;
  world[3].start();
  ASSERT_TRUE(world.run_until_all_clear(20s));
  EXPECT_LT(world.summary(3).counters["ticks_audited"], left + 1000);
  world.expect_whole(3);
}

TEST(Upkeep, DeadForkIsReplacedByTheSettledCuts) {
  World world(3);
  world.run(10s);
  Cut dead = sample::cut_after(&world.cuts.back());
  dead.proposer = 3;
  world[3].recording->append_cuts({&dead, 1});
  world[3].stop();
  world.epoch = 2;
  world.run(20s);
  world[3].start();
  world.run(20s);
  world.expect_whole(3);
}

TEST(Upkeep, ScrubMendsAFlippedBitInEachKindOfFile) {
  World world(3);
  world.run(120s);
  for (const char* file : {"blocks/000000000000", "cuts/000000000000", "reports/000000000000",
                           "checkpoints/000000000640"}) {
    ASSERT_TRUE(world[2].disk.flip_bit(file));
  }
  world.run(60s);
  world[2].start();
  world.expect_whole(2);
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Upkeep, BlocksThatNoNodeHasAreReportedAndDoNotHoldUpTheRest) {
  World world(3);
  world.run(120s);
  for (NodeId id = 1; id <= 3; ++id) {
    world[id].disk.flip_bit("data/blocks/000000000000-0-1", 800);
  }
  world.run(60s);
  EXPECT_THAT(world.summary(1).problems, Contains(HasSubstr("31 blocks or cuts")));
  EXPECT_FALSE(world.news(1).repairing);
}

TEST(Upkeep, BlocksOfANodeThatStaysDownGetOneNewCopyInAnUnusedZone) {
  World world(5);
  world.settings.members[3].zone = "1";
  world.run(20s);
  world[3].stop();
  world.run(50s);
  EXPECT_EQ(world.fewest_copies(), 2U);
  world.run(25s);
  EXPECT_EQ(world.fewest_copies(), 3U);
  EXPECT_TRUE(world[5].recording->read_block({1, 1}, 1));
  EXPECT_FALSE(world[4].recording->read_block({1, 1}, 1));
}

TEST(Upkeep, LeavingNodeIsDrainedOnlyWhenTheOthersHoldItsBlocks) {
  World world(4);
  world.run(30s);
  world.settings.members[0].leaving = true;
  world.busy = true;
  world.run(20s);
  EXPECT_TRUE(world.news(2).drained.empty());
  world.busy = false;
  world.run(5s);
  EXPECT_EQ(world.news(2).drained, std::vector<NodeId>{1});
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Upkeep, RetentionDeletesOnlyWhatHasExpiredAndKeepsACheckpointBeforeTheRest) {
  World world(4);
  world.run(300s);
  world.settings.retention = {.receptions = 60s, .reports = 200s};
  world.run(20s);
  for (const NodeId id : {1, 4}) {
    EXPECT_EQ(world[id].recording->floors(), (recording::Floors{2 * kSpanTicks, kSpanTicks}));
    EXPECT_EQ(world[id].recording->read_cuts(0, kSpanTicks).size(), 1U);
  }
  EXPECT_FALSE(world[1].recording->read_block({1, 5000}, 5000));
  EXPECT_TRUE(world[1].recording->checkpoint_between(0, world.cuts.size() - 2400));

  world[3].stop();
  world[3].disk.restore({});
  world[3].start();
  world.run(20s);
  world.expect_whole(3, 2 * kSpanTicks);
  EXPECT_EQ(world.fewest_copies(2 * kSpanTicks), 3U);
}

TEST(Upkeep, NoOneNodesWordDeletesHistory) {
  World world(3);
  world.run(220s);
  const Floors absurd{8192, 8192};
  const News news{.reach = Reach{absurd, 8192, {world.settings.retention, absurd}}};
  world[3].stop();
  for (int second = 0; second < 10; ++second) {
    for (const NodeId id : {1, 2}) {
      world[id].upkeep->on_message(3, pack(kUpkeepFormat, Message{news}));
    }
    world.run(1s);
  }
  EXPECT_EQ(world.cuts.back().floors.at_least({1, 1}), (Floors{1, 1}));

  world.next_floors = absurd;  // As if the proposer's own memory were corrupt.
  world.run(10s);
  EXPECT_EQ(world[1].recording->floors(), Floors{});
  EXPECT_EQ(world.fewest_copies(), 2U);

  world[3].wipe();
  ASSERT_TRUE(world.run_until_all_clear(60s));
  EXPECT_EQ(world.cuts.back().floors, (Floors{1, 1}));
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Upkeep, ClockThatJumpsAYearDeletesNothing) {
  World world(1);
  world.settings.retention = {1h, 1h};
  world.run(220s);
  world.clock_jump = 365 * 24h;
  world.run(20s);
  EXPECT_EQ(world[1].recording->floors(), recording::Floors{});
}

TEST(Upkeep, WarnsOfADiskThatCannotHoldTheRetention) {
  World world(1);
  world[1].disk.set_capacity(100'000'000);
  world.run(60s);
  const double bytes_per_s = static_cast<double>(world[1].disk.used_bytes()) / 60;
  EXPECT_NEAR(to_seconds(*world.news(1).disk_lasts) * bytes_per_s, 87e6, 20e6);
  EXPECT_THAT(world.summary(1).problems, Contains(HasSubstr("will be full")));
  world.settings.retention = {10min, 10min};
  world.run(5s);
  EXPECT_FALSE(world.news(1).disk_lasts);
}

TEST(Retention, OfLongTicksKeepsAsMuchTimeAndNotAsManyTicks) {
  constexpr engine::TickNumber kNow = 1'000'000;
  for (const Duration tick : {25ms, 50ms}) {
    const auto kept = static_cast<int>(kNow - highest_floors({2h, 2h}, kNow, tick).receptions);
    EXPECT_NEAR(to_seconds(kept * tick), 6500, 110);
  }
}

TEST(Retention, ThirtyDaysAtPeakNeedAboutFiveTerabytes) {
  EXPECT_GT(retention_that_fits(5'500'000'000'000, 150'000, {3, 1}), 30 * 24h);
  EXPECT_LT(retention_that_fits(3'000'000'000'000, 150'000, {3, 1}), 30 * 24h);
  EXPECT_GT(retention_that_fits(3'000'000'000'000, 150'000, {12, 3.0 / 11}), 30 * 24h);
  EXPECT_EQ(retention_that_fits(1000, 150'000, {3, 1}), 0s);
}

}  // namespace
}  // namespace wam::cluster::upkeep
