// What goes with the network description into a restored cluster, or a new centre.
#include <csignal>
#include <thread>

#include "admin/network_edit.h"
#include "admin/restoration.h"
#include "geo/network_csv.h"
#include "net/loop.h"
#include "net/members.h"
#include "net/operator_client.h"
#include "recording/reference_point.h"
#include "workbench.h"

namespace wam::operations {
namespace {

namespace fs = std::filesystem;

// Its archive ends before its first change, which moves the middle of its stations by a degree.
class EditedCluster : public Workbench {
 protected:
  void SetUp() override {
    up_ = up("--nodes 1");
    point = recording::reference_point(net::current_settings(file()));
    ASSERT_EQ(wam(fmt::format("archive d/n1 --to {} --out archive", net::wall_now().ns)).code, 0);
    Network network = read_network(path("net"));
    network.stations.push_back({6, "north", {38, -5.4, 50}});
    network.stations.push_back({7, "cape", {38, -5.2, 50}});
    ASSERT_NE(recording::centre_of(network.stations), point);
    write_network(path("edited"), network);
    must("network apply edited");
  }

  void stop() {
    ::kill(up_, SIGTERM);
    ASSERT_EQ(ending_of_one(), "up exited with code 0");
  }

  recording::Settings founded_from(const std::string& description) {
    stop();
    fs::remove_all(path("d"));
    fs::remove_all(path("net"));
    fs::rename(path(description), path("net"));
    up("--nodes 1");
    return net::current_settings(file());
  }

  recording::Settings restored() {
    stop();
    must("restore archive");
    return admin::restoring_cut_of(file()).value().settings.value();
  }

  [[nodiscard]] net::Holder holder(const std::string& bundle) const {
    return net::read_holder(
        net::KeyFiles::in(file(bundle).folder_of(net::Role::kNode, "n1")).certificate);
  }

  std::optional<Geodetic> point;

 private:
  pid_t up_ = 0;
};

TEST_F(EditedCluster, KeepsItsReferencePointThroughARestore) {
  EXPECT_EQ(recording::reference_point(restored()), point);
}

TEST_F(EditedCluster, GivesItsReferencePointToACentreThatIsMadeFromItsDescription) {
  must("network save saved");
  EXPECT_EQ(recording::reference_point(founded_from("saved")), point);
}

TEST_F(EditedCluster, TellsACentreThatIsMadeFromItsDescriptionWhyStationsAreStillDisabled) {
  must("network disable 3 --reason antenna --until 1h");
  const auto maintenance = net::current_settings(file()).maintenance;
  ASSERT_EQ(maintenance.size(), 1U);
  must("network disable 7 --reason mast --until 1h");
  must("network save saved");
  Network edited = read_network(path("saved"));
  edited.stations.back().enabled = true;
  replace_network(path("saved"), edited);
  EXPECT_EQ(founded_from("saved").maintenance, maintenance);

  recording::Settings in_a_new_bundle;
  must("issue node n1 --out renewed");
  admin::read_revision(file("renewed").network_folder, in_a_new_bundle);
  EXPECT_EQ(in_a_new_bundle.maintenance, maintenance);
}

TEST_F(EditedCluster, KeepsWhyAStationIsDisabledThroughARestore) {
  must("network disable 3 --reason antenna --until 1h");
  const auto maintenance = net::current_settings(file()).maintenance;
  ASSERT_EQ(maintenance.size(), 1U);
  EXPECT_EQ(restored().maintenance, maintenance);
}

TEST_F(EditedCluster, KeepsANewEndOfMaintenanceThroughARestore) {
  must("network disable 3 --reason antenna --until 1h");
  fs::remove_all(path("archive"));
  std::this_thread::sleep_for(1s);  // An archive ends where reports are stored.
  ASSERT_EQ(wam(fmt::format("archive d/n1 --to {} --out archive", net::wall_now().ns)).code, 0);
  must("network disable 3 --reason mast --until 9h");
  EXPECT_EQ(restored().maintenance.at(0).reason, "mast");
}

TEST_F(EditedCluster, ARestoreShutsOutNodesKeysOfWhichTheAdminFolderHasNoRecord) {
  fs::copy(path("d/keys"), path("backup"), fs::copy_options::recursive);
  must("issue node n1 --out renewed");
  fs::remove_all(path("d/keys"));
  fs::rename(path("backup"), path("d/keys"));
  std::this_thread::sleep_for(1s);  // A certificate's time is in whole seconds.
  const recording::Settings settings = restored();
  EXPECT_TRUE(net::is_shut_out(settings, holder("renewed")));
  EXPECT_FALSE(net::is_shut_out(settings, holder("d/bundles/n1")));
}

TEST_F(EditedCluster, ARestoreUnderAFastClockDoesNotShutOutTheNodesOfTheNext) {
  net::ClusterFile ahead = file();
  ahead.settings.revoked_holders = {{"node", "n1", net::wall_now() + 24h}};
  net::write_cluster_file(ahead);
  const recording::Settings settings = restored();
  EXPECT_FALSE(net::is_shut_out(settings, holder("d/bundles/n1")));
}

}  // namespace
}  // namespace wam::operations
