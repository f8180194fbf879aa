#include "feed/feed_file.h"

#include <gmock/gmock.h>
#include <fstream>

#include "base/scratch_folder.h"

namespace wam::feed {
namespace {

// A file whose feed was killed after it had written "ab" and saved its bookmark, and then "c".
class KilledFeed : public ::testing::Test {
 protected:
  KilledFeed() {
    FeedFile file(path, true);
    write(file, "a", 1);
    write(file, "b", 2);
    file.save();
    write(file, "c", 3);
  }

  static void write(FeedFile& file, std::string_view bytes, engine::TickNumber tick) {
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
  FeedFile file(path, true);
  ASSERT_EQ(file.bookmark()->next_seq, 3U);
  write(file, "-", 2);
  file.save();
  EXPECT_EQ(held(), "abc");
  write(file, "C", 3);
  EXPECT_EQ(held(), "abC");
}

TEST_F(KilledFeed, AnotherFileInItsPlaceLosesNothingAndGoesOnFromIt) {
  std::filesystem::rename(folder.write("other", "wxyz"), path);
  FeedFile file(path, true);
  ASSERT_EQ(file.bookmark()->next_seq, 3U);
  write(file, "C", 3);
  EXPECT_EQ(held(), "wxyzC");
}

TEST_F(KilledFeed, AStartThatIsGivenCutsNothingOff) {
  FeedFile file(path, false);
  EXPECT_FALSE(file.bookmark());
  write(file, "z", 26);
  EXPECT_EQ(held(), "abcz");
}

TEST_F(KilledFeed, ASecondWriterAndADamagedBookmarkAreRefused) {
  {
    const FeedFile first(path, true);
    EXPECT_THROW(FeedFile(path, true), Error);
  }
  std::filesystem::resize_file(FeedFile::bookmark_path(path), 20);
  EXPECT_THROW(FeedFile(path, true), Error);
}

}  // namespace
}  // namespace wam::feed
