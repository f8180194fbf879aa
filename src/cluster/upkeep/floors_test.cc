// What has expired stays expired, and nothing else passes for it.
#include "cluster/upkeep/test_world.h"
#include "recording/past_settings.h"

namespace wam::cluster::upkeep {
namespace {

using testing::IsEmpty;

void wipe_each_on_the_all_clear(World& world) {
  for (const NodeId id : {1, 2, 3}) {
    ASSERT_TRUE(world.run_until_all_clear(30s));
    world[id].wipe();
  }
  world.run(30s);
}

// As a start on an archive leaves it.
void keep_only_from(World::Machine& machine, TickNumber first) {
  machine.recording->delete_below({first, first});
  machine.disk.remove("data/audit");
  machine.start();
}

TEST(Floors, OutliveEveryDiskThatReachedThemUnderALongerRetention) {
  World world(3);
  world.settings.retention = {10s, 10s};
  world.run(140s);
  const Floors expired{kSpanTicks, kSpanTicks};
  ASSERT_EQ(world.cuts.back().floors, expired);
  world.settings.retention = {1h, 1h};
  wipe_each_on_the_all_clear(world);
  for (const NodeId id : {1, 2, 3}) {
    world[id].start();
  }
  world.run(30s);
  EXPECT_EQ(world.cuts.back().floors, expired);
  EXPECT_TRUE(world.all_clear());
  EXPECT_THAT(world.summary(1).problems, IsEmpty());
}

TEST(Floors, KeepTheirCheckpointThroughWipesBeforeItsSpanHasEnded) {
  World world(3);
  world.settings.retention = {5s, 5s};
  world.run(135s);
  ASSERT_EQ(world.cuts.back().floors.receptions, kSpanTicks);
  for (const NodeId id : {1, 2, 3}) {
    world[id].checkpoints = false;
  }
  wipe_each_on_the_all_clear(world);
  EXPECT_TRUE(world[1].recording->checkpoint_between(kSpanTicks, kSpanTicks + 640));
}

TEST(Floors, KeepTheirCheckpointThoughEveryVoterIsReplaced) {
  World world(6);
  world.settings.retention = {5s, 5s};
  world.run(135s);
  ASSERT_EQ(world.cuts.back().floors.receptions, kSpanTicks);
  for (recording::Member& member : world.settings.members) {
    member.leaving = std::exchange(member.voter, !member.voter);
    world[member.id].recording->save_checkpoint(sample::checkpoint(world.cuts.back()));
  }
  world.run(20s);
  ASSERT_EQ(world.news(4).drained, (std::vector<NodeId>{1, 2, 3}));
  for (const NodeId id : {4, 5, 6}) {
    EXPECT_TRUE(world[id].recording->checkpoint_between(kSpanTicks, kSpanTicks + 640));
  }
}

TEST(Floors, KeepTheSettingsOfTheOldestReportsThoughEveryDiskIsReplaced) {
  World world(3);
  world.settings.retention = {5s, 110s};
  world.run(1s);
  world.edits = true;
  world.run(110s);
  const recording::Settings oldest = world.settings;
  world.edits = true;
  world.run(125s);
  ASSERT_EQ(world.cuts.back().floors, (Floors{2 * kSpanTicks, kSpanTicks}));
  world.settings.retention = {1h, 1h};
  wipe_each_on_the_all_clear(world);
  for (const NodeId id : {1, 2, 3}) {
    ASSERT_EQ(world[id].recording->first_tick(), kSpanTicks);
    EXPECT_TRUE(settings_at(*world[id].recording, kSpanTicks) == oldest);
  }
}

TEST(Floors, SettingsThatNoNodeKeptAreNotAwaitedFromADeadNode) {
  World world(4);
  world.settings.retention = {10s, 10s};
  world.run(140s);
  for (const NodeId id : {1, 2, 3, 4}) {
    ASSERT_TRUE(world[id].recording->kept_settings_by(kSpanTicks));
    world[id].disk.remove("data/kept-settings");
  }
  world[4].stop();
  world[1].wipe();
  world.run(30s);
  EXPECT_THAT(world.summary(1).problems, IsEmpty());
}

TEST(Floors, AFirstCheckpointThatWasNeverMadeIsNotAwaitedFromADeadNode) {
  World world(4);
  for (const bool checkpoints : {false, true}) {
    for (const NodeId id : {1, 2, 3}) {
      world[id].checkpoints = checkpoints;
    }
    world.run(30s);
  }
  world[4].stop();
  world[1].wipe();
  world.run(30s);
  EXPECT_THAT(world.summary(1).problems, IsEmpty());
}

TEST(Floors, OfAnArchiveOutliveTheOneNodeThatWasGivenIt) {
  World world(3);
  world.run(140s);
  keep_only_from(world[1], kSpanTicks);
  world[2].wipe();
  world[3].wipe();
  const Floors start{kSpanTicks, kSpanTicks};
  world.next_floors = start;
  wipe_each_on_the_all_clear(world);
  EXPECT_EQ(world.cuts.back().floors, start);
  world.expect_whole(1, kSpanTicks);
}

TEST(Floors, NodesThatBeginOnAnArchiveFetchWhatAnotherHasFromBefore) {
  World world(3);
  world.run(140s);
  keep_only_from(world[2], kSpanTicks);
  keep_only_from(world[3], kSpanTicks);
  ASSERT_TRUE(world.run_until_all_clear(30s));
  EXPECT_EQ(world.fewest_copies(), 3U);
  wipe_each_on_the_all_clear(world);
  EXPECT_EQ(world.cuts.back().floors.at_least({1, 1}), (Floors{1, 1}));
  world.expect_whole(1);
  EXPECT_EQ(world.fewest_copies(), 3U);
}

TEST(Floors, RiseThoughOneVoterKeepsNoMoreCheckpoints) {
  World world(3);
  world.settings.retention = {60s, 60s};
  world.run(120s);
  world[3].stop();
  const Floors stuck{kSpanTicks, kSpanTicks};  // At its last checkpoint.
  const News news{.reach = Reach{stuck, kSpanTicks, {world.settings.retention, stuck}}};
  for (int second = 0; second < 180; ++second) {
    for (const NodeId id : {1, 2}) {
      world[id].upkeep->on_message(3, pack(kUpkeepFormat, Message{news}));
    }
    world.run(1s);
  }
  EXPECT_EQ(world[1].recording->floors(), (Floors{2 * kSpanTicks, 2 * kSpanTicks}));
}

}  // namespace
}  // namespace wam::cluster::upkeep
