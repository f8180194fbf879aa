#include "node/recent_files.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/scratch_folder.h"

namespace wam::node {
namespace {

void sync_within_a_minute(const std::filesystem::path& folder) {
  ::alarm(60);
  sync_recent_files(folder);
  ::_exit(0);
}

TEST(RecentFiles, LinksThatLeadBackAreFollowedOnce) {
  const ScratchFolder folder;
  for (const char* name : {"here", "again"}) {
    std::filesystem::create_directory_symlink(".", folder.path() / name);
  }
  EXPECT_EXIT(sync_within_a_minute(folder.path()), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace wam::node
