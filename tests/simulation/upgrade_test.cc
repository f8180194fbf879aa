// A cluster that is stopped whole, and started with another engine.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "outsiders.h"
#include "process.h"
#include "recording/history/replay.h"
#include "recording/history/restore.h"
#include "scene.h"
#include "seeds.h"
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
  world.engine_version = engine::kEngineVersion + 1;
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

// A slow engine leaves ticks that were cut and never published.
TEST_P(ColdUpgrade, SeqGoesOnAfterACleanStop) {
  for (const Duration apart : {0ms, 150ms}) {
    World world(1, GetParam());
    const Outsiders outsiders{world};
    for (const auto& [id, machine] : world.machines) {
      machine->extra_compute_time = 10ms;
    }
    const engine::TickNumber last_old = upgrade_stopped(world, apart, &Machine::stop_cleanly);
    expect_unbroken(world, last_old);
    const std::vector<Path> folders{kDataFolder};
    recording::History history(world.machines.at(GetParam())->disk, folders, [](const auto&) {});
    EXPECT_TRUE(apart > 0s || !history.skips_in({1, last_old + 200}).empty());
  }
}

// As if `wam prepare-upgrade` had found a report in each tick that was never sent.
void prepare_after_a_clean_stop(World& world, Machine& machine) {
  const std::vector<Path> folders{kDataFolder};
  recording::History history(machine.disk, folders, [](const auto&) {});
  const auto& [last_sent, sighting] = *world.witness.ticks().rbegin();
  ASSERT_LT(last_sent, history.head().tick.number);
  std::vector<engine::Publication> computed;
  engine::Report report = targets_from(world, 1).begin()->second;
  report.seq = world.witness.next_seq();
  for (auto tick = history.last_published() + 1; tick <= history.head().tick.number; ++tick) {
    if (tick <= last_sent) {
      computed.push_back(world.witness.ticks().at(tick).publication);
    } else {
      report.time = report.published = history.cut(tick).tick.time;
      computed.push_back(
          {.tick = history.cut(tick).tick, .first_seq = report.seq, .reports = {report}});
      ++report.seq;
    }
  }
  recording::Recording recording(machine.disk, kDataFolder);
  recording::LastReports last = recording.last_reports().value();
  last.computed = std::move(computed);
  recording.save_last_reports(last);
}

// The other two show that those ticks were never sent, and may settle that first.
TEST(StoppedUpgrade, TicksThatOneVoterComputesAfterACleanStopTakeNoNumberTwice) {
  for (NodeId prepared = 1; prepared <= 3; ++prepared) {
    SCOPED_TRACE(prepared);
    World world(1, 3);
    const Outsiders outsiders{world};
    for (const auto& [id, machine] : world.machines) {
      machine->extra_compute_time = 10ms;
    }
    expect_unbroken(world, upgrade_stopped(world, 0s, [&](Machine& machine) {
                      machine.stop_cleanly();
                      if (machine.id == prepared) {
                        prepare_after_a_clean_stop(world, machine);
                      }
                    }));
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

recording::Cut restoring_cut_for(Machine& machine) {
  const std::vector<Path> folders{kDataFolder};
  recording::History history(machine.disk, folders, [](const auto&) {});
  return recording::restoring_cut(history, recording::settings_to_restore(history), 7,
                                  history.head().tick.time + 500ms, 0);
}

// As `wam prepare-upgrade` does after a crash, and then the first start on a bundle of `wam
// restore`. A node that starts a second time before the switch prepares the restore's own tick too.
void prepare_and_restore(Machine& machine, bool prepares_again, bool by_old_release) {
  const std::vector<Path> folders{kDataFolder};
  recording::History history(machine.disk, folders, [](const auto&) {});
  recording::LastReports last{engine::kEngineVersion};
  recording::replay_ticks(history, {history.last_published() + 1, history.head().tick.number},
                          [&](const auto& publication) { last.computed.push_back(publication); });
  recording::Cut cut = restoring_cut_for(machine);
  cut.leap_to = by_old_release ? 0 : cut.leap_to;
  if (const engine::Publication& before = last.computed.back(); prepares_again) {
    last.computed.push_back(
        {.tick = cut.tick, .first_seq = before.first_seq + before.reports.size()});
  }
  recording::Recording recording(machine.disk, kDataFolder);
  recording.save_last_reports(last);
  recording::add_restoring_cut(recording, cut);
}

TEST(RestoredUpgrade, KeepsEveryReportOfTheCopyAndLeaps) {
  for (const int variant : {0, 1, 2}) {
    SCOPED_TRACE(variant);
    World world(1, 1);
    const Outsiders outsiders{world};
    world.witness.seq_may_leap = true;
    const engine::TickNumber last_old = upgrade_stopped(world, 0s, [&](Machine& machine) {
      machine.kill();
      prepare_and_restore(machine, variant == 1, variant == 2);
    });
    EXPECT_THAT(world.process(1)->node().status().problems,
                testing::Not(testing::Contains(HasSubstr("sound copy"))));
    world.machines.at(1)->kill();
    const auto stored = recording::Recording(world.machines.at(1)->disk, kDataFolder)
                            .publications_between(1, last_old + 200);
    ASSERT_EQ(stored.size(), last_old + 200);
    EXPECT_EQ(stored.at(last_old - 1), world.witness.ticks().at(last_old).publication);
    EXPECT_GT(stored.back().first_seq, 1'000'000'000U);
  }
}

// journal/bugs/restore-across-an-upgrade-dropped-reports.md
TEST(KnownBug, ARestoreAcrossAnUpgradeMissesTicksThatACleanStopNeverSent) {
  World world(1, 1);
  const Outsiders outsiders{world};
  world.witness.seq_may_leap = true;
  world.machines.at(1)->extra_compute_time = 10ms;
  upgrade_stopped(world, 0s, [](Machine& machine) {
    machine.stop_cleanly();
    const recording::Cut cut = restoring_cut_for(machine);
    recording::Recording recording(machine.disk, kDataFolder);
    recording::add_restoring_cut(recording, cut);
  });
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(world.process(1)->node().status().problems, testing::IsEmpty()), "sound copy");
}

TEST_P(ColdUpgrade, SeqLeapsIfTheVotersCrashedSinceTheirLastCleanStop) {
  World world(1, GetParam());
  const Outsiders outsiders{world};
  world.witness.seq_may_leap = true;
  world.timeline.run_for(3s);
  for (const auto& [id, machine] : world.machines) {
    machine->stop_cleanly();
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
  const engine::TickNumber last_old = upgrade_stopped(world, 0s, &Machine::stop_cleanly);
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

bool seq_has_leapt(const World& world) { return world.witness.next_seq() > 1'000'000; }

TEST(StoppedUpgrade, SeqGoesOnThoughAVoterStartsLate) {
  Scene scene(1, 3);
  World& world = scene.world;
  world.witness.seq_may_leap = true;
  for (const auto& [id, machine] : world.machines) {
    machine->extra_compute_time = 10ms;
  }
  world.timeline.run_for(6s);
  scene.machine(1).stop_cleanly();
  world.timeline.run_for(5s);
  for (const NodeId id : {2, 3}) {
    scene.machine(id).stop_cleanly();
    ++scene.machine(id).engine_version;
  }
  const engine::TickNumber last_old = world.witness.last_tick();
  scene.machine(2).start();
  scene.machine(3).start();
  world.timeline.run_for(15s);
  ASSERT_FALSE(targets_from(world, last_old + 1).empty());
  EXPECT_FALSE(seq_has_leapt(world));
}

// The one that crashes may have sent a tick that the others had seconded and not yet sent.
TEST(StoppedUpgrade, NoNumberIsUsedAgainWheneverOneVoterCrashesAsTheOthersStop) {
  int leaps = 0;
  const auto last_seed = [&] { return leaps > 0 ? 24 : 200; };  // Few seeds show a leap.
  for (int seed = 1; seed <= (kSeeksRareSeeds ? last_seed() : 4); ++seed) {
    Scene scene(seed, 3);
    World& world = scene.world;
    world.witness.seq_may_leap = true;
    scene.machine(2).extra_compute_time = 20ms;
    world.timeline.run_for(6s + seed * 1ms);
    scene.machine(2).stop_cleanly();
    scene.machine(3).stop_cleanly();
    world.timeline.run_for(100ms);
    scene.machine(1).kill();
    const engine::TickNumber last_old = world.witness.last_tick();
    for (const auto& [id, machine] : world.machines) {
      ++machine->engine_version;
      machine->start();
    }
    world.timeline.run_for(6s);
    ASSERT_FALSE(targets_from(world, last_old + 1).empty());
    for (const NodeId id : {1, 2, 3}) {
      scene.machine(id).kill();
      const recording::Recording recording(scene.machine(id).disk, kDataFolder);
      for (const engine::Publication& stored : recording.publications_between(1, last_old)) {
        world.witness.published("the disk", stored);
      }
    }
    leaps += seq_has_leapt(world) ? 1 : 0;
  }
  EXPECT_TRUE(leaps > 0 || !kSeeksRareSeeds);
}

TEST(StoppedUpgrade, ANodeThatHasTheNextEngineTooSoonIsLeftOutAndNamed) {
  Scene scene(1, 3);
  World& world = scene.world;
  const auto upgrade = [&](NodeId id) {
    scene.machine(id).stop_cleanly();
    ++scene.machine(id).engine_version;
    scene.machine(id).start();
    world.timeline.run_for(10s);
  };
  world.timeline.run_for(6s);
  scene.outsiders.consumers.front().take_longest_silence();
  upgrade(1);
  EXPECT_LT(scene.outsiders.consumers.front().take_longest_silence(), 600ms);
  const cluster::NodeStatus status = world.process(2)->node().status();
  EXPECT_FALSE(status.survives_one_failure);
  EXPECT_THAT(status.problems, testing::Contains(HasSubstr(fmt::format(
                                   "n1 has engine version {}", engine::kEngineVersion + 1))));
  upgrade(2);
  const engine::TickNumber last_old = world.witness.last_tick();
  world.timeline.run_for(20s);
  EXPECT_EQ(world.witness.last_tick(), last_old);
  upgrade(3);
  EXPECT_EQ(targets_from(world, last_old + 1).size(), 4U);
}

TEST(UnpreparedUpgrade, LeavesNoGapForWhichADeadVoterIsAwaited) {
  Scene scene(1, 4);
  scene.world.witness.seq_may_leap = true;
  upgrade_stopped(scene.world, 0s, &Machine::kill);
  scene.world.timeline.run_for(20s);
  ASSERT_TRUE(seq_has_leapt(scene.world));
  EXPECT_TRUE(scene.remove("lose-machine", 1));
}

// journal/bugs/last-reports-of-an-unprepared-upgrade.md
TEST(KnownBug, AnUnpreparedUpgradeAfterACrashLeavesTheLastReportsUnstored) {
  World world(1, 3);
  const Outsiders outsiders{world};
  world.witness.seq_may_leap = true;
  const engine::TickNumber published = upgrade_stopped(world, 0s, &Machine::kill);
  world.timeline.run_for(10s);
  std::size_t stored = 0;
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
    const recording::Recording recording(machine->disk, kDataFolder);
    stored = std::max(stored, recording.publications_between(1, published).size());
  }
  EXPECT_GE(stored + 20, published);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stored, published), "stored");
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
