#include "feed/feed_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <fstream>

#include "base/scratch_folder.h"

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
  recording::real_file_system().create(marks)->append(pack(
      Format{{'W', 'B', 'M'}, 2}, std::pair(Bookmark{2, 1}, std::pair(inode, std::uint64_t{1}))));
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

TEST(KnownBug, AFileThatLeavesItsFolderAfterALossOfPowerIsRepeatedInTheNext) {
  const ScratchFolder folder;
  const ScratchFolder elsewhere;
  const std::filesystem::path path = folder.path() / "feed.ast";
  const auto write_first_tick = [&](const std::string& boot) {
    FeedFile file(path, boot);
    file.begin({1, 0});
    if (file.bookmark()->next_seq == 1) {
      file.add("a");
      file.write(Bookmark{2, 1});
    }
  };
  write_first_tick("before");
  std::filesystem::rename(path, elsewhere.path() / "old.ast");
  write_first_tick("after");
  const std::uintmax_t repeated = std::filesystem::file_size(path);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeated, 0U), "repeated");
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
