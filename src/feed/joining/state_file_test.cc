#include "feed/joining/state_file.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/scratch_folder.h"
#include "feed/feed_file.h"
#include "net/loop.h"

namespace wam::feed::joining {
namespace {

TrackMemory with_track(std::uint32_t number) {
  return {net::steady_now(), {{number, {.name = {.id = number}, .number = number}}}};
}

TEST(StateFile, HasWhatWasSavedAndTheNewsUpToATornPiece) {
  const ScratchFolder folder;
  {
    StateFile file({}, folder.path());
    file.save(with_track(1));
    file.add(with_track(2));
    file.add(with_track(3));
    std::filesystem::resize_file(file.path(), std::filesystem::file_size(file.path()) - 1);
  }
  const TrackMemory memory = StateFile({}, folder.path()).load();
  EXPECT_EQ(memory.tracks.size(), 2U);
  EXPECT_FALSE(memory.numbers.is_free(2));
}

TEST(StateFile, NumbersAreReservedOnlyOnceTheRenameIsSyncedToo) {
  const ScratchFolder folder;
  StateFile file({}, folder.path());
  file.save({.reserved = 10});
  const auto reserved_after_saving = [&](std::uint32_t reserved) {
    for (file.begin_saving({.reserved = reserved}); file.is_saving();) {
      file.add({});
    }
    return file.reserved();
  };
  EXPECT_EQ(reserved_after_saving(20), 10U);
  EXPECT_EQ(reserved_after_saving(20), 20U);
  EXPECT_EQ(reserved_after_saving(5), 5U);
}

TEST(StateFile, TwoFeedsNeverShareOne) {
  const ScratchFolder folder;
  const StateFile first({}, folder.path());
  EXPECT_NE(StateFile({}, folder.path()).path(), first.path());
  EXPECT_THROW(StateFile(first.path(), {}), Error);
}

TEST(StateFile, NoOtherFileIsWrittenOver) {
  ScratchFolder folder;
  EXPECT_THROW(StateFile(folder.write("shown.jsonl", "{}\n"), {}), Error);
  folder.write("notes.new", "text");
  EXPECT_THROW(StateFile(folder.path() / "notes", {}), Error);
  std::filesystem::create_directory(folder.path() / "folder");
  EXPECT_THROW(StateFile(folder.path() / "folder", {}), Error);
  EXPECT_TRUE(StateFile(folder.write("empty", ""), {}).load().tracks.empty());
}

TEST(StateFile, AHandoverIsTakenOnceAndOnlyWithTheSaveThatItFollowed) {
  const ScratchFolder folder;
  StateFile file({}, folder.path());
  file.save(with_track(1));
  file.hand_over({Heard{7, Bookmark{}, machine_time(2s)}, Heard{}});
  EXPECT_FALSE(file.take_over().value()[0].reached);
  EXPECT_FALSE(file.take_over());
  file.hand_over({});
  file.add(with_track(2));
  EXPECT_FALSE(file.take_over());
}

TEST(StateFile, OneThatIsDamagedIsRefusedUntilItsNumbersHaveRested) {
  const ScratchFolder folder;
  StateFile file({}, folder.path());
  file.save(with_track(1));
  std::filesystem::resize_file(file.path(), std::filesystem::file_size(file.path()) - 1);
  EXPECT_THROW(static_cast<void>(file.load()), Error);
  last_write_time(file.path(), last_write_time(file.path()) - 63s);
  EXPECT_TRUE(file.load().tracks.empty());
}

TEST(StateFile, TheSaveBeforeStandsInForOneThatIsDamaged) {
  const ScratchFolder folder;
  StateFile file({}, folder.path());
  file.save(with_track(1));
  file.add(with_track(2));
  file.save(with_track(2));
  std::filesystem::resize_file(file.path(), std::filesystem::file_size(file.path()) - 1);
  EXPECT_EQ(file.load().tracks.size(), 2U);
}

TEST(StateFile, EitherSaveShowsThatTheOtherIsOnlyDamagedAtItsStart) {
  for (const char* damaged : {"feed-1.state", "feed-1.state.before"}) {
    ScratchFolder folder;
    {
      StateFile file({}, folder.path());
      file.save(with_track(1));
      file.save(with_track(1));
    }
    folder.write(damaged, "VJS");
    EXPECT_EQ(StateFile({}, folder.path()).load().tracks.size(), 1U);
  }
}

// A folder in the lock's place cannot be opened for writing, as nothing on a read-only disk can.
TEST(StateFile, OneThatCannotBeLockedIsReadAndWrittenOnlyOnceItCanBe) {
  const ScratchFolder folder;
  StateFile({}, folder.path()).save(with_track(1));
  const std::filesystem::path lock = folder.path() / "feed-1.state.lock";
  remove(lock);
  create_directory(lock);
  StateFile file({}, folder.path());
  EXPECT_THROW(file.save({}), Error);
  EXPECT_EQ(file.load().tracks.size(), 1U);
  remove(lock);
  file.save({});
  EXPECT_THROW(StateFile(file.path(), {}), Error);
}

// 0.5.0 wrote it for 12 aircraft, after the first centre's sites had been moved by 500 m.
TEST(StateFile, OneOfTheReleaseBeforeOpensWhole) {
  const ScratchFolder folder;
  copy(std::filesystem::path(WAM_SOURCE_DIR) / "tests/receivers/feed-0.5.0.state",
       folder.path() / "feed-1.state");
  const TrackMemory memory = StateFile({}, folder.path()).load();
  EXPECT_EQ(memory.numbers.held.size(), 13U);  // One is news.
  EXPECT_EQ(memory.preferred, 1);
  EXPECT_EQ(memory.judgement.value().edited, 0U);
  EXPECT_TRUE(memory.judgement.value().dispute.is_general());
}

}  // namespace
}  // namespace wam::feed::joining
