// Changes to a running cluster's nodes and settings.
#include <csignal>

#include "net/operator_client.h"
#include "workbench.h"

namespace wam::operations {
namespace {

using testing::HasSubstr;
using testing::Not;

using Membership = Workbench;

TEST_F(Membership, ANodeIsAddedAndAVoterRetired) {
  up();
  EXPECT_THAT(operate("retire-node n1").text, HasSubstr("add-node"));
  must("issue operator remote --out old");
  must(fmt::format("add-node n4=127.0.0.1:{} --out n4", port_of(4)));
  start_from_bundle("n4", "n4");
  ASSERT_TRUE(becomes_healthy());

  must("retire-node n1");
  EXPECT_TRUE(eventually(
      [&] { return read("up.log").find("n1 exited with code 0") != std::string::npos; }));
  EXPECT_TRUE(file().member_named("n4").voter);
  // A cluster file from before both changes still leads to the whole cluster.
  ASSERT_TRUE(becomes_healthy("old"));
  EXPECT_THAT(wam("status --cluster old/cluster.toml").text,
              testing::AllOf(HasSubstr("\nn4 "), Not(HasSubstr("\nn1 "))));
}

TEST_F(Membership, UpStartsAgainAfterARetirementThatNoCommandSawEnd) {
  const pid_t pid = up("--nodes 4");
  must("retire-node n4 --no-wait");
  ASSERT_TRUE(eventually(
      [&] { return read("up.log").find("n4 exited with code 0") != std::string::npos; }));
  ::kill(pid, SIGTERM);
  ASSERT_EQ(ending_of_one(), "up exited with code 0");
  up();
  EXPECT_EQ(file().settings.members.size(), 3U);
}

TEST_F(Membership, OfTwoReplacementsAtOnceOneIsRefused) {
  up("--nodes 5");
  ASSERT_TRUE(becomes_healthy());
  start("replace-node n4 --out n4 --cluster d/cluster.toml");
  start("replace-node n5 --out n5 --cluster d/cluster.toml");
  ASSERT_EQ(ending_of_one(), "replace-node exited with code 0");
  EXPECT_EQ(ending_of_one(), "replace-node exited with code 2");
  EXPECT_THAT(read("log"), HasSubstr("may hold the only copy"));
}

TEST_F(Membership, ADeadVoterIsReplacedAtAnotherAddressAndCannotReturn) {
  up();
  ::kill(-group_of("n2"), SIGKILL);
  EXPECT_THAT(operate("replace-node n3 --out n3").text, HasSubstr("would leave 1 of 3 voters"));
  must(fmt::format("replace-node n2=127.0.0.1:{} --out n2", port_of(4)));
  start_from_bundle("n2", "n2");
  ASSERT_TRUE(becomes_healthy());

  EXPECT_THAT(operate("node --name n2 --data d/n2").text, HasSubstr("revoked"));
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Membership, TwoVotersWaitForTheThirdUntilToldToGoOn) {
  const pid_t pid = up();
  EXPECT_THAT(operate("go-on-without n3").text, HasSubstr("n3 answers"));
  ::kill(pid, SIGTERM);
  ASSERT_EQ(ending_of_one(), "up exited with code 0");
  start("node --cluster d/cluster.toml --name n1 --data d/n1");
  start("node --cluster d/cluster.toml --name n2 --data d/n2");
  ASSERT_TRUE(eventually([&] {
    const std::string text = operate("status").text;
    return text.find("wait") != std::string::npos && text.find("n1 at") == std::string::npos &&
           text.find("n2 at") == std::string::npos;
  }));
  EXPECT_THAT(operate("status").text, testing::StartsWith("NOT SERVING"));

  must("go-on-without n3");
  EXPECT_TRUE(eventually([&] { return operate("status").text.starts_with("DEGRADED: serving"); }));
}

TEST_F(Membership, RetentionAndLaneCopiesChangeLiveWithANodePaused) {
  up();
  ::kill(-group_of("n1"), SIGSTOP);
  must("set --retention 2h --report-retention 90m --lane-copies 3");
  EXPECT_THAT(operate("set --lane-copies 4").text, HasSubstr("from 1 to 3 copies"));
  EXPECT_THAT(operate("set --retention 3000d --receptions-per-second 1e9").text,
              HasSubstr("would fit"));
  ::kill(-group_of("n1"), SIGCONT);

  const recording::Settings settings = net::current_settings(file());
  EXPECT_EQ(settings.retention, (recording::Retention{2h, 90min}));
  EXPECT_EQ(settings.lane_copies, 3);
  EXPECT_EQ(file().settings.retention, settings.retention);
}

TEST_F(Membership, AStationFindsTheClusterWhenNoNodeOfItsFileIsLeft) {
  up();
  must("issue consumer tower --out tower");
  start("feed --cluster tower/cluster.toml --asterix-file later/file", "feed.log");
  must("issue station 1 --out station");
  folder.write("reply.beast", std::string("\x1a\x31\1\2\3\4\5\6\x40\x12\x34"));
  const std::string agent =
      "station --cluster station/cluster.toml --id 1 --receiver beast --file reply.beast";
  const auto move_to = [this](const std::string& name, int place) {
    must(fmt::format("replace-node {0}=127.0.0.1:{1} --out {0}", name, port_of(place)));
    ASSERT_TRUE(
        eventually([&] { return read("up.log").find(name + " exited") != std::string::npos; }));
    start_from_bundle(name, name);
    ASSERT_TRUE(becomes_healthy());
  };
  move_to("n1", 4);
  EXPECT_THAT(wam(agent).text, HasSubstr("acknowledged=1 "));
  move_to("n2", 1);
  move_to("n3", 2);
  EXPECT_THAT(wam(agent).text, HasSubstr("acknowledged=1 "));

  // So does an output of a feed that has failed all this time.
  std::filesystem::create_directory(path("later"));
  EXPECT_TRUE(eventually([&] { return std::filesystem::exists(path("later/file.bookmark")); }));
}

TEST_F(Membership, AVoterWithAnEmptyFolderRejoinsWhenNoPeerOfItsFileIsLeft) {
  const pid_t first_nodes = up();
  std::filesystem::copy_file(path("d/cluster.toml"), path("d/first.toml"));
  const auto succeed = [this](const std::string& old, const std::string& name, int place) {
    must(fmt::format("add-node {0}=127.0.0.1:{1} --out {0}", name, port_of(place)));
    const pid_t pid = start_from_bundle(name, name);
    EXPECT_TRUE(becomes_healthy());
    must("retire-node " + old);
    EXPECT_TRUE(
        eventually([&] { return read("up.log").find(old + " exited") != std::string::npos; }));
    return pid;
  };
  for (const pid_t pid : {succeed("n1", "n4", 4), succeed("n2", "n5", 1), first_nodes}) {
    ::kill(pid, SIGTERM);
    ASSERT_THAT(ending_of_one(), HasSubstr("exited with code 0"));
  }

  start_from_bundle("n4", "n4");
  start_from_bundle("n5", "n5");
  start("node --cluster d/first.toml --name n3 --data empty");
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(Membership, ANodeThatLeftUnwatchedIsRevokedByTheNextChange) {
  up("--nodes 4");
  const std::string serial = file().credentials(net::Role::kNode, "n4").holder().serial;
  must("retire-node n4 --no-wait");
  ASSERT_TRUE(eventually([&] { return read("up.log").find("n4 exited") != std::string::npos; }));
  must("set --lane-copies 3");
  EXPECT_THAT(file().settings.revoked, testing::ElementsAre(serial));
}

}  // namespace
}  // namespace wam::operations
