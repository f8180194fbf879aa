#include "admin/changes.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <fstream>

#include "admin/kept_network.h"
#include "admin/network_edit.h"
#include "admin/set_up.h"
#include "base/error.h"
#include "base/scratch_folder.h"
#include "net/members.h"

namespace wam::admin {
namespace {

TEST(Replacing, ARunningNodeIsNeededUntilTheOthersAreWhole) {
  cluster::NodeStatus status;
  for (const recording::Member& member : net::loopback_members(3, net::kDefaultPort)) {
    status.members.push_back({.member = member, .state = cluster::NodeState::kLive});
  }
  const recording::Member going = status.members[0].member;
  const auto relying = [&] { return who_relies_on(going.name, {{going, status}}); };
  status.members[0].repairing = true;
  EXPECT_EQ(relying(), std::nullopt);
  status.members[2].state = cluster::NodeState::kDown;
  EXPECT_EQ(relying(), "n3");
  status.members[1].repairing = true;
  EXPECT_EQ(relying(), "n2");
  EXPECT_EQ(who_relies_on(going.name, {{going}}), std::nullopt);
}

TEST(Replacing, KeepsTheZoneThatALeavingVoterHandsOverTo) {
  recording::Settings settings = net::new_cluster(net::loopback_members(4, net::kDefaultPort));
  recording::Member spare = settings.members[3];
  retire_node(settings, settings.members[2].id);
  spare.zone = settings.members[0].zone;
  EXPECT_THAT([&] { move_node(settings, spare); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("would lie in 2 zones")));
  spare.zone = settings.members[2].zone;
  move_node(settings, spare);
  EXPECT_EQ(settings.members[3].zone, spare.zone);
}

// A lost history reached revision 3, and the present one is at a revision 2 of its own.
class RevisionsAcrossABreak : public testing::Test {
 protected:
  RevisionsAcrossABreak() {
    first.network.stations = {{1, "Harbour", {50, 8, 100}}};
    lost_2 = edited(first, 2, {1, 100}, 101);
    lost_3 = edited(first, 3, {1, 200}, 102);
    present = edited(first, 2, {900, 50}, 103);
  }

  static recording::Settings edited(recording::Settings settings, std::uint32_t revision,
                                    recording::Position since, double height_m) {
    settings.since = since;
    settings.network.revision = revision;
    settings.network.stations.front().position = {50, 8, height_m};
    return settings;
  }

  const ScratchFolder folder;
  recording::Settings first = net::new_cluster(net::loopback_members(1, net::kDefaultPort));
  recording::Settings lost_2;
  recording::Settings lost_3;
  recording::Settings present;
};

Network kept_network(const net::ClusterFile& file) {
  recording::Settings settings = file.settings;
  read_revision(newest_network(file), settings);
  return settings.network;
}

Network newer_network(const net::ClusterFile& file, recording::Settings of_copy) {
  take_newer_network(file, of_copy);
  return of_copy.network;
}

TEST_F(RevisionsAcrossABreak, BundlesAndRestoresGetTheOneThatWasInForceLater) {
  const net::ClusterFile file = create_cluster(folder.path(), first);
  keep_network_in_force(file, lost_3);
  keep_network_in_force(file, lost_2);  // From a node that is behind.
  EXPECT_EQ(newer_network(file, lost_2), lost_3.network);
  EXPECT_EQ(newer_network(file, present), present.network);
  keep_network_in_force(file, present);
  EXPECT_EQ(kept_network(file), present.network);
  EXPECT_EQ(newer_network(file, first), present.network);
}

TEST_F(RevisionsAcrossABreak, NodesThatStartedEmptyDoNotLoseTheKeptOne) {
  const net::ClusterFile file = create_cluster(folder.path(), first);
  keep_network_in_force(file, lost_3);
  first.since = present.since;
  keep_network_in_force(file, first);
  EXPECT_EQ(newer_network(file, lost_2), lost_3.network);
}

TEST_F(RevisionsAcrossABreak, AnEditOfALostOneNeedsUndo) {
  const auto apply = [&](Consent consent) {
    recording::Settings settings = present;
    edit_network(settings, first.network, revision_of(folder.path(), first.cluster), consent);
  };
  for (const recording::Settings& lost : {lost_2, lost_3}) {
    note_revision(folder.path(), lost);
    EXPECT_THAT([&] { apply({}); }, testing::ThrowsMessage<Error>(testing::HasSubstr("replaced")));
    EXPECT_NO_THROW(apply({.undo = true}));
  }
  note_revision(folder.path(), present);
  EXPECT_NO_THROW(apply({}));
  std::ofstream(folder.path() / "revision.txt")
      << "2 " << std::hex << first.cluster << '\n';  // 0.3.0's.
  EXPECT_NO_THROW(apply({}));
}

TEST_F(RevisionsAcrossABreak, OneIsKeptForEachHistory) {
  const net::ClusterFile file = create_cluster(folder.path(), first);
  keep_network_in_force(file, lost_3);
  ASSERT_EQ(kept_network(file), lost_3.network);
  keep_network_in_force(file, present);
  EXPECT_EQ(kept_network(file), present.network);
  EXPECT_EQ(newer_network(file, lost_2), lost_3.network);
}

TEST_F(RevisionsAcrossABreak, ARestoreTakesOnlyEditsThatFollowedItsCopy) {
  const net::ClusterFile file = create_cluster(folder.path(), first);
  lost_2.lineage = {{.id = 1, .first_tick = 1}};
  lost_3.lineage = {lost_2.lineage[0], {.id = 2, .first_tick = 150}};
  lost_3.since.epoch = 5;
  present.lineage = {{.id = 3, .first_tick = 1}};
  const recording::Settings present_9 = edited(present, 9, {900, 80}, 104);
  keep_network_in_force(file, lost_3);
  keep_network_in_force(file, present_9);
  EXPECT_EQ(newer_network(file, lost_2), lost_3.network);
  EXPECT_EQ(newer_network(file, present), present_9.network);

  recording::Settings by_slow_clocks = edited(first, 2, {3, 10}, 105);
  by_slow_clocks.lineage = {{.id = 4, .first_tick = 1}};
  keep_network_in_force(file, by_slow_clocks);
  EXPECT_EQ(kept_network(file), by_slow_clocks.network);
  EXPECT_EQ(newer_network(file, by_slow_clocks), by_slow_clocks.network);
  EXPECT_EQ(newer_network(file, present), present_9.network);
}

}  // namespace
}  // namespace wam::admin
