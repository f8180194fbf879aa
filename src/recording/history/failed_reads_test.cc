// Reads that fail, syncs that fail, and files that vanish: each reaches its caller, and costs no
// data.
#include "base/error.h"
#include "recording/history/archive.h"
#include "recording/history/test_folders.h"

namespace wam::recording {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const auto kFailsToRead = ThrowsMessage<Error>(HasSubstr("Input/output error"));

class FailingDisk : public Folders {
 protected:
  void restart() { node.emplace(disk, "n1"); }
  void mend() { disk.fail_reads("", 0); }
  void append_block(std::uint64_t number) {
    node->append_blocks(std::array{sample::block({1, number})});
  }
  void append_reports(TickNumber tick) {
    node->append_publications(std::array{sample::publication(tick)});
  }
  void delete_files_in(const Path& folder) {
    for (const FolderEntry& entry : disk.list(folder)) {
      disk.remove(folder / entry.name);
    }
  }
  TickRange add_to_archive(const TimeRange& times) {
    History history = open();
    return archive(history, times, disk, "archive", [](const engine::Tick&) {});
  }

  std::optional<Recording> node;
};

TEST_F(FailingDisk, ANodeDoesNotStartOnAHeadThatItCannotRead) {
  store("n1", cuts);
  const std::uint64_t size = disk.list("n1/cuts").at(0).size;
  disk.fail_reads("cuts", 1, size - 1);
  EXPECT_THAT([&] { restart(); }, kFailsToRead);
  restart();
  EXPECT_EQ(node->head(), cuts.back());
}

TEST_F(FailingDisk, WhatCannotBeReadIsNotCalledAbsent) {
  store("n1", cuts);
  restart();
  node->save_settings({.cluster = 1});
  node->save_promise(7);
  node->drop_caches();
  disk.fail_reads("n1");
  EXPECT_THAT([&] { return node->read_block({1, 5}, 5); }, kFailsToRead);
  EXPECT_THAT([&] { return node->read_block({1, 100}, 100); }, kFailsToRead);
  EXPECT_THAT([&] { return node->read_cuts(1, 9); }, kFailsToRead);
  EXPECT_THAT([&] { return node->read_publications(1, 9); }, kFailsToRead);
  EXPECT_THAT([&] { return node->published_ticks(1, 9); }, kFailsToRead);
  EXPECT_THAT([&] { return node->pack_blocks(cuts); }, kFailsToRead);
  EXPECT_THAT([&] { return node->first_tick(); }, kFailsToRead);
  EXPECT_THAT([&] { return node->settings(); }, kFailsToRead);
  EXPECT_THAT([&] { return node->promise(); }, kFailsToRead);
  mend();
  EXPECT_EQ(node->read_cuts(1, 100), cuts);
  EXPECT_TRUE(node->pack_blocks(cuts).empty());
}

TEST_F(FailingDisk, ALastingBadSectorCanBeMended) {
  store("n1", cuts);
  restart();
  const Path pack_file = "n1/blocks/" + disk.list("n1/blocks").at(0).name;
  disk.fail_reads(pack_file, ~std::uint64_t{0}, 0, 512);
  std::string failure;
  std::vector<Block> fetched;
  for (const BlockId id : node->pack_blocks(cuts, {}, &failure)) {
    fetched.push_back(sample::block(id));
  }
  EXPECT_THAT(failure, HasSubstr("Input/output error"));
  ASSERT_FALSE(fetched.empty());
  EXPECT_TRUE(node->pack_blocks(cuts, fetched).empty());
  EXPECT_TRUE(node->read_block({1, 1}, 1));
}

TEST_F(FailingDisk, AFileOfTheIntakeStaysUntilItHasBeenRead) {
  restart();
  append_block(1);
  disk.fail_reads("intake");
  restart();
  node->tidy_intake(1);
  node->tidy_intake(2000);
  EXPECT_THAT([&] { return node->read_block({1, 1}, 1); }, kFailsToRead);
  mend();
  node->tidy_intake(2001);
  EXPECT_TRUE(node->read_block({1, 1}, 1));
  EXPECT_FALSE(node->read_block({1, 2}, 2));
}

TEST_F(FailingDisk, ABlockThatCannotBeSetAsideStaysWhereItIs) {
  restart();
  append_block(1);
  node->tidy_intake(1);
  disk.fail_reads("intake", 1);
  node->tidy_intake(2000);
  EXPECT_TRUE(node->read_block({1, 1}, 1));
}

TEST_F(FailingDisk, ACheckpointThatCannotBeReadIsKept) {
  restart();
  node->save_checkpoint(sample::checkpoint(cuts[9]));
  disk.fail_reads("checkpoints", 1);
  EXPECT_THAT([&] { return node->checkpoint_between(1, 99); }, kFailsToRead);
  EXPECT_TRUE(node->checkpoint_between(1, 99));
}

TEST_F(FailingDisk, NoCheckpointPassesReportsThatAFailedSyncLost) {
  restart();
  append_reports(1);
  disk.fail_syncs(1);
  EXPECT_THROW(node->sync_publications(), Error);
  node->save_checkpoint(sample::checkpoint(cuts[0]));
  node.reset();
  disk.restore(disk.synced_snapshot());
  restart();
  EXPECT_EQ(node->published_ticks(1, 1).size(), 1U);
}

TEST_F(FailingDisk, RepairOfManySpansLeavesNoReportsUnsynced) {
  restart();
  append_reports(9 * kSpanTicks);
  for (Span span = 1; span < 9; ++span) {
    node->restore_publications(std::array{sample::publication(first_tick_of(span))});
  }
  node->sync_publications();
  node.reset();
  disk.restore(disk.synced_snapshot());
  restart();
  EXPECT_EQ(node->published_ticks(1, 9 * kSpanTicks).size(), 9U);
}

TEST_F(FailingDisk, NothingCountsAsSavedInAFileThatWasDeleted) {
  restart();
  append_block(1);
  node->pack_blocks({cuts.data(), 1});
  node->save_audit_log({1}, 1);
  delete_files_in("n1/intake");
  delete_files_in("n1/blocks");
  EXPECT_THROW(append_block(2), Error);
  EXPECT_TRUE(node->audit_log().empty());
  EXPECT_TRUE(node->pack_blocks({&cuts[1], 1}, std::array{sample::block({1, 2})}).empty());
  restart();
  EXPECT_TRUE(node->read_block({1, 2}, 2));
}

TEST_F(FailingDisk, ADiskWithNoByteFreeDeletesWhatHasExpired) {
  store("n1", cuts);
  restart();
  disk.set_capacity(disk.used_bytes());
  node->delete_below({kSpanTicks, kSpanTicks});
  EXPECT_TRUE(disk.list("n1/blocks").empty());
  restart();
  EXPECT_EQ(node->floors(), (Floors{kSpanTicks, kSpanTicks}));
}

TEST_F(FailingDisk, DamagedSettingsAreTakenFromHistory) {
  const Settings newest{.since = cuts.back().position(), .retention = {3h, 3h}};
  cuts.back().settings = newest;
  store("n1", cuts);
  restart();
  node->save_checkpoint(sample::checkpoint(cuts[9]));
  node->save_settings(newest);
  disk.flip_bit("settings");
  restart();
  EXPECT_EQ(node->settings(), newest);
}

TEST_F(FailingDisk, AnArchiveThatCannotBeReadIsAnError) {
  store("n1", cuts);
  add_to_archive({std::nullopt, at(90)});
  for (const char* part :
       {"archive/cuts", "archive/reports", "archive/blocks", "archive/archive"}) {
    disk.fail_reads(part);
    EXPECT_THAT([&] { exported(open({"archive"})); }, kFailsToRead) << part;
  }
}

TEST_F(FailingDisk, OneNodesFolderMayBeUnreadableButNotTwo) {
  store("n1", cuts);
  store("n2", cuts);
  disk.fail_reads("n1");
  EXPECT_EQ(exported(open()), receptions_of(1, 100));
  EXPECT_THAT(notes, HasSubstr("Input/output error"));
  EXPECT_THAT([&] { open({"n1"}); }, kFailsToRead);
  disk.fail_reads("cuts");
  EXPECT_THAT([&] { open(); }, kFailsToRead);
}

TEST_F(FailingDisk, AnArchiveNeverForgetsItsStart) {
  cuts = sample::chain(kSpanTicks + 50);
  store("n1", cuts);
  store_checkpoint("n1", cuts[kSpanTicks + 9]);
  add_to_archive({std::nullopt, at(kSpanTicks + 20)});
  Recording(disk, "n1").delete_below({kSpanTicks, kSpanTicks});
  const Path oldest = "archive/cuts/" + disk.list("archive/cuts").at(0).name;
  disk.flip_bit(oldest, 320);
  add_to_archive({std::nullopt, at(kSpanTicks + 30)});
  EXPECT_EQ(open({"archive"}).kept().front().first, 1U);
  EXPECT_EQ(exported(open({"archive"}), {at(3)}), receptions_of(3, kSpanTicks + 29));
}

}  // namespace
}  // namespace wam::recording
