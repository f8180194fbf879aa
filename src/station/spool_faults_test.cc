#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <random>

#include "station/test_agents.h"

namespace wam::station {
namespace {

using testing::IsEmpty;

constexpr ClusterId kA = TestAgents::kA;
constexpr ClusterId kB = TestAgents::kB;

std::vector<recording::Path> segments_in(const recording::Path& folder) {
  std::vector<recording::Path> files;
  for (const recording::FolderEntry& entry : recording::real_file_system().list(folder)) {
    if (entry.name.ends_with(".spool")) {
      files.push_back(folder / entry.name);
    }
  }
  return files;
}

class SpoolFaults : public testing::Test, public TestAgents {
 protected:
  SpoolFaults() { start(); }

  void expect_nothing_lost() {
    drain();
    stop();
    for (const ClusterId id : {kA, kB}) {
      EXPECT_THAT(missing(id), IsEmpty());
      EXPECT_EQ(centres.at(id).counted, 0U);
    }
    EXPECT_THAT(segments_in(disks.spool()), IsEmpty());
    EXPECT_THAT(segments_in(disks.refuge()), IsEmpty());
  }

  // B's backlog fills the disk, and then A goes down too.
  void fill_the_disk(TestDisks::Room room) {
    disks.room = room;
    centres.at(kA).is_up = true;
    run(2min);
    ASSERT_GT(disks.refusals, 0U);
    centres.at(kA).is_up = false;
  }

  void expect_all_of_bs_loss_counted() {
    drain();
    stop();
    EXPECT_THAT(missing(kA), IsEmpty());
    EXPECT_EQ(centres.at(kA).counted, 0U);
    EXPECT_GT(centres.at(kB).counted, 0U);
    EXPECT_EQ(centres.at(kB).counted, missing(kB).size() * kRunLength);
  }
};

TEST_F(SpoolFaults, ADiskThatReturnsAsAnotherDeviceIsSentAtOnce) {
  run(40s);
  disks.drop_off();
  centres.at(kA).is_up = true;
  run(5s);
  disks.mount(0);
  expect_nothing_lost();
}

// As an agent of 0.5.0 leaves them, if it is killed while it empties the refuge.
TEST_F(SpoolFaults, APartOfAFileNeverPassesForTheWhole) {
  disks.unmount();
  run(30s);
  stop();
  disks.mount(0);
  const auto originals = segments_in(disks.refuge());
  ASSERT_EQ(originals.size(), 3U);
  for (std::size_t i = 0; i < originals.size(); ++i) {
    const recording::Path part = disks.spool() / originals[i].filename();
    copy_file(originals[i], part);
    resize_file(part, i * 10'000);
    if (i == 2) {
      resize_file(part, file_size(originals[i]));  // A loss of power leaves zeros.
    }
  }
  start();
  expect_nothing_lost();
}

TEST_F(SpoolFaults, ACentreThatHasSavedAPartIsStillOwedTheWhole) {
  run(5s);
  const recording::Path file = segments_in(disks.spool()).at(0);
  disks.unmount();
  disks.mount(1);
  create_directory(disks.spool());
  static_cast<void>(disks.create(file));
  const SegmentCopy part{.number = std::stoull(file.stem())};
  static_cast<void>(disks.create(disks.spool() / part.label_name(kA)));
  run(2s);
  stop();
  start();
  expect_nothing_lost();
}

TEST_F(SpoolFaults, AClockThatIsBehindGivesNoNumberOfADiskThatIsAway) {
  stop();
  for (const bool with_disk : {true, false}) {
    static_cast<void>(disks.create(disks.refuge() / "9000000000000000.spool"));
    start();
    run(25s);
    stop();
    with_disk ? disks.unmount() : disks.mount(0);
  }
  start();
  expect_nothing_lost();
}

TEST_F(SpoolFaults, ADeadCentreThatTakesEveryInodeCostsTheOtherNothing) {
  fill_the_disk({.inodes = 20});
  run(25s);
  stop();
  start();
  expect_all_of_bs_loss_counted();
}

TEST_F(SpoolFaults, AStopMakesRoomForWhatNoCentreHas) {
  fill_the_disk({.bytes = 800'000});
  run(1s);
  stop();
  start();
  expect_all_of_bs_loss_counted();
}

TEST_F(SpoolFaults, AKillLosesNoMoreOnADiskThatADeadCentreHasFilled) {
  fill_the_disk({.bytes = 800'000});
  for (const Duration outage : {3s, 7s, 12s, 14s}) {
    run(outage);
    const auto is_unsaved = [&](std::int64_t run) { return !centres.at(kA).saved.contains(run); };
    EXPECT_LE(std::ranges::count_if(kill(), is_unsaved), 1);
    start();
  }
}

TEST_F(SpoolFaults, WhatIsDroppedForAnAbsentCentreIsCounted) {
  stop();
  most_bytes = 500'000;
  start({kA});
  centres.at(kA).is_up = true;
  run(2min);
  reload({kA, kB});
  expect_all_of_bs_loss_counted();
}

TEST_F(SpoolFaults, SoItIsIfAReleasedAgentLeftTheCentreUnnamed) {
  stop();
  remove_all(disks.refuge());
  resize_file(disks.spool() / kForTwoFile, 0);
  most_bytes = 500'000;
  start({kA});
  centres.at(kA).is_up = true;
  run(2min);
  reload({kA, kB});
  expect_all_of_bs_loss_counted();
}

TEST_F(SpoolFaults, AnAbsentCentreIsRememberedWithoutTheDisk) {
  stop();
  disks.unmount();
  start({kA});
  centres.at(kA).is_up = true;
  run(30s);
  disks.mount(0);
  reload({kA, kB});
  expect_nothing_lost();
}

TEST_F(SpoolFaults, AnAbsentCentreIsRememberedOnANewDisk) {
  stop();
  disks.unmount();
  disks.mount(1);
  start({kA});
  centres.at(kA).is_up = true;
  run(30s);
  reload({kA, kB});
  expect_nothing_lost();
}

TEST_F(SpoolFaults, TheRefugeDoesNotBringBackACentreThatWasRemoved) {
  stop();
  remove(disks.spool() / kForTwoFile);
  start({kA});
  stop();
  disks.unmount();
  start({kA});
  run(30s);
  drain();
  EXPECT_THAT(segments_in(disks.refuge()), IsEmpty());
}

// Kills, stops, mounts of two disks, full disks and changes of centres, in any order.
class AnySpoolFaults : private TestAgents {
 public:
  explicit AnySpoolFaults(std::uint64_t seed) : random_(seed), is_cramped_(seed % 2 == 0) {
    most_bytes = is_cramped_ && draw(2) == 0 ? 600'000 : most_bytes;
    start();
  }

  void go() {
    for (int fault = 0; fault < 50; ++fault) {
      run(100ms * draw(draw(3) == 0 ? 2 : 120));
      strike();
    }
    disks.room = {};
    reload({kA, kB});
    drain_with(0);  // A part of a file waits there until the other disk has brought the whole.
    for (const int disk : {1, 0}) {
      drain_with(disk);
      EXPECT_THAT(segments_in(disks.spool()), IsEmpty());
    }
    EXPECT_THAT(segments_in(disks.refuge()), IsEmpty());
    stop();
    check(kA);
    check(kB);
  }

 private:
  int draw(int choices) { return static_cast<int>(random_() % choices); }

  std::set<ClusterId> draw_centres() {
    return draw(2) == 0 ? std::set{kA, kB} : std::set{draw(2) == 0 ? kA : kB};
  }

  void strike() {
    switch (draw(8)) {
      case 0:
        stop();
        return restart();
      case 1:
        crash();
        return restart();
      case 2:
        return reload(draw_centres());
      case 3:
        return set_room();
      case 4:
      case 5:
        return move_a_disk();
      default:
        centres.at(draw(2) == 0 ? kA : kB).is_up = draw(3) == 0;
    }
  }

  void restart() {
    disks.refusals = 0;
    start(draw_centres());
  }

  // It takes the last 100 ms. What a full disk had left in memory must be counted.
  void crash() {
    const std::set<std::int64_t> unwritten = kill(draw(30));
    EXPECT_TRUE(unwritten.size() <= 1 || disks.refusals > 0) << unwritten.size();
    if (unwritten.contains(heard - 1)) {
      excused_.insert(heard - 1);
    }
  }

  void set_room() {
    disks.room = {};
    if (is_cramped_ && draw(3) == 0) {
      disks.room.inodes = disks.used().inodes + draw(4);
    } else if (is_cramped_ && draw(2) == 0) {
      disks.room.bytes = disks.used().bytes + draw(100'000);
    }
  }

  void move_a_disk() {
    if (disks.mounted()) {
      draw(2) == 0 ? disks.unmount() : disks.drop_off();
      if (draw(4) > 0) {
        return;
      }
    }
    disks.mount(draw(4) == 0 ? 1 : 0);
  }

  void drain_with(int disk) {
    if (disks.mounted()) {
      disks.unmount();
    }
    disks.mount(disk);
    drain();
  }

  void check(ClusterId id) {
    SCOPED_TRACE(id);
    std::set<std::int64_t> lost = missing(id);
    std::erase_if(lost, [&](std::int64_t run) { return excused_.contains(run); });
    EXPECT_LE(lost.size() * kRunLength, centres.at(id).counted);
    if (!is_cramped_) {
      EXPECT_THAT(lost, IsEmpty());
    }
  }

  std::mt19937_64 random_;
  bool is_cramped_;  // Only then may a disk or the spool fill up.
  std::set<std::int64_t> excused_;
};

class SpoolBySeed : public testing::TestWithParam<std::uint64_t> {};

// With --gtest_shuffle, each --gtest_repeat draws new seeds.
TEST_P(SpoolBySeed, EveryReceptionReachesEachCentreOrIsCountedAsLostForIt) {
  const std::uint64_t campaign =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  const std::uint64_t seed = 100 * campaign + GetParam();
  SCOPED_TRACE(seed);
  AnySpoolFaults(seed).go();
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpoolBySeed, testing::Range<std::uint64_t>(1, 41));

TEST(SpoolAfterAKill, KeepsTheLossesOfAnAbsentCentreWhoseNameWasTorn) {
  for (const std::uint64_t seed : {7'040'920, 7'050'708}) {
    SCOPED_TRACE(seed);
    AnySpoolFaults(seed).go();
  }
}

// journal/bugs/torn-pair-counts-losses-for-both.md
TEST(KnownBug, ATornNoteOfTwoCentresCountsTheLossesOfOneForBoth) {
  TestAgents agents;
  agents.most_bytes = 200'000;
  agents.centres.at(kA).is_up = true;
  agents.start();
  agents.run(1s);
  agents.reload({kA});
  agents.run(2min);
  std::set<std::int64_t> never_written = agents.kill();
  for (const recording::Path& folder : {agents.disks.spool(), agents.disks.refuge()}) {
    std::filesystem::resize_file(folder / kForTwoFile, 0);
  }
  agents.start({kA});
  agents.run(2s);
  never_written.merge(agents.kill());
  agents.start();
  agents.drain();
  agents.stop();
  EXPECT_THAT(agents.missing(kA), testing::IsSubsetOf(never_written));
  EXPECT_GT(agents.centres.at(kB).counted, 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(agents.centres.at(kA).counted, 0U), "counted");
}

}  // namespace
}  // namespace wam::station
