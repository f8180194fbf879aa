#include "recording/seq_leap.h"

#include <gtest/gtest.h>

#include "recording/history/restore.h"
#include "recording/memory_file_system.h"

namespace wam::recording {
namespace {

constexpr WallTime kNow{1'800'000'000'000'000'000};

Cut cut_at(const Cut& last, WallTime time) {
  Cut cut{.tick = {last.tick.number + 1, time}, .epoch = last.epoch, .parent = last.hash()};
  carry_seq_clock_on(last, cut);
  return cut;
}

Cut restore_after(const Cut& head, WallTime now, std::uint64_t seen = 0) {
  MemoryFileSystem disk;
  const Path folder = "copy";
  {
    Recording recording(disk, folder);
    recording.append_cuts({&head, 1});
    recording.save_settings({});
  }
  const History copy(disk, {&folder, 1}, [](const std::string&) {});
  return restoring_cut(copy, {}, 7, now, seen);
}

const Cut kFirst{.tick = {1, kNow}, .epoch = 1};

TEST(SeqLeap, LandsOnTheTimeWhileClocksAreRight) {
  EXPECT_EQ(least_seq(restore_after(kFirst, kNow + 1h), {}), seq_at_break(kNow + 1h));
}

TEST(SeqLeap, EveryLaterLeapPassesARestoreByAFastClock) {
  const Cut fast = restore_after(kFirst, kNow + 24h);
  const Cut copied = cut_at(cut_at(fast, kNow + 1min), kNow + 2min);
  const Cut lost = cut_at(copied, kNow + 1h);
  const std::uint64_t at_lost_traffic = least_seq(lost, std::array{kTrafficStage});
  EXPECT_GT(at_lost_traffic, least_seq(fast, {}) + 1'000'000'000);
  EXPECT_GT(least_seq(restore_after(copied, kNow + 2h), {}), at_lost_traffic + 1'000'000'000);
}

TEST(SeqLeap, ARestoreByASlowClockPassesTheCopyAndWhatWasSeen) {
  EXPECT_GT(least_seq(restore_after(kFirst, WallTime{}), {}), seq_at_break(kNow + 1h));
  const std::uint64_t seen = seq_at_break(kNow + 100h);
  const Cut restored = restore_after(kFirst, kNow + 1h, seen);
  EXPECT_GT(least_seq(restored, {}), seen + 1'000'000'000);
  EXPECT_GE(seq_clock(cut_at(restored, kNow + 1s)), least_seq(restored, {}));
}

TEST(SeqLeap, TheSeqClockPassesAFastLeapThatLeftNoLead) {
  Cut cut = cut_at(kFirst, kNow + 1h);
  pass_earlier_breaks({{.cause = Branch::Cause::kRestored, .began = kNow}}, cut);
  EXPECT_EQ(cut.seq_lead, 0s);
  pass_earlier_breaks({{.cause = Branch::Cause::kRestored, .began = kNow + 24h}}, cut);
  EXPECT_GT(seq_clock(cut), seq_at_break(kNow + 25h));
}

TEST(SeqLeap, TheSeqClockGoesOnWhenTickTimeIsSetBack) {
  const Cut ahead = cut_at(kFirst, kNow + 1h);
  const Cut set_back = cut_at(ahead, kNow + 1s);
  EXPECT_EQ(seq_clock(cut_at(set_back, kNow + 2s)), seq_clock(ahead) + 1'000'000);
}

}  // namespace
}  // namespace wam::recording
