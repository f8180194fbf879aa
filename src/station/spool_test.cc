#include "station/spool.h"

#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <fstream>
#include <set>

#include "base/error.h"
#include "base/scratch_folder.h"
#include "recording/memory_file_system.h"
#include "station/spool_worker.h"

namespace wam::station {
namespace {

constexpr Outlet kA = 1;
constexpr Outlet kB = 2;

class Spooling : public ::testing::Test {
 protected:
  using Outcomes = std::map<Outlet, Outcome>;

  Spooling() { restart(); }

  void restart(std::uint64_t most_bytes = 1 << 30) {
    spool.reset();
    spool.emplace(*files, folder, most_bytes, mounts);
    spool->set_outlets(outlets);
    maker = RunMaker(++starts);
  }

  // 200 receptions every 100 ms, each of which then meets these outcomes.
  void hear(Duration length, const Outcomes& outcomes) {
    for (const SteadyTime end = now + length; now < end; now = now + 100ms) {
      for (int i = 0; i < 200; ++i) {
        maker.add({.arrival = {heard++}, .station = 7, .frame = {14}});
      }
      const auto runs = maker.take();
      spool->append(runs, now);
      for (const auto& [outlet, outcome] : outcomes) {
        spool->settle(outlet, range_of(runs[0]), outcome);
      }
      spool->tend();
      if (now >= sync_at) {
        sync_at = now + SpoolWorker::kSyncEvery;
        spool->take_unsynced().sync(*files);
      }
    }
  }
  void hear(Duration length, std::optional<Outcome> outcome) {
    hear(length, outcome ? Outcomes{{kA, *outcome}} : Outcomes{});
  }

  // The arrival times of all that is owed, which is then acknowledged.
  std::set<std::int64_t> drain(Outlet outlet = kA) {
    std::set<std::int64_t> arrivals;
    spool->close_segment();
    for (spool->tend(); spool->has_more_for(outlet); spool->tend()) {
      for (const station::Run& run : spool->load(outlet)) {
        for (const Reception& reception : receptions_of(run)) {
          arrivals.insert(reception.arrival.ns);
        }
        spool->settle(outlet, range_of(run), Outcome::kSaved);
      }
    }
    return arrivals;
  }

  [[nodiscard]] std::uint64_t lost() const { return spool->losses().at(0xA).lost; }

  recording::MemoryFileSystem disk;
  recording::FileSystem* files = &disk;
  recording::Path folder = "/spool";
  std::optional<net::MountTables> mounts;
  Outlets outlets{{kA, 0xA}};
  std::optional<Spool> spool;
  std::uint64_t starts = 0;
  RunMaker maker{0};
  SteadyTime now{1'000'000'000'000};
  SteadyTime sync_at;
  std::int64_t heard = 0;
};

TEST_F(Spooling, WhatIsAcknowledgedLeavesTheDisk) {
  hear(60s, Outcome::kSaved);
  EXPECT_LE(disk.used_bytes(), 200'000U);
  EXPECT_TRUE(drain().empty());
  EXPECT_EQ(disk.used_bytes(), 0U);
}

TEST_F(Spooling, AnOutageLosesNothing) {
  hear(5min, Outcome::kReleased);
  EXPECT_EQ(drain().size(), heard);
  EXPECT_EQ(spool->bytes(), 0U);
  EXPECT_EQ(lost(), 0U);
}

TEST_F(Spooling, ACrashLosesNothingAndKeepsTheIds) {
  hear(2s, std::nullopt);
  restart();
  const auto runs = spool->load(kA);
  ASSERT_EQ(runs.size(), 20U);
  EXPECT_EQ(runs.back().stream, 1U);
  EXPECT_EQ(runs.back().first_number, 3800U);
  restart();  // Again, before they were acknowledged.
  EXPECT_EQ(drain().size(), heard);
}

TEST_F(Spooling, ALossOfPowerLosesAtMostASecond) {
  for (int round = 1; round <= 30; ++round) {
    const std::int64_t first = heard;
    hear(1s + round * 700ms, std::nullopt);
    spool.reset();
    disk.lose_power();
    restart();
    const auto kept = drain();
    const std::int64_t synced = heard - 2000;
    EXPECT_EQ(std::distance(kept.lower_bound(first), kept.lower_bound(synced)), synced - first);
  }
}

// One that the sender could not hold would be given back, and loaded again, for ever.
TEST_F(Spooling, ABurstNeverMakesAnOversizedSegment) {
  for (int i = 0; i < 100'000; ++i) {
    maker.add({.arrival = {heard++}, .station = 7});
  }
  spool->append(maker.take(), now);
  restart();
  EXPECT_EQ(spool->load(kA).size(), Spool::kSegmentReceptions / kLongestRun);
}

TEST_F(Spooling, OverflowDropsTheOldestAndCountsThem) {
  restart(2'000'000);
  hear(3min, Outcome::kReleased);
  EXPECT_LE(disk.used_bytes(), 2'000'000U);
  const auto kept = drain();
  EXPECT_GT(kept.size(), 70'000U);
  EXPECT_EQ(*kept.begin(), spool->losses().at(0xA).overflowed);
  EXPECT_EQ(kept.size() + spool->losses().at(0xA).overflowed, heard);
}

TEST_F(Spooling, WhatAFullSpoolDroppedIsCountedThroughKillsUntilAStop) {
  restart(2'000'000);
  hear(3min, Outcome::kReleased);
  const std::uint64_t dropped = spool->losses().at(0xA).overflowed;
  ASSERT_GT(dropped, 0U);
  for (int kills = 0; kills < 2; ++kills) {
    restart(2'000'000);
    spool->tend();
    EXPECT_EQ(spool->losses().at(0xA), Losses{dropped});
  }
  spool->close();
  restart(2'000'000);
  EXPECT_EQ(spool->losses().at(0xA), Losses{});
}

TEST_F(Spooling, WhatOnlyMemoryHeldAtAKillIsCounted) {
  hear(1s, Outcome::kSaved);
  disk.set_capacity(0);
  hear(30s, Outcome::kReleased);
  spool->set_withheld(77);
  hear(1s, std::nullopt);
  restart();
  EXPECT_EQ(lost(), 62'077U);
}

TEST_F(Spooling, AFlippedBitCostsOneRecord) {
  hear(3s, std::nullopt);
  ASSERT_TRUE(disk.flip_bit(".spool"));
  restart();
  EXPECT_EQ(drain().size(), heard - 200);
  EXPECT_NEAR(static_cast<double>(lost()), 200, 15);
}

TEST_F(Spooling, ABadSectorCostsOnlyTheRecordsThatItTouchesAndIsCounted) {
  hear(3s, std::nullopt);
  restart();
  disk.fail_reads(".spool", ~std::uint64_t{0}, 40'960, 41'472);
  const std::size_t missing = heard - drain().size();
  EXPECT_TRUE(missing == 200 || missing == 400) << missing;
  EXPECT_NEAR(static_cast<double>(lost()), static_cast<double>(missing), 30);
  EXPECT_EQ(disk.used_bytes(), 0U);
}

TEST_F(Spooling, WhatCannotBeReadForAWhileIsSentAfterwards) {
  hear(10s, Outcome::kReleased);
  disk.fail_reads(".spool");
  EXPECT_TRUE(drain().empty());
  EXPECT_GT(lost(), 0U);
  disk.fail_reads(".spool", 0);
  spool->append({}, now + Spool::kRetryFileAfter);
  EXPECT_EQ(drain().size(), heard);
  EXPECT_EQ(lost(), 0U);
}

TEST_F(Spooling, WhatOnlyMemoryHeldAtTheEndIsCounted) {
  disk.set_capacity(0);
  hear(1s, Outcome::kSaved);
  hear(1s, std::nullopt);
  spool->close();
  EXPECT_EQ(lost(), 2000U);
}

TEST_F(Spooling, WhatAFullDiskRefusedIsWrittenOnceItHasRoom) {
  disk.set_capacity(100'000);
  hear(1min, Outcome::kReleased);
  EXPECT_GT(spool->errors().count, 0U);
  disk.set_capacity(1 << 30);
  hear(5s, Outcome::kReleased);
  EXPECT_EQ(lost(), 0U);
  restart();
  EXPECT_EQ(drain().size(), heard);
}

TEST_F(Spooling, WhatAFullDiskRefusesIsSentFromMemoryOrElseCounted) {
  disk.set_capacity(0);
  hear(5min, Outcome::kReleased);
  EXPECT_LE(spool->bytes(), Spool::kMostBytesInMemory);
  const auto kept = drain();
  EXPECT_GT(kept.size(), 360'000U);
  EXPECT_EQ(*kept.begin(), lost());
  EXPECT_EQ(kept.size() + lost(), heard);
}

TEST_F(Spooling, TwoAgentsCannotShareOne) { EXPECT_THROW(Spool(disk, "/spool", 1 << 30), Error); }

TEST_F(Spooling, AFileThatCannotBeRemovedIsSentOnce) {
  hear(10s, Outcome::kReleased);
  disk.fail_after(0);
  EXPECT_EQ(drain().size(), heard);
  disk.fail_after(-1);
  hear(10s, Outcome::kSaved);
  EXPECT_TRUE(drain().empty());
}

// A listing asks for each file's size, and writes wait for it.
TEST_F(Spooling, ALongBacklogIsNotListedAgainAndAgain) {
  const auto add_file = [this](int number, std::size_t bytes) {
    disk.create(fmt::format("/spool/{:012}.spool", number), recording::Readers::kGroup)
        ->append(Bytes(bytes));
  };
  for (int number = 1; number <= 2000; ++number) {
    add_file(number, 1);
  }
  restart();
  add_file(3000, 1'000'000);
  hear(5s, Outcome::kSaved);
  EXPECT_LT(spool->bytes(), 1'000'000U);
}

TEST_F(Spooling, AFileThatItCannotHaveNamedIsLeftAlone) {
  disk.create("/spool/7.spool", recording::Readers::kGroup)->append(Bytes(100));
  hear(3s, Outcome::kSaved);
  drain();
  EXPECT_EQ(lost(), 0U);
}

// To a process, a mount is a folder's name that comes to mean another folder.
class SpoolingOnDisk : public Spooling {
 protected:
  SpoolingOnDisk() {
    files = &recording::real_file_system();
    folder = scratch.path() / "spool";
    restart();
  }

  // An agent with a backlog starts again before its disk is there.
  void start_without_the_disk() {
    hear(20s, Outcome::kReleased);
    spool.reset();
    rename(folder, mountable);
    restart();
  }
  void mount() {
    rename(folder, covered);
    rename(mountable, folder);
  }

  ScratchFolder scratch;
  recording::Path mountable = scratch.path() / "disk";
  recording::Path covered = scratch.path() / "covered";
};

TEST_F(SpoolingOnDisk, AFolderThatIsRemovedIsMadeAgain) {
  std::filesystem::remove_all(folder);
  hear(10s, Outcome::kReleased);
  EXPECT_EQ(drain().size(), heard);
}

TEST_F(SpoolingOnDisk, WhatLiesUnderALateMountIsSentAndSoIsTheDisksBacklog) {
  start_without_the_disk();
  hear(1min, Outcome::kReleased);
  mount();
  spool->append({}, now);
  EXPECT_EQ(drain().size(), heard);
  EXPECT_EQ(lost(), 0U);
  EXPECT_EQ(files->list(folder).size(), 2U);  // The lock and the losses.
}

TEST_F(SpoolingOnDisk, WhatLiesUnderALateMountIsMovedToWhereTheNextAgentLooks) {
  start_without_the_disk();
  for (int number = 1; number <= 1200; ++number) {
    files->create(folder / fmt::format("{:012}.spool", number))->append(Bytes(1));
  }
  restart();
  hear(3s, std::nullopt);
  mount();
  sync_at = now + 19s;
  hear(20s, Outcome::kReleased);
  EXPECT_EQ(files->list(covered).size(), 2U);  // The lock and the losses.
  EXPECT_THROW(Spool(*files, folder, 1 << 30), Error);
  restart();
  EXPECT_EQ(drain().size(), heard);
}

TEST_F(SpoolingOnDisk, AFolderThatGetsItsNameBackLosesNothing) {
  hear(1min, Outcome::kReleased);
  rename(folder, covered);
  hear(100ms, Outcome::kReleased);
  rename(folder, mountable);
  rename(covered, folder);
  hear(5s, Outcome::kReleased);
  restart();
  EXPECT_EQ(drain().size(), heard);
}

class SpoolingWithMounts : public SpoolingOnDisk {
 protected:
  void list_in(const recording::Path& table) const {
    const std::string point = canonical(folder);
    std::ofstream(table) << (table == tables.planned
                                 ? fmt::format("/dev/sdb1 {} ext4 nofail 0 2\n", point)
                                 : fmt::format("2 1 8:17 / {} rw - ext4 /dev/sdb1 rw\n", point));
  }
  void mount_and_list() {
    mount();
    list_in(tables.present);
  }

  net::MountTables tables{.noted = scratch.path() / "refuge/disks",
                          .planned = scratch.path() / "fstab",
                          .present = scratch.path() / "mounts"};
};

// Its refuge cannot be made.
class SpoolingBeforeAPlannedMount : public SpoolingWithMounts {
 protected:
  SpoolingBeforeAPlannedMount() {
    static_cast<void>(scratch.write("refuge", ""));
    list_in(tables.planned);
    start_without_the_disk();
    mounts = tables;
    restart();
  }
};

TEST_F(SpoolingBeforeAPlannedMount, AnAgentThatStopsLeavesNothingUnderItAndCountsItsLoss) {
  hear(3s, Outcome::kReleased);
  spool->close();
  const std::uint64_t counted = lost();
  EXPECT_TRUE(spool->errors().standing.find("its disk is not mounted") != std::string::npos);
  spool.reset();
  mount_and_list();
  restart();
  EXPECT_EQ(drain().size() + counted, heard);
  EXPECT_EQ(files->list(covered).size(), 1U);  // The lock.
}

TEST_F(SpoolingBeforeAPlannedMount, WhatWaitedIsWrittenToTheDiskOnceThatComes) {
  hear(1min, Outcome::kReleased);
  EXPECT_EQ(files->list(folder).size(), 1U);
  mount_and_list();
  hear(5s, Outcome::kReleased);
  restart();
  EXPECT_EQ(drain().size(), heard);
}

TEST_F(SpoolingBeforeAPlannedMount, WhatWaitedIsSentThoughTheDiskNeverComes) {
  const std::int64_t on_the_disk = heard;
  hear(1min, Outcome::kReleased);
  EXPECT_EQ(drain().size(), heard - on_the_disk);
  EXPECT_EQ(lost(), 0U);
}

TEST_F(SpoolingBeforeAPlannedMount, APathThatCannotBeFollowedIsAnErrorOfTheDisk) {
  rename(folder, covered);
  create_symlink(folder, folder);
  sync_at = now + 1h;
  hear(5s, Outcome::kSaved);
  EXPECT_GT(spool->errors().count, 0U);
}

class SpoolingWithARefuge : public SpoolingWithMounts {
 protected:
  SpoolingWithARefuge() { mounts = tables; }

  void lose_a_disk_that_was_mounted_by_hand() {
    list_in(tables.present);
    restart();
    hear(20s, Outcome::kReleased);
    spool.reset();
    rename(folder, mountable);
    create_directory(folder);
    remove(tables.present);
    restart();
  }
  void expect_all_sent() {
    EXPECT_EQ(drain().size(), heard);
    spool->take_unsynced().sync(*files);
    EXPECT_EQ(files->list(tables.noted.parent_path()).size(), 3U);  // The table, lock and losses.
    EXPECT_EQ(spool->errors().standing, "");
    EXPECT_EQ(spool->errors().count, 0U);
  }
};

TEST_F(SpoolingWithARefuge, ADiskThatFstabDoesNotListHidesNothingThatAnEarlierAgentSpooled) {
  lose_a_disk_that_was_mounted_by_hand();
  hear(3s, Outcome::kReleased);
  EXPECT_NE(spool->errors().standing.find("its disk is not mounted"), std::string::npos);
  spool.reset();
  mount_and_list();
  restart();
  expect_all_sent();
}

TEST_F(SpoolingWithARefuge, APlannedDiskThatNoAgentHasSeenHidesNothing) {
  list_in(tables.planned);
  restart();
  hear(3s, Outcome::kReleased);
  spool.reset();
  create_directory(mountable);
  mount_and_list();
  restart();
  expect_all_sent();
}

TEST_F(SpoolingWithARefuge, ItOutlastsAnAgentAndIsStillSentOnceTheDiskComes) {
  lose_a_disk_that_was_mounted_by_hand();
  hear(20s, Outcome::kReleased);
  restart();
  hear(20s, Outcome::kReleased);
  mount_and_list();
  hear(10s, Outcome::kReleased);
  restart();
  expect_all_sent();
}

TEST_F(SpoolingWithARefuge, ADiskThatLeavesUnderARunningAgentAndReturnsLosesNothing) {
  list_in(tables.present);
  restart();
  hear(20s, Outcome::kReleased);
  rename(folder, mountable);
  create_directory(folder);
  remove(tables.present);
  sync_at = now + 1s;
  hear(20s, Outcome::kReleased);
  mount_and_list();
  hear(10s, Outcome::kReleased);
  restart();
  expect_all_sent();
}

TEST_F(SpoolingWithARefuge, ANewDiskUnderARunningAgentLeavesNothingToTellOf) {
  restart();
  hear(20s, Outcome::kReleased);
  create_directory(mountable);
  mount_and_list();
  sync_at = now + 1s;
  hear(10s, Outcome::kReleased);
  restart();
  EXPECT_EQ(spool->errors().standing, "");
  EXPECT_EQ(drain().size(), heard);
}

// No table names the disk and no agent has seen it, so the first agent cannot tell that it will
// come.
TEST_F(SpoolingWithARefuge, ADiskThatNothingForetoldIsNamedAndWhatItCoversIsKept) {
  std::set<std::string> inputs;
  for (const bool comes : {false, true}) {
    heard = 0;
    restart();
    hear(3s, Outcome::kReleased);
    std::string noted;
    std::getline(std::ifstream(tables.noted), noted, '\0');
    inputs.insert(fmt::format("{} {} {} {}", exists(tables.planned), exists(tables.present), noted,
                              files->list(folder).size()));
    spool.reset();
    if (comes) {
      create_directory(mountable);
      mount_and_list();
    }
    for (int starts_since = 0; starts_since < 2; ++starts_since) {
      restart();
      EXPECT_EQ(spool->errors().standing.find("covers an earlier") != std::string::npos, comes);
    }
    if (comes) {
      spool.reset();
      copy(covered, folder,
           std::filesystem::copy_options::skip_existing | std::filesystem::copy_options::recursive);
      remove(tables.noted);
      restart();
    }
    EXPECT_EQ(spool->errors().standing, "");
    EXPECT_EQ(drain().size(), heard);
  }
  EXPECT_EQ(inputs.size(), 1U);
}

TEST_F(SpoolingWithARefuge, ADiskThatNothingForetoldHidesNothing) {
  restart();
  hear(20s, Outcome::kReleased);
  spool.reset();
  create_directory(mountable);
  mount_and_list();
  restart();
  EXPECT_EQ(drain().size(), heard);
  EXPECT_EQ(spool->errors().count, 0U);
}

// No link crosses the mounts of a systemd sandbox, so the unit's `uncover-spool` moves the files.
TEST_F(SpoolingWithARefuge, WhatIsMovedToItFromUnderADiskIsSent) {
  create_directory(scratch.path() / "refuge");
  const recording::Path in_the_way = scratch.write("refuge/links", "");
  restart();
  hear(3s, Outcome::kReleased);
  spool.reset();
  remove(in_the_way);
  create_directory(mountable);
  mount_and_list();
  for (const recording::FolderEntry& file : files->list(covered)) {
    if (std::isdigit(file.name.front()) != 0) {
      rename(covered / file.name, scratch.path() / "refuge" / file.name);
    }
  }
  restart();
  EXPECT_EQ(drain().size(), heard);
}

// journal/bugs/containers-volume-hides-a-missing-disk.md
TEST(KnownBug, AContainersVolumeHidesThatItsDiskIsMissing) {
  ScratchFolder folder;
  const net::MountTables tables{folder.path() / "noted", {}, folder.path() / "mounts"};
  const std::string root = "1 0 0:9 / / rw - overlay overlay rw\n";
  folder.write("mounts", root + "2 1 8:2 / /volume rw - ext4 /dev/b rw\n");
  ASSERT_TRUE(net::note_mount("/volume/spool", tables));
  // The host's empty mount point.
  folder.write("mounts", root + "2 1 8:1 /srv/wam /volume rw - ext4 /dev/a rw\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(net::require_mounted("/volume/spool", tables), Error),
                          "throws nothing");
}

TEST_F(SpoolingWithARefuge, AnotherSpoolNeitherTakesNorClearsItsLosses) {
  restart(500'000);
  hear(40s, Outcome::kReleased);
  const Losses dropped = spool->losses().at(0xA);
  ASSERT_GT(dropped.overflowed, 0U);
  Spool other(*files, scratch.path() / "other", 1 << 30, mounts);
  other.set_outlets(outlets);
  other.close();
  EXPECT_EQ(other.losses().at(0xA), Losses{});
  restart();
  EXPECT_EQ(spool->losses().at(0xA), dropped);
}

TEST_F(SpoolingWithARefuge, WhatIsAcknowledgedLeavesItToo) {
  restart();
  hear(20s, Outcome::kReleased);
  restart();
  EXPECT_EQ(drain().size(), heard);
  EXPECT_TRUE(is_empty(scratch.path() / "refuge/links"));
}

class SpoolingForTwo : public Spooling {
 protected:
  SpoolingForTwo() {
    outlets[kB] = 0xB;
    restart();
    bytes_when_empty = disk.used_bytes();
  }

  std::uint64_t bytes_when_empty = 0;
  const Outcomes both_save{{kA, Outcome::kSaved}, {kB, Outcome::kSaved}};
  const Outcomes only_a_saves{{kA, Outcome::kSaved}, {kB, Outcome::kReleased}};
  const Outcomes neither_saves{{kA, Outcome::kReleased}, {kB, Outcome::kReleased}};
};

TEST_F(SpoolingForTwo, EachCentreIsSentOnlyWhatItLacksAlsoAfterALossOfPower) {
  hear(41s, both_save);
  EXPECT_LE(disk.used_bytes(), 200'000U);
  hear(1min, only_a_saves);
  spool->close();
  spool->take_unsynced().sync(disk);
  spool.reset();
  disk.lose_power();
  restart();
  EXPECT_EQ(drain(kA).size(), 0U);
  EXPECT_EQ(drain(kB).size(), 120'000U);
  EXPECT_EQ(disk.used_bytes(), bytes_when_empty);
}

TEST_F(SpoolingForTwo, AFullSpoolDropsFirstWhatTheOtherCentreHas) {
  restart(2'000'000);
  hear(20500ms, neither_saves);
  hear(3min, only_a_saves);
  EXPECT_LE(disk.used_bytes(), 2'000'000U);
  EXPECT_EQ(drain(kA).size(), 41'000U);
  EXPECT_EQ(spool->losses().at(0xA).overflowed, 0U);
  const auto kept = drain(kB);
  EXPECT_EQ(*kept.begin(), 0);
  EXPECT_EQ(*kept.rbegin(), heard - 1);
  EXPECT_EQ(kept.size() + spool->losses().at(0xB).overflowed, heard);
}

TEST_F(SpoolingForTwo, ADiskThatOneCentresBacklogFillsCostsTheOtherNothing) {
  disk.set_capacity(12'000'000);
  hear(10min, only_a_saves);
  const std::int64_t first = heard;
  hear(4min, neither_saves);
  const auto kept = drain(kA);
  EXPECT_EQ(std::distance(kept.lower_bound(first), kept.end()), heard - first);
  EXPECT_EQ(lost() + spool->losses().at(0xA).overflowed, 0U);
}

TEST_F(SpoolingForTwo, ANewCentreGetsWhatIsThere) {
  hear(1min, only_a_saves);
  spool->set_outlets({{kA, 0xA}, {3, 0xC}});
  EXPECT_EQ(drain(3).size(), heard);
  EXPECT_EQ(disk.used_bytes(), bytes_when_empty);
}

TEST_F(SpoolingForTwo, ACentreThatAReloadLeftOutGetsEverythingOnItsReturn) {
  hear(1min, only_a_saves);
  spool->set_outlets({{kA, 0xA}});
  hear(1min, Outcome::kSaved);
  spool->set_outlets({{kA, 0xA}, {3, 0xB}});
  EXPECT_EQ(drain(3).size(), heard);
  EXPECT_EQ(disk.used_bytes(), bytes_when_empty);
}

TEST_F(SpoolingForTwo, ACentreThatAStartLeftOutGetsEverythingOnItsReturn) {
  hear(1min, only_a_saves);
  hear(1min, neither_saves);
  spool->take_unsynced().sync(disk);
  spool.reset();
  disk.lose_power();
  outlets.erase(kB);
  restart();
  hear(1min, Outcome::kSaved);
  EXPECT_GE(drain(kA).size(), 120'000U);
  outlets[kB] = 0xB;
  restart();
  EXPECT_EQ(drain(kA).size(), 0U);
  EXPECT_EQ(drain(kB).size(), heard);
  EXPECT_EQ(disk.used_bytes(), bytes_when_empty);
}

TEST_F(SpoolingForTwo, WhatIsKeptForAnAbsentCentreMakesWayForTheOthersBacklog) {
  outlets.erase(kB);
  for (const bool disk_is_the_bound : {false, true}) {
    disk.set_capacity(disk_is_the_bound ? 12'000'000 : 1 << 30);
    restart(disk_is_the_bound ? 1 << 30 : 12'000'000);
    hear(10min, Outcome::kSaved);
    EXPECT_GT(disk.used_bytes(), 11'000'000U);
    EXPECT_LE(disk.used_bytes(), 12'000'000U);
    const std::int64_t first = heard;
    hear(4min, Outcome::kReleased);
    const auto kept = drain(kA);
    EXPECT_EQ(std::distance(kept.lower_bound(first), kept.end()), heard - first);
    EXPECT_EQ(lost() + spool->losses().at(0xA).overflowed, 0U);
  }
}

TEST_F(SpoolingForTwo, ACentreIsForgottenOnceTheOperatorSaysSo) {
  hear(1min, only_a_saves);
  spool->set_outlets({{kA, 0xA}});
  drain(kA);
  EXPECT_GT(disk.used_bytes(), bytes_when_empty);
  disk.remove("/spool/for-two-centres");
  spool->set_outlets({{kA, 0xA}});
  hear(1min, Outcome::kSaved);
  drain(kA);
  EXPECT_EQ(disk.used_bytes(), 0U);
}

}  // namespace
}  // namespace wam::station
