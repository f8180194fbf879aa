// Going back to the old nodes after the restored ones have run.
#include <csignal>

#include "workbench.h"

namespace wam::operations {
namespace {

namespace fs = std::filesystem;

using WayBack = Workbench;

TEST_F(WayBack, ANewBundleLetsAnAgentTrustTheOldNodesAgain) {
  folder.write("reply.beast", std::string("\x1a\x31\1\2\3\4\5\6\x40\x12\x34"));
  const auto upload_once = [&](const std::string& log, bool with_new_bundle) {
    const pid_t nodes = up("--nodes 1");
    if (with_new_bundle) {
      must("issue station 1 --out station");
    }
    start("station --cluster station/cluster.toml --id 1 --receiver beast --file reply.beast", log);
    ASSERT_EQ(ending_of_one(), "station exited with code 0") << read(log);
    EXPECT_THAT(read(log), testing::HasSubstr("acknowledged=1 "));
    ::kill(nodes, SIGTERM);
    ASSERT_EQ(ending_of_one(), "up exited with code 0");
  };
  upload_once("at-first", true);
  fs::copy(path("d"), path("old"), fs::copy_options::recursive);
  must("restore d/n1");
  upload_once("restored", false);
  fs::remove_all(path("d"));
  fs::rename(path("old"), path("d"));
  upload_once("back", true);
}

}  // namespace
}  // namespace wam::operations
