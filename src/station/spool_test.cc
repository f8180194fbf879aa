#include "station/spool.h"

#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <set>

#include "base/error.h"
#include "base/scratch_folder.h"
#include "recording/memory_file_system.h"
#include "station/spool_worker.h"

namespace wam::station {
namespace {

class Spooling : public ::testing::Test {
 protected:
  Spooling() { restart(); }

  void restart(std::uint64_t most_bytes = 1 << 30) {
    spool.reset();
    spool.emplace(disk, "/spool", most_bytes);
    maker = RunMaker(++starts);
  }

  // 200 receptions every 100 ms, each of which then meets `outcome`, if there is one.
  void hear(Duration length, std::optional<Outcome> outcome) {
    for (const SteadyTime end = now + length; now < end; now = now + 100ms) {
      for (int i = 0; i < 200; ++i) {
        maker.add({.arrival = {heard++}, .station = 7, .frame = {14}});
      }
      const auto runs = maker.take();
      spool->append(runs, now);
      if (now >= sync_at) {
        sync_at = now + SpoolWorker::kSyncEvery;
        spool->take_unsynced().sync(disk);
      }
      if (outcome) {
        spool->settle(range_of(runs[0]), *outcome);
      }
    }
  }

  // The arrival times of all that is cold, which is then acknowledged.
  std::set<std::int64_t> drain() {
    std::set<std::int64_t> arrivals;
    spool->close_segment();
    while (spool->has_cold()) {
      for (const station::Run& run : spool->load()) {
        for (const Reception& reception : receptions_of(run)) {
          arrivals.insert(reception.arrival.ns);
        }
        spool->settle(range_of(run), Outcome::kSaved);
      }
    }
    return arrivals;
  }

  // An agent with a backlog starts again, and `meanwhile` happens before its disk is mounted.
  template <class Action>
  void mount_late(Action meanwhile) {
    hear(20s, Outcome::kReleased);
    spool.reset();
    const auto backlog = disk.snapshot();
    disk.restore({});
    restart();
    meanwhile();
    disk.restore(backlog);
  }

  recording::MemoryFileSystem disk;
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
  EXPECT_EQ(spool->counters().bytes, 0U);
  EXPECT_EQ(spool->counters().lost, 0U);
}

TEST_F(Spooling, ACrashLosesNothingAndKeepsTheIds) {
  hear(2s, std::nullopt);
  restart();
  const auto runs = spool->load();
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
  EXPECT_EQ(spool->load().size(), Spool::kSegmentReceptions / kLongestRun);
}

TEST_F(Spooling, OverflowDropsTheOldestAndCountsThem) {
  restart(2'000'000);
  hear(3min, Outcome::kReleased);
  EXPECT_LE(disk.used_bytes(), 2'000'000U);
  const auto kept = drain();
  EXPECT_GT(kept.size(), 70'000U);
  EXPECT_EQ(*kept.begin(), spool->counters().overflowed);
  EXPECT_EQ(kept.size() + spool->counters().overflowed, heard);
}

TEST_F(Spooling, AFlippedBitCostsOneRecord) {
  hear(3s, std::nullopt);
  ASSERT_TRUE(disk.flip_bit(".spool"));
  restart();
  EXPECT_EQ(drain().size(), heard - 200);
  EXPECT_NEAR(static_cast<double>(spool->counters().lost), 200, 15);
}

TEST_F(Spooling, ABadSectorCostsOnlyTheRecordsThatItTouchesAndIsCounted) {
  hear(3s, std::nullopt);
  restart();
  disk.fail_reads(".spool", ~std::uint64_t{0}, 40'960, 41'472);
  const std::size_t missing = heard - drain().size();
  EXPECT_TRUE(missing == 200 || missing == 400) << missing;
  EXPECT_NEAR(static_cast<double>(spool->counters().lost), static_cast<double>(missing), 30);
  EXPECT_EQ(disk.used_bytes(), 0U);
}

TEST_F(Spooling, WhatCannotBeReadForAWhileIsSentAfterwards) {
  hear(10s, Outcome::kReleased);
  disk.fail_reads(".spool");
  EXPECT_TRUE(drain().empty());
  EXPECT_GT(spool->counters().lost, 0U);
  disk.fail_reads(".spool", 0);
  spool->append({}, now + Spool::kRetryFileAfter);
  EXPECT_EQ(drain().size(), heard);
  EXPECT_EQ(spool->counters().lost, 0U);
}

TEST_F(Spooling, WhatOnlyMemoryHeldAtTheEndIsCounted) {
  disk.set_capacity(0);
  hear(1s, Outcome::kSaved);
  hear(1s, std::nullopt);
  spool->close();
  EXPECT_EQ(spool->counters().lost, 2000U);
}

TEST_F(Spooling, AFullDiskIsCountedAndSurvived) {
  disk.set_capacity(100'000);
  hear(10s, Outcome::kReleased);
  EXPECT_GT(spool->counters().disk_errors, 0U);
  disk.set_capacity(1 << 30);
  hear(10s, Outcome::kReleased);
  EXPECT_EQ(drain().size() + spool->counters().lost, heard);
}

TEST_F(Spooling, AFolderThatIsRemovedIsMadeAgain) {
  const ScratchFolder scratch;
  spool.emplace(recording::real_file_system(), scratch.path() / "spool", 1 << 30);
  std::filesystem::remove_all(scratch.path() / "spool");
  sync_at = now + 1h;
  hear(10s, Outcome::kReleased);
  EXPECT_GT(drain().size(), heard / 2);
}

TEST_F(Spooling, TwoAgentsCannotShareOne) { EXPECT_THROW(Spool(disk, "/spool", 1 << 30), Error); }

TEST_F(Spooling, ABacklogOnADiskThatIsMountedLateIsSent) {
  mount_late([this] { hear(3s, Outcome::kSaved); });
  sync_at = now + 1h;
  hear(20s, Outcome::kSaved);
  const auto kept = drain();
  EXPECT_EQ(std::distance(kept.begin(), kept.lower_bound(40'000)), 40'000);
  EXPECT_EQ(spool->counters().lost, 0U);
  EXPECT_EQ(disk.used_bytes(), 0U);
}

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
  EXPECT_LT(spool->counters().bytes, 1'000'000U);
}

TEST_F(Spooling, AFileThatItCannotHaveNamedIsLeftAlone) {
  disk.create("/spool/7.spool", recording::Readers::kGroup)->append(Bytes(100));
  hear(3s, Outcome::kSaved);
  drain();
  EXPECT_EQ(spool->counters().lost, 0U);
}

using KnownBug = Spooling;

TEST_F(KnownBug, ALateMountHidesWhatWasSpooledBeforeIt) {
  mount_late([this] { hear(3s, Outcome::kReleased); });
  spool->append({}, now + Spool::kRetryFolderAfter);
  const std::size_t sent = drain().size();
  EXPECT_GT(spool->counters().lost, 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sent, heard), "sent");
}

TEST_F(KnownBug, WhatAFullDiskRefusedIsNotWrittenOnceItHasRoom) {
  maker.add({.arrival = {heard++}, .station = 7, .frame = {14}});
  const auto runs = maker.take();
  disk.set_capacity(0);
  spool->append(runs, now);
  disk.set_capacity(1 << 30);
  hear(10s, Outcome::kReleased);
  spool->settle(range_of(runs[0]), Outcome::kReleased);
  const std::size_t sent = drain().size();
  EXPECT_EQ(sent + spool->counters().lost, heard);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sent, heard), "sent");
}

}  // namespace
}  // namespace wam::station
