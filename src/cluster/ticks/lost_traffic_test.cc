#include "cluster/ticks/lost_traffic.h"

#include <gtest/gtest.h>

#include "cluster/peers/test_mesh.h"

namespace wam::cluster {
namespace {

// It is leaving because its blocks are not yet held elsewhere, so it may have the last copy.
TEST(LostTraffic, WaitsForALeavingNodeThatIsOutOfReach) {
  TestShell shell;
  recording::Settings settings = TestMesh::settings_of(4);
  settings.members.back().leaving = true;
  Mesh mesh(shell, 1, settings, engine::kEngineVersion);
  BlockCache cache;
  BlockSupply supply(mesh, cache);
  const Chain chain;
  LostTraffic lost_traffic(mesh, mesh.claim(&Heartbeat::engine), chain, supply);
  const recording::Cut cut{.tick = {7}, .gateways = {{4, 77, 1, 1, {3, 4}}}};
  const recording::Skip lost{7, recording::kTrafficStage};
  std::vector<NodeId> lacking{1, 2, 3};
  const auto seek_for = [&](Duration time, std::initializer_list<NodeId> in_reach) {
    for (const SteadyTime end = shell.time + time; shell.time < end;) {
      shell.time = shell.time + 100ms;
      for (const NodeId node : in_reach) {
        mesh.on_heard(node);
        mesh.on_heartbeat(
            node, {.hears = {1}, .engine = {.version = lost.engine_version, .failures = {lost}}});
      }
      mesh.refresh();
      for (const NodeId node : lacking) {
        supply.on_absent(node, {{77, 1}});
      }
      static_cast<void>(supply.gather(cut, ~LaneSet{}, false));
      lost_traffic.review();
    }
  };

  seek_for(15s, {2, 3});
  EXPECT_TRUE(mesh.mine().engine.failures.empty());
  lacking.push_back(4);
  seek_for(11s, {2, 3, 4});
  EXPECT_TRUE(all_have_given_up(mesh, lost));
  seek_for(1s, {2, 3});
  EXPECT_FALSE(all_have_given_up(mesh, lost));
}

}  // namespace
}  // namespace wam::cluster
