// `wam archive` says when its folder is no backup.
#include <fmt/core.h>
#include <cstdlib>

#include "workbench.h"

namespace wam::operations {
namespace {

class ArchiveDisk : public Workbench {
 protected:
  // With the folder `disk` on a file system of its own, and `disk/wam` also at `lib`.
  int with_mounts(const std::string& command) {
    folder.write("script",
                 "mkdir -p disk lib && mount -t tmpfs none disk && mkdir disk/wam && "
                 "mount --bind disk/wam lib && " +
                     command);
    return std::system(
        fmt::format("cd '{}' && unshare -rm sh script >said 2>&1", folder.path().string()).c_str());
  }
};

TEST_F(ArchiveDisk, TheRecordingsOwnIsKnownThroughABindMount) {
  if (with_mounts("true") != 0) {
    GTEST_SKIP() << read("said");
  }
  up();
  with_mounts("cp -r d/n1 lib; " WAM_PROGRAM " archive lib/n1 --out disk/backup");
  EXPECT_THAT(read("said"), testing::HasSubstr("the recording's own disk"));
}

// Root without its right to override permissions stands for the timer's user.
TEST_F(ArchiveDisk, IsNotedThoughTheTableCannotBeWritten) {
  if (with_mounts("true") != 0) {
    GTEST_SKIP() << read("said");
  }
  up("--nodes 1");
  with_mounts(fmt::format("install -m 444 /dev/null d/n1/archive-disks; {0}; umount disk; {0}",
                          "setpriv --bounding-set -dac_override " WAM_PROGRAM
                          " archive d/n1 --out disk/backup"));
  EXPECT_THAT(read("said"), testing::HasSubstr("its disk is not mounted"));
}

}  // namespace
}  // namespace wam::operations
