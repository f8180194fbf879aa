#include "cluster/consensus/membership.h"

#include <gmock/gmock.h>

#include "cluster/peers/test_mesh.h"

namespace wam::cluster {
namespace {

using recording::Settings;
using ::testing::HasSubstr;
using ::testing::Optional;

void add_node(Settings& settings, bool voter) {
  const NodeId id = settings.next_node_id++;
  settings.members.push_back({id, "n" + std::to_string(id), "localhost", id, "", voter});
}

Settings three_nodes() {
  Settings settings;
  for (int i = 0; i < 3; ++i) {
    add_node(settings, true);
  }
  return settings;
}

TEST(Membership, ANodeIsAddedAsAPlainMemberWithANewName) {
  Settings wanted = three_nodes();
  add_node(wanted, false);
  EXPECT_EQ(objection_to(wanted, three_nodes()), std::nullopt);

  wanted.members.back().voter = true;
  EXPECT_THAT(objection_to(wanted, three_nodes()), Optional(HasSubstr("voters")));
  wanted.members.back().name = "n1";
  EXPECT_THAT(objection_to(wanted, three_nodes()), Optional(HasSubstr("name")));
}

TEST(Membership, NoChangeLeavesFewerThanThreeNodesOrDropsOneUndrained) {
  Settings wanted = three_nodes();
  wanted.members.back().leaving = true;
  EXPECT_THAT(objection_to(wanted, three_nodes()), Optional(HasSubstr("three nodes must stay")));
  wanted.members.pop_back();
  EXPECT_THAT(objection_to(wanted, three_nodes()), Optional(HasSubstr("must be retired")));
}

TEST(Membership, AChangeToOlderSettingsIsRefused) {
  Settings current = three_nodes();
  current.since = {1, 50};
  EXPECT_THAT(objection_to(three_nodes(), current), Optional(HasSubstr("changed meanwhile")));
}

TEST(Membership, SettingsThatEtcdCouldNotCarryAreRefused) {
  Settings wanted = three_nodes();
  wanted.network.revision += 1;
  wanted.network.airports.resize(20'000, {.name = std::string(200, 'a')});
  EXPECT_THAT(objection_to(wanted, three_nodes()), Optional(HasSubstr("the limit is")));
}

TEST(Membership, ADescriptionThatWouldHoldUpReportsIsRefused) {
  Settings wanted = three_nodes();
  wanted.network.revision += 1;
  wanted.network.stations.resize(10'000);
  EXPECT_EQ(objection_to(wanted, three_nodes()), std::nullopt);
  wanted.network.stations.resize(10'001);
  EXPECT_THAT(objection_to(wanted, three_nodes()), Optional(HasSubstr("10001 stations")));
}

TEST(Membership, NoRevocationLeavesFewerThanTwoWorkingVoters) {
  TestShell shell;
  Settings current = three_nodes();
  Mesh mesh(shell, 1, current, engine::kEngineVersion);
  mesh.claim(&Heartbeat::voter).dependable = true;
  const auto objection_to_losing_2 = [&](bool third_votes) {
    for (const NodeId node : {2, 3}) {
      mesh.on_heard(node);
      mesh.on_heartbeat(node, {.hears = {1},
                               .voter = {.dependable = node == 2 || third_votes},
                               .service = {.certificate_serial = std::to_string(node)}});
    }
    mesh.refresh();
    Settings wanted = mesh.settings();
    wanted.revoked.emplace_back("2");
    return objection_to(wanted, mesh);
  };
  EXPECT_EQ(objection_to_losing_2(true), std::nullopt);
  EXPECT_THAT(objection_to_losing_2(false), Optional(HasSubstr("stop the service")));

  current.revoked.emplace_back("3");  // By another command, so lately that the node still runs.
  ++current.since.tick;
  mesh.adopt(current);
  EXPECT_THAT(objection_to_losing_2(true), Optional(HasSubstr("stop the service")));
}

TEST(Membership, NoRevocationByNameLeavesFewerThanTwoWorkingVoters) {
  TestShell shell;
  Mesh mesh(shell, 1, three_nodes(), engine::kEngineVersion);
  mesh.claim(&Heartbeat::voter).dependable = true;
  const WallTime issued = WallTime{} + 1h;
  mesh.on_heard(2);
  mesh.on_heartbeat(
      2, {.hears = {1}, .voter = {.dependable = true}, .service = {.certificate_issued = issued}});
  mesh.refresh();
  Settings wanted = mesh.settings();
  wanted.revoked_holders = {{"node", wanted.member(2)->name, issued}};
  EXPECT_EQ(objection_to(wanted, mesh), std::nullopt);
  wanted.revoked_holders[0].before = issued + 1s;
  EXPECT_THAT(objection_to(wanted, mesh), Optional(HasSubstr("stop the service")));
}

TEST(Membership, AFullDescriptionBlocksNoRevocation) {
  Settings current = three_nodes();
  current.network.airports.resize(17'000, {.name = std::string(200, 'a')});
  Settings wanted = current;
  wanted.revoked.assign(500, std::string(40, '2'));
  ASSERT_GT(serial::encode(wanted).size(), 4'000'000U);
  EXPECT_EQ(objection_to(wanted, current), std::nullopt);
}

}  // namespace
}  // namespace wam::cluster
