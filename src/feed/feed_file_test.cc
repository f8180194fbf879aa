#include "feed/feed_file.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <cerrno>
#include <fstream>

#include "base/scratch_folder.h"

namespace {
bool syncs_fail = false;
}  // namespace

// In place of the C library's, for this program.
extern "C" int fdatasync(int fildes) {
  errno = ENOSPC;
  return syncs_fail ? -1 : static_cast<int>(::syscall(SYS_fdatasync, fildes));
}

namespace wam::feed {
namespace {

// A file whose feed was killed after it had written "ab" and saved its bookmark, and then "c".
class KilledFeed : public ::testing::Test {
 protected:
  KilledFeed() {
    FeedFile file(path);
    write(file, "a", 1);
    write(file, "b", 2);
    file.save();
    write(file, "c", 3);
  }

  static void write(FeedFile& file, std::string_view bytes, engine::TickNumber tick) {
    file.begin({tick, tick - 1});
    file.add(bytes);
    file.write(Bookmark{tick + 1, tick});
  }

  [[nodiscard]] std::string held() const {
    std::string text;
    std::ifstream(path) >> text;
    return text;
  }

  ScratchFolder folder;
  std::filesystem::path path = folder.path() / "feed.ast";
};

TEST_F(KilledFeed, TheTailIsReplacedOnlyOnceItHasComeAgain) {
  FeedFile file(path);
  ASSERT_EQ(file.bookmark()->next_seq, 3U);
  write(file, "-", 2);
  file.save();
  EXPECT_EQ(held(), "abc");
  write(file, "C", 3);
  EXPECT_EQ(held(), "abC");
}

TEST_F(KilledFeed, AnotherFileInItsPlaceLosesNothingAndGoesOnFromItsEnd) {
  std::filesystem::rename(folder.write("other", "wxyz"), path);
  FeedFile file(path);
  ASSERT_EQ(file.bookmark()->next_seq, 4U);
  write(file, "d", 4);
  EXPECT_EQ(held(), "wxyzd");
}

TEST_F(KilledFeed, ACopyInItsPlaceIsTheSameFile) {
  std::filesystem::rename(folder.write("copy", "abctorn"), path);
  FeedFile file(path, "another machine");
  write(file, "C", 3);
  EXPECT_EQ(held(), "abC");
}

TEST_F(KilledFeed, ANewFileHasABookmarkBeforeItsFirstReport) {
  for (const bool keeps_bookmark : {true, false}) {
    std::filesystem::resize_file(path, 0);
    if (!keeps_bookmark) {
      std::filesystem::remove(FeedFile::bookmark_path(path));
    }
    {
      FeedFile file(path);
      write(file, "d", 4);
    }
    FeedFile file(path, "after a loss of power");
    ASSERT_EQ(file.bookmark()->next_seq, 4U);
    write(file, "D", 4);
    EXPECT_EQ(held(), "D");
  }
}

TEST_F(KilledFeed, WhatALossOfPowerTookFromAFileThatWasMovedIsInTheNext) {
  std::filesystem::remove(path);
  EXPECT_EQ(FeedFile(path, "after a loss of power").bookmark()->next_seq, 3U);
}

TEST_F(KilledFeed, ATornMarkIsIgnoredAndOneOfVersion2IsRead) {
  const std::filesystem::path marks = FeedFile::bookmark_path(path);
  std::filesystem::resize_file(marks, std::filesystem::file_size(marks) - 1);
  EXPECT_EQ(FeedFile(path).bookmark()->next_seq, 3U);

  const std::uint64_t inode = net::OutputFile(path, net::OutputFile::Mode::kAppend).status().inode;
  recording::real_file_system().create(marks)->append(
      pack(Format{{'W', 'B', 'M'}, 2, Versions::kEditions},
           std::pair(Bookmark{2, 1}, std::pair(inode, std::uint64_t{1}))));
  FeedFile file(path);
  write(file, "B", 2);
  EXPECT_EQ(held(), "aB");
}

TEST(FeedFile, HasNoBookmarkUntilThePublishersHaveAnswered) {
  const ScratchFolder folder;
  FeedFile file(folder.path() / "feed.ast");
  file.add("status");
  file.write(Bookmark{1'000'000});
  file.save();
  EXPECT_FALSE(std::filesystem::exists(folder.path() / "feed.ast.bookmark"));
}

TEST_F(KilledFeed, WhatAFileThatWasRenamedAfterALossOfPowerHasKeptIsNotInTheNext) {
  std::ofstream(path, std::ios::app) << "d"
                                     << "e";  // Their marks are lost, and "ee" is torn.
  std::filesystem::rename(path, folder.path() / "feed.ast.1");
  FeedFile file(path, "after a loss of power");
  ASSERT_EQ(file.bookmark()->next_seq, 3U);
  write(file, "c", 3);
  write(file, "d", 4);
  write(file, "ee", 5);
  EXPECT_EQ(held(), "ee");
}

TEST_F(KilledFeed, ARenamedFileIsNotForgottenByARunThatHeardNothing) {
  std::filesystem::rename(path, folder.path() / "feed.ast.1");
  {
    FeedFile file(path, "after a loss of power");
    write(file, "-", 2);
    file.save();
  }
  FeedFile file(path, "after a loss of power");
  write(file, "c", 3);
  write(file, "d", 4);
  write(file, "-", 4);
  EXPECT_EQ(held(), "d-");
}

TEST_F(KilledFeed, AFileThatIsMovedDeletedReplacedOrCutShortIsNoticed) {
  namespace fs = std::filesystem;
  const std::vector<std::function<void()>> ways{
      [&] { fs::rename(path, folder.path() / "feed.ast.1"); }, [&] { fs::remove(path); },
      [&] { fs::rename(folder.write("other", ""), path); }, [&] { fs::resize_file(path, 0); }};
  engine::TickNumber tick = 3;
  for (const auto& take : ways) {
    {
      FeedFile file(path);
      write(file, "x", tick++);
      EXPECT_FALSE(file.is_taken());
      take();
      EXPECT_TRUE(file.is_taken());
    }
    EXPECT_EQ(FeedFile(path).bookmark()->next_seq, tick);
  }
}

TEST_F(KilledFeed, AFileThatLeavesItsFolderAfterALossOfPowerIsNotRepeatedIfItWasFinished) {
  const ScratchFolder elsewhere;
  {
    FeedFile file(path);
    EXPECT_FALSE(file.rotate(folder.path() / "too-soon"));  // Its tail is not yet confirmed.
    write(file, "c", 3);
    ASSERT_TRUE(file.rotate(folder.path() / "finished"));
    write(file, "d", 4);
    EXPECT_FALSE(file.is_taken());
    EXPECT_FALSE(file.rotate(folder.path() / "finished"));
  }
  std::filesystem::rename(folder.path() / "finished", elsewhere.path() / "finished");
  FeedFile file(path, "after a loss of power");
  EXPECT_FALSE(file.may_repeat());
  ASSERT_EQ(file.bookmark()->next_seq, 4U);
  write(file, "D", 4);
  EXPECT_EQ(held(), "D");
  EXPECT_EQ(std::filesystem::file_size(elsewhere.path() / "finished"), 3U);
}

// It may have kept "c" or not, and the feed finds the same either way.
TEST_F(KilledFeed, AnUnfinishedFileThatLeavesAfterALossOfPowerLeavesNoGapAndIsToldOf) {
  const ScratchFolder elsewhere;
  std::filesystem::rename(path, elsewhere.path() / "old.ast");
  EXPECT_FALSE(FeedFile(path).may_repeat());
  const FeedFile file(path, "after a loss of power");
  EXPECT_EQ(file.bookmark()->next_seq, 3U);
  EXPECT_TRUE(file.may_repeat());
}

TEST_F(KilledFeed, WhatAFailedWritebackTookIsFetchedAgain) {
  for (const std::uintmax_t size : {3U, 2U}) {  // It left zeros, or nothing.
    std::filesystem::resize_file(path, 2);
    std::filesystem::resize_file(path, size);
    FeedFile file(path);
    ASSERT_EQ(file.bookmark()->next_seq, 3U);
    write(file, "C", 3);
    EXPECT_EQ(held(), "abC");
  }
}

TEST_F(KilledFeed, AFailedSyncGoesBackToTheBookmarkThoughTheFileThenLeaves) {
  {
    FeedFile file(path);
    write(file, "c", 3);
    syncs_fail = true;
    EXPECT_THROW(file.save(), Error);
    syncs_fail = false;
  }
  EXPECT_EQ(held(), "ab");
  std::filesystem::remove(path);
  EXPECT_EQ(FeedFile(path).bookmark()->next_seq, 3U);
}

TEST_F(KilledFeed, WhatCannotBeFetchedAgainIsKeptAsFarAsItIsWhole) {
  std::ofstream(path, std::ios::app) << "torn";
  FeedFile file(path);
  std::string kept;
  file.accept_tail([&](ByteView tail) { kept.assign(tail.begin(), tail.end()); });
  EXPECT_EQ(kept, "torn");
  write(file, "d", 3);  // The next picture counts its ticks afresh.
  EXPECT_EQ(held(), "abcd");
}

TEST_F(KilledFeed, ASecondWriterAndADamagedBookmarkAreRefused) {
  {
    const FeedFile first(path);
    EXPECT_THROW(FeedFile{path}, Error);
  }
  std::filesystem::resize_file(FeedFile::bookmark_path(path), 20);
  EXPECT_THROW(FeedFile{path}, Error);
}

}  // namespace
}  // namespace wam::feed
