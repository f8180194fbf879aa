#include "recording/history/history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <random>
#include <ranges>
#include <set>

#include "base/error.h"
#include "engine/publishing/ledger.h"
#include "recording/history/archive.h"
#include "recording/history/delivery_sorter.h"
#include "recording/history/stored_check.h"
#include "recording/history/test_folders.h"
#include "recording/history/time_text.h"

namespace wam::recording {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST_F(Folders, HolesInOneAreFilledFromAnother) {
  store("n1", std::span(cuts).first(60));
  store("n3", std::span(cuts).last(50));
  EXPECT_EQ(exported(open()), receptions_of(1, 100));
  EXPECT_EQ(exported(open(), {at(20), at(70)}), receptions_of(20, 69));
  EXPECT_THAT(notes, HasSubstr("n2: holds no recording"));
}

TEST_F(Folders, ALaterOneIsReadOnlyForBlocksThatTheEarlierLack) {
  const auto store_without = [&](const Path& folder, TickNumber first, TickNumber last) {
    std::vector<Block> blocks;
    for (const Cut& cut : cuts) {
      if (cut.tick.number < first || cut.tick.number > last) {
        blocks.push_back(sample::block({1, cut.tick.number}));
      }
    }
    Recording recording(disk, folder);
    recording.append_cuts(cuts);
    recording.pack_blocks(cuts, blocks);
  };
  store_without("n1", 1, 10);
  store_without("n2", 50, 100);
  store_without("n3", 0, 0);
  disk.fail_reads("n3/blocks");
  EXPECT_EQ(exported(open()), receptions_of(1, 100));
  EXPECT_EQ(notes, "");
}

TEST_F(Folders, BlocksThatBeginAfreshCanBeDecodedBeforeThoseFoundEarlier) {
  store("n1", std::span(cuts).first(50));
  store("n2", std::span(cuts).last(60));
  History history = open();
  std::vector<std::vector<FoundBlock>> strands;
  for (const Cut& cut : cuts) {
    FoundBlocks found = history.find_blocks(cut);
    strands.resize(strands.size() + (found.begin_afresh ? 1 : 0));
    ASSERT_FALSE(strands.empty());
    std::ranges::move(found.blocks, std::back_inserter(strands.back()));
  }
  EXPECT_GT(strands.size(), cuts.size() / kPackTicks);
  std::ranges::reverse(strands);
  for (FoundBlock& block : std::views::join(strands)) {
    EXPECT_EQ(block.decode(), sample::traffic(block.id));
  }
}

TEST_F(Folders, AnyFlippedBitInOneChangesNothing) {
  store("n1", cuts);
  store("n2", cuts);
  const auto sound = disk.snapshot();
  for (int trial = 0; trial < 300; ++trial) {
    disk.restore(sound);
    disk.flip_bit("n1");
    ASSERT_EQ(exported(open()), receptions_of(1, 100));
  }
}

TEST_F(Folders, AFlippedBitInTheOnlyCopyIsAnErrorOrHarmless) {
  store("n1", std::span(cuts).first(20));
  const auto sound = disk.snapshot();
  int errors = 0;
  for (int trial = 0; trial < 1000; ++trial) {
    disk.restore(sound);
    disk.flip_bit("n1");
    try {
      ASSERT_EQ(exported(open()), receptions_of(1, 20));
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), HasSubstr("missing or damaged in every folder"));
      ++errors;
    }
  }
  EXPECT_GT(errors, 500);
}

TEST_F(Folders, AHoleInAllIsNamedAndTimesBesideItStillRead) {
  store("n1", std::span(cuts).first(40));
  store("n2", std::span(cuts).last(50));
  EXPECT_THAT([&] { exported(open()); }, ThrowsMessage<Error>(HasSubstr("ticks 41 to 50")));
  EXPECT_THROW(exported(open(), {std::nullopt, at(45)}), Error);
  EXPECT_EQ(exported(open(), {at(60)}), receptions_of(60, 100));
}

TEST_F(Folders, DeadForksAreLeftOutWhateverTheirEpoch) {
  std::vector<Cut> dead{sample::cut_after(&cuts[29], 2)};
  dead.front().gateways.front().source = 666;
  store("n1", cuts);
  Recording(disk, "n2").append_cuts(dead);
  std::vector<Cut> last_epoch{sample::cut_after(&cuts[89], 3)};
  while (last_epoch.size() < 20) {
    last_epoch.push_back(sample::cut_after(&last_epoch.back(), 3));
  }
  store("n3", last_epoch);
  EXPECT_EQ(open().cut(31), cuts[30]);
  EXPECT_EQ(open().cut(91), last_epoch.front());
  EXPECT_EQ(exported(open()), receptions_of(1, 110));
}

TEST_F(Folders, BlocksThatARunningNodePacksMeanwhileAreFound) {
  store("n1", cuts);
  History history = open();
  Recording node(disk, "n1");
  node.pack_blocks(cuts);
  node.tidy_intake(100);
  EXPECT_EQ(history.traffic({1, 100}, cuts.back()), sample::traffic({1, 100}));
}

TEST_F(Folders, OfTwoClustersAreRefused) {
  store("n1", cuts);
  Recording(disk, "n1").save_settings({.cluster = 1});
  Recording(disk, "n2").save_settings({.cluster = 2});
  EXPECT_THAT([&] { open(); }, ThrowsMessage<Error>(HasSubstr("different clusters")));
}

TEST_F(Folders, SkipsAreFoundInCutsAfterTheRange) {
  cuts.back().skips = {{7, 3}, {50, kPublisherStage}};
  store("n1", cuts);
  EXPECT_EQ(open().skips_in({1, 10}), (std::vector<Skip>{{7, 3}}));
  History history = open();
  archive(history, {std::nullopt, at(11)}, disk, "archive", [](const engine::Tick&) {});
  EXPECT_EQ(open({"archive"}).skips_in({1, 10}), (std::vector<Skip>{{7, 3}}));
}

TEST_F(Folders, ReplayStartsAtTheNearestCheckpoint) {
  store("n1", std::span(cuts).last(60));
  store_checkpoint("n2", cuts[49]);
  EXPECT_EQ(replayed(open(), {at(60), at(80)}), (std::array<TickNumber, 3>{60, 79, 20}));
  EXPECT_THAT([&] { replayed(open()); }, ThrowsMessage<Error>(HasSubstr("ticks 1 to 40")));
}

TEST_F(Folders, ReplayCountsTheReceptionsOfItsRangeApartFromThoseThatLeadUpToIt) {
  store("n1", cuts);
  store_checkpoint("n1", cuts[49]);
  History history = open();
  const auto counted = replay(history, {at(60), at(80)}, 2, [](const auto&, const auto&) {});
  EXPECT_EQ(counted.in_range, receptions_of(60, 79).size());
  EXPECT_EQ(counted.leading_up, receptions_of(51, 59).size());
}

TEST_F(Folders, StoredReportsWithNoCheckpointBeforeThemHaveTheNetworkOfTheirTime) {
  constexpr TickNumber kFirstEdit = 2 * kSpanTicks + 100;
  constexpr TickNumber kSecondEdit = 5 * kSpanTicks;
  cuts = sample::chain(1);
  Settings settings;
  while (cuts.size() < kSecondEdit + 10) {
    Cut& cut = cuts.emplace_back(sample::cut_after(&cuts.back()));
    if (cut.tick.number == kFirstEdit || cut.tick.number == kSecondEdit) {
      settings.since = cut.position();
      ++settings.network.revision;
      settings.log.changes.push_back({.time = cut.tick.time - 3s});
      cut.settings = settings;
    }
  }
  store("n1", cuts);
  Recording(disk, "n1").save_settings(settings);
  const auto edits_by = [&](TickNumber tick) {
    History history = open({"n1"});
    std::uint32_t revision = 0;
    read_published(history, {at(tick), at(tick + 1)},
                   [&](const auto& then, const auto&) { revision = then->network.revision; });
    return revision - Network{}.revision;
  };
  for (const TickNumber tick : {TickNumber{1}, TickNumber{2}, kFirstEdit - 1}) {
    EXPECT_EQ(edits_by(tick), 0) << tick;
  }
  for (const TickNumber tick : {kFirstEdit, kFirstEdit + 1, kSecondEdit - 1}) {
    EXPECT_EQ(edits_by(tick), 1) << tick;
  }
  EXPECT_EQ(edits_by(kSecondEdit + 1), 2);
  EXPECT_EQ(notes, "");

  Recording(disk, "n1").delete_below({3 * kSpanTicks, 3 * kSpanTicks});
  EXPECT_EQ(edits_by(kSecondEdit - 1), 1);
  disk.remove("n1/kept-settings");
  EXPECT_EQ(edits_by(kSecondEdit - 1), 2);
  EXPECT_THAT(notes, HasSubstr("so those of tick 20480 stand in"));
}

TEST_F(Folders, WhatRetentionLeavesReplaysAndWhatItTookIsNamed) {
  cuts = sample::chain(kSpanTicks + 50);
  store("n1", cuts);
  store("n2", std::span(cuts).first(100));
  store_checkpoint("n1", cuts[kSpanTicks + 9]);
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  EXPECT_EQ(replayed(open()), (std::array<TickNumber, 3>{kSpanTicks + 11, kSpanTicks + 50, 40}));
  EXPECT_THAT([&] { exported(open({"n1"}), {at(500)}); },
              ThrowsMessage<Error>(HasSubstr("has expired")));
  History history = open({"n1"});
  EXPECT_TRUE(archive(history, {}, disk, "archive", {}).empty());  // No hour has ended.
}

TEST_F(Folders, ExportHasWhatAnOldFolderKeptOfExpiredTicks) {
  cuts = sample::chain(kSpanTicks + 50);
  store("n1", cuts);
  store("n2", std::span(cuts).first(100));
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  std::vector<Reception> all = receptions_of(1, 100);
  std::ranges::copy(receptions_of(kSpanTicks, kSpanTicks + 50), std::back_inserter(all));
  EXPECT_EQ(exported(open()), all);
  EXPECT_THAT(notes, HasSubstr("still had 100 blocks"));
}

TEST_F(Folders, TheOldestSpanIsReadThoughItExpiresMeanwhile) {
  cuts = sample::chain(kSpanTicks + 50);
  store("n1", cuts);
  History history = open({"n1"});
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  std::vector<Reception> all;
  read_receptions(history, {}, appending_to(all), [](const engine::Tick&) {});
  EXPECT_EQ(all, receptions_of(1, cuts.size()));
  EXPECT_EQ(history.available_publications(1, cuts.size()).size(), cuts.size());
  EXPECT_THAT([&] { history.fail_missing("it", 5); },
              ThrowsMessage<Error>(HasSubstr("expired since")));
}

TEST_F(Folders, OfAHistoryThatWasReplacedAreRefused) {
  std::vector<Cut> restored(cuts.begin(), cuts.begin() + 50);
  while (restored.size() < 120) {
    Cut cut = sample::cut_after(&restored.back(), 2);
    cut.tick.time = cut.tick.time + 1h;
    restored.push_back(cut);
  }
  store("n1", cuts);
  for (const std::size_t length : {70, 120}) {
    store("n2", std::span(restored).first(length), 50);
    EXPECT_THAT([&] { open(); }, ThrowsMessage<Error>(HasSubstr("n1 holds reports")));
  }
}

TEST_F(Folders, ReplayThatDiffersFromTheStoredReportsIsNoticed) {
  store("n1", cuts, 90);
  const History history = open();
  StoredCheck check(history);
  for (TickNumber tick = 1; tick <= 100; ++tick) {
    engine::Publication computed = sample::publication(tick);
    if (tick == 40) {
      EXPECT_FALSE(check.difference());
      ++computed.reports.back().lat_e6;
    }
    check.check(computed);
  }
  EXPECT_THAT(check.difference(), testing::Optional(HasSubstr("1 of 90 ticks, first in tick 40")));
}

TEST_F(Folders, AnotherEngineVersionIsNamedAndItsReportsStayReadable) {
  cuts.back().engine_version = 999;
  store("n1", cuts);
  EXPECT_THAT([&] { replayed(open()); }, ThrowsMessage<Error>(HasSubstr("engine version 999")));
  History history = open();
  TickNumber tick = 0;
  read_published(history, {}, [&](const auto&, const engine::Publication& publication) {
    EXPECT_EQ(publication, sample::publication(++tick));
  });
  EXPECT_EQ(tick, 100U);
}

TEST_F(Folders, AfterAnUpgradeReplayWarmsUpAndTakesOverTheLedger) {
  constexpr std::uint32_t kNew = engine::kEngineVersion + 1;
  for (TickNumber tick = 30; tick <= 100; ++tick) {
    Cut& cut = cuts[tick - 1] = sample::cut_after(&cuts[tick - 2]);
    cut.engine_version = tick < 50 ? engine::kEngineVersion : kNew;
    if (tick <= 55) {
      cut.upgrade = {engine::kEngineVersion, kNew, 30,
                     tick < 50 ? std::nullopt : std::optional(50)};
    }
    if (tick == 30) {
      cut.settings.emplace();
    } else if (tick == 55) {
      cut.upgrade->ledger = pack(engine::kLedgerFormat, engine::Ledger(1234));
    }
  }
  store("n1", cuts);
  store_checkpoint("n1", cuts[39]);
  EXPECT_EQ(replayed(open(), {std::nullopt, at(50)}), (std::array<TickNumber, 3>{1, 49, 49}));
  History history = open();
  std::vector<std::uint64_t> seqs;
  replay(
      history, {at(52), at(54)}, 1,
      [&](const auto&, const auto& publication) { seqs.push_back(publication.first_seq); }, kNew);
  EXPECT_EQ(seqs, (std::vector<std::uint64_t>{1234, 1234}));

  // An archive of those ticks begins with the warm-up, and has no checkpoint of the new engine.
  disk.remove("n1/checkpoints/" + FileName{40}.text());
  History folders = open();
  ASSERT_EQ(archive(folders, {at(52), at(60)}, disk, "archive", [](const engine::Tick&) {}).first,
            30U);
  History copy = open({"archive"});
  for (const auto& [times, ticks] :
       {std::pair(TimeRange{at(52), at(54)}, 2U), std::pair(TimeRange{}, 10U)}) {
    seqs.clear();
    replay(
        copy, times, 1,
        [&](const auto&, const auto& publication) { seqs.push_back(publication.first_seq); }, kNew);
    EXPECT_EQ(seqs, std::vector<std::uint64_t>(ticks, 1234));
  }
}

TEST_F(Folders, ArchiveGrowsAcrossInterruptionsAndStandsAlone) {
  cuts = sample::chain(700);
  store("n1", cuts);
  store_checkpoint("n1", cuts[19]);
  const auto add = [&](const TimeRange& times, const Path& folder = "archive") {
    History history = open();
    return archive(history, times, disk, folder, [](const engine::Tick&) {});
  };
  EXPECT_TRUE(add({}).empty());  // No hour has ended.
  std::set<TickNumber> resumed_at;
  for (int writes = 0; writes < 60; ++writes) {
    const Path folder = "cut-short-" + std::to_string(writes);
    disk.fail_after(writes);
    try {
      add({at(30), at(600)}, folder);
    } catch (const Error&) {
      disk.fail_after(-1);
      resumed_at.insert(add({at(30), at(600)}, folder).first);
    }
    disk.fail_after(-1);
    ASSERT_EQ(exported(open({folder})), receptions_of(20, 599)) << writes;
  }
  ASSERT_TRUE(resumed_at.contains(256));
  add({at(30), at(300)});
  EXPECT_EQ(add({at(30), at(600)}).first, 300U);
  EXPECT_EQ(add({std::nullopt, at(650)}).first, 600U);
  disk.lose_power();
  EXPECT_EQ(exported(open({"archive"})), receptions_of(20, 649));
  EXPECT_EQ(replayed(open({"archive"})), (std::array<TickNumber, 3>{21, 649, 629}));

  History history = open();
  EXPECT_THAT([&] { archive(history, {}, disk, "n1", {}); },
              ThrowsMessage<Error>(HasSubstr("neither empty nor an archive")));
}

TEST_F(Folders, ArchiveCopiesWholePacksAsTheyAreAndJoinsThoseThatNodesShare) {
  for (const int node : {0, 1}) {
    Recording recording(disk, "n" + std::to_string(node + 1));
    recording.append_cuts(cuts);
    std::vector<Block> blocks;
    for (const Cut& cut : cuts) {
      if (const TickNumber tick = cut.tick.number; tick >= 32 || tick % 2 == node % 2U) {
        blocks.push_back(sample::block({1, tick}));
      }
    }
    // No archive would end a pack at tick 40 by itself.
    recording.pack_blocks(std::span(cuts).first(40), blocks);
    recording.pack_blocks(std::span(cuts).subspan(40), blocks);
  }
  History history = open();
  archive(history, {std::nullopt, at(90)}, disk, "archive", [](const engine::Tick&) {});
  std::vector<std::pair<std::uint64_t, std::uint64_t>> packs;
  static_cast<void>(open({"archive"}).pack(1, [&](std::span<const BlockId> ids) {
    packs.emplace_back(ids.front().number, ids.size());
    return false;
  }));
  using testing::Pair;
  EXPECT_THAT(packs,
              testing::UnorderedElementsAre(Pair(1, 31), Pair(32, 9), Pair(41, 23), Pair(64, 26)));
  EXPECT_EQ(exported(open({"archive"})), receptions_of(1, 89));
}

RC_GTEST_PROP(RepeatFilter, PassesEachNumberOfEachStreamOnce, ()) {
  RepeatFilter filter;
  std::set<std::pair<std::uint64_t, std::uint64_t>> seen;
  std::vector<Reception> expected;
  std::vector<Reception> passed;
  for (int i = 0; i < 30; ++i) {
    const auto draw = [](int below) {
      return *rc::gen::resize(100, rc::gen::inRange<std::uint32_t>(0, below));
    };
    const engine::Batch batch{1, draw(2), draw(60), draw(12)};
    engine::Traffic traffic{{batch}};
    for (std::uint64_t number = batch.first_number; number < batch.first_number + batch.count;
         ++number) {
      traffic.receptions.push_back({{static_cast<std::int64_t>(number)}, {i}});
      if (seen.emplace(batch.stream, number).second) {
        expected.push_back(traffic.receptions.back());
      }
    }
    filter.filter(traffic, appending_to(passed));
  }
  RC_ASSERT(static_cast<bool>(passed == expected));
}

RC_GTEST_PROP(DeliverySorter, SortsAsAStableSortWould, (const std::vector<std::uint8_t>& times)) {
  MemoryFileSystem disk;
  DeliverySorter sorter(disk, "scratch", 7);
  std::vector<Reception> expected;
  for (const std::uint8_t time : times) {
    expected.push_back({{std::ssize(expected)}, {time % 16}, time % 3U});
    sorter.add({&expected.back(), 1});
  }
  std::vector<Reception> sorted;
  sorter.finish(appending_to(sorted));
  std::ranges::stable_sort(expected, {}, &Reception::delivered);
  RC_ASSERT(static_cast<bool>(sorted == expected));
  RC_ASSERT(disk.snapshot().empty());
}

TEST(DeliverySorter, KeepsEveryFieldThroughRunsOfSeveralPieces) {
  MemoryFileSystem disk;
  DeliverySorter sorter(disk, "scratch", 20'000);
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<Reception> expected(50'000);
  for (Reception& each : expected) {
    each.arrival.ns = static_cast<std::int64_t>(random());
    each.delivered.ns = static_cast<std::int64_t>(random() % 4 << 62);
    each.station = static_cast<StationId>(random());
    each.signal_centi_dbfs = static_cast<std::int16_t>(random());
    each.frame.size = std::array<std::uint8_t, 3>{2, 7, 14}[random() % 3];
    each.frame.bytes[each.frame.size - 1] = static_cast<std::uint8_t>(random());
    each.from_beacon = random() % 2 == 0;
    sorter.add({&each, 1});
  }
  std::vector<Reception> sorted;
  sorter.finish(appending_to(sorted));
  std::ranges::stable_sort(expected, {}, &Reception::delivered);
  EXPECT_TRUE(sorted == expected);
}

TEST(TimeText, ReadsUtcAndNanosecondsAndNothingElse) {
  EXPECT_EQ(time_text(sample::tick(1).time), "2027-01-15T08:00:00.025Z");
  EXPECT_EQ(parse_time("2027-01-15T08:00:00.025Z"), sample::tick(1).time);
  EXPECT_EQ(parse_time("2027-01-15T08:00Z"), sample::kStart);
  EXPECT_EQ(parse_time("1800000000000000000"), sample::kStart);
  for (const char* bad : {"", "Z", "1800000000", "-5", "2027-02-30T08:00Z", "2027-01-15T24:00Z",
                          "2027-01-15T08:00:00", "2027-01-15T08:00:00.Z", "9999-01-15T08:00Z",
                          "2027-01-15T08:00:00.0000000001Z"}) {
    EXPECT_FALSE(parse_time(bad)) << bad;
  }
}

}  // namespace
}  // namespace wam::recording
