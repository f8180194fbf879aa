// Every node starts on an older disk, or an empty one, with no `wam restore`.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "outsiders.h"
#include "process.h"
#include "recording/history/export.h"
#include "recording/history/history.h"
#include "recording/layout.h"
#include "recording/lineage.h"
#include "service.h"
#include "world.h"

namespace wam::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

using Disks = std::map<NodeId, recording::MemoryFileSystem::Snapshot>;

Disks stop_all(World& world) {
  Disks disks;
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
    disks[id] = machine->disk.snapshot();
  }
  return disks;
}

void run_all(World& world) {
  for (const auto& [id, machine] : world.machines) {
    machine->start();
  }
  world.timeline.run_for(8s);
}

// The copies, and the disks of a history that went on from them through two more epochs.
struct Past {
  explicit Past(int nodes) {
    World world(1, nodes);
    const Outsiders outsiders{world};
    world.timeline.run_for(6s);
    copies = stop_all(world);
    for (int starts = 0; starts < 2; ++starts) {
      run_all(world);
      since = world.settings().since;
      later_copies = std::exchange(newest, stop_all(world));
    }
    next_seq = world.witness.next_seq();
    end = world.timeline.now();
    mark = outsiders.agents.front().mark();
  }

  Disks copies;
  Disks later_copies;
  Disks newest;
  std::uint64_t next_seq = 0;
  Duration end;
  recording::Position since;  // Of its last settings.
  cluster::HistoryMark mark;
};

enum class Way : std::uint8_t { kCopied, kSnapshot, kEmptied };

// A witness of its own, which has not seen the ticks that are numbered again, and new stations.
struct Present {
  Present(const Past& past, int nodes, Way way, Duration clock_error = {},
          cluster::HistoryMark mark = {})
      : world(1, nodes) {
    stop_all(world);
    world.witness.seq_may_leap = true;
    world.timeline.run_for(past.end + 1s);
    for (const auto& [id, machine] : world.machines) {
      machine->wall_clock_error += clock_error;
      machine->disk.restore(way == Way::kEmptied ? Disks::mapped_type{} : past.copies.at(id));
      if (way == Way::kCopied) {
        machine->disk.copy_back(past.copies.at(id));
      }
    }
    outsiders.emplace(world, mark);
    run_all(world);
  }

  World world;
  std::optional<Outsiders> outsiders;
};

std::uint64_t first_seq_after(const World& world, Duration time) {
  for (const auto& [tick, sighting] : world.witness.ticks()) {
    const engine::Publication& publication = sighting.publication;
    if (sighting.at > time && !publication.reports.empty() &&
        publication.tick.time + 10s >
            world.witness.ticks().rbegin()->second.publication.tick.time) {
      return publication.first_seq;
    }
  }
  return 0;
}

TEST(PutBack, CopiesMakeSeqLeapOnce) {
  for (const int nodes : {1, 3}) {
    const Past past(nodes);
    Present present(past, nodes, Way::kCopied);
    EXPECT_GE(first_seq_after(present.world, past.end), past.next_seq);
    const std::uint64_t next_seq = present.world.witness.next_seq();
    stop_all(present.world);
    run_all(present.world);
    EXPECT_GT(present.world.witness.next_seq(), next_seq);
    EXPECT_LT(present.world.witness.next_seq(), next_seq + 1000);
  }
}

TEST(PutBack, ACrashJustAfterTheLeapMakesNoSecond) {
  for (const int nodes : {1, 3}) {
    World world(1, nodes);
    const Outsiders outsiders{world};
    world.witness.seq_may_leap = true;
    world.timeline.run_for(6s);
    for (const auto& [id, disk] : stop_all(world)) {
      world.machines.at(id)->disk.copy_back(disk);
      world.machines.at(id)->start();
    }
    while (world.witness.next_seq() < 1'000'000 && world.timeline.now() < 20s) {
      world.timeline.run_for(1ms);
    }
    const std::uint64_t next_seq = world.witness.next_seq();
    ASSERT_GT(next_seq, 1'000'000U);
    stop_all(world);
    run_all(world);
    EXPECT_GT(world.witness.next_seq(), next_seq);
    EXPECT_LT(world.witness.next_seq(), next_seq + 1000);
  }
}

TEST(PutBack, OneCopyAtEachStartIsNoBreak) {
  World world(1, 3);
  const Outsiders outsiders{world};
  world.timeline.run_for(6s);
  for (const NodeId id : {1, 2, 3}) {
    const std::uint64_t next_seq = world.witness.next_seq();
    world.machines.at(id)->disk.copy_back(stop_all(world).at(id));
    run_all(world);
    EXPECT_GT(world.witness.next_seq(), next_seq);
    EXPECT_LT(world.witness.next_seq(), next_seq + 1000);
  }
}

// Node 3 starts on a folder of its own, and the others on copies.
std::uint64_t first_seq_beside(const Past& past, const Disks& copies, const Disks& own) {
  World world(1, 3);
  stop_all(world);
  world.witness.seq_may_leap = true;
  world.timeline.run_for(past.end + 1s);
  world.machines.at(3)->disk.restore(own.at(3));
  for (const NodeId id : {1, 2}) {
    world.machines.at(id)->disk.restore(copies.at(id));
    world.machines.at(id)->disk.copy_back(copies.at(id));
  }
  const Outsiders outsiders{world};
  run_all(world);
  return first_seq_after(world, past.end);
}

TEST(PutBack, OneOwnFolderDoesNotVouchForTwoThatAreNot) {
  const Past past(3);
  EXPECT_GE(first_seq_beside(past, past.later_copies, past.copies), past.next_seq);
  EXPECT_GE(first_seq_beside(past, past.copies, past.later_copies), past.next_seq);
  EXPECT_GE(first_seq_beside(past, past.copies, past.copies), past.next_seq);
  EXPECT_GE(first_seq_beside(past, {{1, {}}, {2, {}}}, past.copies), past.next_seq);
}

TEST(PutBack, AVoterThatWasOnlyPausedDoesNotVouchEither) {
  World world(1, 3);
  world.timeline.run_for(4s);
  const Disks copies{{1, world.machines.at(1)->disk.snapshot()},
                     {2, world.machines.at(2)->disk.snapshot()}};
  world.timeline.run_for(1s);
  world.process(3)->life()->pause();
  world.timeline.run_for(2s);
  for (const auto& [id, copy] : copies) {
    world.machines.at(id)->kill();
    world.machines.at(id)->disk.copy_back(copy);
  }
  world.timeline.run_for(10s);
  world.witness.forget_ticks_after(0);
  world.process(3)->life()->resume();
  for (const NodeId id : {1, 2}) {
    world.machines.at(id)->start();
  }
  world.timeline.run_for(8s);
  EXPECT_EQ(world.settings().lineage.back().cause, recording::Branch::Cause::kRestored);
}

// Or a crash as it is given a vote, together with one lost disk, would make a break.
TEST(PutBack, ANodeWithoutAVoteComesToOwnItsFolderToo) {
  World world(1, 4);
  world.timeline.run_for(2s);
  stop_all(world);
  for (const auto& [id, machine] : world.machines) {
    EXPECT_EQ(recording::Recording(machine->disk, kDataFolder).note_origin(),
              recording::Origin::kOwn);
  }
}

TEST(PutBack, TheFirstSettingsOfAnotherNodeHideNoBreak) {
  World world(1, 4);
  for (const auto& [id, machine] : world.machines) {
    recording::Settings& settings = machine->cluster_file;
    const bool votes = settings.member(id)->voter;
    settings.since = votes ? recording::Position{} : recording::Position{1, 1};
    settings.lineage = {votes ? recording::Branch{} : recording::Branch{.id = 7, .first_tick = 1}};
    if (votes) {
      machine->kill();
      world.timeline.after(id * 500ms, [&late = *machine] { late.start(); });
    }
  }
  world.timeline.run_for(5s);
  EXPECT_EQ(world.settings().lineage.at(0).cause, recording::Branch::Cause::kFoundedAgain);
}

TEST(PutBack, NorDoTheyOnceTheyAreStored) {
  World world(1, 4);
  stop_all(world);
  Machine& other = *world.machines.at(4);
  other.cluster_file.since = {1, 1};
  other.cluster_file.lineage = {recording::Branch{.id = 7, .first_tick = 1}};
  other.start();
  for (const NodeId id : {1, 2, 3}) {
    Machine& voter = *world.machines.at(id);
    voter.cluster_file.lineage = {recording::Branch{}};
    voter.start();
    world.timeline.run_for(2s);
    voter.kill();
    ASSERT_EQ(recording::Recording(voter.disk, kDataFolder).settings().value().since.tick, 1U);
  }
  other.kill();
  for (const NodeId id : {1, 2, 3}) {
    world.machines.at(id)->start();
  }
  world.timeline.run_for(5s);
  EXPECT_EQ(world.settings().lineage.at(0).cause, recording::Branch::Cause::kFoundedAgain);
}

TEST(PutBack, OneBundleThatHasSeenHistoryIsEnoughForABreak) {
  for (const NodeId knowing : {1, 2, 3}) {
    World world(1, 3);
    world.machines.at(knowing)->cluster_file.lineage = {recording::Branch{}};
    world.timeline.run_for(3s);
    EXPECT_EQ(world.settings().lineage.at(0).cause, recording::Branch::Cause::kFoundedAgain);
  }
}

TEST(PutBack, ADiskOfTheLostHistoryReplacesNothingWhenItReturns) {
  const Past past(3);
  for (const Way way : {Way::kSnapshot, Way::kEmptied}) {
    Present present(past, 3, way);
    World& world = present.world;
    const recording::Lineage lineage = world.settings().lineage;
    Machine& machine = *world.machines.at(2);
    machine.kill();
    machine.disk.restore(past.newest.at(2));
    machine.start();
    world.timeline.run_for(3s);
    ASSERT_TRUE(world.timeline.run_until(
        [&] { return world.process(2)->node().status().survives_one_failure; }, 30s));
    EXPECT_EQ(world.settings().lineage, lineage);
  }
}

// History began again by clocks that were slow, so that its epochs are below the lost one's.
class LostHistory : public testing::Test {
 protected:
  LostHistory() {
    for (const auto& [id, machine] : world.machines) {
      machine->wall_clock_error += 1h;
    }
  }

  void put_old_disk_in(NodeId id) {
    Machine& machine = *world.machines.at(id);
    machine.kill();
    machine.disk.restore(past.newest.at(id));
    machine.start();
  }

  const cluster::Node& node(NodeId id) { return world.process(id)->node(); }
  bool has_the_present(NodeId id) {
    return node(id).settings().lineage.at(0).id == founding && !node(id).is_outvoted();
  }

  const Past past{3};
  Present present{past, 3, Way::kEmptied, -1h};
  World& world = present.world;
  const std::uint64_t founding = node(1).settings().lineage.at(0).id;
};

TEST_F(LostHistory, ADiskThatWouldOutrankThePresentIsRefusedAndNamed) {
  put_old_disk_in(2);
  const std::uint64_t next_seq = world.witness.next_seq();
  world.timeline.run_for(8s);
  EXPECT_TRUE(has_the_present(1) && has_the_present(3));
  EXPECT_TRUE(node(2).is_outvoted());
  EXPECT_GT(world.witness.next_seq(), next_seq);
  EXPECT_THAT(node(1).status().problems, Contains(HasSubstr("n2 holds another history")));

  put_old_disk_in(3);  // Even a majority of disks does not outvote a node that saw the present.
  world.timeline.run_for(5s);
  EXPECT_TRUE(has_the_present(1));
}

TEST_F(LostHistory, ItIsRefusedInAColdStartWhichGoesOnOnceItIsEmptied) {
  stop_all(world);
  put_old_disk_in(2);
  run_all(world);
  EXPECT_TRUE(has_the_present(1) && has_the_present(3));
  EXPECT_TRUE(node(2).is_outvoted());

  world.machines.at(2)->kill();
  world.machines.at(2)->disk.restore({});
  world.machines.at(2)->start();
  ASSERT_TRUE(world.timeline.run_until([&] { return node(2).status().survives_one_failure; }, 30s));
  EXPECT_TRUE(has_the_present(2));
  EXPECT_THAT(node(1).status().problems, Not(Contains(HasSubstr("another history"))));
}

TEST_F(LostHistory, ANodeThatHasOnlyHeardOfItGivesItNoMajority) {
  stop_all(world);
  world.machines.at(3)->disk.restore({});
  put_old_disk_in(2);
  for (const NodeId id : {2, 3}) {
    world.machines.at(id)->start();
  }
  world.timeline.run_for(2s);
  ASSERT_FALSE(has_the_present(3));
  world.machines.at(3)->kill();
  for (const NodeId id : {3, 1}) {
    world.machines.at(id)->start();
  }
  world.timeline.run_for(5s);
  EXPECT_TRUE(has_the_present(1));
}

TEST(PutBack, ALostHistorysCutsWithoutItsSettingsReplaceNothing) {
  const Past past(4);
  Present present(past, 4, Way::kEmptied, -1h);
  World& world = present.world;
  world.timeline.run_for(20s);  // Past the lost ticks, so that no node has cause to read them.
  const recording::Lineage lineage = world.settings().lineage;
  NodeId other = 1;
  while (world.settings().member(other)->voter) {
    ++other;
  }
  Machine& machine = *world.machines.at(other);
  machine.kill();
  machine.disk.restore(past.newest.at(other));
  recording::Recording(machine.disk, kDataFolder).save_settings(world.first_settings);
  machine.start();
  world.timeline.run_for(5s);
  EXPECT_EQ(world.process(other == 1 ? 2 : 1)->node().settings().lineage, lineage);
  EXPECT_TRUE(world.process(other)->node().is_outvoted());
}

// A promise does not say whose history it is of, so it is kept, by a new epoch.
Duration wait_for_a_lost_historys_promise(std::uint64_t seed) {
  World world(seed, 3);
  const Outsiders outsiders{world};
  world.timeline.run_for(6s);
  const std::uint64_t founding = world.settings().lineage.at(0).id;
  Machine& machine = *world.machines.at(3);
  machine.kill();
  machine.disk.restore({});
  recording::Recording(machine.disk, kDataFolder).save_promise(world.settings().since.epoch + 3600);
  machine.start();
  world.timeline.run_for(12s);
  EXPECT_EQ(world.settings().lineage.at(0).id, founding);
  EXPECT_TRUE(world.process(1)->node().status().serving);
  return longest_wait_for_a_tick(world, 6s, 18s);
}

TEST(PutBack, AVotersDiskWithOnlyALostHistorysPromiseHoldsNoReportUp) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    EXPECT_LE(to_ms(wait_for_a_lost_historys_promise(seed)), 1000) << seed;
  }
}

// In about one run of ten, etcd is slow to found that epoch. journal/changed-tests-0.7.0.md
TEST(KnownBug, ALostHistorysPromiseCanHoldReportsUp) {
  Duration longest{};
  for (std::uint64_t seed = 4; seed <= 150 && longest <= 1s; ++seed) {
    longest = wait_for_a_lost_historys_promise(seed);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(longest), 1000), "longest");
}

// As on an archive that ends before a later start of the cluster.
TEST(PutBack, SettingsFromAfterTheLastCutAreNoOtherHistory) {
  const Past past(3);
  World world(1, 3);
  stop_all(world);
  world.timeline.run_for(past.end + 1s);
  const recording::Path settings = recording::Path(kDataFolder) / recording::kSettingsFile;
  for (const auto& [id, machine] : world.machines) {
    auto copy = past.copies.at(id);
    copy.at(settings) = past.newest.at(id).at(settings);
    machine->disk.restore(copy);
  }
  run_all(world);
  for (const NodeId id : {1, 2, 3}) {
    const cluster::NodeStatus status = world.process(id)->node().status();
    EXPECT_TRUE(status.serving);
    EXPECT_FALSE(status.counters.contains("other_histories_met"));
  }
}

// Only the stations can tell these disks from those of an ordinary start.
class SetBack : public testing::TestWithParam<int> {
 protected:
  SetBack() {
    agents.emplace_back(world, std::set<StationId>{1, 3, 5});
    agents.emplace_back(world, std::set<StationId>{2, 4, 6});
    world.timeline.run_for(6s);
    for (const auto& [id, machine] : world.machines) {
      snapshots[id] = machine->disk.snapshot();
    }
  }

  void put_back(const Disks& disks) {
    stop_all(world);
    world.timeline.run_for(2s);
    for (const auto& [id, machine] : world.machines) {
      machine->disk.restore(disks.contains(id) ? disks.at(id) : Disks::mapped_type{});
    }
    note_reports();
    world.witness.forget_ticks_after(0);
  }

  // Each number that has been seen must go on naming the same report.
  void note_reports() {
    for (const auto& [tick, sighting] : world.witness.ticks()) {
      for (const engine::Report& report : sighting.publication.reports) {
        ASSERT_TRUE(reports.try_emplace(report.seq, report).first->second == report) << report.seq;
      }
    }
  }

  void expect_one_leap() {
    const std::uint64_t last_seq = reports.rbegin()->first;
    world.timeline.run_for(6s);
    note_reports();
    const std::uint64_t next_seq = world.witness.next_seq();
    EXPECT_GT(next_seq, last_seq + 1'000'000);
    EXPECT_TRUE(recording::is_break(world.settings().lineage.back()));
    stop_all(world);
    run_all(world);
    note_reports();
    EXPECT_GT(world.witness.next_seq(), next_seq);
    EXPECT_LT(world.witness.next_seq(), next_seq + 1000);
  }

  World world{1, GetParam()};
  std::list<Agent> agents;
  Disks snapshots;
  std::map<std::uint64_t, engine::Report> reports;
};

INSTANTIATE_TEST_SUITE_P(Nodes, SetBack, testing::Values(1, 3, 5));

TEST_P(SetBack, SnapshotsOfEveryDiskMakeSeqLeapEachTime) {
  world.timeline.run_for(200ms);
  for (int time = 0; time < 2; ++time) {
    put_back(snapshots);
    run_all(world);
    expect_one_leap();
  }
}

TEST_P(SetBack, EmptyDisksAndUnusedBundlesMakeSeqLeap) {
  put_back({});
  run_all(world);
  expect_one_leap();
}

TEST_P(SetBack, StationsThatComeLateStillMakeSeqLeapBeforeAnyReport) {
  world.timeline.run_for(2s);
  put_back(snapshots);
  for (Agent& agent : agents) {
    agent.client().life().pause();
  }
  run_all(world);
  stop_all(world);
  run_all(world);
  EXPECT_FALSE(recording::is_break(world.settings().lineage.back()));
  for (Agent& agent : agents) {
    agent.client().life().resume();
  }
  expect_one_leap();
}

TEST(PutBack, AgentsThatKeptTheirMarkOverARestartMakeSeqLeap) {
  const Past past(1);
  const Present present(past, 1, Way::kSnapshot, {}, past.mark);
  EXPECT_GE(first_seq_after(present.world, past.end), past.next_seq);
}

TEST(PutBack, BundlesThatLeaveHistoryOpenMakeSeqLeapOnlyForAgentsThatKnowNoMarks) {
  for (const bool left_open : {false, true}) {
    for (const bool know_marks : {false, true}) {
      World world(1, 3);
      world.machines.at(2)->note.left_open = left_open;
      Agent agent(world, {1, 2, 3, 4, 5, 6});
      agent.client().alter_sent = know_marks ? nullptr : drop_mark;
      world.timeline.run_for(6s);
      EXPECT_EQ(first_seq_after(world, 0s) == 1, !left_open || know_marks);
      // Once there are reports, the question is closed.
      const std::uint64_t next_seq = world.witness.next_seq();
      agent.client().alter_sent = drop_mark;
      agent.client().break_lines();
      world.timeline.run_for(3s);
      EXPECT_GT(world.witness.next_seq(), next_seq);
      EXPECT_LT(world.witness.next_seq(), next_seq + 1000);
    }
  }
}

TEST(PutBack, OneStationWithAnAbsurdMarkCannotMakeSeqLeap) {
  World world(1, 3);
  const Agent liar(world, {1}, {~0ULL, ~0ULL});
  const Agent others(world, {2, 3, 4, 5, 6});
  for (int start = 0; start < 2; ++start) {
    const std::uint64_t next_seq = world.witness.next_seq();
    stop_all(world);
    run_all(world);
    EXPECT_GT(world.witness.next_seq(), next_seq);
    EXPECT_LT(world.witness.next_seq(), next_seq + 1000);
  }
}

// Both began in the same second by their clocks, and so in the same epoch.
TEST(PutBack, AFolderThatHeldAnotherHistoryOfTheSameEpochHoldsOnlyThePresent) {
  World lost(1, 3);
  lost.timeline.chance = Chance(2);
  const Outsiders of_the_lost{lost};
  lost.timeline.run_for(5s);
  World world(1, 3);
  const Outsiders outsiders{world};
  world.timeline.run_for(3s);
  ASSERT_EQ(world.settings().since.epoch, lost.settings().since.epoch);
  stop_all(world);
  run_all(world);
  world.machines.at(1)->kill();
  world.machines.at(1)->disk.restore(stop_all(lost).at(1));
  world.machines.at(1)->start();
  world.timeline.run_for(10s);
  ASSERT_TRUE(world.process(1)->node().status().survives_one_failure);

  Disks::mapped_type all;
  for (const auto& [id, disk] : stop_all(world)) {
    for (const auto& [path, bytes] : disk) {
      all[recording::Path("/n" + std::to_string(id)) / path.lexically_relative(kDataFolder)] =
          bytes;
    }
  }
  recording::MemoryFileSystem files;
  files.restore(all);
  const auto export_from = [&](const std::vector<recording::Path>& folders) {
    recording::History history(files, folders, [](const std::string&) {});
    recording::read_receptions(
        history, {}, [](auto) {}, [](const engine::Tick&) {});
  };
  EXPECT_NO_THROW(export_from({"/n2", "/n3"}));
  EXPECT_NO_THROW(export_from({"/n1", "/n2", "/n3"}));
  EXPECT_NO_THROW(export_from({"/n1"}));
}

TEST(PutBack, ANodeWithoutAVoteSetsALostHistorysReportsAsideToo) {
  const Past past(4);
  Present present(past, 4, Way::kEmptied);
  World& world = present.world;
  NodeId other = 1;
  while (world.settings().member(other)->voter) {
    ++other;
  }
  Machine& machine = *world.machines.at(other);
  machine.kill();
  machine.disk.restore(past.newest.at(other == 1 ? 2 : 1));
  machine.start();
  world.timeline.run_for(6s);
  const auto reports =
      recording::Path(kDataFolder) / recording::kReplacedFolder / recording::kReportsFolder;
  EXPECT_FALSE(machine.disk.list(reports).empty());
}

TEST(PutBack, WhatALostHistoryPublishedStopsNoSkip) {
  const Past past(3);
  Present present(past, 3, Way::kEmptied);
  World& world = present.world;
  world.machines.at(1)->kill();
  world.machines.at(1)->disk.restore(past.newest.at(1));
  world.machines.at(1)->start();
  world.timeline.run_for(2s);
  // A lane fails in the last tick that the lost disk has stored.
  recording::MemoryFileSystem lost;
  lost.restore(past.newest.at(1));
  const auto last = recording::Recording(lost, kDataFolder).publication_before(~0ULL);
  world.engine_faults.push_back({last.value().tick.number, 0});
  EXPECT_TRUE(world.timeline.run_until(
      [&] { return world.witness.last_tick() > past.mark.tick + 40; }, 30s));
}

TEST_P(SetBack, AgentsFollowTheMembersOfAFoundingBySlowClocks) {
  const recording::Position lost = world.settings().since;
  ASSERT_EQ(agents.front().nodes().since, lost);
  put_back({});
  for (const auto& [id, machine] : world.machines) {
    machine->wall_clock_error -= 1h;
  }
  run_all(world);
  world.timeline.run_for(5s);
  ASSERT_LT(world.settings().since, lost);
  EXPECT_EQ(agents.front().nodes().since, world.settings().since);
}

}  // namespace
}  // namespace wam::simulation
