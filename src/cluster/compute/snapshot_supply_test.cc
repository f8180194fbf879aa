#include "cluster/compute/snapshot_supply.h"

#include <gtest/gtest.h>

#include "cluster/peers/test_mesh.h"

namespace wam::cluster {
namespace {

struct SnapshotsOfALane : TestMesh, testing::Test {
  SnapshotsOfALane() : TestMesh(4, 1) {}

  // It is here already, so nothing needs to be fetched.
  void saved_by(NodeId node, TickNumber tick, std::uint8_t state) {
    SharedBytes& blob = blobs.emplace_back(share({state}));
    mesh.blobs().offer(digest(*blob), blob);
    supply.on_snapshots(node, {tick, {{0, digest(*blob)}}});
  }

  std::vector<SavedState> move(TickNumber since = 0) {
    supply.begin_move(1, since);
    return supply.take_moved(1);
  }

  SnapshotSupply supply{mesh};
  std::vector<SharedBytes> blobs;
};

TEST_F(SnapshotsOfALane, NoCopyStartsFromAStateThatOnlyOneNodeHasMade) {
  saved_by(2, 40, 6);
  saved_by(2, 40, 6);
  saved_by(3, 40, 7);
  saved_by(4, 80, 6);
  EXPECT_TRUE(move().empty());
  saved_by(4, 40, 7);
  EXPECT_TRUE(move(41).empty());
  EXPECT_EQ(*move().at(0).saved, Bytes{7});
}

TEST_F(SnapshotsOfALane, ARescueTakesTheFreshestThatIsAgreedAndPublished) {
  for (const TickNumber tick : {40, 60, 80}) {
    saved_by(2, tick, static_cast<std::uint8_t>(tick));
    saved_by(3, tick, static_cast<std::uint8_t>(tick));
  }
  saved_by(2, 70, 70);
  EXPECT_FALSE(supply.begin_rescue(0, 61, 79));
  ASSERT_TRUE(supply.begin_rescue(0, 40, 79));
  EXPECT_EQ(supply.take_moved(1).at(0).tick, 60U);
}

}  // namespace
}  // namespace wam::cluster
