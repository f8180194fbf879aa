// Certificates that are about to expire, as `wam status` sees them on a running cluster.
#include <gmock/gmock.h>
#include <csignal>

#include "workbench.h"

namespace wam::operations {
namespace {

using Expiry = Workbench;

TEST_F(Expiry, OnlyARenewalThatIsInUseEndsTheWarningAndTheDegradedVerdict) {
  up("--nodes 1");
  must("issue consumer tower --out old --valid-for 4d");
  const pid_t feed = start("feed --cluster old/cluster.toml");
  EXPECT_TRUE(eventually([&] { return operate("status").text.starts_with("DEGRADED"); }));

  must("issue consumer tower --out new");
  const Result status = operate("status");
  EXPECT_EQ(status.code, 1);
  EXPECT_THAT(status.text, testing::HasSubstr("certificate of consumer tower expires in 3d"));

  ::kill(feed, SIGTERM);
  start("feed --cluster new/cluster.toml");
  EXPECT_TRUE(eventually([&] {
    const Result renewed = operate("status");
    return renewed.code == 0 && renewed.text.find("expires") == std::string::npos;
  }));
}

}  // namespace
}  // namespace wam::operations
