#include "admin/changes.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <csignal>
#include <fstream>

#include "admin/kept_network.h"
#include "admin/network_edit.h"
#include "admin/set_up.h"
#include "base/error.h"
#include "base/scratch_folder.h"
#include "net/members.h"
#include "protocol/whole_share.h"

namespace wam::admin {
namespace {

TEST(Replacing, ARunningNodeIsNeededUntilTheOthersAreWhole) {
  recording::Settings settings = net::new_cluster(net::loopback_members(3, net::kDefaultPort));
  const auto answer = [&](std::size_t index, std::uint64_t whole,
                          cluster::NodeState state = cluster::NodeState::kLive) {
    const recording::Member& member = settings.members[index];
    return net::Answer{.node = member,
                       .reply = cluster::NodeStatus{.self = member.id,
                                                    .members = {{.member = member, .state = state}},
                                                    .counters = {{cluster::kShareIsWhole, whole}}},
                       .identity = net::Holder{.role = net::Role::kNode,
                                               .number = member.id,
                                               .name = member.name,
                                               .serial = member.name}};
  };
  const auto relying = [&](const std::vector<net::Answer>& answers) {
    return who_relies_on("n1", settings, answers);
  };
  EXPECT_EQ(relying({answer(0, 0), answer(1, 1), answer(2, 1)}), std::nullopt);
  EXPECT_EQ(relying({answer(0, 1), answer(1, 1), {settings.members[2]}}), "n3");
  EXPECT_EQ(relying({answer(0, 1), answer(1, 0), answer(2, 1)}), "n2");
  EXPECT_EQ(relying({answer(0, 1), answer(1, 1, cluster::NodeState::kCatchingUp), answer(2, 1)}),
            "n2");
  EXPECT_EQ(relying({{settings.members[0]}, answer(1, 0), answer(2, 1)}), std::nullopt);
  revoke(settings, {"n3"});  // Replaced a moment ago.
  EXPECT_EQ(relying({answer(0, 1), answer(1, 1), answer(2, 1)}), "n3");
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

TEST(Adding, AfterARestoreLetsInNoKeysOfTheLostHistory) {
  const std::vector<recording::Member> four = net::loopback_members(4, net::kDefaultPort);
  const WallTime now = WallTime{} + 1h;
  for (const std::string name : {"n4", "spare"}) {
    recording::Settings settings = net::new_cluster({four.begin(), four.end() - 1});
    settings.lineage = {{.id = 1, .first_tick = 1},
                        {.id = 2, .cause = recording::Branch::Cause::kRestored, .first_tick = 9}};
    recording::Member added = four.back();
    added.name = name;
    add_node(settings, added, now);
    EXPECT_TRUE(net::is_shut_out(
        settings, {.role = net::Role::kNode, .number = 4, .name = "n4", .issued = now - 1min}));
    EXPECT_FALSE(net::is_shut_out(
        settings, {.role = net::Role::kNode, .number = 4, .name = name, .issued = now}));
  }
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

TEST_F(RevisionsAcrossABreak, AWriteThatIsCutOffLeavesTheLastOneWhole) {
  const net::ClusterFile file = create_cluster(folder.path(), first);
  keep_network_in_force(file, lost_2);
  for (StationId id = 2; id < 200; ++id) {
    constexpr std::array kNames{" a ", "", "=1", "'=1", "\"b\", c;", "'", "007"};
    lost_3.network.stations.push_back({id, kNames.at(id % kNames.size()), {50.0 / id, -180, 0.1}});
  }
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &usual), 0);
  const rlimit small{1000, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &small), 0);
  EXPECT_THROW(keep_network_in_force(file, lost_3), Error);
  ::setrlimit(RLIMIT_FSIZE, &usual);
  static_cast<void>(std::signal(SIGXFSZ, handler));
  EXPECT_EQ(newer_network(file, first), lost_2.network);
  EXPECT_EQ(kept_network(file), lost_2.network);
  keep_network_in_force(file, lost_3);
  EXPECT_EQ(newer_network(file, first).stations.size(), lost_3.network.stations.size());
}

TEST_F(RevisionsAcrossABreak, ADamagedOneIsRefusedUntilItIsSeenInForceAgain) {
  const net::ClusterFile file = create_cluster(folder.path(), first);
  keep_network_in_force(file, lost_2);
  std::ofstream(newest_network(file) / "stations.csv") << "id,name,lat,lon,height_m\n1,a,50,8,1\n";
  EXPECT_THAT([&] { newer_network(file, first); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("is damaged")));
  EXPECT_THROW(kept_network(file), Error);
  keep_network_in_force(file, lost_2);
  EXPECT_EQ(newer_network(file, first), lost_2.network);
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

TEST_F(RevisionsAcrossABreak, ARebuiltCentreTakesOnlyAFolderThatBeganWithItsDescription) {
  const auto apply = [&](Consent consent) {
    recording::Settings rebuilt = lost_2;
    rebuilt.network.revision = 1;
    ++rebuilt.cluster;
    edit_network(rebuilt, lost_3.network, edited_from(folder.path(), rebuilt), consent);
  };
  EXPECT_NO_THROW(apply({}));
  note_revision(folder.path(), first);
  EXPECT_THAT([&] { apply({}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("of another cluster")));
  EXPECT_NO_THROW(apply({.undo = true}));
  note_revision(folder.path(), lost_2);
  EXPECT_NO_THROW(apply({}));
  note_ancestor(folder.path(), lost_2.network, true);  // The other centre has taken the edit.
  note_revision(folder.path(), lost_3);
  EXPECT_NO_THROW(apply({}));
}

TEST_F(RevisionsAcrossABreak, AFolderWithNoNoteUndoesNoEditThoughANewCentreHasTakenIt) {
  recording::Settings standby = lost_2;
  standby.network.revision = 1;
  ++standby.cluster;
  const auto apply_to = [&](recording::Settings settings, const Network& wanted) {
    const Network before = settings.network;
    const std::optional<Revision> origin = edited_from(folder.path(), settings);
    edit_network(settings, wanted, origin, {});
    note_ancestor(folder.path(), before, origin.has_value());
    note_revision(folder.path(), settings);
  };
  Network wanted = lost_2.network;
  wanted.stations.front().name = "as it once was";
  apply_to(standby, wanted);
  EXPECT_THAT([&] { apply_to(lost_2, wanted); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("may undo an edit")));
  wanted = lost_2.network;
  wanted.stations.push_back({99, "new", {51, 8, 1}});
  EXPECT_NO_THROW(apply_to(lost_2, wanted));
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
