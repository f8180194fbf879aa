// No command overwrites a survey, deletes history, undoes a newer edit or revives a revoked key
// without being told to, and every change can be listed.
#include <fmt/core.h>
#include <csignal>
#include <thread>

#include "geo/network_csv.h"
#include "net/members.h"
#include "net/operator_client.h"
#include "workbench.h"

namespace wam::operations {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;

class Destruction : public Workbench {
 protected:
  template <class Edit>
  void edit(const std::string& place, Edit change) const {
    Network network = read_network(path(place));
    change(network);
    replace_network(path(place), network);
  }

  void take_out_first_station() const {
    must("network save newer");
    edit("newer", [](Network& network) { network.stations.front().enabled = false; });
    must("network apply newer");
  }

  [[nodiscard]] recording::Settings in_force() const { return net::current_settings(file()); }

  [[nodiscard]] bool is_shut_out(const std::string& keys) const {
    return net::is_shut_out(in_force(), net::read_holder(path(keys) / "certificate.crt"));
  }
};

TEST_F(Destruction, NoCommandWritesOverASurvey) {
  const std::string survey = read("net/stations.csv");
  EXPECT_THAT(wam("sim small --seconds 1 --out net").text, HasSubstr("--overwrite"));

  ASSERT_EQ(wam("sim small --seconds 1 --out run").code, 0);
  EXPECT_EQ(wam("sim small --seed 2 --seconds 1 --out run").code, 0);
  fs::copy(path("net/stations.csv"), path("run"), fs::copy_options::overwrite_existing);
  EXPECT_NE(wam("sim small --seconds 1 --out run").code, 0);
  EXPECT_EQ(read("run/stations.csv"), survey);

  up("--nodes 1");
  EXPECT_THAT(operate("network save net").text, HasSubstr("holds a network description"));
  EXPECT_THAT(operate("play run --acked net/stations.csv").text, HasSubstr("network description"));
  EXPECT_THAT(operate("play run --acked run/receptions.csv").text, HasSubstr("the file to play"));
  fs::create_directory(path("office"));
  fs::copy(path("net"), path("office/network"));
  EXPECT_THAT(operate("issue node n1 --out office").text, HasSubstr("holds a network description"));
  EXPECT_EQ(read("net/stations.csv"), survey);
  EXPECT_EQ(read("office/network/stations.csv"), survey);
}

TEST_F(Destruction, AnOlderCopyOfTheNetworkUndoesNoEdit) {
  const pid_t pid = up("--nodes 1");
  must("network save older");
  take_out_first_station();
  EXPECT_THAT(operate("network apply older").text, HasSubstr("an edit of revision 1"));
  EXPECT_THAT(operate("network apply net").text, HasSubstr("would enable station"));
  Network survey = read_network(path("net"));
  survey.stations.front().name = "Harbour";
  write_network(path("renamed"), survey);
  EXPECT_THAT(operate("network apply renamed").text, HasSubstr("would enable station"));

  ::kill(pid, SIGINT);
  ASSERT_EQ(ending_of_one(), "up exited with code 0");
  up();
  EXPECT_FALSE(in_force().network.stations.front().enabled);

  edit("newer", [](Network& network) { network.stations.front().enabled = true; });
  must("network apply newer");
  edit("older", [](Network& network) { network.stations.back().name = "Cape"; });
  must("network apply older --undo");
  EXPECT_EQ(in_force().network.revision, 4U);
}

TEST_F(Destruction, AShorterRetentionSaysWhatItWouldDelete) {
  up("--nodes 1");
  ASSERT_TRUE(eventually([&] {
    const auto answers = net::ask(file(), file().settings.members, cluster::AskStatus{}, 2s);
    const auto& reply = answers.front().reply;
    return reply && std::get<cluster::NodeStatus>(*reply).settled.tick > 60;
  }));
  const recording::Retention before = in_force().retention;
  EXPECT_THAT(operate("set --retention 1s").text,
              AllOf(HasSubstr("would delete the oldest"), HasSubstr("s of receptions")));
  EXPECT_EQ(in_force().retention, before);
  must("set --retention 1s --delete-history");
  EXPECT_EQ(in_force().retention.receptions, 1s);
}

TEST_F(Destruction, AnOldCopyOfTheAuthorityRevokesHoldersThatItNeverSaw) {
  up("--nodes 1");
  fs::copy(path("d/keys/authority"), path("copy"), fs::copy_options::recursive);
  must("issue station 2 --out lost");
  must("issue consumer tower --out tower");
  fs::remove_all(path("d/keys/authority"));
  fs::rename(path("copy"), path("d/keys/authority"));
  std::this_thread::sleep_for(1s);  // A certificate's time is in whole seconds.

  must("revoke station 2");
  EXPECT_THAT(operate("revoke consumer tower").text, HasSubstr("--unlisted"));
  must("revoke consumer tower --unlisted");
  EXPECT_THAT(operate("revoke station 02 --unlisted").text, HasSubstr("'02' is not one"));
  must("issue station 2 --out new");
  EXPECT_TRUE(is_shut_out("lost/keys/station-2"));
  EXPECT_TRUE(is_shut_out("tower/keys/consumer"));
  EXPECT_FALSE(is_shut_out("new/keys/station-2"));
}

TEST_F(Destruction, ANewBundleFoundsAClusterWithThePresentNetworkAndRevocations) {
  const pid_t pid = up("--nodes 1");
  take_out_first_station();
  must("issue station 2 --out stolen");
  must("revoke station 2");
  ::kill(pid, SIGINT);
  ASSERT_EQ(ending_of_one(), "up exited with code 0");

  must("issue node n1 --out fresh");
  start_from_bundle("fresh", "n1");
  ASSERT_TRUE(eventually([&] { return operate("changes").code == 0; }));
  EXPECT_EQ(in_force().network.revision, 2U);
  EXPECT_FALSE(in_force().network.stations.front().enabled);
  EXPECT_TRUE(is_shut_out("stolen/keys/station-2"));
}

TEST_F(Destruction, EveryChangeIsLoggedAndListed) {
  up();
  take_out_first_station();
  must("set --lane-copies 3");
  must("issue station 2 --out two");
  must("revoke station 2");
  must(fmt::format("add-node n4=127.0.0.1:{} --out n4", port_of(4)));
  const auto tells_all =
      AllOf(HasSubstr("operator first"), HasSubstr("put revision 2"), HasSubstr("disable station"),
            HasSubstr("run 3 copies"), HasSubstr("revoke station 2"), HasSubstr("add node n4"));
  EXPECT_THAT(operate("changes").text, AllOf(tells_all, HasSubstr("to station 2")));
  EXPECT_TRUE(eventually([&] { return testing::Value(read("up.log"), tells_all); }));
}

}  // namespace
}  // namespace wam::operations
