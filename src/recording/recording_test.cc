#include "recording/recording.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <atomic>
#include <random>
#include <thread>

#include "base/error.h"
#include "base/scratch_folder.h"
#include "recording/layout.h"
#include "recording/memory_file_system.h"
#include "recording/pack_log.h"
#include "recording/sample_data.h"
#include "recording/whole_file.h"

namespace wam::recording {
namespace {

std::vector<Block> blocks(std::uint64_t first, std::uint64_t last, std::uint64_t source = 1) {
  std::vector<Block> made;
  for (std::uint64_t number = first; number <= last; ++number) {
    made.push_back(sample::block({source, number}));
  }
  return made;
}

std::vector<engine::Publication> publications(TickNumber first, TickNumber last) {
  std::vector<engine::Publication> made;
  for (TickNumber tick = first; tick <= last; ++tick) {
    made.push_back(sample::publication(tick));
  }
  return made;
}

struct Folder {
  explicit Folder(std::uint64_t seed = 1) : disk(seed) {}

  Recording* operator->() { return &*recording; }
  void restart() { recording.emplace(disk, "data"); }
  void lose_power() {
    recording.reset();
    disk.lose_power();
    restart();
  }
  bool holds(BlockId id, TickNumber tick) const {
    const auto block = recording->read_block(id, tick);
    return block && *block->traffic == *sample::block(id).traffic;
  }
  std::size_t files_in(const char* part) { return disk.list(Path("data") / part).size(); }

  MemoryFileSystem disk;
  std::optional<Recording> recording{std::in_place, disk, "data"};
};

TEST(Recording, SecondNodeInOneFolderIsRefused) {
  Folder folder;
  EXPECT_THROW(Recording(folder.disk, "data"), Error);
}

TEST(Recording, ADamagedOriginIsWrittenAgain) {
  Folder folder;
  const Path path = Path("data") / kOriginFile;
  replace_file(folder.disk, path, Bytes(40), Readers::kAnyone);
  folder.restart();
  EXPECT_EQ(folder->note_origin(), Origin::kEmpty);
  EXPECT_TRUE(read_file(folder.disk, path, kOriginFormat));
}

TEST(Recording, WorksOnARealDisk) {
  const ScratchFolder scratch;
  const Path& path = scratch.path();
  const std::vector<Cut> cuts = sample::chain(40);
  {
    Recording recording(real_file_system(), path / "n1/");
    EXPECT_THROW(Recording(real_file_system(), path / "n1"), Error);
    recording.append_blocks(blocks(1, 40));
    recording.append_cuts(cuts);
    EXPECT_TRUE(recording.pack_blocks(cuts).empty());
    recording.tidy_intake(40);
    recording.save_checkpoint(sample::checkpoint(cuts[9]));
  }
  const Recording recording(real_file_system(), path / "n1");
  EXPECT_EQ(recording.read_cuts(1, 99), cuts);
  EXPECT_EQ(*recording.read_block({1, 7}, 7)->traffic, *sample::block({1, 7}).traffic);
  EXPECT_EQ(recording.newest_checkpoint()->cut, cuts[9].hash());
}

// journal/bugs/deleted-folder-is-not-made-again.md
TEST(KnownBug, AFolderThatIsDeletedUnderARunningNodeIsNotMadeAgain) {
  const ScratchFolder scratch;
  const std::vector<Cut> cuts = sample::chain(4);
  Recording recording(real_file_system(), scratch.path());
  recording.append_cuts(cuts);
  std::filesystem::remove_all(scratch.path() / kCutsFolder);
  static_cast<void>(recording.audit_log());  // Upkeep notices losses so.
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(recording.append_cuts(cuts)), "cannot open");
}

TEST(Recording, AHeavyTickIsPackedInSeveralPieces) {
  engine::Traffic heavy = sample::traffic({1, 1});
  heavy.receptions.resize(kPackReceptions / 2, heavy.receptions.back());
  heavy.batches.front().count = kPackReceptions / 2;
  const SharedBytes traffic = share(encode_traffic(heavy));
  Cut cut = sample::cut_after(nullptr);
  cut.gateways.front().reach = cut.gateways.front().count = 5;
  Folder folder;
  for (const BlockId id : cut.blocks()) {
    folder->append_blocks(std::array{Block{id, traffic}});
  }
  const auto syncs = folder.disk.sync_count();
  EXPECT_TRUE(folder->pack_blocks({&cut, 1}).empty());
  EXPECT_EQ(folder.disk.sync_count() - syncs, 3U);
  folder->tidy_intake(1);
  folder->tidy_intake(2);  // Removes the spare.
  ASSERT_EQ(folder.files_in(kIntakeFolder), 0U);
  for (const BlockId id : cut.blocks()) {
    EXPECT_TRUE(*folder->read_block(id, 1).value().traffic == *traffic);
  }
}

TEST(Recording, ACheckpointOfManyMegabytesSurvivesALossOfPower) {
  Checkpoint large = sample::checkpoint(sample::cut_after(nullptr));
  large.calibrator.resize(9 << 20);
  std::ranges::generate(large.calibrator, std::minstd_rand(1));  // NOLINT(cert-msc*)
  Folder folder;
  folder->save_checkpoint(large);
  folder.lose_power();
  EXPECT_TRUE(folder->newest_checkpoint().value().calibrator == large.calibrator);
}

TEST(Recording, AnAppendCostsOneSync) {
  Folder folder;
  folder->append_blocks(blocks(1, 3));
  folder->append_cuts(sample::chain(3));
  EXPECT_EQ(folder.disk.sync_count(), 2U);
}

TEST(Recording, WritesAfterAFailedSyncSurviveAndThoseInItDoNotCount) {
  Folder folder;
  const std::vector<Cut> cuts = sample::chain(3);
  folder->append_blocks(blocks(1, 1));
  folder->append_cuts({cuts.data(), 1});
  folder.disk.fail_syncs(2);
  EXPECT_THROW(folder->append_blocks(blocks(2, 2)), Error);
  EXPECT_THROW(folder->append_cuts({&cuts[1], 1}), Error);
  EXPECT_EQ(folder->head(), cuts[0]);
  folder.restart();
  EXPECT_FALSE(folder.holds({1, 2}, 2));
  EXPECT_EQ(folder->head(), cuts[0]);

  folder->append_blocks(blocks(2, 3));
  folder->append_cuts({&cuts[1], 2});
  folder.lose_power();
  EXPECT_TRUE(folder.holds({1, 1}, 1) && folder.holds({1, 2}, 2) && folder.holds({1, 3}, 3));
  EXPECT_EQ(folder->read_cuts(1, 3), cuts);
}

// Lives like a node until the disk fails, and says how far its writes had been confirmed.
TickNumber write_until_failure(Folder& folder, const std::vector<Cut>& cuts, TickNumber saved,
                               TickNumber& checkpoint) {
  try {
    while (saved < cuts.size()) {
      folder->append_blocks(blocks(saved + 1, saved + 1));
      folder->append_cuts({&cuts[saved], 1});
      if (++saved % 8 == 0) {
        folder->pack_blocks(std::span(cuts).first(saved - 2));
        folder->tidy_intake(saved * 100);
        folder->save_checkpoint(sample::checkpoint(cuts[saved - 1]));
        checkpoint = saved;
      }
    }
  } catch (const Error&) {
    return saved;
  }
  return saved;
}

RC_GTEST_PROP(Recording, WhatWasConfirmedSurvivesCrashesAtAnyStep, (std::uint64_t seed)) {
  const std::vector<Cut> cuts = sample::chain(60);
  Folder folder(seed);
  TickNumber saved = 0;
  TickNumber checkpoint = 0;
  for (int crash = 0; crash < 5; ++crash) {
    folder.disk.fail_after(*rc::gen::resize(100, rc::gen::inRange(0, 120)));
    saved = write_until_failure(folder, cuts, saved, checkpoint);
    folder.disk.fail_after(-1);
    *rc::gen::arbitrary<bool>() ? folder.lose_power() : folder.restart();
    RC_ASSERT(folder->read_cuts(1, saved).size() == saved);
    for (TickNumber tick = 1; tick <= saved; ++tick) {
      RC_ASSERT(folder.holds({1, tick}, tick));
    }
    RC_ASSERT(folder->newest_checkpoint().value_or(Checkpoint{}).tick.number >= checkpoint);
  }
}

TEST(Recording, ConfirmedBlocksStayReadableWhileOtherThreadsWriteAndPack) {
  const std::vector<Cut> cuts = sample::chain(3000);
  Folder folder;
  std::atomic<TickNumber> saved = 0;
  std::atomic<int> misses = 0;
  {
    const std::jthread packer([&] {
      for (TickNumber packed = 0; packed < cuts.size(); std::this_thread::yield()) {
        const TickNumber from = std::exchange(packed, saved);
        misses += folder->pack_blocks(std::span(cuts).subspan(from, packed - from)).empty() ? 0 : 1;
        folder->tidy_intake(packed);
        folder->drop_caches();
      }
    });
    const std::jthread reader([&] {
      for (TickNumber tick = 0; tick < cuts.size(); tick = saved) {
        const bool held =
            folder.holds({1, tick}, tick) && folder->read_cuts(tick, tick).size() == 1;
        misses += tick == 0 || held ? 0 : 1;
      }
    });
    for (const Cut& cut : cuts) {
      folder->append_blocks(blocks(cut.tick.number, cut.tick.number));
      folder->append_cuts({&cut, 1});
      ++saved;
    }
  }
  EXPECT_EQ(misses, 0);
}

TEST(Recording, AnyFlippedBitLosesOneRecordOnly) {
  Folder sound;
  sound->append_blocks(blocks(1, 3));
  sound->append_cuts(sample::chain(3));
  sound->append_publications(publications(1, 3));
  const auto snapshot = sound.disk.snapshot();
  for (const auto& [path, bytes] : snapshot) {
    for (std::uint64_t bit = 0; bit < bytes.size() * 8; ++bit) {
      Folder folder;
      folder.disk.restore(snapshot);
      folder.disk.flip_bit(path, bit);
      folder.restart();
      std::size_t left = folder->read_cuts(1, 3).size() + folder->publications_between(1, 3).size();
      for (TickNumber tick = 1; tick <= 3; ++tick) {
        left += folder.holds({1, tick}, tick) ? 1 : 0;
      }
      ASSERT_EQ(left, 8U) << path << " bit " << bit;
    }
  }
}

TEST(Recording, ALoneNodeMendsAnyFlippedBitInItsRecentCuts) {
  Folder sound;
  sound->save_settings({.members = {{.id = 1}}});
  sound->append_cuts(sample::chain(3));
  const auto snapshot = sound.disk.snapshot();
  const FolderEntry file = sound.disk.list("data/cuts").at(0);
  for (std::uint64_t bit = 0; bit < file.size * 8; ++bit) {
    Folder folder;
    folder.disk.restore(snapshot);
    folder.disk.flip_bit("data/cuts/" + file.name, bit);
    folder.restart();
    ASSERT_EQ(folder->read_cuts(1, 3), sample::chain(3)) << bit;
  }
}

TEST(Recording, HigherEpochWinsAndVoidsLaterTicks) {
  Folder folder;
  const std::vector<Cut> old = sample::chain(kSpanTicks + 5);
  const Cut fork = sample::cut_after(&old[kSpanTicks - 4], 2);
  folder->append_cuts({&fork, 1});
  folder->append_cuts(old);
  for (int life = 0; life < 2; ++life) {
    EXPECT_EQ(folder->head(), fork);
    EXPECT_EQ(folder->read_cuts(kSpanTicks - 3, ~TickNumber{0}),
              (std::vector{old[kSpanTicks - 4], fork}));
    EXPECT_TRUE(folder->read_cuts(kSpanTicks + 1, kSpanTicks + 9).empty());
    folder.restart();
  }
}

TEST(Recording, PackingEmptiesTheIntakeAndNamesWhatIsMissing) {
  Folder folder;
  const std::vector<Cut> cuts = sample::chain(50);
  folder->append_blocks(blocks(1, 49));
  EXPECT_EQ(folder->pack_blocks(cuts), (std::vector<BlockId>{{1, 50}}));
  folder->tidy_intake(50);
  folder->tidy_intake(51);  // Removes the spare.
  EXPECT_EQ(folder.files_in(kIntakeFolder), 0U);
  EXPECT_TRUE(folder->pack_blocks(cuts, blocks(50, 50)).empty());

  folder.disk.flip_bit(kPacksFolder);
  folder->drop_caches();
  EXPECT_FALSE(folder->pack_blocks(cuts).empty());
  EXPECT_TRUE(folder->pack_blocks(cuts, blocks(1, 50)).empty());
  folder.lose_power();
  for (TickNumber tick = 1; tick <= 50; ++tick) {
    EXPECT_TRUE(folder.holds({1, tick}, tick));
  }
}

TEST(Recording, OnARealDiskLaterBlocksOverwriteAPackedFileAndLeaveNothingOfIt) {
  const ScratchFolder scratch;
  const auto intake = [&] { return real_file_system().list(scratch.path() / kIntakeFolder); };
  std::optional<Recording> recording(std::in_place, real_file_system(), scratch.path());
  recording->append_blocks(blocks(1, 40));
  const std::uint64_t size = intake().at(0).size;
  recording->pack_blocks(sample::chain(40));
  recording->tidy_intake(40);
  recording->append_blocks(blocks(41, 42));
  ASSERT_EQ(intake().size(), 1U);
  EXPECT_EQ(intake().front().size, size);
  recording.emplace(real_file_system(), scratch.path());
  EXPECT_LT(intake().at(0).size, size / 10);
  for (TickNumber tick = 1; tick <= 42; ++tick) {
    EXPECT_EQ(*recording->read_block({1, tick}, tick).value().traffic,
              *sample::block({1, tick}).traffic);
  }
}

TEST(Recording, UncutBlockIsKeptUntilItsRetentionEnds) {
  Folder folder;
  folder->append_blocks(blocks(1, 1, 9));
  folder->tidy_intake(1);
  folder->tidy_intake(kSpanTicks + 1);
  folder->delete_below({kSpanTicks, 0});
  folder.restart();
  EXPECT_TRUE(folder.holds({9, 1}, 5 * kSpanTicks));
  folder->delete_below({2 * kSpanTicks, 0});
  EXPECT_FALSE(folder.holds({9, 1}, 5 * kSpanTicks));
}

TEST(Recording, BlockNamedAgainInTheNextSpanOutlivesItsFirstSpan) {
  Folder folder;
  Cut cut = sample::cut_after(nullptr);
  folder->append_blocks(blocks(1, 1));
  folder->pack_blocks({&cut, 1});
  folder->tidy_intake(1);
  cut.tick = sample::tick(kSpanTicks + 1);
  EXPECT_TRUE(folder->pack_blocks({&cut, 1}).empty());
  folder->delete_below({kSpanTicks, 0});
  folder.restart();
  EXPECT_TRUE(folder.holds({1, 1}, kSpanTicks + 1));
}

TEST(Recording, FullDiskRefusesBlocksAndStillTakesCutsAndCheckpoints) {
  Folder folder;
  folder.disk.set_capacity(100'000);
  const auto fill = [&] {
    for (std::uint64_t number = 1;; ++number) {
      folder->append_blocks(blocks(number, number));
    }
  };
  EXPECT_THROW(fill(), Error);
  const std::vector<Cut> cuts = sample::chain(20);
  folder->append_cuts(cuts);
  folder->save_checkpoint(sample::checkpoint(cuts.back()));
  EXPECT_EQ(folder->disk_use().free_bytes, 0U);
  EXPECT_EQ(folder->disk_use().used_bytes, folder.disk.used_bytes());
  folder.disk.set_capacity(200'000);
  EXPECT_NO_THROW(folder->append_blocks(blocks(1, 1, 2)));
}

TEST(Recording, ReportsLeaveHalfOfTheReserveToCuts) {
  Folder folder;
  folder.disk.set_capacity(800'000);
  const auto fill = [&] {
    for (TickNumber tick = 1;; ++tick) {
      folder->append_publications(std::vector{engine::Publication{.tick = sample::tick(tick)}});
    }
  };
  EXPECT_THROW(fill(), Error);
  EXPECT_EQ(folder->disk_use().free_bytes, 0U);
  EXPECT_NO_THROW(folder->append_cuts(sample::chain(20)));
}

TEST(Recording, KeepsTheNewestTwoCheckpointsAndTheFirstOfEachSpan) {
  Folder folder;
  Cut cut = sample::cut_after(nullptr);
  for (TickNumber tick = 640; tick <= 12'800; tick += 640) {
    cut.tick = sample::tick(tick);
    folder->save_checkpoint(sample::checkpoint(cut));
  }
  std::vector<TickNumber> kept;
  for (const FolderEntry& entry : folder.disk.list(Path("data") / kCheckpointsFolder)) {
    kept.push_back(FileName::parse(entry.name)->tick);
  }
  EXPECT_EQ(kept, (std::vector<TickNumber>{640, 4480, 8320, 12'160, 12'800}));
  folder.disk.flip_bit("12800");
  EXPECT_EQ(folder->newest_checkpoint()->tick.number, 12'160U);
}

TEST(Recording, PublicationsAreFoundBySeqAndEndAtAGap) {
  Folder folder;
  folder->append_publications(publications(kSpanTicks + 10, 3 * kSpanTicks));
  folder->append_publications(publications(1, kSpanTicks + 5));
  folder.restart();
  EXPECT_EQ(folder->read_publications(1, 3), publications(2, 4));
  EXPECT_EQ(folder->read_publications(kSpanTicks - 2, 99),
            publications(kSpanTicks - 2, kSpanTicks + 5));
  EXPECT_EQ(folder->read_publications(9001, 2), publications(9002, 9003));
  EXPECT_TRUE(folder->read_publications(kSpanTicks + 7, 9).empty());
  EXPECT_TRUE(folder->read_publications(99'999, 9).empty());
}

TEST(Recording, RecordOfALaterFormatVersionIsAnErrorAndNotDamage) {
  Folder folder;
  folder.disk.create(Path("data") / kCutsFolder / FileName{0, 1, 1}.text())
      ->append(wrap(kCutFormat.at(kCutFormat.version + 1), {}));
  EXPECT_THROW(folder.restart(), Error);
}

}  // namespace
}  // namespace wam::recording
