#include "recording/history/archive.h"

#include "base/error.h"
#include "recording/history/restore.h"
#include "recording/history/test_folders.h"
#include "recording/past_settings.h"
#include "recording/usual_tick.h"
#include "recording/whole_file.h"

namespace wam::recording {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class Archives : public Folders {
 protected:
  TickRange add(const TimeRange& times, const Path& folder = "archive") {
    History history = open();
    return archive(history, times, disk, folder, [](const engine::Tick&) {});
  }

  // The first and last tick of the stored reports. Throws at a hole.
  std::array<TickNumber, 2> published(const std::vector<Path>& folders = {"archive"}) {
    History history = open(folders);
    std::vector<TickNumber> ticks;
    read_published(history, {}, [&](const auto&, const engine::Publication& publication) {
      ticks.push_back(publication.tick.number);
    });
    return {ticks.front(), ticks.back()};
  }

  void damage(const Path& name) {
    replace_file(disk, "archive" / name, Bytes{1, 2}, Readers::kGroup);
  }

  void store_with_checkpoints(std::initializer_list<TickNumber> ticks) {
    store("n1", cuts);
    for (const TickNumber tick : ticks) {
      store_checkpoint(fmt::format("n{}", 1 + tick / 30 % 3), cuts[tick - 1]);
    }
  }
};

TEST_F(Archives, AnEarlierOrWiderRangeIsAdded) {
  store_with_checkpoints({20, 40, 70});
  add({at(75), at(80)});
  EXPECT_EQ(add({at(45), at(50)}).first, 40U);
  EXPECT_EQ(exported(open({"archive"})), receptions_of(40, 79));
  add({at(25), at(90)});
  EXPECT_EQ(replayed(open({"archive"})), (std::array<TickNumber, 3>{21, 89, 69}));
  add({std::nullopt, at(10)});
  disk.lose_power();
  EXPECT_EQ(exported(open({"archive"})), receptions_of(1, 89));
  EXPECT_EQ(published(), (std::array<TickNumber, 2>{1, 89}));
}

TEST_F(Archives, OneThatIsInterruptedAtAnyMomentIsWholeAndCanBeFinished) {
  store_with_checkpoints({20, 70});
  add({at(75), at(80)});
  const auto before = disk.snapshot();
  for (int operations = 0;; ++operations) {
    disk.restore(before);
    disk.fail_after(operations);
    bool finished = true;
    try {
      add({at(25), at(95)});
    } catch (const Error&) {
      finished = false;
    }
    disk.fail_after(-1);
    disk.lose_power();
    EXPECT_GE(published()[1], 79U);
    EXPECT_NO_THROW(replayed(open({"archive"})));
    add({at(25), at(95)});
    ASSERT_EQ(exported(open({"archive"})), receptions_of(20, 94)) << operations;
    ASSERT_EQ(published(), (std::array<TickNumber, 2>{20, 94})) << operations;
    if (finished) {
      break;
    }
  }
}

TEST_F(Archives, OneThatKeepsASetTimeLevelsOffAndIsWholeAtEveryMoment) {
  constexpr TickNumber kKept = kSpanTicks + 20;
  cuts = sample::chain(kSpanTicks + 100);
  store_with_checkpoints({20, kKept, kSpanTicks + 60});
  add({std::nullopt, at(kSpanTicks + 80)});
  expire_archive(disk, "archive", 1h);
  EXPECT_EQ(published()[0], 1U);
  EXPECT_THROW(expire_archive(disk, "n1", 1s), Error);
  const auto before = disk.snapshot();
  bool finished = false;
  for (int operations = 0; !finished && !HasFailure(); ++operations) {
    disk.restore(before);
    disk.fail_after(operations);
    try {
      expire_archive(disk, "archive", 1s);
      finished = true;
    } catch (const Error&) {
    }
    disk.fail_after(-1);
    disk.lose_power();
    EXPECT_LE(published()[0], kKept);
    expire_archive(disk, "archive", 1s);
    add({std::nullopt, at(kSpanTicks + 90)});
    EXPECT_EQ(exported(open({"archive"})), receptions_of(kSpanTicks, kSpanTicks + 89));
    EXPECT_EQ(CutStore(disk, "archive").files().spans().size(), 1U);
    EXPECT_EQ(ReportLog(disk, "archive").files().spans().size(), 1U);
    EXPECT_EQ(BlockStore(disk, "archive").packs().files().spans().size(), 1U);
  }
  EXPECT_EQ(replayed(open({"archive"}))[0], kKept + 1);
  EXPECT_EQ(restoring_cut(open({"archive"}), {}, 1, at(9000)).floors, (Floors{kKept, kKept}));
}

TEST_F(Archives, LongTicksAreKeptNoLongerThanShortOnes) {
  Settings settings{.since = {1, 1}};
  settings.network.stations.resize(kMostStationsForShortTicks + 1);
  cuts.clear();
  while (cuts.size() < 100) {
    Cut cut = sample::cut_after(cuts.empty() ? nullptr : &cuts.back());
    cut.tick.time = at(2 * cut.tick.number);
    cuts.push_back(cut);
  }
  store("n1", cuts, 0);
  store_checkpoint("n1", cuts[19], settings);
  History history = open({"n1"});
  EXPECT_EQ(first_tick_within(history, 2s, cuts.back().tick), 60U);
}

// Three spans, of which a short time to keep leaves only the last.
class KeptArchives : public Archives {
 protected:
  static constexpr TickNumber kLast = 2 * kSpanTicks;

  KeptArchives() {
    cuts = sample::chain(kLast + 200);
    store_with_checkpoints({20, kSpanTicks + 20, kLast + 20});
  }

  TickRange add_and_keep(const TimeRange& times, Duration keep) {
    History history = open();
    steps = 0;
    return archive(
        history, times, disk, "archive", [&](const engine::Tick&) { ++steps; }, keep);
  }

  void expect_only_the_last_span_up_to(TickNumber last) {
    EXPECT_EQ(CutStore(disk, "archive").files().spans().size(), 1U);
    EXPECT_EQ(replayed(open({"archive"})), (std::array{kLast + 21, last, last - kLast - 20}));
    EXPECT_NO_THROW(static_cast<void>(restoring_cut(open({"archive"}), {}, 1, at(9000))));
  }

  int steps = 0;
};

TEST_F(KeptArchives, ATimerWithAStartAddsOnlyWhatIsNewThoughThatStartExpires) {
  add_and_keep({at(30), at(kLast + 100)}, 1s);
  EXPECT_EQ(steps, 1);
  add_and_keep({at(30), at(kLast + 110)}, 1s);
  EXPECT_EQ(steps, 1);
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  EXPECT_EQ(add_and_keep({at(30), at(kLast + 120)}, 1s).first, kLast + 110);
  EXPECT_EQ(add_and_keep({at(30), at(kLast + 130)}, 1h).first, kLast + 120);
  EXPECT_THROW(add({at(30), at(kLast + 140)}), Error);
  expect_only_the_last_span_up_to(kLast + 139);
}

TEST_F(KeptArchives, AShorterTimeFreesADiskThatHasNoByteLeft) {
  add_and_keep({std::nullopt, at(kLast + 100)}, 1h);
  disk.set_capacity(disk.used_bytes() + 2000);
  EXPECT_THROW(add_and_keep({std::nullopt, at(kLast + 190)}, 1h), Error);
  disk.set_capacity(disk.used_bytes());
  add_and_keep({std::nullopt, at(kLast + 190)}, 1s);
  expect_only_the_last_span_up_to(kLast + 189);
}

TEST_F(KeptArchives, SoItDoesWithADamagedLabelOrNote) {
  add_and_keep({std::nullopt, at(kLast + 100)}, 1h);
  damage(kArchiveFile);
  damage(kArchivedReportsFile);
  disk.set_capacity(disk.used_bytes());
  add_and_keep({std::nullopt, at(kLast + 190)}, 1s);
  expect_only_the_last_span_up_to(kLast + 189);
}

TEST_F(KeptArchives, NoRoomIsMadeForAWrongRangeOrASourceThatCannotBeRead) {
  add_and_keep({std::nullopt, at(kLast + 100)}, 1h);
  disk.set_capacity(disk.used_bytes());
  EXPECT_THROW(add_and_keep({at(50), at(40)}, 1s), Error);
  disk.fail_reads("n1/blocks");
  EXPECT_THROW(add_and_keep({std::nullopt, at(kLast + 190)}, 1s), Error);
  EXPECT_EQ(exported(open({"archive"})), receptions_of(1, kLast + 99));
}

TEST_F(Archives, ARangeThatCannotBeGivenIsAnError) {
  cuts = sample::chain(kSpanTicks + 50);
  store_with_checkpoints({20});
  store_checkpoint("n1", cuts[kSpanTicks + 9]);
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  add({at(kSpanTicks + 20), at(kSpanTicks + 30)});
  EXPECT_THAT(
      [&] {
        add({at(30), at(kSpanTicks + 30)});
      },
      ThrowsMessage<Error>(HasSubstr("expired")));
  EXPECT_THROW(add({at(9000), at(9100)}), Error);
  EXPECT_THROW(add({at(kSpanTicks + 20), std::nullopt}), Error);
}

class MissedRetention : public Archives {
 protected:
  static constexpr TickNumber kResumes = kSpanTicks + 10;

  MissedRetention() {
    cuts = sample::chain(kSpanTicks + 50);
    store_with_checkpoints({20});
    store_checkpoint("n1", cuts[kResumes - 1]);
    Recording(disk, "n1").save_settings({.lineage = {{.id = 1, .first_tick = 1}}});
    add({at(30), at(40)});
  }

  void expect_both_stretches_up_to(TickNumber last) {
    std::vector<Reception> all = receptions_of(20, 39);
    std::ranges::copy(receptions_of(kResumes, last), std::back_inserter(all));
    EXPECT_EQ(exported(open({"archive"})), all);
    EXPECT_EQ(published(), (std::array<TickNumber, 2>{20, last}));
  }
};

TEST_F(MissedRetention, TheArchiveGoesOnAndNamesItsHole) {
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  EXPECT_EQ(add({std::nullopt, at(kSpanTicks + 30)}).first, kResumes);
  EXPECT_THAT(notes, HasSubstr("has a hole after"));
  EXPECT_EQ(add({at(30), at(kSpanTicks + 40)}).first, kSpanTicks + 30);
  expect_both_stretches_up_to(kSpanTicks + 39);
  EXPECT_THAT(notes, HasSubstr(fmt::format("ticks 40 to {} have expired", kResumes - 1)));
  EXPECT_EQ(replayed(open({"archive"})), (std::array<TickNumber, 3>{21, kSpanTicks + 39, 48}));
  const Floors floors{kResumes, kSpanTicks};
  EXPECT_EQ(restoring_cut(open({"archive"}), {}, 1, at(kSpanTicks + 60)).floors, floors);
  EXPECT_EQ(Recording(disk, "archive").floors(), floors);
}

TEST_F(MissedRetention, TheHoleExpiresWithTheStretchBeforeIt) {
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  add({std::nullopt, at(kSpanTicks + 30)});
  expire_archive(disk, "archive", 1h);
  expect_both_stretches_up_to(kSpanTicks + 29);
  expire_archive(disk, "archive", 10s);
  EXPECT_EQ(open({"archive"}).kept().size(), 1U);
  EXPECT_EQ(replayed(open({"archive"}))[0], kResumes + 1);
}

TEST_F(MissedRetention, ReportsThatAreKeptForLongerHaveNoHole) {
  Recording(disk, "n1").delete_below({kSpanTicks, 0});
  add({std::nullopt, at(kSpanTicks + 30)});
  expect_both_stretches_up_to(kSpanTicks + 29);
  EXPECT_EQ(open({"archive"}).kept(&Floors::reports).size(), 1U);
}

TEST_F(MissedRetention, ARunThatIsInterruptedAtAnyMomentLeavesItWhole) {
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  const auto before = disk.snapshot();
  bool finished = false;
  for (int operations = 0; !finished && !HasFailure(); ++operations) {
    disk.restore(before);
    disk.fail_after(operations);
    try {
      add({std::nullopt, at(kSpanTicks + 30)});
      finished = true;
    } catch (const Error&) {
    }
    disk.fail_after(-1);
    disk.lose_power();
    History copy = open({"archive"});
    EXPECT_NO_THROW(static_cast<void>(settings_to_restore(copy))) << operations;
    EXPECT_LE(restoring_cut(copy, {}, 1, at(9000)).floors.receptions, copy.head().tick.number);
    EXPECT_GE(published()[1], 39U);
    add({std::nullopt, at(kSpanTicks + 30)});
    expect_both_stretches_up_to(kSpanTicks + 29);
  }
}

TEST_F(MissedRetention, DamagedNotesAreMadeAgainFromTheData) {
  const auto whole = disk.snapshot();
  for (const TickNumber reports_floor : {TickNumber{0}, kSpanTicks}) {
    for (const auto& note : {kArchivedEarlierFile, kArchivedReportsFile}) {
      disk.restore(whole);
      Recording(disk, "n1").delete_below({kSpanTicks, reports_floor});
      add({std::nullopt, at(kSpanTicks + 30)});
      const Floors floors = restoring_cut(open({"archive"}), {}, 1, at(9000)).floors;
      damage(note);
      expect_both_stretches_up_to(kSpanTicks + 29);
      EXPECT_EQ(restoring_cut(open({"archive"}), {}, 1, at(9000)).floors, floors);
      notes.clear();
      add({std::nullopt, at(kSpanTicks + 40)});
      EXPECT_THAT(notes, HasSubstr("was damaged"));
      expire_archive(disk, "archive", 1h);
      expect_both_stretches_up_to(kSpanTicks + 39);
    }
  }
}

TEST_F(MissedRetention, NothingIsDeletedForLackOfANote) {
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  add({std::nullopt, at(kSpanTicks + 30)});
  disk.remove(Path("archive") / kArchivedEarlierFile);
  expire_archive(disk, "archive", 1h);
  EXPECT_TRUE(BlockStore(disk, "archive").read({1, 30}, 30));
  EXPECT_TRUE(CheckpointStore(disk, "archive").read(20));
}

TEST_F(MissedRetention, NoLossOfItsLabelOrNotesHidesAnythingOrStopsTheTimer) {
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  add({std::nullopt, at(kSpanTicks + 30)});
  const auto whole = disk.snapshot();
  const std::array names{kArchiveFile, kArchivedEarlierFile, kArchivedReportsFile};
  // Each is sound, damaged or deleted. With none left, the folder could be a node's.
  for (int fates = 1; fates < 26; ++fates) {
    SCOPED_TRACE(fates);
    disk.restore(whole);
    for (int place = 0, rest = fates; rest > 0; ++place, rest /= 3) {
      if (rest % 3 != 0) {
        rest % 3 == 1 ? damage(names.at(place)) : disk.remove(Path("archive") / names.at(place));
      }
    }
    expect_both_stretches_up_to(kSpanTicks + 29);
    add({std::nullopt, at(kSpanTicks + 40)});
    expire_archive(disk, "archive", 1h);
    expect_both_stretches_up_to(kSpanTicks + 39);
    EXPECT_EQ(Recording(disk, "archive").floors(), (Floors{kResumes, kSpanTicks}));
  }
}

TEST_F(MissedRetention, VotersThatWerePutBackOnALaterArchiveBeginANewOne) {
  add({at(kResumes + 5), at(kSpanTicks + 40)}, "put-back");
  Recording(disk, "put-back")
      .save_settings({.since = {1, kSpanTicks + 39},
                      .lineage = {{.id = 1, .first_tick = 1},
                                  {2, Branch::Cause::kRestored, kSpanTicks + 39}}});
  History history = open({"put-back"});
  archive(history, {std::nullopt, at(kSpanTicks + 30)}, disk, "new", [](const auto&) {});
  EXPECT_EQ(exported(open({"new"})), receptions_of(kResumes, kSpanTicks + 29));
}

TEST_F(MissedRetention, ANodeThatBeganOnALaterArchiveMakesNoHole) {
  add({at(kResumes + 5), at(kSpanTicks + 40)}, "seeded");
  ASSERT_EQ(Recording(disk, "seeded").floors().receptions, kResumes);
  const auto add_from = [&](const std::vector<Path>& folders) {
    History history = open(folders);
    archive(history, {std::nullopt, at(kSpanTicks + 30)}, disk, "archive", [](const auto&) {});
  };
  EXPECT_THAT([&] { add_from({"seeded"}); }, ThrowsMessage<Error>(HasSubstr("lack the start")));
  EXPECT_EQ(restoring_cut(open({"seeded", "n1"}), {}, 1, at(9000)).floors, (Floors{1, 1}));
  add_from({"seeded", "n1"});
  EXPECT_EQ(exported(open({"archive"})), receptions_of(20, kSpanTicks + 29));
}

TEST_F(MissedRetention, AnotherHistoryDoesNotGoOnAcrossTheHole) {
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  const Settings restored{.lineage = {{.id = 1, .first_tick = 1}, {.id = 2, .first_tick = 30}}};
  replace_file(disk, Path("n1") / kSettingsFile, kSettingsFormat, serial::encode(restored));
  EXPECT_THAT(
      [&] {
        add({std::nullopt, at(kSpanTicks + 30)});
      },
      ThrowsMessage<Error>(HasSubstr("do not continue")));
}

TEST_F(Archives, ATimeInsideAnOutageIsNotTakenForOneAfterTheEnd) {
  store("n1", cuts);
  EXPECT_EQ(replayed(open(), {at(50) + 1ms, at(50) + 2ms})[2], 0U);
  EXPECT_THAT(notes, HasSubstr("the cluster made none between"));
  EXPECT_THAT(notes, testing::Not(HasSubstr("recording ends")));
}

TEST_F(Archives, ReportsThatWereNotStoredYetLeaveNoHole) {
  store("n1", std::span(cuts).first(60), 40);
  add({std::nullopt, at(200)});
  EXPECT_THAT(notes, HasSubstr("20 ticks had no stored reports"));
  EXPECT_EQ(published(), (std::array<TickNumber, 2>{1, 60}));
  store("n1", cuts);
  add({std::nullopt, at(200)});
  EXPECT_EQ(published(), (std::array<TickNumber, 2>{1, 100}));
}

TEST_F(Archives, ALastCutThatWasNeverSettledIsReplaced) {
  store("n1", std::span(cuts).first(60), 40);
  add({std::nullopt, at(200)});
  cuts.resize(59);
  while (cuts.size() < 100) {
    cuts.push_back(sample::cut_after(&cuts.back(), 2));
  }
  store("n1", cuts);
  EXPECT_EQ(add({std::nullopt, at(200)}).first, 60U);
  History history = open({"archive"});
  EXPECT_EQ(history.cut(60), cuts[59]);
  EXPECT_EQ(history.available_publications(60, 60).at(0), sample::publication(60));
}

TEST_F(Archives, OneThatStartsLaterThanTheNodesDataHidesNoneOfIt) {
  store_with_checkpoints({70});
  add({at(75), at(80)});
  EXPECT_EQ(exported(open({"archive", "n1", "n2", "n3"})), receptions_of(1, 100));
  EXPECT_EQ(published({"archive", "n1"}), (std::array<TickNumber, 2>{1, 100}));
}

TEST_F(Archives, SeveralAreReadAcrossTheirGapsAndEpochs) {
  cuts.resize(50);
  while (cuts.size() < 100) {
    cuts.push_back(sample::cut_after(&cuts.back(), 2));
  }
  store_with_checkpoints({20, 70});
  add({at(25), at(30)}, "first");
  add({at(75), at(80)}, "second");
  std::vector<Reception> all = receptions_of(20, 29);
  std::ranges::copy(receptions_of(70, 79), std::back_inserter(all));
  EXPECT_EQ(exported(open({"second", "first"})), all);
  EXPECT_THAT(notes, HasSubstr("ticks 30 to 69 have expired"));
  EXPECT_EQ(replayed(open({"second", "first"})), (std::array<TickNumber, 3>{21, 79, 18}));
}

TEST_F(Archives, ATimerGoesOnAfterItsStartHasExpired) {
  cuts = sample::chain(kSpanTicks + 50);
  store_with_checkpoints({20});
  add({at(30), at(kSpanTicks + 20)});
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  EXPECT_EQ(add({at(30), at(kSpanTicks + 40)}).first, kSpanTicks + 20);
}

// As when the timer's start lies in the stop for an upgrade.
TEST_F(Archives, ATimerGoesOnThoughItsExpiredStartIsBeforeTheArchive) {
  cuts = sample::chain(kSpanTicks + 50);
  store_with_checkpoints({20});
  add({at(30), at(kSpanTicks + 20)});
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  EXPECT_EQ(add({at(19), at(kSpanTicks + 40)}).first, kSpanTicks + 20);
  EXPECT_THAT(notes, HasSubstr("before the archive's start has expired"));
}

// As by `wam prepare-upgrade` after the new release has started.
TEST_F(Archives, ATimerAddsReportsThatWereStoredLate) {
  constexpr std::uint32_t kOld = engine::kEngineVersion - 1;
  cuts = sample::chain(kSpanTicks + 200);
  for (Cut& cut : cuts) {
    const TickNumber tick = cut.tick.number;
    cut.parent = tick > 1 ? cuts[tick - 2].hash() : 0;
    cut.engine_version = tick < 50 ? kOld : engine::kEngineVersion;
    if (tick == 50) {
      cut.upgrade = {kOld, engine::kEngineVersion, 50, 50};
    }
  }
  const auto store_reports = [&](TickNumber first, TickNumber last) {
    std::vector<engine::Publication> publications;
    for (TickNumber tick = first; tick <= last; ++tick) {
      publications.push_back(sample::publication(tick));
    }
    Recording(disk, "n1").append_publications(publications);
  };
  store("n1", cuts, 39);
  store_reports(50, cuts.size());
  add({std::nullopt, at(kSpanTicks + 150)});
  ASSERT_THAT(open({"archive"}).available_publications(40, 49), testing::IsEmpty());

  store_reports(40, 49);
  add({std::nullopt, at(kSpanTicks + 160)});
  EXPECT_EQ(open({"archive"}).available_publications(40, 49).size(), 10U);
}

// As when its timer fires in the stop for an upgrade, which gives their numbers to other reports.
TEST_F(Archives, ReportsOfTicksThatALaterCutSkipsAreTakenAgain) {
  store("n1", std::span(cuts).first(60));
  add({std::nullopt, at(61)});

  std::vector<engine::Publication> unsent;
  for (TickNumber tick = 61; tick <= cuts.size(); ++tick) {
    cuts[tick - 1].parent = cuts[tick - 2].hash();
    for (TickNumber skipped = 55; tick == 70 && skipped <= 60; ++skipped) {
      cuts[tick - 1].skips.push_back({skipped, kPublisherStage});
      unsent.push_back({.tick = sample::tick(skipped), .first_seq = 7});
    }
  }
  store("n1", std::span(cuts).subspan(60));
  Recording(disk, "n1").restore_publications(unsent);
  add({std::nullopt, at(90)});
  EXPECT_EQ(open({"archive"}).available_publications(55, 60), unsent);
  EXPECT_EQ(published(), (std::array<TickNumber, 2>{1, 89}));
}

TEST_F(Archives, OneIsNotBegunFromAFolderThatLacksTheStartOfHistory) {
  cuts = sample::chain(2 * kSpanTicks + 50);
  store("n1", std::span(cuts).subspan(2 * kSpanTicks));
  store_checkpoint("n1", cuts[2 * kSpanTicks + 19]);
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  const TimeRange all{std::nullopt, at(2 * kSpanTicks + 40)};
  EXPECT_THAT([&] { add(all); }, ThrowsMessage<Error>(HasSubstr("lack the start of history")));

  store("n1", std::span(cuts).subspan(kSpanTicks - 1, kSpanTicks + 1));
  store_checkpoint("n1", cuts[kSpanTicks + 19]);
  EXPECT_EQ(add(all).first, kSpanTicks + 20);
}

// A voter that was away when the others saved one has only a later one.
TEST_F(Archives, OneBeginsAtALateCheckpointOnlyIfMostVotersHaveNoEarlier) {
  cuts = sample::chain(kSpanTicks + 700);
  const Settings settings{
      .members = {
          {.id = 1, .voter = true}, {.id = 2, .voter = true}, {.id = 3, .voter = true}, {.id = 4}}};
  const std::map<Path, TickNumber> checkpoints{{"n1", 4640}, {"n2", 4480}, {"n3", 4640}, {"n4", 0}};
  for (const auto& [folder, tick] : checkpoints) {
    store(folder, std::span(cuts).subspan(kSpanTicks - 1));
    if (tick != 0) {
      store_checkpoint(folder, cuts[tick - 1]);
    }
    Recording(disk, folder).save_settings(settings);
    Recording(disk, folder).delete_below({kSpanTicks, kSpanTicks});
  }
  const auto begin_from = [&](const std::vector<Path>& folders, const Path& out) {
    History history = open(folders);
    return archive(history, {std::nullopt, at(4700)}, disk, out, [](const engine::Tick&) {}).first;
  };
  const auto fails = ThrowsMessage<Error>(HasSubstr("lack the start of history"));
  EXPECT_THAT([&] { begin_from({"n1"}, "first"); }, fails);
  EXPECT_THAT([&] { begin_from({"n1", "n4"}, "first"); }, fails);
  EXPECT_EQ(begin_from({"n1", "n2"}, "first"), 4480U);
  EXPECT_EQ(begin_from({"n2"}, "second"), 4480U);
  EXPECT_EQ(begin_from({"n1", "n3"}, "third"), 4640U);
  EXPECT_EQ(begin_from({"third"}, "copy"), 4640U);
}

TEST_F(Archives, ReportsThatOutliveTheirReceptionsAreCopiedAndRestored) {
  cuts = sample::chain(kSpanTicks + 50);
  store("n1", cuts);
  store_checkpoint("n1", cuts[kSpanTicks + 19]);
  Recording(disk, "n1").delete_below({kSpanTicks, 0});
  add({std::nullopt, at(kSpanTicks + 40)});
  EXPECT_EQ(published(), (std::array<TickNumber, 2>{1, kSpanTicks + 39}));
  EXPECT_EQ(exported(open({"archive"})), receptions_of(kSpanTicks + 20, kSpanTicks + 39));
  const Floors floors{kSpanTicks + 20, 1};
  EXPECT_EQ(restoring_cut(open({"archive"}), {}, 1, at(kSpanTicks + 60)).floors, floors);
  EXPECT_EQ(Recording(disk, "archive").floors(), floors);

  add({at(kSpanTicks + 30), at(kSpanTicks + 35)}, "incident");
  add({std::nullopt, at(kSpanTicks + 40)}, "incident");
  EXPECT_EQ(published({"incident"}).front(), kSpanTicks + 20);
}

TEST_F(Archives, ReportsThatOutliveTheirReceptionsKeepTheirDescription) {
  constexpr TickNumber kLastEdit = 2 * kSpanTicks + 3000;
  cuts = sample::chain(3 * kSpanTicks + 50);
  Settings settings;
  for (Cut& cut : cuts) {
    const TickNumber tick = cut.tick.number;
    cut.parent = tick > 1 ? cuts[tick - 2].hash() : 0;
    if (tick == 100 || tick == kLastEdit) {
      settings.since = cut.position();
      settings.network.revision = static_cast<std::uint32_t>(tick);
      cut.settings = settings;
    }
  }
  store("n1", cuts);
  Recording(disk, "n1").save_settings(settings);
  store_checkpoint("n1", cuts[3 * kSpanTicks + 19], settings);
  const auto revision_in = [&](const Path& folder, TickNumber tick) {
    History history = open({folder});
    std::uint32_t revision = 0;
    read_published(history, {at(tick), at(tick + 1)},
                   [&](const auto& then, const auto&) { revision = then->network.revision; });
    return revision;
  };
  Recording(disk, "n1").delete_below({3 * kSpanTicks, kSpanTicks});
  add({std::nullopt, at(3 * kSpanTicks + 40)});
  Recording(disk, "n1").delete_below({3 * kSpanTicks, 2 * kSpanTicks});
  expire_archive(disk, "archive", 1min);
  for (const char* folder : {"n1", "archive"}) {
    EXPECT_EQ(revision_in(folder, kLastEdit - 1), 100U) << folder;
    EXPECT_EQ(revision_in(folder, kLastEdit + 1), kLastEdit) << folder;
  }
  EXPECT_EQ(settings_at(Recording(disk, "n1"), kLastEdit - 1).value().network.revision, 100U);
}

TEST_F(Archives, TheReportsBetweenTheFloorAndTheFirstCheckpointAreCopied) {
  cuts = sample::chain(kSpanTicks + 50);
  store("n1", cuts);
  store_checkpoint("n1", cuts[kSpanTicks + 19]);
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  add({std::nullopt, at(kSpanTicks + 40)});
  EXPECT_EQ(published(), (std::array<TickNumber, 2>{kSpanTicks, kSpanTicks + 39}));
}

TEST_F(Archives, AnHourIsCopiedThoughHistoryBeganWithClocksAhead) {
  for (Cut& cut : cuts) {
    const TickNumber tick = cut.tick.number;
    cut.parent = tick > 1 ? cuts[tick - 2].hash() : 0;
    cut.tick.time = at(tick) + (tick < 10 ? 24h : tick < 90 ? 0h : 1h);
    cut.rising_since = tick < 10 ? 0 : 10;
  }
  store("n1", cuts, 0);
  EXPECT_EQ(add({}).last, 89U);
}

TEST_F(Archives, OlderSettingsNeverReplaceItsOwn) {
  store_with_checkpoints({20, 70});
  Recording(disk, "n1").save_settings({.since = {1, 60}, .revoked = {"2A"}});
  add({at(75), at(80)});
  Recording(disk, "n1").save_settings({.since = {1, 1}});
  add({at(25), at(80)});
  History copy = open({"archive"});
  EXPECT_THAT(settings_to_restore(copy).revoked, testing::ElementsAre("2A"));
}

TEST_F(Archives, OneInAnEarlierFormatIsLeftForTheReleaseThatReplaysIt) {
  store_with_checkpoints({20});
  add({at(25), at(50)});
  replace_file(disk, Path("archive") / kSettingsFile, kSettingsFormat.at(1), {});
  const auto before = disk.snapshot();
  EXPECT_THAT([&] { add({at(25), at(80)}); }, ThrowsMessage<Error>(HasSubstr("use a new folder")));
  EXPECT_TRUE(disk.snapshot() == before);
}

TEST_F(Archives, OneOfTheLastReleaseIsNotAddedTo) {
  store_with_checkpoints({20});
  add({at(25), at(30)});
  const Path released = Path(WAM_SOURCE_DIR) / "tests/recording/format-6" / kCutsFolder;
  const auto file =
      real_file_system().open(released / real_file_system().list(released).front().name);
  replace_file(disk, "archive" / Path(kCutsFolder) / disk.list("archive/cuts").front().name,
               file->read(0, file->size()), Readers::kGroup);
  EXPECT_THAT(
      [&] {
        add({at(25), at(40)});
      },
      ThrowsMessage<Error>(HasSubstr("was made by an earlier release")));
}

using Restore = Archives;

TEST_F(Restore, ItsCutFollowsTheCopyAndNeverVoidsLaterHistory) {
  store_with_checkpoints({20});
  add({at(25), at(60)});
  History copy = open({"archive"});
  const Cut cut = restoring_cut(copy, settings_to_restore(copy), 7, at(5000));
  EXPECT_EQ(cut.floors, (Floors{20, 20}));

  Recording newer(disk, "n1");
  EXPECT_THAT([&] { add_restoring_cut(newer, cut); }, ThrowsMessage<Error>(HasSubstr("goes on")));
  EXPECT_EQ(newer.head(), cuts.back());

  Recording node(disk, "archive");
  add_restoring_cut(node, cut);
  const Cut next = sample::cut_after(&cut, cut.epoch + 1);
  node.append_cuts({&next, 1});
  add_restoring_cut(node, cut);
  EXPECT_EQ(open({"archive"}).available_cuts(59, 100), (std::vector{cuts[58], cut, next}));
  EXPECT_THROW(add_restoring_cut(node, restoring_cut(copy, {}, 8, at(6000))), Error);
}

TEST_F(Restore, ASecondFromTheSameCopyOutranksAllThatFollowedTheFirst) {
  store_with_checkpoints({20});
  add({at(25), at(60)});
  History copy = open({"archive"});
  const Settings settings = settings_to_restore(copy);
  const Cut first = restoring_cut(copy, settings, 7, at(5000));
  const std::uint32_t restarts = 20;
  EXPECT_GT(restoring_cut(copy, settings, 8, at(5000) + 1min).epoch, first.epoch + restarts);
  EXPECT_GT(restoring_cut(copy, settings, 9, WallTime{}).epoch, copy.head().epoch + restarts);
}

TEST_F(Restore, WhatANodeFetchesFromBeforeItsArchiveIsRead) {
  store_with_checkpoints({20});
  add({at(25), at(60)});
  Recording(disk, "archive").lower_floors({1, 1});
  EXPECT_EQ(published({"n1", "archive"}).front(), 1U);
  EXPECT_EQ(replayed(open({"n1", "n2", "n3", "archive"})).front(), 1U);
}

TEST_F(Restore, TakesTheSettingsFromHistoryIfTheirFileIsDamaged) {
  cuts.back().settings = Settings{.since = cuts.back().position(), .cluster = 7};
  store_with_checkpoints({20});
  add({at(25), at(200)});
  damage(kSettingsFile);
  EXPECT_EQ(open({"archive"}).newest_settings(), cuts.back().settings);
  EXPECT_THAT(notes, HasSubstr("archive/settings: is missing or damaged"));
}

TEST_F(Restore, RefusesACopyThatCannotBeComputedToItsEnd) {
  store("n1", std::span(cuts).first(60));
  Recording(disk, "n1").append_cuts(std::span(cuts).subspan(60));
  History copy = open();
  EXPECT_THAT([&] { static_cast<void>(settings_to_restore(copy)); },
              ThrowsMessage<Error>(HasSubstr("of tick 61")));
}

}  // namespace
}  // namespace wam::recording
