#include "cluster/compute/fit_exchange.h"

#include <gtest/gtest.h>

#include <deque>

#include "cluster/peers/test_mesh.h"
#include "engine/calibration/fit/findings.h"
#include "recording/compression.h"
#include "recording/memory_file_system.h"

namespace wam::cluster {
namespace {

constexpr NodeId kNodes = 5;
constexpr WallTime kBegun{1'800'000'000'000'000'000};
constexpr WallTime kDue = kBegun + engine::kShortestFitDelay;

std::shared_ptr<engine::FitJob> job_of(Digest name, StationId stations = 60) {
  engine::Evidence news{kBegun};
  for (StationId id = 1; id <= stations; ++id) {
    news.stations.push_back({.id = id, .position = to_ecef({id / 10.0, 0, 0}), .own = true});
  }
  return std::make_shared<engine::FitJob>(name, kDue, std::make_shared<engine::Findings>(),
                                          std::make_shared<engine::Evidence>(news));
}

recording::Settings large_network() {
  recording::Settings settings = TestMesh::settings_of(kNodes);
  for (StationId id = TestMesh::kStations + 1; id <= 60; ++id) {
    settings.network.stations.push_back({.id = id});
  }
  return settings;
}

class FittingNode : public TestShell {
 public:
  explicit FittingNode(NodeId id) : mesh(*this, id, large_network(), engine::kEngineVersion) {}

  void send_to_node(NodeId node, Channel /*channel*/, SharedBytes message) override {
    sent.emplace_back(node, unpack<FromNode>(kNodeFormat, *message).value().message);
  }
  void compute(std::function<void()> work, std::function<void(bool)> done) override {
    computations.emplace_back(std::move(work), std::move(done));
  }
  void compute_aside(std::function<void()> work, std::function<void(bool)> done) override {
    if (!starves_low_priority) {
      compute(std::move(work), std::move(done));
    }
  }

  [[nodiscard]] std::uint64_t count_of(const std::string& name) const {
    return mesh.counters().contains(name) ? mesh.counters().at(name) : 0;
  }

  std::vector<std::pair<NodeId, NodeMessage>> sent;
  std::vector<std::pair<std::function<void()>, std::function<void(bool)>>> computations;
  bool is_up = true;
  bool computes = true;
  bool starves_low_priority = false;
  bool crashes = false;
  Mesh mesh;
  recording::MemoryFileSystem disk;
  recording::Recording recording{disk, "data"};
  Jobs jobs{*this, recording, [] {}};
  std::shared_ptr<FitExchange> fits = std::make_shared<FitExchange>(mesh, jobs);
  std::shared_ptr<engine::FitJob> job;
};

class FitExchangeTest : public ::testing::Test {
 public:
  FitExchangeTest() {
    for (NodeId id = 1; id <= kNodes; ++id) {
      nodes.emplace_back(id).fits->follow({1, kBegun}, {});
    }
    pass(2 * engine::kTickLength);
  }

  static void begin(FittingNode& node, std::shared_ptr<engine::FitJob> job) {
    node.job = std::move(job);
    node.fits->follow({2, kBegun + 10s}, {node.job});
  }
  void begin_all(Digest name, StationId stations = 60) {
    for (FittingNode& node : nodes) {
      begin(node, job_of(name, stations));
    }
  }
  FittingNode& a_maker() {
    return *std::ranges::find_if(nodes, [](const auto& one) { return !one.computations.empty(); });
  }

  FitResult offer_another(SharedBytes& blob) {
    const Bytes saved = *job_of(1, 61)->save();
    blob = share(recording::compress(saved, recording::Redundancy::kRepeatedStretches));
    for (FittingNode& node : nodes) {
      node.mesh.blobs().offer(digest(*blob), blob);
    }
    return {digest(saved), digest(*blob)};
  }

  void pass(Duration time) {
    for (; time > 0s; time -= engine::kTickLength) {
      for (FittingNode& node : nodes) {
        node.time = node.time + engine::kTickLength;
        if (node.is_up) {
          step(node);
        }
      }
    }
  }

  [[nodiscard]] std::uint64_t count_of(const std::string& name) const {
    std::uint64_t sum = 0;
    for (const FittingNode& node : nodes) {
      sum += node.is_up ? node.count_of(name) : 0;
    }
    return sum;
  }
  [[nodiscard]] bool all_are_ready() {
    return std::ranges::all_of(
        nodes, [](auto& one) { return !one.is_up || one.fits->ready_until() >= kDue; });
  }

  std::deque<FittingNode> nodes;
  std::function<bool(FitAnswer&)> on_the_wire = [](FitAnswer& /*answer*/) { return true; };

 private:
  void step(FittingNode& node) {
    const NodeId id = node.mesh.self();
    node.mesh.refresh();
    node.fits->review();
    for (const auto& [work, done] :
         node.computes ? std::exchange(node.computations, {}) : decltype(node.computations){}) {
      if (!node.crashes) {
        work();
      }
      done(!node.crashes);
    }
    for (auto& [to, message] : std::exchange(node.sent, {})) {
      if (const auto* fetch = std::get_if<FetchFit>(&message)) {
        nodes[to - 1].fits->on_fetch(id, *fetch);
      } else if (const auto* wish = std::get_if<FetchBlobs>(&message)) {
        nodes[to - 1].mesh.blobs().on_fetch(id, *wish);
      } else if (const auto* slices = std::get_if<BlobSlices>(&message)) {
        nodes[to - 1].mesh.blobs().on_slices(id, *slices);
      } else if (auto* answer = std::get_if<FitAnswer>(&message);
                 answer != nullptr && on_the_wire(*answer)) {
        nodes[to - 1].fits->on_answer(id, *answer);
      }
    }
    for (const NodeId other : node.mesh.others()) {
      nodes[other - 1].mesh.on_heard(id);
      nodes[other - 1].mesh.on_heartbeat(id,
                                         {.hears = {other},
                                          .engine = {.version = engine::kEngineVersion,
                                                     .live = UnitSet{1},
                                                     .fitted_until = node.fits->ready_until()}});
    }
  }
};

TEST_F(FitExchangeTest, TwoNodesMakeEachLargeFitAndAllGetATurn) {
  for (Digest name = 1; name <= 10; ++name) {
    begin_all(name);
    pass(200ms);
    ASSERT_TRUE(all_are_ready());
  }
  EXPECT_EQ(count_of("fits_made"), 20U);
  EXPECT_EQ(count_of("fits_fetched"), 30U);
  for (const FittingNode& node : nodes) {
    EXPECT_GT(node.count_of("fits_made"), 0U);
    EXPECT_EQ(*node.job->save(), *job_of(10)->save());
  }
}

TEST_F(FitExchangeTest, EachNodeMakesASmallFit) {
  begin_all(1, 30);
  pass(25ms);
  EXPECT_TRUE(all_are_ready());
  EXPECT_EQ(count_of("fits_made"), kNodes);
}

TEST_F(FitExchangeTest, OneNodeTakesTheTurnOfALostMaker) {
  begin_all(1);
  a_maker().is_up = false;
  pass(kResponsiveWithin + 250ms);
  EXPECT_TRUE(all_are_ready());
  EXPECT_EQ(count_of("fits_made"), 2U);
}

TEST_F(FitExchangeTest, AWrongMakerMisleadsNoOther) {
  begin_all(1);
  FittingNode& wrong = a_maker();
  for (FittingNode& node : nodes) {
    node.computes = &node == &wrong;
  }
  SharedBytes blob;
  on_the_wire = [result = offer_another(blob)](FitAnswer& answer) {
    answer.result = result;
    return true;
  };
  pass(200ms);
  on_the_wire = [](FitAnswer& /*answer*/) { return true; };
  for (FittingNode& node : nodes) {
    node.computes = true;
  }
  pass(200ms);

  EXPECT_TRUE(all_are_ready());
  EXPECT_EQ(count_of("fits_disputed"), 3U);
  for (const FittingNode& node : nodes) {
    EXPECT_EQ(*node.job->save(), *job_of(1)->save());
  }
}

TEST_F(FitExchangeTest, AResultThatIsNotTheOneVouchedForIsNotTaken) {
  SharedBytes blob;
  on_the_wire = [result = offer_another(blob)](FitAnswer& answer) {
    answer.result.value().blob = result.blob;
    return true;
  };
  begin_all(1);
  pass(250ms);
  EXPECT_TRUE(all_are_ready());
  for (const FittingNode& node : nodes) {
    EXPECT_EQ(*node.job->save(), *job_of(1)->save());
  }
}

TEST_F(FitExchangeTest, LostAnswersCostOnlyOvertime) {
  on_the_wire = [](FitAnswer& /*answer*/) { return false; };
  begin_all(1);
  pass(1s);
  EXPECT_GT(fit_overtime(nodes[0].mesh, kDue + 1s), 1s);
  EXPECT_EQ(fit_overtime(nodes[0].mesh, kDue + 30s), kMostFitOvertime);
  pass(8s);
  EXPECT_TRUE(all_are_ready());
  EXPECT_EQ(fit_overtime(nodes[0].mesh, kDue + 5s), 0s);
}

TEST_F(FitExchangeTest, OneStuckNodeHoldsFitsUpOnlyBriefly) {
  nodes[1].computes = false;
  begin_all(1, 30);
  pass(1s);
  EXPECT_EQ(fit_overtime(nodes[0].mesh, kDue + 9s), 2s);
}

TEST_F(FitExchangeTest, NoTickWaitsForAStarvedThreadToMakeASmallFit) {
  nodes[0].computes = false;
  begin_all(1, 55);
  pass(1s);
  ASSERT_EQ(nodes[0].computations.size(), 1U);
  EXPECT_TRUE(nodes[0].fits->demand(kDue - 1ns));
  EXPECT_EQ(nodes[0].fits->ready_until(), kDue - 1ns);
  EXPECT_TRUE(nodes[0].fits->demand(kDue));
}

TEST_F(FitExchangeTest, AFitThatATickNeedsIsMadeOrLoadedAtFullPriority) {
  for (FittingNode& node : nodes) {
    node.starves_low_priority = true;
  }
  begin_all(1);
  pass(200ms);
  for (FittingNode& node : nodes) {
    node.fits->hurry(kDue - 1ns);
  }
  pass(200ms);
  EXPECT_EQ(count_of("fits_hurried"), 0U);
  for (FittingNode& node : nodes) {
    node.fits->hurry(kDue);
  }
  pass(200ms);
  EXPECT_TRUE(all_are_ready());
  EXPECT_GT(count_of("fits_fetched"), 0U);
}

TEST_F(FitExchangeTest, AMakerThatIsTooSlowForATickTakesTheFitFromTwoOthers) {
  begin_all(1);
  FittingNode& slow = a_maker();
  slow.starves_low_priority = true;
  slow.computations.clear();
  pass(1s);
  slow.fits->hurry(kDue);
  ASSERT_EQ(std::exchange(slow.computations, {}).size(), 1U);
  pass(300ms);
  EXPECT_GE(slow.fits->ready_until(), kDue);
  EXPECT_EQ(slow.count_of("fits_fetched"), 1U);
}

TEST(FitOvertime, IsLongForANodeThatTheOthersCannotDoWithout) {
  FittingNode node(1);
  const auto hear = [&](NodeId other, UnitSet live, WallTime fitted_until) {
    node.mesh.on_heard(other);
    node.mesh.on_heartbeat(other, {.hears = {1},
                                   .engine = {.version = engine::kEngineVersion,
                                              .live = live,
                                              .fitted_until = fitted_until}});
    node.mesh.refresh();
  };
  hear(2, 3, kDue);
  hear(3, 3, kDue + 9s);
  hear(4, 1, kDue + 9s);
  EXPECT_EQ(fit_overtime(node.mesh, kDue + 9s), 9s);
  hear(4, 3, kDue + 9s);
  EXPECT_EQ(fit_overtime(node.mesh, kDue + 9s), 2s);
}

TEST(FitOvertime, IsShortInASmallNetwork) {
  TestMesh node(3, 1);
  for (const NodeId other : node.mesh.others()) {
    node.mesh.on_heartbeat(
        other,
        {.hears = {1},
         .engine = {.version = engine::kEngineVersion, .live = UnitSet{1}, .fitted_until = kDue}});
  }
  EXPECT_EQ(fit_overtime(node.mesh, kDue + 1s), 1s);
  EXPECT_EQ(fit_overtime(node.mesh, kDue + 9s), 2s);
}

TEST_F(FitExchangeTest, ATickThatWaitsForALostAnswerSoonMakesTheFitItself) {
  on_the_wire = [](FitAnswer& /*answer*/) { return false; };
  begin_all(1);
  for (FittingNode& node : nodes) {
    EXPECT_TRUE(node.fits->demand(kDue - 1ns));
    EXPECT_FALSE(node.fits->demand(kDue));
  }
  pass(400ms);
  EXPECT_TRUE(all_are_ready());
}

TEST_F(FitExchangeTest, ANodeThatCatchesUpGetsAFitThatTheOthersArePast) {
  begin_all(1);
  pass(200ms);
  for (FittingNode& node : nodes) {
    node.fits->follow({200, kBegun + 15s}, {});
  }
  FittingNode& late =
      *std::ranges::find(nodes, 0U, [](const auto& one) { return one.count_of("fits_made"); });
  for (const std::uint64_t made : {0, 1}) {  // The second time, it is no longer kept.
    late.fits->stop();
    pass(8s);
    begin(late, job_of(1));
    pass(200ms);
    EXPECT_TRUE(all_are_ready());
    EXPECT_EQ(late.count_of("fits_made"), made);
  }
}

TEST_F(FitExchangeTest, ACrashInAFitLeavesItToTheTickThatNeedsIt) {
  begin_all(1);
  for (FittingNode& node : nodes) {
    node.crashes = true;
  }
  pass(250ms);
  EXPECT_TRUE(all_are_ready());
  EXPECT_EQ(nodes[0].job->findings()->stations.size(), 60U);
}

}  // namespace
}  // namespace wam::cluster
