#include "recording/lineage.h"

#include <gtest/gtest.h>

#include "recording/memory_file_system.h"
#include "recording/recording.h"

namespace wam::recording {
namespace {

using Cause = Branch::Cause;

Lineage after(Lineage lineage, engine::TickNumber last, Cause cause = Cause::kResumed) {
  static std::uint64_t next_id = 1;
  add_branch(lineage, next_id++, {last}, {last + 1}, cause);
  return lineage;
}

TEST(Lineage, AStopIsNoBreak) {
  const Lineage first = after({}, 0);
  const Lineage later = after(after(first, 500), 900);
  EXPECT_FALSE(find_break(first, 500, later));
  EXPECT_FALSE(find_break(later, 1000, later));
  EXPECT_EQ(last_common_tick(first, later), 500U);
}

TEST(Lineage, ANodeThatIsBehindIsNoBreak) {
  const Lineage first = after({}, 0);
  EXPECT_FALSE(find_break(after(first, 500), 700, first));
  EXPECT_FALSE(find_break(first, 700, {}));
}

TEST(Lineage, AnOldCopyIsABreakOnlyToThoseWhoSawMore) {
  const Lineage first = after({}, 0);
  const Lineage lost = after(first, 500);
  const Lineage restored = after(after(first, 300, Cause::kRestored), 2000);
  EXPECT_EQ(find_break(lost, 700, restored), restored[1]);
  EXPECT_EQ(find_break(first, 301, restored), restored[1]);
  EXPECT_FALSE(find_break(lost, 300, restored));
}

TEST(Lineage, AStartOnEmptyDisksSharesNothing) {
  const Lineage first = after({}, 0);
  const Lineage second = after({}, 0);
  EXPECT_EQ(find_break(first, 1, second), second[0]);
  EXPECT_EQ(second[0].cause, Cause::kFounded);
  EXPECT_EQ(after({Branch{}}, 0).at(0).cause, Cause::kFoundedAgain);
}

TEST(Lineage, AFirstCutThatWasNeverSettledLeavesNoTrace) {
  const Lineage founded = after(after({}, 0), 0);
  EXPECT_EQ(founded.at(0).cause, Cause::kFounded);
  EXPECT_EQ(after(after(founded, 500), 500).size(), 2U);
}

TEST(Lineage, KeepsItsFoundingAndItsRestoresThroughAnyNumberOfStops) {
  Lineage lineage = after(after(after({}, 0), 5), 10, Cause::kRestored);
  for (engine::TickNumber last = 20; last < 1000; ++last) {
    lineage = after(lineage, last);
  }
  EXPECT_EQ(lineage.size(), 100U);
  EXPECT_EQ(lineage[0].cause, Cause::kFounded);
  EXPECT_EQ(lineage[1].cause, Cause::kRestored);
}

TEST(Lineage, CutsOfAReplacedHistoryAreNotWrittenAgain) {
  Lineage lost;
  add_branch(lost, 1, {}, {1}, Branch::Cause::kFounded);
  Settings present{.since = {8, 1}};
  add_branch(present.lineage, 2, {}, {1}, Branch::Cause::kFounded);
  MemoryFileSystem files;
  Recording recording(files, "/data");
  recording.follow(present);
  const std::vector<Cut> cuts{{.tick = {3}, .epoch = 8}};
  recording.append_cuts(cuts, lost, 9);
  EXPECT_FALSE(recording.head());
  recording.append_cuts(cuts, present.lineage, 9);
  EXPECT_TRUE(recording.head());
}

}  // namespace
}  // namespace wam::recording
