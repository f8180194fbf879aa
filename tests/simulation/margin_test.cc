// The all-clear is withheld over whatever would make one more failure cost reports.
#include <gmock/gmock.h>
#include <algorithm>
#include <string>

#include "outsiders.h"
#include "process.h"
#include "run.h"
#include "scene.h"

namespace wam::simulation {
namespace {

using testing::HasSubstr;

// The first that any member gives, as `wam status` asks for it. Empty is the all-clear.
std::string weakness(World& world) {
  for (const NodeId node : world.members()) {
    const Process* process = world.process(node);
    if (process == nullptr) {
      return "a node has yet to start";
    }
    if (std::string found = process->node().status().weakness; !found.empty()) {
      return found;
    }
  }
  return {};
}

bool gets_all_clear(World& world, Duration within = 20s) {
  return world.timeline.run_until([&] { return weakness(world).empty(); }, within);
}

void set_delay(World& world, NodeId node, Duration each_way) {
  for (const NodeId other : world.members()) {
    if (other != node) {
      world.wires.path(node, other).extra_delay = each_way;
      world.wires.path(other, node).extra_delay = each_way;
    }
  }
}

TEST(Margin, IsWithheldOverASlowDisk) {
  for (const NodeId slow : {1, 4}) {
    Scene scene(slow, 4);
    ASSERT_TRUE(gets_all_clear(scene.world));
    scene.machine(slow).extra_sync_time = 300ms;
    scene.world.timeline.run_for(3s);
    EXPECT_FALSE(gets_all_clear(scene.world, 5s));
    EXPECT_THAT(weakness(scene.world), HasSubstr(fmt::format("n{} has a slow disk", slow)));
    scene.machine(slow).extra_sync_time = 0ms;
    EXPECT_TRUE(gets_all_clear(scene.world));
  }
}

TEST(Margin, IsWithheldOverADistantVoter) {
  Scene scene(1, 3);
  ASSERT_TRUE(gets_all_clear(scene.world));
  set_delay(scene.world, 1, 100ms);
  scene.world.timeline.run_for(3s);
  EXPECT_FALSE(gets_all_clear(scene.world, 5s));
  set_delay(scene.world, 1, 0ms);
  EXPECT_TRUE(gets_all_clear(scene.world));
}

TEST(Margin, TheSlowestDiskThatGetsItCanCarryTheService) {
  Scene scene(1, 3);
  World& world = scene.world;
  ASSERT_TRUE(gets_all_clear(world));
  Duration& sync = scene.machine(1).extra_sync_time = 160ms;
  for (world.timeline.run_for(3s); !gets_all_clear(world, 3s); sync -= 20ms) {
    ASSERT_GT(sync, 60ms);
  }
  scene.outsiders.consumers.front().take_longest_silence();
  scene.machine(2).kill();
  world.timeline.run_for(8s);
  EXPECT_LT(scene.outsiders.consumers.front().take_longest_silence(), kLongestDelay);
}

TEST(Margin, IsWithheldWhileTwoVotersCannotReachEachOthersEtcd) {
  Scene scene(1, 3);
  World& world = scene.world;
  ASSERT_TRUE(gets_all_clear(world));
  for (const NodeId node : world.members()) {
    if (node != world.etcd.leader()) {
      world.etcd.walled_off.insert(node);
    }
  }
  world.timeline.run_for(3s);
  EXPECT_THAT(weakness(world), HasSubstr("cannot reach the etcd ports of"));
  world.etcd.walled_off.clear();
  EXPECT_TRUE(gets_all_clear(world));
}

}  // namespace
}  // namespace wam::simulation
