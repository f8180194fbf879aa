// A cluster that is stopped whole, and started with another engine.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "cluster/publish/stored_ledger.h"
#include "outsiders.h"
#include "process.h"
#include "recording/history/replay.h"
#include "scene.h"
#include "world.h"

namespace wam::simulation {
namespace {

using recording::Path;
using testing::HasSubstr;

// Each target's first report from `first` on.
std::map<engine::Target, engine::Report> targets_from(const World& world,
                                                      engine::TickNumber first) {
  std::map<engine::Target, engine::Report> reports;
  for (const auto& [tick, sighting] : world.witness.ticks()) {
    for (const engine::Report& report : sighting.publication.reports) {
      if (tick >= first) {
        reports.emplace(report.target, report);
      }
    }
  }
  return reports;
}

void run_to_between_stores(World& world) {
  while (world.witness.last_tick() % 20 != 5) {
    world.timeline.run_for(5ms);
  }
}

class ColdUpgrade : public testing::TestWithParam<int> {};

// At 3 s there is no checkpoint yet, and at 25 s one that is 9 s old.
TEST_P(ColdUpgrade, NoIdOrTrackNumberPassesToAnotherAircraft) {
  for (const Duration stop_at : {3500ms, 25'000ms}) {
    World world(1, GetParam());
    const Outsiders outsiders{world};
    world.witness.seq_may_leap = true;
    world.timeline.run_for(stop_at);
    run_to_between_stores(world);  // Or the disks might show all, and seq would not have to leap.
    const auto before = targets_from(world, 1);
    const std::uint64_t next_seq = world.witness.next_seq();
    for (const auto& [id, machine] : world.machines) {
      machine->kill();
      machine->engine_version = engine::kEngineVersion + 1;
    }
    world.timeline.run_for(1s);
    const engine::TickNumber last_tick = world.witness.last_tick();
    for (const auto& [id, machine] : world.machines) {
      machine->start();
    }
    world.timeline.run_for(15s);

    const auto after = targets_from(world, last_tick + 1);
    ASSERT_GE(before.size(), 3U);
    ASSERT_EQ(after.size(), 4U);
    for (const auto& [target, report] : before) {
      ASSERT_TRUE(after.contains(target));
      EXPECT_EQ(after.at(target).track, report.track);
      EXPECT_GT(after.at(target).seq, next_seq);
    }
  }
}

// Stops the nodes in turn between two stores of reports, and starts them with the next engine.
// `stop` may prepare a machine. Returns the last tick that was published before.
engine::TickNumber upgrade_stopped(World& world, Duration apart,
                                   const std::function<void(Machine&)>& stop) {
  world.timeline.run_for(6s);
  run_to_between_stores(world);
  for (const auto& [id, machine] : world.machines) {
    stop(*machine);
    machine->engine_version = engine::kEngineVersion + 1;
    world.timeline.run_for(apart);
  }
  const engine::TickNumber last_tick = world.witness.last_tick();
  for (const auto& [id, machine] : world.machines) {
    machine->start();
  }
  world.timeline.run_for(10s);
  return last_tick;
}

// Both what was published and what each node has stored.
void expect_unbroken(World& world, engine::TickNumber last_old) {
  EXPECT_EQ(targets_from(world, last_old + 1).size(), 4U);
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
  }
  for (const auto& [id, machine] : world.machines) {
    const recording::Recording recording(machine->disk, kDataFolder);
    FeedRules rules("stored", 1);
    const auto stored = recording.publications_between(1, last_old + 200);
    ASSERT_EQ(stored.size(), last_old + 200) << "on node " << id;
    for (const engine::Publication& publication : stored) {
      rules.check(publication);
      if (const auto sent = world.witness.ticks().find(publication.tick.number);
          sent != world.witness.ticks().end()) {
        EXPECT_EQ(publication.reports, sent->second.publication.reports);
      }
    }
  }
}

void stop_cleanly(Machine& machine) {
  machine.process()->close();
  machine.kill();
}

// A slow engine leaves ticks that were cut and never published.
TEST_P(ColdUpgrade, SeqGoesOnAfterACleanStop) {
  for (const Duration apart : {0ms, 150ms}) {
    World world(1, GetParam());
    const Outsiders outsiders{world};
    for (const auto& [id, machine] : world.machines) {
      machine->extra_compute_time = 10ms;
    }
    const engine::TickNumber last_old = upgrade_stopped(world, apart, stop_cleanly);
    expect_unbroken(world, last_old);
    const std::vector<Path> folders{kDataFolder};
    recording::History history(world.machines.at(GetParam())->disk, folders, [](const auto&) {});
    EXPECT_TRUE(apart > 0s || !history.skips_in({1, last_old + 200}).empty());
  }
}

// As `wam prepare-upgrade` does, with a cut more that never lasted.
TEST_P(ColdUpgrade, SeqGoesOnAfterACrashIfTheLastTicksAreComputed) {
  World world(1, GetParam());
  const Outsiders outsiders{world};
  expect_unbroken(world, upgrade_stopped(world, 150ms, [&](Machine& machine) {
                    machine.kill();
                    if (machine.id != GetParam()) {
                      return;
                    }
                    recording::LastReports last{engine::kEngineVersion};
                    const std::vector<Path> folders{kDataFolder};
                    recording::History history(machine.disk, folders, [](const auto&) {});
                    recording::replay_ticks(
                        history, {history.last_published() + 1, history.head().tick.number},
                        [&](const auto& publication) { last.computed.push_back(publication); });
                    engine::Publication voided{last.computed.back().tick};
                    ++voided.tick.number;
                    voided.reports.push_back({.seq = 999'999, .track = 1});
                    last.computed.push_back(voided);
                    recording::Recording(machine.disk, kDataFolder).save_last_reports(last);
                  }));
}

TEST_P(ColdUpgrade, SeqLeapsIfTheVotersCrashedSinceTheirLastCleanStop) {
  World world(1, GetParam());
  const Outsiders outsiders{world};
  world.witness.seq_may_leap = true;
  world.timeline.run_for(3s);
  for (const auto& [id, machine] : world.machines) {
    stop_cleanly(*machine);
    machine->start();
  }
  const engine::TickNumber last_old = upgrade_stopped(world, 0s, &Machine::kill);
  std::uint64_t seq = 0;
  for (const auto& [tick, sighting] : world.witness.ticks()) {
    EXPECT_GE(sighting.publication.first_seq, seq);
    seq = sighting.publication.first_seq + sighting.publication.reports.size();
  }
  EXPECT_GT(seq, last_old * 100'000);
}

TEST(AgedUpgrade, GoesOnUnbrokenAndWhatHasExpiredStaysExpired) {
  World world(1, 3);
  Outsiders outsiders{world};
  outsiders.operators.emplace_back(
      world,
      [](recording::Settings& settings) {
        settings.retention = {20s, 20s};
      },
      [] {});
  const auto has_expired = [&] {
    return std::ranges::all_of(world.members(), [&](NodeId id) {
      return world.machines.at(id)
          ->disk.list(Path(kDataFolder) / "cuts")
          .front()
          .name.starts_with("000000004096");
    });
  };
  world.timeline.run_for(120s);
  ASSERT_TRUE(world.timeline.run_until(has_expired, 40s));
  const engine::TickNumber last_old = upgrade_stopped(world, 0s, stop_cleanly);
  EXPECT_EQ(targets_from(world, last_old + 1).size(), 4U);

  Machine& wiped = *world.machines.at(1);
  wiped.kill();
  wiped.disk.restore({});
  wiped.start();
  world.timeline.run_for(2s);
  ASSERT_TRUE(world.timeline.run_until(
      [&] { return world.process(1)->node().status().survives_one_failure; }, 30s));
  world.timeline.run_for(5s);
  EXPECT_THAT(world.process(1)->node().status().problems, testing::IsEmpty());
  EXPECT_TRUE(has_expired());
  wiped.kill();
  const recording::Recording recording(wiped.disk, kDataFolder);
  const auto stored = recording.publications_between(1, last_old + 200);
  ASSERT_EQ(stored.size(), last_old + 201 - recording::kSpanTicks);
  FeedRules rules("stored", stored.front().first_seq);
  for (const engine::Publication& publication : stored) {
    rules.check(publication);
    world.witness.published("the disk", publication);
  }
}

TEST(RollingUpgrade, TheAllClearComesAfterEachStepOfTheGuide) {
  World world(1, 3);
  Outsiders outsiders{world};
  const auto all_clear = [&] {
    world.timeline.run_for(2s);
    return world.timeline.run_until(
        [&] { return world.process(1)->node().status().survives_one_failure; }, 40s);
  };
  ASSERT_TRUE(all_clear());
  outsiders.consumers.front().take_longest_silence();
  for (const auto& [id, machine] : world.machines) {
    stop_cleanly(*machine);
    machine->engine_version = engine::kEngineVersion + 1;
    world.timeline.run_for(1s);
    machine->start();
    ASSERT_TRUE(all_clear()) << id;
  }
  EXPECT_EQ(world.process(1)->node().status().engine_version, engine::kEngineVersion + 1);
  EXPECT_LT(outsiders.consumers.front().take_longest_silence(), 600ms);
}

bool seq_has_leapt(const World& world) { return world.witness.next_seq() > 1'000'000; }

TEST(KnownBug, SeqLeapsIfAVoterThatStoppedCleanlyStartsLate) {
  World world(1, 3);
  const Outsiders outsiders{world};
  world.witness.seq_may_leap = true;
  for (const auto& [id, machine] : world.machines) {
    machine->extra_compute_time = 10ms;
  }
  world.timeline.run_for(6s);
  stop_cleanly(*world.machines.at(1));
  world.timeline.run_for(5s);
  for (const NodeId id : {2, 3}) {
    stop_cleanly(*world.machines.at(id));
    world.machines.at(id)->engine_version = engine::kEngineVersion + 1;
  }
  const engine::TickNumber last_old = world.witness.last_tick();
  world.machines.at(2)->start();
  world.machines.at(3)->start();
  world.timeline.run_for(15s);
  ASSERT_FALSE(targets_from(world, last_old + 1).empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(seq_has_leapt(world)), "");
}

TEST(UnpreparedUpgrade, LeavesNoGapForWhichADeadVoterIsAwaited) {
  Scene scene(1, 4);
  scene.world.witness.seq_may_leap = true;
  upgrade_stopped(scene.world, 0s, &Machine::kill);
  scene.world.timeline.run_for(20s);
  ASSERT_TRUE(seq_has_leapt(scene.world));
  EXPECT_TRUE(scene.remove("lose-machine", 1));
}

// The voter is given them as by `wam prepare-upgrade`.
TEST_P(ColdUpgrade, UnpreparedIsAProblemUntilAVoterIsGivenTheLastReports) {
  const auto last_node = static_cast<NodeId>(GetParam());
  World world(1, GetParam());
  const Outsiders outsiders{world};
  world.witness.seq_may_leap = true;
  const engine::TickNumber last_old = upgrade_stopped(world, 0s, &Machine::kill);
  const auto problems = [&] { return world.process(last_node)->node().status().problems; };
  world.timeline.run_for(10s);
  ASSERT_THAT(problems(), testing::Contains(HasSubstr("run `wam prepare-upgrade`")));

  Machine& voter = *world.machines.at(1);
  voter.kill();
  const std::vector<Path> folders{kDataFolder};
  recording::History history(voter.disk, folders, [](const auto&) {});
  recording::TickRange gap{history.available_publications(1, last_old).size() + 1, last_old};
  while (!history.cut(gap.last + 1).switches_engine()) {
    ++gap.last;
  }
  recording::ReportLog reports(voter.disk, kDataFolder);
  recording::replay_ticks(history, gap, [&](const engine::Publication& publication) {
    reports.append({&publication, 1}, recording::Sync::kNow);
  });
  voter.start();
  world.timeline.run_for(10s);
  EXPECT_THAT(problems(), testing::IsEmpty());
  world.machines.at(last_node)->kill();
  const auto stored = recording::Recording(world.machines.at(last_node)->disk, kDataFolder)
                          .publications_between(1, last_old);
  ASSERT_EQ(stored.size(), last_old);
  EXPECT_EQ(stored.back(), world.witness.ticks().at(last_old).publication);
}

void begin_warm_up(World& world) {
  for (const NodeId id : {1, 2}) {
    world.timeline.run_for(5s);
    world.machines.at(id)->kill();
    world.machines.at(id)->engine_version = engine::kEngineVersion + 1;
    world.machines.at(id)->start();
  }
}

TEST(RollingUpgrade, AFailureOfTheLastOldVoterInTheWarmUpStopsNoReports) {
  for (const char* fault : {"kill", "pause", "cut-from-peers"}) {
    Scene scene(1, 3);
    World& world = scene.world;
    begin_warm_up(world);
    world.timeline.run_for(3s);
    Consumer& consumer = scene.outsiders.consumers.front();
    consumer.take_longest_silence();
    world.timeline.run_for(1s);
    ASSERT_LT(consumer.take_longest_silence(), 600ms);
    const engine::TickNumber last_old = world.witness.last_tick();
    scene.strike(fault, 3, 4s);
    world.timeline.run_for(3s);
    EXPECT_LT(consumer.take_longest_silence(), 1500ms) << fault;
    world.timeline.run_for(6s);
    EXPECT_EQ(targets_from(world, last_old + 40).size(), 4U) << fault;
    EXPECT_FALSE(seq_has_leapt(world)) << fault;
  }
}

// Before it is missed, and just as the early switch is cut.
TEST(RollingUpgrade, TheLastOldVoterIsNotAwaitedIfItIsBackAtOnceOnAnEmptyDisk) {
  for (const Duration away : {10ms, 340ms}) {
    Scene scene(1, 3);
    World& world = scene.world;
    begin_warm_up(world);
    world.timeline.run_for(4s);
    Consumer& consumer = scene.outsiders.consumers.front();
    consumer.take_longest_silence();
    scene.strike("empty-disk", 3, away);
    world.timeline.run_for(5s);
    EXPECT_LT(consumer.take_longest_silence(), 1500ms);
    EXPECT_FALSE(seq_has_leapt(world));
  }
}

TEST(RollingUpgrade, SeqGoesOnThoughTheLastOldVoterIsTooSlowToHandOver) {
  Scene scene(1, 3);
  World& world = scene.world;
  begin_warm_up(world);
  world.timeline.run_for(14s);
  scene.machine(3).extra_compute_time = 200ms;
  scene.strike("kill", 3, 10ms);
  world.timeline.run_for(1s);
  const engine::TickNumber last_old = world.witness.last_tick();
  world.timeline.run_for(6s);
  EXPECT_EQ(targets_from(world, last_old + 160).size(), 4U);
  EXPECT_FALSE(seq_has_leapt(world));
}

// How many of the ticks that have been published so far are on no disk once the old voter's is
// lost.
std::size_t ticks_lost_with_the_old_voter(Scene& scene) {
  World& world = scene.world;
  const engine::TickNumber last = world.witness.last_tick();
  scene.machine(3).kill();
  world.timeline.run_for(4s);
  std::set<engine::TickNumber> stored;
  for (const NodeId id : {1, 2}) {
    scene.machine(id).kill();
    const recording::Recording recording(scene.machine(id).disk, kDataFolder);
    std::ranges::copy(recording.published_ticks(1, last), std::inserter(stored, stored.end()));
  }
  return last - stored.size();
}

TEST(RollingUpgrade, TheWarmUpsReportsOutliveTheOldVotersDiskFromTheSwitchOn) {
  Scene scene(1, 3);
  begin_warm_up(scene.world);
  scene.world.timeline.run_for(15'500ms);
  ASSERT_EQ(scene.world.process(1)->node().status().engine_version, engine::kEngineVersion + 1);
  EXPECT_EQ(ticks_lost_with_the_old_voter(scene), 0U);
}

TEST(RollingUpgrade, TheLastOldVoterIsAwaitedIfItHasNotStoredItsEarlierReports) {
  Scene scene(1, 3);
  scene.world.timeline.after(9s, [&] { scene.machine(3).report_writes_fail = 1; });
  begin_warm_up(scene.world);
  scene.world.timeline.run_for(1s);
  scene.strike("kill", 3, 2500ms);
  scene.machine(3).report_writes_fail = 0;
  scene.world.timeline.run_for(6s);
  EXPECT_EQ(ticks_lost_with_the_old_voter(scene), 0U);
}

TEST(KnownBug, ReportsFromJustBeforeAWarmUpAreOnOneDiskForSomeSeconds) {
  Scene scene(1, 3);
  begin_warm_up(scene.world);
  scene.world.timeline.run_for(1500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ticks_lost_with_the_old_voter(scene), 0U), "");
}

TEST(KnownBug, AFailureOfTheLastOldVoterAsAWarmUpBeginsStopsReports) {
  Scene scene(1, 3);
  World& world = scene.world;
  begin_warm_up(world);
  world.timeline.run_for(200ms);
  scene.strike("kill", 3, 6s);
  world.timeline.run_for(1s);
  const engine::TickNumber last_old = world.witness.last_tick();
  world.timeline.run_for(4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(world.witness.last_tick(), last_old), "");
  world.timeline.run_for(8s);
  EXPECT_GT(world.witness.last_tick(), last_old);
  EXPECT_FALSE(seq_has_leapt(world));
}

TEST(StoredLedger, InTheMiddleOfARollingOneKeepsTheTrackNumbers) {
  World world(1, 3);
  const Outsiders outsiders{world};
  world.witness.seq_may_leap = true;
  world.timeline.run_for(6s);
  for (const NodeId id : {1, 2}) {
    world.machines.at(id)->kill();
    world.machines.at(id)->engine_version = engine::kEngineVersion + 1;
    world.machines.at(id)->start();
    world.timeline.run_for(6s);
  }
  Machine& upgraded = *world.machines.at(1);
  upgraded.kill();
  const recording::Recording recording(upgraded.disk, kDataFolder);
  ASSERT_EQ(recording.newest_checkpoint().value().engine_version, engine::kEngineVersion + 1);
  ASSERT_EQ(recording.head().value().engine_version, engine::kEngineVersion);

  const engine::Ledger ledger =
      cluster::read_stored_ledger(recording, engine::kEngineVersion + 1).ledger;
  std::map<engine::Target, std::uint32_t> tracks;
  for (const engine::Ledger::Entry& entry : ledger.entries()) {
    tracks[entry.target] = entry.track;
  }
  const auto published = targets_from(world, 1);
  ASSERT_EQ(published.size(), 4U);
  for (const auto& [target, report] : published) {
    EXPECT_EQ(tracks[target], report.track);
  }
}

INSTANTIATE_TEST_SUITE_P(Nodes, ColdUpgrade, testing::Values(1, 3));

// Gives the one node a copy of the committed recording, with this world's cluster and network.
void install_format_1(World& world) {
  const Path source = Path(WAM_SOURCE_DIR) / "tests/recording/format-1";
  recording::MemoryFileSystem::Snapshot files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(source)) {
    if (entry.is_regular_file()) {
      files[kDataFolder / entry.path().lexically_relative(source)] =
          recording::real_file_system().open(entry)->read(0, entry.file_size());
    }
  }
  world.machines.at(1)->disk.restore(files);
  recording::Recording recording(world.machines.at(1)->disk, kDataFolder);
  recording::Settings settings = world.first_settings;
  settings.since = recording.head().value().position();
  recording.save_settings(settings);
}

TEST(Format1, ANewNodeGoesOnFromItsLedger) {
  World world(1, 1);
  install_format_1(world);
  const Outsiders outsiders{world};
  world.witness.seq_may_leap = true;
  world.timeline.run_for(15s);

  std::string notes;
  const std::vector<Path> folders{kDataFolder};
  recording::History history(world.machines.at(1)->disk, folders,
                             [&](const std::string& note) { notes += note; });
  std::array<std::map<engine::Target, std::uint32_t>, 2> tracks;  // Before the upgrade, and after.
  std::map<engine::Target, std::uint32_t> ended;
  recording::read_published(history, {}, [&](const auto&, const engine::Publication& publication) {
    for (const engine::Report& report : publication.reports) {
      tracks.at(report.seq > 255 ? 1 : 0)[report.target] = report.track;
    }
    for (const engine::TrackEnd& end : publication.ended) {
      ended[end.target] = end.track;
    }
  });
  EXPECT_THAT(notes, HasSubstr("wam 0.1.0 (engine version 1) computes them"));
  EXPECT_GT(tracks[0].size(), 50U);
  EXPECT_EQ(ended, tracks[0]) << "the new engine ends the old tracks, under their numbers";
  ASSERT_EQ(tracks[1].size(), 4U);
  for (const auto& [target, track] : tracks[1]) {
    EXPECT_FALSE(tracks[0].contains(target));
    EXPECT_THAT(tracks[0], testing::Not(testing::Contains(testing::Pair(testing::_, track))));
  }
  EXPECT_THAT([&] { recording::replay(history, {}, 1, [](const auto&, const auto&) {}); },
              testing::ThrowsMessage<Error>(HasSubstr("wam 0.1.0 (engine version 1)")));
}

}  // namespace
}  // namespace wam::simulation
