// What viewers, maintainers, operators and the authority may do, and what status says of stations.
#include <fmt/core.h>
#include <csignal>

#include "geo/network_csv.h"
#include "net/operator_client.h"
#include "workbench.h"

namespace wam::operations {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class Roles : public Workbench {
 protected:
  [[nodiscard]] Result as(const std::string& role, const std::string& arguments) const {
    if (!std::filesystem::exists(path(role))) {
      must(fmt::format("issue {0} shift --out {0}", role));
    }
    return wam(fmt::format("{} --cluster {}/cluster.toml", arguments, role));
  }

  // Past the command's own checks.
  [[nodiscard]] std::string refusal(const std::string& place,
                                    const cluster::OperatorRequest& request) const {
    const net::ClusterFile keys = file(place);
    return net::refusal_in(net::ask(keys, keys.settings.members, request, 10s).front())
        .value_or("");
  }

  [[nodiscard]] bool status_comes_to_say(const std::string& text) const {
    return eventually([&] { return as("viewer", "status").text.find(text) != std::string::npos; });
  }

  const Station first = read_network(path("net")).stations.front();
  const std::string disable = fmt::format("network disable {} ", first.id);
};

TEST_F(Roles, AViewerReadsAndChangesNothing) {
  up("--nodes 1");
  EXPECT_EQ(as("viewer", "status --nodes").code, 0);
  EXPECT_EQ(as("viewer", "network save copy").code, 0);
  const recording::Settings before = net::current_settings(file());
  EXPECT_THAT(as("viewer", "set --retention 1m --delete-history").text, HasSubstr("viewer's"));
  EXPECT_THAT(as("viewer", disable + "--reason mast --until 1h").text, HasSubstr("viewer's"));
  EXPECT_THAT(refusal("viewer", cluster::GoOnWithout{1}), HasSubstr("viewer's"));
  EXPECT_EQ(net::current_settings(file()), before);
}

TEST_F(Roles, EachReadsTheFeedAndAnOperatorRevokesByName) {
  up("--nodes 1");
  for (const std::string role : {"viewer", "maintainer", "operator"}) {
    must(fmt::format("issue {0} shift --out {0}", role));
    start(fmt::format("feed --cluster {0}/cluster.toml", role), role + ".json");
    EXPECT_TRUE(eventually([&] {
      return read(role + ".json").find("no station has been heard") != std::string::npos;
    })) << read(role + ".json");
  }
  EXPECT_THAT(as("operator", "revoke viewer shift").text, HasSubstr("--unlisted"));
  EXPECT_EQ(as("operator", "revoke viewer shift --unlisted").code, 0);
  EXPECT_THAT(net::current_settings(file()).revoked_holders, testing::SizeIs(1));
}

TEST_F(Roles, TheAuthorityListsTheLesserOnesWhereEarlierReleasesDoNotLook) {
  up("--nodes 1");
  must("issue maintainer depot --out depot");
  const std::string serial = file("depot").credentials(net::Role::kMaintainer).holder().serial;
  EXPECT_THAT(operate("certificates").text, HasSubstr(serial));
  EXPECT_FALSE(std::filesystem::exists(path("d/keys/authority/issued/" + serial + ".crt")));
}

TEST_F(Roles, AMaintainerOnlyDisablesAndEnablesStations) {
  const pid_t pid = up("--nodes 1");
  EXPECT_THAT(as("maintainer", "set --retention 1m --delete-history").text,
              HasSubstr("maintainer's"));
  EXPECT_THAT(as("maintainer", "revoke --serial 0123456789abcdef --unlisted").text,
              HasSubstr("maintainer's"));
  EXPECT_THAT(refusal("maintainer", cluster::GoOnWithout{1}), HasSubstr("maintainer's"));
  recording::Settings moved = net::current_settings(file());
  ++moved.network.revision;
  ++moved.network.stations.front().position.height_m;
  EXPECT_THAT(refusal("maintainer", cluster::ChangeSettings{moved}), HasSubstr("maintainer's"));
  EXPECT_THAT(as("maintainer", disable + "--reason mast --until 2020-01-01T00:00Z").text,
              HasSubstr("a future time"));
  EXPECT_THAT(as("maintainer", disable + "--reason 'a\nb' --until 1h").text, HasSubstr("one line"));
  EXPECT_THAT(as("maintainer", "network disable 9999 --reason mast --until 1h").text,
              HasSubstr("no station 9999"));
  EXPECT_EQ(net::current_settings(file()).network.revision, 1U);

  ASSERT_EQ(as("maintainer", disable + "--reason 'new antenna' --until 2100-01-01T08:00Z").code, 0);
  ::kill(pid, SIGINT);
  ASSERT_EQ(ending_of_one(), "up exited with code 0");
  up();
  EXPECT_FALSE(net::current_settings(file()).network.stations.front().enabled);
  EXPECT_TRUE(status_comes_to_say("is out until 2100-01-01T08:00:00.000Z: new antenna"));
  EXPECT_THAT(as("viewer", "changes").text,
              AllOf(HasSubstr("maintainer shift"), HasSubstr("new antenna")));
  ASSERT_EQ(as("maintainer", disable + "--reason 'new antenna' --until 1s").code, 0);
  EXPECT_TRUE(status_comes_to_say("is overdue since"));

  ASSERT_EQ(as("maintainer", fmt::format("network enable {}", first.id)).code, 0);
  EXPECT_TRUE(net::current_settings(file()).network.stations.front().enabled);
  EXPECT_THAT(as("viewer", "status").text, Not(HasSubstr("new antenna")));
}

TEST_F(Roles, OnlyTheAuthorityLowersTheLeastRetention) {
  up("--nodes 1");
  must("set --retention 10m --least-retention 5m");
  EXPECT_EQ(file().settings.least_retention.receptions, 5min);
  EXPECT_EQ(as("operator", "set --retention 5m").code, 0);
  EXPECT_THAT(as("operator", "set --retention 1m").text, HasSubstr("receptions is 5m"));
  EXPECT_THAT(as("operator", "set --least-retention 1m").text, HasSubstr("authority is not here"));
  recording::Settings shorter = net::current_settings(file());
  shorter.retention.receptions = 1min;
  EXPECT_THAT(refusal("operator", cluster::ChangeSettings{shorter}), HasSubstr("receptions is 5m"));
  shorter.least_retention.receptions = 1min;
  EXPECT_THAT(refusal("operator", cluster::ChangeSettings{shorter}),
              HasSubstr("only the authority"));
  EXPECT_THAT(operate("issue authority spare --out spare").text, HasSubstr("not a role"));
  must("set --retention 1m --least-retention 1m");
  EXPECT_EQ(net::current_settings(file()).retention.receptions, 1min);
}

TEST_F(Roles, StatusNamesADeadStation) {
  ASSERT_EQ(wam("sim small --seconds 60 --out net --overwrite").code, 0);
  Network network = read_network(path("net"));
  network.stations.push_back({9000, "Cape", network.stations.back().position});
  replace_network(path("net"), network);
  up("--nodes 1");
  EXPECT_THAT(as("viewer", "status").text, Not(HasSubstr("is silent")));
  start("play net --cluster d/cluster.toml");
  EXPECT_TRUE(status_comes_to_say("warning: station 9000 (Cape) is silent"));
}

}  // namespace
}  // namespace wam::operations
