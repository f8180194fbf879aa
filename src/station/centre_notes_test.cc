#include "station/centre_notes.h"

#include <gtest/gtest.h>

#include "station/spool_worker.h"
#include "station/test_disks.h"

namespace wam::station {
namespace {

constexpr Digest kGiven = 5;

CentreNote note_of(recording::NodeId member, std::uint64_t tick, Digest cluster_file = kGiven) {
  CentreNote note{.mark = {3, tick}, .cluster_file = cluster_file};
  note.nodes.since.tick = tick;
  note.nodes.members = {{.id = member}};
  return note;
}

TEST(CentreNotes, ThoseOfADiskThatWasAwayChangeNothing) {
  for (const bool is_connected : {false, true}) {
    CentreNote ours = note_of(4, 900);
    EXPECT_FALSE(take_news(ours, note_of(1, 100), kGiven, is_connected));
    EXPECT_EQ(ours.nodes.members.at(0).id, 4);
  }
}

TEST(CentreNotes, AnAgentThatHasOnlyItsClusterFileTakesNewerMembers) {
  CentreNote ours = note_of(1, 0);
  ours.mark = {};
  EXPECT_TRUE(take_news(ours, note_of(4, 900), kGiven, false));
  EXPECT_EQ(ours.nodes.members.at(0).id, 4);
  EXPECT_EQ(ours.mark.tick, 900U);
}

TEST(CentreNotes, OnlyMembersThatWereLearnedUnderThePresentClusterFileCount) {
  CentreNote ours = note_of(1, 900, kGiven + 1);
  take_news(ours, note_of(4, 100), kGiven, false);
  take_news(ours, note_of(1, 900, kGiven + 1), kGiven, false);
  EXPECT_EQ(ours.nodes.members.at(0).id, 4);
}

TEST(CentreNotes, AMarkOfAnotherBranchIsShownWithoutItsMembers) {
  CentreNote ours = note_of(4, 900);
  ours.mark.branch = 8;
  EXPECT_TRUE(take_news(ours, note_of(1, 100), kGiven, true));
  EXPECT_EQ(ours.mark, (cluster::HistoryMark{3, 100}));
  EXPECT_EQ(ours.nodes.members.at(0).id, 4);
}

TEST(CentreNotes, EachAgentKnowsTheLastOnesMembersWithOrWithoutTheDisk) {
  TestDisks disks;
  for (recording::NodeId agent = 1; agent <= 4; ++agent) {
    agent % 2 == 1 ? disks.mount(0) : disks.unmount();
    SpoolWorker worker(recording::real_file_system(), disks.spool(), 1 << 30, disks.tables());
    CentreNote ours = note_of(0, 0);
    for (const CentreNote& found : worker.take_found_notes()) {
      take_news(ours, found, kGiven, false);
    }
    EXPECT_EQ(ours.nodes.members.at(0).id, agent - 1);
    worker.keep_notes({note_of(agent, agent)});
    worker.finish();
    EXPECT_EQ(worker.health().sync_errors.last, "");
  }
}

}  // namespace
}  // namespace wam::station
