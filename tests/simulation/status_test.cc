// What the nodes say of the service must be what a consumer sees.
#include <gtest/gtest.h>

#include "faults.h"
#include "outsiders.h"
#include "process.h"
#include "world.h"

namespace wam::simulation {
namespace {

TEST(Status, SaysNotServingWhileAllDisksButOneAreFull) {
  World world(1, 3);
  const Outsiders outsiders{world};
  const auto serving_with = [&](NodeId node, std::uint64_t disk_bytes) {
    world.machines.at(node)->disk.set_capacity(disk_bytes);
    world.timeline.run_for(5s);
    return world.process(3)->node().status().serving;
  };
  // A node keeps an eighth of a small disk for cuts, so that ticks go on.
  const auto fill = [&](NodeId node) {
    constexpr std::size_t kFillerBytes = 15'000'000;
    recording::MemoryFileSystem& disk = world.machines.at(node)->disk;
    disk.create("/filler")->append(Bytes(kFillerBytes));
    return serving_with(node, disk.used_bytes() + kFillerBytes / 10);
  };
  world.timeline.run_for(3s);

  const auto verdict_has = [&](engine::Cause cause) {
    return world.process(3)->node().status().service.value().verdict.has(cause);
  };

  EXPECT_TRUE(fill(1));
  EXPECT_TRUE(verdict_has(engine::Cause::kNodeNotStoring));
  EXPECT_FALSE(verdict_has(engine::Cause::kNotSaving));
  EXPECT_FALSE(fill(2));
  EXPECT_TRUE(verdict_has(engine::Cause::kNotSaving));
  EXPECT_LT(world.process(3)->node().status().since_last_tick, 1s);

  // What cannot be recorded is not published, and consumers are told why.
  const std::uint64_t reports = world.witness.reports();
  const engine::TickNumber from = world.witness.last_tick();
  world.timeline.run_for(3s);
  EXPECT_EQ(world.witness.reports(), reports);
  int verdicts = 0;
  for (const auto& [tick, seen] : world.witness.ticks()) {
    if (const auto& verdict = seen.publication.verdict; verdict && tick > from) {
      ++verdicts;
      EXPECT_EQ(verdict->fitness, engine::Fitness::kUnfit);
      EXPECT_TRUE(verdict->has(engine::Cause::kNotSaving));
    }
  }
  EXPECT_GE(verdicts, 2);

  EXPECT_TRUE(serving_with(2, std::uint64_t{1} << 40));
  EXPECT_GT(world.witness.reports(), reports);
}

// Of the moments in and after a fault at n1, those at which another node calls itself unfit.
std::vector<std::string> complaints_of_bystanders(std::string_view fault, std::uint64_t seed) {
  World world(seed, 3);
  Outsiders outsiders{world};
  world.timeline.run_for(5s);
  Duration mended{};
  Machine& victim = *world.machines.at(1);
  std::ranges::find(catalogue(), fault, &Fault::name)
      ->strike({world, outsiders, victim, *world.machines.at(2), 3s, mended});
  std::vector<std::string> complaints;
  for (Duration since{}; since < 5s; since += 5ms) {
    world.timeline.run_for(5ms);
    for (const NodeId node : {2, 3}) {
      const cluster::MemberStatus own = world.process(node)->node().status().members.at(node - 1);
      if (own.state != cluster::NodeState::kLive || !own.voting) {
        complaints.push_back(fmt::format("n{} at {} ms: {}, voting={}", node, to_ms(since),
                                         state_name(own.state), own.voting));
      }
    }
  }
  return complaints;
}

TEST(Status, AFaultAtOneNodeIsNotBlamedOnAnother) {
  for (const char* fault : {"kill", "cut-off", "cut-one-way", "pause", "slow-syncs"}) {
    for (std::uint64_t seed = 1; seed <= 3; ++seed) {
      EXPECT_EQ(complaints_of_bystanders(fault, seed), std::vector<std::string>{}) << fault << seed;
    }
  }
}

}  // namespace
}  // namespace wam::simulation
