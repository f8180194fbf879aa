// What the nodes tell the verdict.
#include "cluster/status/faults.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cluster/peers/test_mesh.h"
#include "cluster/status/service_watch.h"
#include "cluster/ticks/agents_time.h"

namespace wam::cluster {
namespace {

using enum engine::Cause;
using engine::ClusterFault;
using testing::ElementsAre;
using testing::IsEmpty;

AgentClocks agents(StationId count, Duration ahead, StationId first = 1) {
  std::vector<AgentClock> clocks;
  for (StationId station = first; station < first + count; ++station) {
    clocks.push_back({station, WallTime{} + ahead});
  }
  return summary_of(clocks);
}

// Node 1 of three, at tick time 0.
class Faults : public testing::Test {
 protected:
  Faults() {
    mesh.claim(&Heartbeat::feed).live = true;
    news.assign(4, {.hears = {1}});
  }

  std::vector<ClusterFault> faults() {
    hear();
    return faults_of_cluster(mesh, {});
  }

  void hear() {
    for (const NodeId node : {2, 3}) {
      mesh.on_heard(node);
      mesh.on_heartbeat(node, news[node]);
    }
    mesh.refresh();
    mesh.beat();
  }

  TestMesh cluster{3, 1};
  Mesh& mesh = cluster.mesh;
  std::vector<Heartbeat> news;
};

TEST_F(Faults, TwoFullDisksStopTheSaving) {
  EXPECT_THAT(faults(), IsEmpty());
  news[2].storing = false;
  news[3].storage.disk_lasts = 59min;
  EXPECT_THAT(faults(),
              ElementsAre(ClusterFault{kNodeNotStoring, 2}, ClusterFault{kDiskNearlyFull, 3}));
  news[3].storing = false;
  EXPECT_THAT(faults(), testing::Contains(ClusterFault{kNotSaving}));
}

TEST_F(Faults, TickTimeIsJudgedByTheAgentsWhereThereAreAny) {
  news[2].wall_clock = WallTime{} + 1h;
  EXPECT_THAT(faults(), IsEmpty());
  news[3].wall_clock = WallTime{} + 1h;
  EXPECT_THAT(faults(), ElementsAre(ClusterFault{kTickTimeWrong}));
  news[2].agents = agents(1, 0s);
  EXPECT_THAT(faults(), IsEmpty());
  news[2].agents = agents(1, -5s);
  EXPECT_THAT(faults(), ElementsAre(ClusterFault{kTickTimeWrong}));
}

TEST_F(Faults, AMinorityOfAgentsIsOutvotedThoughMostGatewaysHearOnlyThem) {
  mesh.claim(&Heartbeat::agents) = agents(120, 0s);
  news[2].agents = agents(50, 30s, 171);
  news[3].agents = agents(50, 30s, 121);
  EXPECT_THAT(faults(), IsEmpty());
  news[2].agents = agents(80, 30s, 171);
  EXPECT_THAT(faults(), ElementsAre(ClusterFault{kTickTimeWrong}));
}

TEST_F(Faults, AgentsThatTryEveryGatewayHaveOneVoteEach) {
  mesh.claim(&Heartbeat::agents) = agents(11, 0s, 10);
  news[2].agents = news[3].agents = agents(9, -2s);
  EXPECT_THAT(faults(), IsEmpty());
  EXPECT_EQ(agents_time(mesh), WallTime{});
}

TEST_F(Faults, LateLinksOfMostAgentsAreNotBlamedOnATimeThatTheRestAndTheNodesShare) {
  news[2].agents = agents(6, 0s, 15);
  news[3].agents = agents(14, -2s);
  EXPECT_THAT(faults(), IsEmpty());
  news[2].wall_clock = news[3].wall_clock = WallTime{} - 2s;
  EXPECT_THAT(faults(), ElementsAre(ClusterFault{kTickTimeWrong}));
}

using KnownBugOfFaults = Faults;

TEST_F(KnownBugOfFaults, LateLinksOfNearlyAllAgentsGiveTickTimeWrong) {
  news[2].agents = agents(2, 0s, 19);
  news[3].agents = agents(18, -2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(faults(), IsEmpty()), "faults");
}

TEST_F(Faults, CertificatesInUseCountAndAnExpiredOneEndsTheMargin) {
  ServiceWatch::Clients clients{
      {1, {Identity::Role::kOperator, {}, Certificate{"operator", "o", "1", WallTime{} + 1h}}}};
  ServiceWatch watch(mesh, clients, Certificate{"node", "n1", "2", WallTime{} + 240h});
  watch.review({});
  EXPECT_THAT(faults(), IsEmpty());
  clients[2] = {Identity::Role::kStation, 4, Certificate{"station", "4", "3", WallTime{} + 1h}};
  watch.review({});
  news[3].service.certificate_expires = WallTime{} - 1s;
  EXPECT_THAT(faults(), ElementsAre(ClusterFault{kCertificateExpiring},
                                    ClusterFault{kCertificateExpiring, 3}));
  NodeStatus status{.serving = true, .survives_one_failure = true};
  watch.complete(status);
  EXPECT_FALSE(status.survives_one_failure);
}

TEST_F(Faults, StatusTellsOfAnUncheckedTimeUntilAMinuteAfterTheLast) {
  const ServiceWatch::Clients clients;
  ServiceWatch watch(mesh, clients, std::nullopt);
  const auto tells_after = [&](Duration time, const engine::Report& report) {
    watch.on_publication({.tick = {.time = WallTime{} + time}, .reports = {{}, report}});
    NodeStatus status{.tick_time = WallTime{} + time};
    watch.complete(status);
    return status.counters.contains("time_unchecked");
  };
  EXPECT_FALSE(tells_after(0s, {}));
  EXPECT_TRUE(tells_after(1s, {.time_unchecked = true}));
  EXPECT_TRUE(tells_after(60s, {}));
  EXPECT_FALSE(tells_after(62s, {}));
}

TEST_F(Faults, APublisherThatNoOtherAgreesWithIsNamed) {
  news[3].engine.publisher_disputed = true;
  EXPECT_THAT(faults(), ElementsAre(ClusterFault{kPublishersDisagree, 3}));
}

}  // namespace
}  // namespace wam::cluster
