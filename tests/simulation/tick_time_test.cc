// Tick time after most nodes' clocks have been wrong together.
#include <gtest/gtest.h>

#include "audit.h"
#include "outsiders.h"
#include "process.h"
#include "recording/history/history.h"
#include "recording/layout.h"
#include "world.h"

namespace wam::simulation {
namespace {

void set_clocks(World& world, const std::vector<NodeId>& nodes, Duration error) {
  for (const NodeId node : nodes) {
    world.machines.at(node)->wall_clock_error = error;
  }
}

void cut_off_stations(World& world, int cuts) {
  for (const auto& [id, machine] : world.machines) {
    world.wires.path(kOutside, id).cuts += cuts;
    world.wires.path(id, kOutside).cuts += cuts;
  }
}

Duration tick_time_error(World& world) {
  return world.process(1)->node().status().tick_time - world.timeline.true_time();
}

bool reports_come_within(World& world, Outsiders& outsiders, Duration limit) {
  const std::uint64_t seq = world.witness.next_seq();
  return world.timeline.run_until([&] { return outsiders.consumers.front().next_seq() > seq; },
                                  limit);
}

void stop_and_audit(World& world) {
  world.timeline.run_for(5s);
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
  }
  audit_history(world);
}

TEST(TickTime, NewClusterThatStartedAheadReportsSoonAfterStationsConnect) {
  for (const Duration error : {Duration(3s), Duration(60s), Duration(24h * 365)}) {
    World world(1, 3);
    set_clocks(world, {1, 2}, error);
    world.timeline.run_for(6s);
    ASSERT_GT(tick_time_error(world), error - 1s);
    set_clocks(world, {1, 2}, 0s);
    Outsiders outsiders{world};
    EXPECT_TRUE(reports_come_within(world, outsiders, 15s)) << world.timeline.story();
    stop_and_audit(world);
  }
}

// The newest report is then known only from the disks.
void come_back_after_a_restart(bool with_next_engine) {
  World world(2, 3);
  Outsiders outsiders{world};
  world.timeline.run_for(8s);
  const engine::Tick before = world.witness.ticks().rbegin()->second.publication.tick;
  ASSERT_GT(world.witness.reports(), 0U);
  cut_off_stations(world, 1);
  world.timeline.run_for(6s);
  set_clocks(world, {1, 2, 3}, 1h);
  world.timeline.run_for(40s);
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
    machine->wall_clock_error = 0s;
    machine->engine_version += with_next_engine ? 1 : 0;
    machine->start();
  }
  world.witness.seq_may_leap = with_next_engine;
  world.timeline.run_for(with_next_engine ? 20s : 5s);
  ASSERT_GT(tick_time_error(world), 59min);
  cut_off_stations(world, -1);
  ASSERT_TRUE(reports_come_within(world, outsiders, 15s)) << world.timeline.story();
  if (with_next_engine) {
    return;  // The audit divides history between the engines by time.
  }
  const engine::Tick after = world.witness.ticks().rbegin()->second.publication.tick;
  stop_and_audit(world);

  recording::History history(world.machines.at(1)->disk, std::vector<recording::Path>{kDataFolder},
                             [](const std::string&) {});
  EXPECT_EQ(history.ticks_of({before.time, {}}, 1).first, before.number);
  EXPECT_EQ(history.ticks_of({after.time, {}}, 1).first, after.number);
}

TEST(TickTime, HistoryThatIsAheadComesBackAfterARestartAndIsFoundByTime) {
  come_back_after_a_restart(false);
}

TEST(TickTime, HistoryThatIsAheadComesBackAfterAnUpgrade) { come_back_after_a_restart(true); }

TEST(TickTime, NodesThatShareAWrongClockDoNotDrawItAwayFromTheStations) {
  for (const Duration error : {Duration(1h), Duration(-1h)}) {
    World world(3, 3);
    Outsiders outsiders{world};
    world.timeline.run_for(5s);
    set_clocks(world, {1, 2, 3}, error);
    world.timeline.run_for(40s);
    EXPECT_LT(std::chrono::abs(tick_time_error(world)), 600ms);
    EXPECT_TRUE(reports_come_within(world, outsiders, 2s));
  }
}

TEST(TickTime, ComesBackToTheStationsAfterAnOutageWhileNodesAreSlow) {
  for (const std::vector<NodeId>& slow : {std::vector<NodeId>{1, 2}, {1, 2, 3}}) {
    World world(4, 3);
    Outsiders outsiders{world};
    world.timeline.run_for(5s);
    set_clocks(world, slow, -30s);
    for (const auto& [id, machine] : world.machines) {
      machine->kill();
    }
    world.timeline.run_for(3s);
    for (const auto& [id, machine] : world.machines) {
      machine->start();
    }
    world.timeline.run_for(10s);
    EXPECT_LT(std::chrono::abs(tick_time_error(world)), 250ms);
    EXPECT_TRUE(reports_come_within(world, outsiders, 6s));
  }
}

TEST(TickTime, ACrashSoonAfterTimeWasSetBackEndsNoConsumer) {
  World world(6, 3);
  set_clocks(world, {1, 2, 3}, 1h);
  world.timeline.run_for(6s);
  set_clocks(world, {1, 2, 3}, 0s);
  Outsiders outsiders{world};
  ASSERT_TRUE(reports_come_within(world, outsiders, 8s));
  world.timeline.run_for(1s);
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
    machine->start();
    machine->extra_compute_time = 40ms;  // So that the ticks which were ahead take seconds.
  }
  outsiders.consumers.emplace_back(world, "newcomer", std::nullopt);
  world.timeline.run_for(6s);
  for (const auto& [id, machine] : world.machines) {
    machine->extra_compute_time = 0s;
  }
  EXPECT_TRUE(reports_come_within(world, outsiders, 60s));
}

TEST(TickTime, IsSetBackThoughTheLastReportIsStoredNowhere) {
  World world(5, 1);
  Outsiders outsiders{world};
  world.timeline.run_for(5s);
  cut_off_stations(world, 1);
  world.timeline.run_for(30s);
  Machine& machine = *world.machines.at(1);
  machine.kill();
  auto files = machine.disk.snapshot();  // What the newest checkpoint covers is not computed again.
  std::erase_if(files, [](const auto& file) {
    return file.first.parent_path().filename() == recording::kReportsFolder;
  });
  machine.disk.restore(files);
  machine.wall_clock_error = 1h;
  machine.start();
  world.timeline.run_for(5s);
  ASSERT_GT(tick_time_error(world), 59min);
  machine.wall_clock_error = 0s;
  cut_off_stations(world, -1);
  EXPECT_TRUE(reports_come_within(world, outsiders, 15s)) << world.timeline.story();
}

}  // namespace
}  // namespace wam::simulation
