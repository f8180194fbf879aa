// wam up, wam node, wam status and wam init.
#include <algorithm>
#include <boost/json/parse.hpp>
#include <csignal>
#include <fstream>

#include "geo/network_csv.h"
#include "net/operator_client.h"
#include "net/socket.h"
#include "workbench.h"

namespace wam::operations {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The names of the living processes in a group.
std::vector<std::string> programs_in(pid_t group) {
  std::vector<std::string> names;
  for (const fs::directory_entry& process : fs::directory_iterator("/proc")) {
    pid_t pid = 0;
    std::string name;
    char state = 0;
    pid_t parent = 0;
    pid_t its_group = 0;
    if (std::ifstream(process.path() / "stat") >> pid >> name >> state >> parent >> its_group &&
        its_group == group && state != 'Z') {
      names.push_back(name);
    }
  }
  std::ranges::sort(names);
  return names;
}

using Up = Workbench;

TEST_F(Up, ServesAndStopsEveryNodeEvenAPausedOne) {
  const pid_t pid = up();
  EXPECT_TRUE(boost::json::parse(operate("status --json").text).at("serving").as_bool());
  const std::vector groups{group_of("n1"), group_of("n2"), group_of("n3")};
  EXPECT_THAT(programs_in(groups[0]), ElementsAre("(etcd)", "(wam)"));

  ::kill(-groups[1], SIGSTOP);
  const Result status = operate("status");
  EXPECT_EQ(status.code, 1);
  EXPECT_THAT(status.text,
              HasSubstr(fmt::format("n2 at 127.0.0.1:{} does not answer", port_of(2))));

  ::kill(pid, SIGTERM);
  EXPECT_EQ(ending_of_one(), "up exited with code 0");
  for (const pid_t group : groups) {
    EXPECT_THAT(programs_in(group), IsEmpty());
  }
  EXPECT_THAT(operate("status").text, HasSubstr("NOT SERVING: no node answers"));
}

TEST_F(Up, AKilledNodeLeavesNoEtcdAndReturnsOnAnEmptyFolder) {
  up();
  const pid_t killed = group_of("n2");
  ::kill(killed, SIGKILL);
  EXPECT_TRUE(eventually([&] { return programs_in(killed).empty(); }));
  fs::remove_all(path("d/n2"));

  const pid_t pid = start("node --cluster d/cluster.toml --name n2 --data d/n2");
  ASSERT_TRUE(becomes_healthy());
  EXPECT_EQ(group_of("n2"), pid);
  EXPECT_THAT(programs_in(pid), ElementsAre("(etcd)", "(wam)"));
}

TEST_F(Up, ASecondNodeOnOneFolderIsRefusedAndTouchesNothing) {
  up("--nodes 1");
  const pid_t first = group_of("n1");
  EXPECT_THAT(programs_in(first), ElementsAre("(wam)"));
  EXPECT_EQ(operate("node --name n1 --data d/n1").code, 2);
  EXPECT_EQ(group_of("n1"), first);
  must("status");
}

TEST_F(Up, ReusesItsFolderAndTakesUpAnEditedNetwork) {
  ::kill(up(), SIGINT);
  ASSERT_EQ(ending_of_one(), "up exited with code 0");
  const std::uint64_t cluster = file().settings.cluster;
  EXPECT_THAT(wam("up --network net --data d --nodes 5").text, HasSubstr("with --nodes 3"));

  Network network = read_network(path("net"));
  network.stations.pop_back();
  replace_network(path("net"), network);
  up("--retention 20m");
  const recording::Settings settings = net::current_settings(file());
  EXPECT_EQ(settings.cluster, cluster);
  EXPECT_EQ(settings.network.stations, network.stations);
  EXPECT_EQ(settings.retention.receptions, 20min);
}

TEST_F(Up, NeverOverwritesASurveyThatLiesInItsFolder) {
  Network network = read_network(path("net"));
  write_network(path("d/network"), network, EnabledColumn::kAlways);
  const std::string survey = read("d/network/stations.csv");
  ::kill(up("--nodes 1"), SIGINT);
  ASSERT_EQ(ending_of_one(), "up exited with code 0");

  network.stations.pop_back();
  replace_network(path("net"), network);
  up();
  EXPECT_EQ(net::current_settings(file()).network.stations, network.stations);
  EXPECT_EQ(read("d/network/stations.csv"), survey);
}

TEST_F(Up, RefusesWhatCannotWorkAndWritesNothing) {
  const std::string command = fmt::format("up --network net --data d --base-port {}", port_of(1));
  EXPECT_THAT(wam(command + " --nodes 2").text, HasSubstr("one node, or three or more"));
  net::Loop loop;
  const net::Acceptor squatter(loop, "127.0.0.1", port_of(3) + 1, nullptr);
  EXPECT_THAT(wam(command).text,
              HasSubstr(fmt::format("port {}: Address already", port_of(3) + 1)));
  EXPECT_FALSE(fs::exists(path("d")));
}

using Init = Workbench;

TEST_F(Init, BundlesRunAClusterAndHoldOnlyTheirOwnKeys) {
  const std::string command = fmt::format(
      "init d --network net --node a=localhost:{} --node b=127.0.0.1:{}@west "
      "--node c=127.0.0.1:{} --retention 30d --disk-gb ",
      port_of(1), port_of(2), port_of(3));
  EXPECT_THAT(wam(command + "1").text, HasSubstr("would fit"));
  EXPECT_FALSE(fs::exists(path("d")));
  ASSERT_EQ(wam(command + "1000").code, 0);
  EXPECT_THAT(wam(command + "1000").text, HasSubstr("exists already"));

  std::vector<std::string> keys;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path("d"))) {
    if (entry.path().extension() == ".key") {
      EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write);
      keys.push_back(entry.path().lexically_relative(path("d")));
    }
  }
  std::erase_if(keys, [](const std::string& key) { return !key.starts_with("bundles/a/"); });
  EXPECT_THAT(keys, testing::UnorderedElementsAre("bundles/a/keys/node-a/private.key",
                                                  "bundles/a/keys/node-a/etcd/private.key"));
  for (const std::string name : {"a", "b", "c"}) {
    fs::rename(path("d/bundles/" + name), path(name));
    start_from_bundle(name, name);
  }
  EXPECT_TRUE(becomes_healthy());

  must("issue station 4 --out s4 --valid-for 10d");
  EXPECT_THAT(operate("status").text, HasSubstr("certificate of station 4 expires in 9d"));
  must("issue station 4 --out renewed");
  EXPECT_THAT(operate("status").text, HasSubstr("certificate of station 4 expires in 9d"));
}

}  // namespace
}  // namespace wam::operations
