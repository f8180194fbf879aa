#include "node/operator/changes.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "net/members.h"

namespace wam::node {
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

}  // namespace
}  // namespace wam::node
