#include "cluster/ingest/gateway.h"

#include <gmock/gmock.h>
#include <map>

#include "cluster/peers/test_mesh.h"

namespace wam::cluster {
namespace {

using testing::ElementsAre;

struct Rig : TestMesh {
  using TestMesh::TestMesh;

  static Bytes upload_of(StationId station, std::uint64_t first, std::size_t count) {
    const UploadedRun run{station, 1, first, std::vector<UploadedReception>(count, {1, 1})};
    return pack(kUploadFormat, Upload{.runs = {run}});
  }
  bool take(ByteView message) { return gateway.on_message(1, {Identity::Role::kStation}, message); }

  Gateway gateway{mesh};
};

TEST(Gateway, AConnectionThatBringsNothingInAFloodOfMessagesIsEnded) {
  for (const Bytes& idle : {pack(kUploadFormat, Upload{}), pack(kAskNodesFormat, AskNodes{})}) {
    Rig rig(3, 1);
    int taken = 0;
    while (taken < 10'000 && rig.take(idle)) {
      ++taken;
    }
    EXPECT_GT(taken, 100);
    EXPECT_LT(taken, 10'000);
  }
}

TEST(Gateway, JoinsAStationsRunsAndOrdersThemByStation) {
  Rig rig(3, 1);
  for (const Bytes& upload : {Rig::upload_of(9, 0, 2), Rig::upload_of(4, 0, 1),
                              Rig::upload_of(9, 2, 3), Rig::upload_of(9, 7, 1)}) {
    ASSERT_TRUE(rig.take(upload));
  }
  rig.gateway.seal();
  const auto traffic = recording::decode_traffic(*rig.wires.stored.at(2).at(0)).value();
  std::vector<std::pair<StationId, std::uint32_t>> batches;
  batches.reserve(traffic.batches.size());
  for (const engine::Batch& batch : traffic.batches) {
    batches.emplace_back(batch.station, batch.count);
  }
  EXPECT_THAT(batches, ElementsAre(std::pair(4, 1), std::pair(9, 5), std::pair(9, 1)));
}

TEST(Gateway, RefusesAnUploadThatIsShortOrLong) {
  Rig rig(3, 1);
  const Bytes sound = Rig::upload_of(1, 0, 3);
  const ByteView payload = std::get<ByteView>(unwrap(kUploadFormat, sound));
  for (std::size_t size = 0; size < payload.size(); ++size) {
    EXPECT_FALSE(rig.take(wrap(kUploadFormat, payload.first(size)))) << size;
  }
  rig.gateway.seal();
  EXPECT_TRUE(rig.wires.stored.empty());
  Bytes longer(payload.begin(), payload.end());
  longer.push_back(0);
  EXPECT_FALSE(rig.take(wrap(kUploadFormat, longer)));
}

TEST(Gateway, AClientWhoseBacklogFindsNoRoomIsNotReadUntilThereIsSome) {
  Rig rig(3, 1);
  const auto offer = [&](ClientId client) {
    const UploadedRun run{1, client, 0, std::vector<UploadedReception>(kMaxRunReceptions, {1, 1})};
    const Bytes upload = pack(kUploadFormat, Upload{.backlog = true, .runs = {run}});
    ASSERT_TRUE(rig.gateway.on_message(client, {Identity::Role::kStation}, upload));
  };
  ClientId last = 0;
  while (!rig.mesh.counters().contains("receptions_refused_busy")) {
    offer(++last);
  }
  EXPECT_TRUE(rig.wires.paused[last]);
  for (int tick = 0; rig.wires.paused[last] && tick < 1000; ++tick) {
    rig.gateway.seal();
    const std::uint64_t block = rig.wires.stored.at(2).size();
    const recording::BlockId id{rig.wires.random(), block};
    rig.gateway.on_stored(1, {{id}});
    rig.gateway.on_stored(2, {{id}});
    rig.gateway.on_settled({.gateways = {{.source = id.source, .reach = block}}});
  }
  EXPECT_FALSE(rig.wires.paused[last]);
  EXPECT_EQ(rig.mesh.counters().at("receptions_taken_as_backlog"), (last - 1) * kMaxRunReceptions);
}

TEST(Gateway, BoundsItsQueueOnFullLinksThoughAnotherTakesBacklog) {
  Rig rig(3, 1);
  for (std::uint64_t tick = 0; tick < 50; ++tick) {
    const SteadyTime now = rig.wires.time = rig.wires.time + engine::kTickLength;
    for (const NodeId other : {2, 3}) {
      rig.mesh.on_heard(other);
      rig.mesh.on_heartbeat(other, {.hears = {1},
                                    .links = {now},
                                    .gateway = {.holds_backlog = true},
                                    .engine = {.version = engine::kEngineVersion}});
      rig.mesh.links().on_arrival(other, now - 100ms, now);
      rig.mesh.links().on_queued(other, {{1, static_cast<NodeId>(5 - other)}}, now);
    }
    rig.mesh.refresh();
    ASSERT_TRUE(rig.mesh.links().are_full());
    ASSERT_TRUE(rig.take(Rig::upload_of(1, tick, 1)));
    rig.gateway.seal();
  }
  EXPECT_LE(rig.mesh.mine().blocks.sealed, 30U);
}

TEST(ThinningOrders, GoOnlyToAnAgentThatOfferedAndEndWithOneMore) {
  const Network network{.beacons = {{0xF00001}}};
  const SteadyTime now;
  ThinningOrders orders;
  orders.on_offer(2);
  EXPECT_FALSE(orders.due(1, 7, true, network, now));
  EXPECT_FALSE(orders.due(2, 7, false, network, now));
  EXPECT_THAT(orders.due(2, 7, true, network, now).value().beacons.value(), ElementsAre(0xF00001));
  EXPECT_FALSE(orders.due(2, 7, true, network, now + 25ms));
  EXPECT_FALSE(orders.due(2, 7, true, network, now + Thinning::kLasts / 2).value().beacons);
  EXPECT_TRUE(orders.due(2, 7, false, network, now + 1s));
  EXPECT_FALSE(orders.due(2, 7, false, network, now + 2s));
}

TEST(Gateway, AFloodIsSealedInSeveralBlocks) {
  Rig rig(3, 1);
  for (StationId station = 1; station <= Rig::kStations; ++station) {
    ASSERT_TRUE(rig.take(Rig::upload_of(station, 0, kMaxRunReceptions)));
  }
  rig.gateway.seal();
  std::vector<std::size_t> sizes;
  for (const SharedBytes& block : rig.wires.stored.at(2)) {
    sizes.push_back(recording::decode_traffic(*block).value().receptions.size());
  }
  EXPECT_THAT(sizes, ElementsAre(131'072, 131'072, 65'536));
}

TEST(Gateway, TellsStationsOfAStallOnlyIfItsOwnBlocksAreOnTwoDisks) {
  for (const bool stored : {false, true}) {
    Rig rig(3, 1);
    for (std::uint64_t block = 1; block <= 6; ++block) {
      ASSERT_TRUE(rig.take(Rig::upload_of(1, block, 1)));
      rig.gateway.seal();
      rig.gateway.on_stored(1, {{{rig.wires.random(), block}}});
      if (stored || block == 1) {
        rig.gateway.on_stored(2, {{{rig.wires.random(), block}}});
      }
      rig.pass(engine::kTickLength);
    }
    // The second block is not yet overdue when the first is.
    EXPECT_EQ(rig.mesh.counters().at("stalls_told_to_stations"), stored ? 2U : 1U);
  }
}

// The stores are slow, and confirm a block while twelve more are on their way.
TEST(Gateway, SendsABlockAgainOnlyToAStoreThatHasStoppedOrPassedItOver) {
  constexpr std::uint64_t kLag = 12;
  Rig rig(3, 1);
  std::uint64_t sealed = 0;
  const auto tick = [&](std::initializer_list<NodeId> confirming) {
    rig.pass(engine::kTickLength);
    ++sealed;
    for (const NodeId store : confirming) {
      rig.gateway.on_stored(store, {{{rig.wires.random(), sealed - kLag}}});
    }
    ASSERT_TRUE(rig.take(Rig::upload_of(1, sealed, 1)));
    rig.gateway.seal();
  };
  const auto repeats = [&] { return rig.wires.stored.at(2).size() - sealed; };
  while (sealed < kLag) {
    tick({});
  }
  while (sealed < 3 * kLag) {
    tick({2, 3});
  }
  EXPECT_EQ(repeats(), 0U);
  tick({3});
  tick({2, 3});
  EXPECT_EQ(repeats(), 1U);
  for (const SteadyTime end = rig.wires.time + 1100ms; rig.wires.time < end;) {
    tick({});
  }
  EXPECT_GT(repeats(), kLag);
}

TEST(Gateway, AFurtherStoreSoonGetsABlockThatSilentOnesHold) {
  Rig rig(5, 1);
  std::uint64_t sealed = 0;
  const auto tick = [&] {
    ASSERT_TRUE(rig.take(Rig::upload_of(1, sealed++, 1)));
    rig.gateway.seal();
    rig.pass(engine::kTickLength);
  };
  tick();
  ASSERT_EQ(rig.wires.stored.size(), 2U);
  const SharedBytes first = rig.wires.stored.begin()->second.front();
  for (const SteadyTime end = rig.wires.time + 125ms; rig.wires.time < end;) {
    tick();
  }
  EXPECT_EQ(std::ranges::count_if(rig.wires.stored,
                                  [&](const auto& store) { return *store.second.at(0) == *first; }),
            3);
}

// No later block can show that it was lost.
TEST(Gateway, TheNewestBlockIsSoonSentAgain) {
  Rig rig(3, 1);
  ASSERT_TRUE(rig.take(Rig::upload_of(1, 0, 1)));
  for (const SteadyTime end = rig.wires.time + 150ms; rig.wires.time < end;) {
    rig.gateway.seal();
    rig.pass(engine::kTickLength);
  }
  EXPECT_EQ(rig.wires.stored.at(2).size(), 2U);
  EXPECT_EQ(rig.wires.stored.at(3).size(), 2U);
}

TEST(Gateway, InALargeClusterOthersShareOutWhatVotersWouldStore) {
  constexpr NodeId kNodes = 12;
  std::map<NodeId, int> gateways_served;
  for (NodeId self = 1; self <= kNodes; ++self) {
    Rig rig(kNodes, self);
    ASSERT_TRUE(rig.take(Rig::upload_of(1, 0, 1)));
    rig.gateway.seal();
    EXPECT_EQ(rig.wires.stored.size(), 2U);
    for (const auto& [store, blocks] : rig.wires.stored) {
      ++gateways_served[store];
    }
  }
  for (const auto& [store, others] : gateways_served) {
    EXPECT_GT(store, 3);
    EXPECT_LE(others, 3);
  }
}

}  // namespace
}  // namespace wam::cluster
