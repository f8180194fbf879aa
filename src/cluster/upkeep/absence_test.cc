// Only "absent" from every member is a loss. Silence and failed reads are not.

#include "cluster/upkeep/audit.h"
#include "cluster/upkeep/test_world.h"

namespace wam::cluster::upkeep {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// Nodes 1 to 3 hold 30 s of history, and 4 to 6 have just been added to take their place.
void begin_move(World& world) {
  const std::vector<recording::Member> all = world.settings.members;
  world.settings.members.resize(3);
  world.run(30s);
  world.settings.members = all;
  world.run(10s);
}

void remove_files(World::Machine& machine, const std::string& folder) {
  for (const recording::FolderEntry& file : machine.disk.list(folder)) {
    machine.disk.remove(recording::Path(folder) / file.name);
  }
}

void retire_first_three(World& world) {
  for (recording::Member& member : world.settings.members) {
    member.leaving = member.id <= 3;
    member.voter = member.id > 3;
  }
}

TEST(Absence, LeaversThatAreDownForLongAreAwaitedForTheOnlyCopies) {
  World world(6);
  begin_move(world);
  retire_first_three(world);
  for (const NodeId id : {1, 2, 3}) {
    world[id].stop();
  }
  world.run(150s);
  EXPECT_THAT(world.news(4).drained, IsEmpty());
  EXPECT_THAT(world.summary(4).problems, Contains(HasSubstr("answer from n1 and n2 and n3")));
  EXPECT_THAT(world.summary(4).problems, Each(Not(HasSubstr("sound copy"))));

  world[2].start();
  world.run(20s);
  EXPECT_EQ(world.news(4).drained, (std::vector<NodeId>{1, 2, 3}));
  EXPECT_EQ(world.fewest_copies(), 3U);
  world.expect_whole(4);
}

TEST(Absence, LeaversWhoseDisksAreLostAreDrainedOnceTheyStartEmpty) {
  World world(6);
  begin_move(world);
  retire_first_three(world);
  for (const NodeId id : {1, 2, 3}) {
    world[id].wipe();
  }
  world.run(130s);
  EXPECT_EQ(world.news(4).drained, (std::vector<NodeId>{1, 2, 3}));
  EXPECT_THAT(world.summary(4).problems, Contains(HasSubstr("blocks or cuts between ticks 1 ")));
  EXPECT_THAT(world.summary(4).problems, Contains(HasSubstr("the reports of")));
}

TEST(Absence, FormerVotersThatPauseAreAwaitedForTheReports) {
  World world(6);
  begin_move(world);
  world.run(110s);
  retire_first_three(world);
  for (const NodeId id : {4, 5, 6}) {
    world[id].unheard = {1, 2, 3};
  }
  world.run(3s);
  for (const NodeId id : {4, 5, 6}) {
    world[id].unheard = {};
  }
  for (int looks = 0; looks < 300 && world.news(4).drained.empty(); ++looks) {
    world.run(100ms);
  }
  ASSERT_EQ(world.news(4).drained.size(), 3U);
  EXPECT_EQ(world.total("publications_lost"), 0U);
  for (const NodeId id : {4, 5, 6}) {
    world.expect_whole(id);
  }
}

TEST(Absence, NodeThatFoundNobodyToAskAsksAsSoonAsItHearsOne) {
  World world(3);
  world.run(10s);
  world[3].wipe();
  world[3].deaf = true;
  world.run(200ms);
  world[3].deaf = false;
  world.run(2s);
  EXPECT_TRUE(world[3].recording->read_block({1, 1}, 1));
}

TEST(Absence, ReportsThatNoNodeHasAreAProblem) {
  World world(3);
  world.run(120s);
  for (const NodeId id : {1, 2, 3}) {
    world[id].stop();
    remove_files(world[id], "data/reports");
    world[id].start();
  }
  world.run(120s);
  EXPECT_THAT(world.summary(1).problems, Contains(HasSubstr("the reports of 4800 ticks")));
}

TEST(Absence, IsNotFilledWithAnotherHistorysReports) {
  recording::MemoryFileSystem disk;
  recording::Recording recording(disk, "data");
  recording.append_cuts(recording::sample::chain(2));
  Supply supply{
      .publications = {recording::sample::publication(1), recording::sample::publication(2)}};
  supply.publications[1].tick.time.ns += 1;
  EXPECT_THAT(audit_reports(recording, {}, {1, 2}, supply).wants.publications,
              testing::ElementsAre(2));
}

// Those of the last upgrade can still be computed, so status asks for that.
TEST(Absence, TicksThatAnUpgradeSkippedAreNoLoss) {
  for (const std::uint32_t version : {engine::kEngineVersion - 1, engine::kEngineVersion}) {
    World world(3);
    world.run(10s);
    for (const NodeId id : {1, 2, 3}) {
      world[id].publishes = false;
    }
    world.run(8s);
    for (const NodeId id : {1, 2, 3}) {
      world[id].publishes = true;
    }
    world.upgrade = {
        .from_version = version - 1, .to_version = version, .switch_at = world.cuts.size() + 1};
    world.run(130s);
    EXPECT_TRUE(world.all_clear());
    if (version == engine::kEngineVersion) {
      EXPECT_THAT(world.summary(1).problems,
                  testing::ElementsAre(HasSubstr("run `wam prepare-upgrade`")));
    } else {
      EXPECT_THAT(world.summary(1).problems, IsEmpty());
    }
  }
}

TEST(Absence, NodeOnACopyOfAnothersFolderFetchesItsOwnShare) {
  World world(4);
  world.run(60s);
  ASSERT_FALSE(world[4].recording->read_block({1, 1}, 1));
  world[2].stop();
  world[2].disk.restore(world[4].disk.snapshot());
  world[2].start();
  ASSERT_TRUE(world.run_until_all_clear(15s));
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Absence, WhatItsOnlyHolderCannotReadIsAwaited) {
  World world(3);
  world.run(130s);
  world[1].disk.fail_reads("data/blocks/000000000000");
  world[2].wipe();
  world[3].wipe();
  EXPECT_FALSE(world.run_until_all_clear(40s));
  EXPECT_THAT(world.summary(1).problems, Contains(HasSubstr("cannot use the disk")));
  EXPECT_THAT(world.summary(2).problems, Contains(HasSubstr("answer from n1")));
  for (const NodeId id : {1, 2, 3}) {
    EXPECT_THAT(world.summary(id).problems, Each(Not(HasSubstr("sound copy"))));
  }
  world[1].disk.fail_reads("", 0);
  ASSERT_TRUE(world.run_until_all_clear(40s));
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Absence, DiskThatGivesNothingBackIsNamedAndNotFilledWithCopies) {
  for (const char* unreadable : {"data", "data/cuts", "data/blocks", "data/reports"}) {
    SCOPED_TRACE(unreadable);
    World world(3);
    world.run(30s);
    world[1].disk.fail_reads(unreadable);
    world.run(30s);
    EXPECT_FALSE(world.run_until_all_clear(20s));
    EXPECT_THAT(world.summary(1).problems, Contains(HasSubstr("cannot use the disk")));
    EXPECT_LT(world[1].disk.used_bytes(), world[2].disk.used_bytes() * 2);
    world[1].disk.fail_reads("", 0);
    ASSERT_TRUE(world.run_until_all_clear(40s));
    world.expect_whole(1);
  }
}

TEST(Absence, FilesDeletedUnderANodeAreFetchedAgainWithoutWaitingForTheScrub) {
  World world(3);
  world.run(120s);
  world.busy = true;  // Which stops the scrub.
  remove_files(world[1], "data/blocks");
  world.run(80s);
  world[1].start();
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Scrub, MendsASectorThatCannotBeRead) {
  World world(3);
  world.run(120s);
  world[1].disk.fail_reads("data/blocks/000000000000-0-1", ~std::uint64_t{0}, 4096, 8192);
  world.run(60s);
  EXPECT_EQ(world.fewest_copies(), 3U);
  EXPECT_TRUE(world.all_clear());
}

TEST(Scrub, NoAllClearStandsOverCopiesThatHaveGoneUnreadForTooLong) {
  World world(3);
  world.run(120s);
  world.busy = true;
  world.run(1s);
  for (const NodeId id : {1, 2}) {
    world[id].disk.flip_bit("data/blocks/000000000000-0-1", 800);
  }
  world.clock_jump = 13 * 24h;
  world.run(40s);
  EXPECT_TRUE(world.all_clear());
  EXPECT_EQ(world.summary(1).counters["unread_s"] / 3600, 13 * 24U);

  for (const NodeId id : {1, 2, 3}) {
    world[id].start();
  }
  world.clock_jump = 15 * 24h;
  EXPECT_FALSE(world.run_until_all_clear(40s));
  ASSERT_EQ(world.fewest_copies(), 1U);
  world.busy = false;
  ASSERT_TRUE(world.run_until_all_clear(40s));
  EXPECT_EQ(world.fewest_copies(), 3U);
  EXPECT_LT(world.summary(1).counters["unread_s"], 40U);
}

TEST(Scrub, GoesOnWhereItWasAfterARestart) {
  World world(3);
  world.run(300s);
  world[1].stop();
  ASSERT_TRUE(world[1].disk.flip_bit("blocks/000000000000"));
  for (int restart = 0; restart < 8; ++restart) {
    world[1].start();
    world.run(15s);
  }
  EXPECT_EQ(world.fewest_copies(), 3U);
}

}  // namespace
}  // namespace wam::cluster::upkeep
