// After a restore, or a start on empty disks, tick numbers are used again. What is left of the lost
// history must never pass for the present one's.
#include "base/error.h"
#include "recording/history/archive.h"
#include "recording/history/restore.h"
#include "recording/history/test_folders.h"
#include "recording/lineage.h"

namespace wam::recording {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class TwoHistories : public Folders {
 protected:
  // The present history, an hour later, with the first `common` ticks of the lost one.
  void branch_after(TickNumber common, TickNumber last, std::uint32_t epoch,
                    Branch::Cause cause = Branch::Cause::kRestored) {
    present.assign(cuts.begin(), cuts.begin() + static_cast<std::ptrdiff_t>(common));
    while (present.size() < last) {
      Cut cut = sample::cut_after(present.empty() ? nullptr : &present.back(), epoch);
      cut.tick.time = at(cut.tick.number) + 1h;
      present.push_back(cut);
    }
    settings = lost_settings;
    settings.since = {epoch, common + 1};
    add_branch(settings.lineage, 2, {common}, present[common].tick, cause);
  }

  engine::Publication present_publication(TickNumber tick) const {
    engine::Publication publication = sample::publication(tick);
    publication.tick = present[tick - 1].tick;
    return publication;
  }

  void store_lost(const Path& folder) {
    store(folder, cuts);
    Recording(disk, folder).save_settings(lost_settings);
  }

  void store_present(const Path& folder, TickNumber first = 1) {
    store(folder, std::span(present).subspan(first - 1), 0);
    Recording recording(disk, folder);
    recording.save_settings(settings);
    for (TickNumber tick = first; tick <= present.size(); ++tick) {
      recording.append_publications(std::array{present_publication(tick)});
    }
  }

  TickRange add_to_archive(const TimeRange& times, const Path& from = "n1") {
    History history = open({from});
    return archive(history, times, disk, "archive", [](const engine::Tick&) {});
  }

  Settings lost_settings{.since = {1, 1}, .lineage = {{.id = 1, .first_tick = 1}}};
  std::vector<Cut> present;
  Settings settings;
};

TEST_F(TwoHistories, AnOldDiskGivesNothingOfTheLostOne) {
  cuts = sample::chain(2 * kSpanTicks + 9);
  store_lost("n3");
  for (const TickNumber tick : {30, 60, 5000}) {
    store_checkpoint("n3", cuts[tick - 1]);
  }
  branch_after(50, 70, 1001);
  std::optional<Recording> node(std::in_place, disk, "n3");
  node->follow(settings);
  node->append_publications(std::array{present_publication(70)});
  for (int life = 0; life < 2; ++life) {
    EXPECT_EQ(node->published_ticks(1, 3 * kSpanTicks).size(), 51U);
    EXPECT_EQ(node->publications_between(51, 99), std::vector{present_publication(70)});
    EXPECT_TRUE(node->read_publications(sample::publication(60).first_seq, 9).empty());
    EXPECT_EQ(node->newest_checkpoint().value().tick.number, 30U);
    node.emplace(disk, "n3");
  }
  EXPECT_EQ(disk.list("n3/replaced/reports").size(), 3U);
  node->delete_below({3 * kSpanTicks, 3 * kSpanTicks});
  EXPECT_TRUE(disk.list("n3/replaced/reports").empty());
}

TEST_F(TwoHistories, SettingAsideSurvivesACrashAtAnyStep) {
  store_lost("n3");
  store_checkpoint("n3", cuts[59]);
  branch_after(50, 70, 1001);
  Recording(disk, "n3").save_settings(settings);
  const auto before = disk.snapshot();
  for (int operations = 0; operations < 40; ++operations) {
    disk.restore(before);
    try {
      const Recording node(disk, "n3");
      disk.fail_after(operations);
      EXPECT_EQ(node.published_ticks(1, 100).size(), 50U);
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), HasSubstr("cannot write"));
    }
    disk.lose_power();
    const Recording node(disk, "n3");
    ASSERT_EQ(node.published_ticks(1, 100).size(), 50U) << operations;
    ASSERT_FALSE(node.newest_checkpoint()) << operations;
  }
}

TEST_F(TwoHistories, WhatWasWrittenAheadOfTheMarkStays) {
  cuts.resize(50);
  store_lost("n1");
  branch_after(50, 70, 2, Branch::Cause::kResumed);
  Recording node(disk, "n1");
  node.append_cuts(present);
  node.append_publications(std::array{present_publication(60)});
  node.save_checkpoint(sample::checkpoint(present[59]));
  node.save_settings(settings);
  EXPECT_EQ(node.published_ticks(1, 100).size(), 51U);
  EXPECT_TRUE(node.newest_checkpoint());
}

TEST_F(TwoHistories, ARestoreTakesNothingPastTheEndOfAnArchiveThatWasCutShort) {
  store_lost("n1");
  store_checkpoint("n1", cuts[59]);
  add_to_archive({std::nullopt, at(41)});
  const auto before = disk.snapshot();
  for (int operations = 0; disk.list("archive/checkpoints").empty() ||
                           disk.list("archive/checkpoints").back().name.ends_with(".new");
       ++operations) {
    disk.restore(before);
    disk.fail_after(operations);
    EXPECT_THROW(add_to_archive({std::nullopt, at(99)}), Error);
    disk.fail_after(-1);
  }
  History copy = open({"archive"});
  ASSERT_EQ(copy.head(), cuts[39]);
  EXPECT_TRUE(copy.available_publications(41, 99).empty());
  const Cut cut = restoring_cut(copy, settings_to_restore(copy), 7, at(5000));
  Recording node(disk, "archive");
  add_restoring_cut(node, cut);
  EXPECT_EQ(node.published_ticks(1, 100).size(), 40U);
  EXPECT_FALSE(node.newest_checkpoint());
}

TEST_F(TwoHistories, WithTheSameEpochsAreRefusedInEitherOrder) {
  store("lost", cuts);
  branch_after(0, 150, 1);
  store_present("n1");
  const auto is_refused = ThrowsMessage<Error>(HasSubstr("history has replaced"));
  EXPECT_THAT([&] { open({"lost", "n1"}); }, is_refused);
  EXPECT_THAT([&] { open({"n1", "lost"}); }, is_refused);
}

TEST_F(TwoHistories, WithNoTickInCommonAreRefusedToo) {
  store_lost("lost");
  branch_after(50, 200, 1001);
  store_present("n1", 150);
  EXPECT_THAT([&] { open({"lost", "n1"}); }, ThrowsMessage<Error>(HasSubstr("lost holds reports")));
}

TEST_F(TwoHistories, AReportThatDoesNotFitItsCutIsTakenFromAnotherFolder) {
  branch_after(50, 100, 1001);
  store_present("n1");
  store_present("n2");
  Recording(disk, "n1").append_publications(std::array{sample::publication(60)});
  EXPECT_EQ(open().available_publications(60, 60), std::vector{present_publication(60)});
}

// Its settings are the present history's already, and it has no mark.
TEST_F(TwoHistories, LostReportsThatAnEarlierReleaseTookInAreSetAside) {
  cuts = sample::chain(kSpanTicks + 9);
  branch_after(50, 100, 1001);
  store_present("n1");
  Recording(disk, "n1")
      .append_publications(
          std::array{sample::publication(60), sample::publication(kSpanTicks + 5)});
  disk.remove(Path("n1") / kLineageFile);
  const Recording node(disk, "n1");
  EXPECT_EQ(node.publications_between(60, 60), std::vector{present_publication(60)});
  EXPECT_EQ(node.published_ticks(1, 2 * kSpanTicks).size(), 100U);
}

}  // namespace
}  // namespace wam::recording
