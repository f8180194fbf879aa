// Keys reach only their holder, and what ends them holds.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <fstream>

#include "../faults/sabotage.h"
#include "admin/administration.h"
#include "net/keys.h"
#include "net/loop.h"
#include "net/members.h"
#include "net/operator_client.h"
#include "workbench.h"

namespace wam::operations {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class Keys : public Workbench {
 protected:
  [[nodiscard]] Result with_clock(int error_s, const std::string& arguments) const {
    faults::Switches switches{};
    switches.clock_error_s = error_s;
    std::ofstream(path("switches"))
        .write(reinterpret_cast<const char*>(&switches), sizeof switches);
    ::setenv("WAM_SABOTAGE", path("switches").c_str(), 1);
    ::setenv("LD_PRELOAD", SABOTAGE_LIBRARY, 1);
    Result result = wam(arguments);
    ::unsetenv("LD_PRELOAD");
    return result;
  }

  void must_with_clock(int error_s, const std::string& arguments) const {
    const Result result = with_clock(error_s, arguments);
    EXPECT_EQ(result.code, 0) << result.text;
  }
};
using KnownBug = Keys;

TEST_F(Keys, ABundleTakesOneHolderAndNobodysSurvey) {
  up("--nodes 1");
  must("issue operator chief --out outbox");
  EXPECT_THAT(operate("issue consumer club --out outbox").text, HasSubstr("another holder's keys"));
  EXPECT_THAT(operate("issue operator night --out outbox").text,
              HasSubstr("another holder's keys"));
  must("issue operator chief --out outbox");
  must("network save work/network");
  EXPECT_THAT(operate("issue node n1 --out work").text, HasSubstr("holds a network description"));
}

TEST_F(Keys, AnAuthorityThatOthersCanReadIsRefused) {
  up("--nodes 1");
  fs::permissions(path("d/keys/authority/private.key"), fs::perms::others_read,
                  fs::perm_options::add);
  EXPECT_THAT(operate("issue consumer club --out club").text, HasSubstr("others can read"));
}

TEST_F(Keys, ANodeRefusesAKeyForEtcdThatOthersCanRead) {
  up();
  fs::permissions(file().etcd_keys("n1").key, fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(operate("node --name n1 --data d/n1").text, HasSubstr("others can read"));
}

TEST_F(Keys, ASlowCommandLeavesALaterRevocationInTheClusterFile) {
  up("--nodes 1");
  admin::Administration slow(path("d/cluster.toml"));
  must("revoke consumer first");
  slow.change([&](recording::Settings& /*settings*/) { must("revoke concentrator first"); });
  EXPECT_EQ(file().settings.revoked_holders.size(), 2U);
}

TEST_F(Keys, AFailedIssueStopsNoLaterCommand) {
  up("--nodes 1");
  const std::ofstream empty(path("d/keys/authority/issued/4000000000000001.crt"));
  must("certificates");
}

TEST_F(Keys, ExpiryClosesAnOpenConnection) {
  up("--nodes 1");
  must("issue consumer visitor --out visitor --valid-for 4s");
  start("feed --cluster visitor/cluster.toml", "feed.log");
  EXPECT_TRUE(
      eventually([&] { return read("feed.log").find("has expired") != std::string::npos; }));
}

TEST_F(Keys, StatusWithRevokedKeysSaysThatItCouldNotAsk) {
  up("--nodes 1");
  must("issue operator night --out night");
  must("revoke operator night");
  const Result status = wam("status --cluster night/cluster.toml");
  EXPECT_EQ(status.code, 2);
  EXPECT_THAT(status.text, HasSubstr("revoked"));
}

TEST_F(Keys, ARevokedNodeIsShutOutThoughItsKeysAreOnNoRecord) {
  up();
  must("issue node n3 --out renewed");
  const net::Holder renewed = file("renewed").credentials(net::Role::kNode, "n3").holder();
  ASSERT_TRUE(fs::remove(path("d/keys/authority/issued/" + renewed.serial + ".crt")));
  ASSERT_TRUE(becomes_healthy());
  ASSERT_TRUE(eventually([&] { return net::wall_now() > renewed.issued + 2s; }));
  must("revoke node n3");
  EXPECT_TRUE(net::is_shut_out(net::current_settings(file()), renewed));
}

TEST_F(Keys, ARevocationFromAFastClockLetsLaterKeysIn) {
  up("--nodes 1");
  must("issue consumer tower --out old");
  must_with_clock(3600, "revoke consumer tower --cluster d/cluster.toml");
  // Or an authority that has not heard of it would issue keys that are already revoked.
  EXPECT_LT(file().settings.revoked_holders.at(0).before, net::wall_now() + 1min);
  must("issue consumer tower --out new");
  const recording::Settings settings = net::current_settings(file());
  EXPECT_TRUE(net::is_shut_out(settings, file("old").credentials(net::Role::kConsumer).holder()));
  EXPECT_FALSE(net::is_shut_out(settings, file("new").credentials(net::Role::kConsumer).holder()));
}

TEST_F(Keys, ARevocationFromASlowClockShutsNewKeysOut) {
  up("--nodes 1");
  must("issue operator night --out night");
  must("issue consumer tower --out old");
  must_with_clock(-3600, "revoke consumer tower --unlisted --cluster night/cluster.toml");
  must("issue consumer tower --out new");
  const recording::Settings settings = net::current_settings(file());
  EXPECT_TRUE(net::is_shut_out(settings, file("old").credentials(net::Role::kConsumer).holder()));
  EXPECT_FALSE(net::is_shut_out(settings, file("new").credentials(net::Role::kConsumer).holder()));
}

// The command cannot tell this from a slow cluster, in which its own clock is the right one.
TEST_F(Keys, ARevocationThatMayHaveMissedTheNewestKeysFailsAndShutsTheOthersOut) {
  up("--nodes 1");
  must("issue operator night --out night");
  must("issue consumer tower --out old");
  const Result result =
      with_clock(3600, "revoke consumer tower --unlisted --cluster night/cluster.toml");
  EXPECT_NE(result.code, 0);
  EXPECT_THAT(result.text, HasSubstr("may still work"));
  EXPECT_TRUE(net::is_shut_out(net::current_settings(file()),
                               file("old").credentials(net::Role::kConsumer).holder()));
}

TEST_F(KnownBug, IdleKeysFromAFastClockEscapeAnOperatorsRevocation) {
  up("--nodes 1");
  must("issue operator night --out night");
  must_with_clock(3600, "issue consumer tower --out old --cluster d/cluster.toml");
  ASSERT_EQ(wam("revoke consumer tower --unlisted --cluster night/cluster.toml").code, 0);
  const net::Holder old = file("old").credentials(net::Role::kConsumer).holder();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(net::is_shut_out(net::current_settings(file()), old)),
                          "is_shut_out");
}

TEST_F(Keys, ANewBundleListsWhatAnOperatorHasRevoked) {
  up("--nodes 1");
  must("issue operator night --out night");
  ASSERT_EQ(wam("revoke --serial 52bb5d0497e651ee --unlisted --cluster night/cluster.toml").code,
            0);
  must("issue consumer tower --out tower");
  EXPECT_THAT(file("tower").settings.revoked, testing::Contains("52bb5d0497e651ee"));
}

TEST_F(Keys, ARetirementRevokesUnrecordedKeysAndGoesByTheNodeThatHasTheNameNow) {
  up("--nodes 4");
  must("issue operator night --out night");
  const std::string serial = file().credentials(net::Role::kNode, "n4").holder().serial;
  ASSERT_TRUE(fs::remove(path("d/keys/authority/issued/" + serial + ".crt")));
  must("retire-node n4");
  EXPECT_THAT(net::current_settings(file()).revoked, testing::Contains(serial));
  must(fmt::format("add-node n4=127.0.0.1:{} --out second", port_of(5)));
  ASSERT_EQ(wam("retire-node n4 --no-wait --cluster night/cluster.toml").code, 0);
  const recording::Settings settings = net::current_settings(file());
  const recording::Member* second = net::find_member(settings, "n4");
  EXPECT_TRUE(second == nullptr || second->leaving);
}

}  // namespace
}  // namespace wam::operations
