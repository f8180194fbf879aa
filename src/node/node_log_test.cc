#include "node/node_log.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <algorithm>

#include "net/log.h"

namespace wam::node {
namespace {

TEST(NodeLog, KeepsAnEventOnOneLineAndLeavesOutAFloodOfRepeats) {
  testing::internal::CaptureStderr();
  {
    const NodeLog log("n1", false);
    for (int i = 0; i < 100; ++i) {
      spdlog::error("again");
    }
    spdlog::debug("detail");
    spdlog::warn("a \"name\"\nlevel=info");
  }
  net::wait_for_log();
  const std::string text = testing::internal::GetCapturedStderr();
  EXPECT_EQ(std::ranges::count(text, '\n'), 6);
  EXPECT_THAT(text, testing::HasSubstr("msg=\"again (repeats are left out for now)\""));
  EXPECT_THAT(text, testing::EndsWith(R"(Z level=warning node=n1 msg="a \"name\"\nlevel=info")"
                                      "\n"));
}

}  // namespace
}  // namespace wam::node
