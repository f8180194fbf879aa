#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <set>

#include "audit.h"
#include "outsiders.h"
#include "process.h"
#include "world.h"

namespace wam::simulation {
namespace {

using engine::Shedding;

void set_extra_compute_time(World& world, Duration extra) {
  for (const auto& [id, machine] : world.machines) {
    machine->extra_compute_time = extra;
  }
}

void expect_all_saved(World& world, const Outsiders& outsiders) {
  for (const Agent& agent : outsiders.agents) {
    EXPECT_TRUE(agent.is_saved_through(world.timeline.now() - 500ms));
  }
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
  }
  audit_history(world);
}

TEST(Overload, ShedsAtEveryLevelSavesEverythingAndEnds) {
  World world(1, 3);
  const Outsiders outsiders{world};
  world.timeline.run_for(3s);
  set_extra_compute_time(world, 2 * engine::kTickLength);
  world.timeline.run_for(5s);
  set_extra_compute_time(world, 0s);
  world.timeline.run_for(5s);

  std::set<Shedding> levels;
  for (const auto& [number, sighting] : world.witness.ticks()) {
    levels.insert(sighting.publication.tick.shedding);
  }
  EXPECT_EQ(levels.size(), 4U);
  EXPECT_EQ(world.witness.ticks().rbegin()->second.publication.tick.shedding, Shedding::kNothing);
  world.timeline.run_for(2s);  // For the last of what was put off.
  expect_all_saved(world, outsiders);
}

struct Service {
  int reports = 0;
  Duration longest_silence{};
  Duration oldest{};
};

Service service_between(const World& world, Duration from, Duration to) {
  Service service;
  Duration last = from;
  for (const auto& [number, sighting] : world.witness.ticks()) {
    if (sighting.at <= from || sighting.at > to || sighting.publication.reports.empty()) {
      continue;
    }
    service.longest_silence =
        std::max(service.longest_silence, sighting.at - std::exchange(last, sighting.at));
    for (const engine::Report& report : sighting.publication.reports) {
      ++service.reports;
      service.oldest = std::max(service.oldest, Timeline::kStart + sighting.at - report.time);
    }
  }
  service.longest_silence = std::max(service.longest_silence, to - last);
  return service;
}

constexpr int kReceptionsPerSecond = 180;
constexpr int kJobsPerSecond = 160;

// From 15 s to 35 s the load is that many times what the processors can do. A fifth of it is for
// the ticks as such.
void overload(World& world, int times) {
  const Duration needed = times * 1s;
  const Outsiders outsiders{world};
  world.timeline.run_for(15s);
  for (const auto& [id, machine] : world.machines) {
    machine->slow_processor = {needed / 5 / kJobsPerSecond, needed * 4 / 5 / kReceptionsPerSecond};
  }
  world.timeline.run_for(20s);
  for (const auto& [id, machine] : world.machines) {
    machine->slow_processor.reset();
  }
  world.timeline.run_for(10s);

  const int usual_reports = 4 * service_between(world, 10s, 15s).reports;
  EXPECT_GT(service_between(world, 15s, 35s).reports, usual_reports / times);
  EXPECT_EQ(world.process(1)->node().status().shedding, Shedding::kNothing);
  expect_all_saved(world, outsiders);
}

class SlowProcessors : public testing::TestWithParam<int> {};

TEST_P(SlowProcessors, GiveFewerReportsButNoSilenceAndNoneLate) {
  World world(GetParam(), 3);
  overload(world, GetParam());
  const Service service = service_between(world, 10s, 45s);
  EXPECT_LE(to_ms(service.longest_silence), 1500);
  EXPECT_LE(to_ms(service.oldest), 1500);
}

INSTANTIATE_TEST_SUITE_P(Overload, SlowProcessors, testing::Values(2, 3));

// The quarter second that has been taken in before an overload shows must still be computed, and
// that alone takes longer than a report may.
TEST(KnownBug, AFivefoldOverloadGivesSilenceOrLateReportsAsItBegins) {
  World world(5, 3);
  overload(world, 5);
  EXPECT_LE(to_ms(service_between(world, 18s, 45s).oldest), 1500);
  const Service service = service_between(world, 10s, 45s);
  EXPECT_LE(to_ms(service.longest_silence), 2500);  // It must at least get no worse.
  EXPECT_LE(to_ms(service.oldest), 2200);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(std::max(service.longest_silence, service.oldest)), 1500),
                          "");
}

// Fresh traffic takes 60% of the processors, and the backlog needs 8 s of them: 20 s of the rest.
TEST(Overload, BacklogUsesOnlyWhatFreshTrafficLeaves) {
  World world(1, 3);
  Outsiders outsiders{world};
  world.timeline.run_for(5s);
  for (const auto& [id, machine] : world.machines) {
    machine->slow_processor = {Duration(200ms) / kJobsPerSecond,
                               Duration(400ms) / kReceptionsPerSecond,
                               Duration(100ms) / kReceptionsPerSecond};
  }
  world.timeline.run_for(10s);
  for (Agent& agent : outsiders.agents) {
    for (int piece = 0; piece < 300; ++piece) {
      agent.add_backlog(10min, 200ms);
    }
  }
  const auto drained = [&] {
    return std::ranges::all_of(outsiders.agents,
                               [](const Agent& agent) { return agent.is_saved_through(14s); });
  };
  EXPECT_TRUE(world.timeline.run_until(drained, 30s));
  world.timeline.run_for(10s);  // The processors may still owe all that work.
  const Duration end = world.timeline.now();

  for (const auto& [number, sighting] : world.witness.ticks()) {
    ASSERT_EQ(sighting.publication.tick.put_off_pct, 0) << to_seconds(sighting.at);
  }
  EXPECT_LE(to_ms(service_between(world, 15s, end).oldest),
            to_ms(service_between(world, 5s, 15s).oldest) + 200);
  EXPECT_LE(to_ms(service_between(world, 15s, end).longest_silence),
            to_ms(service_between(world, 5s, 15s).longest_silence) + 500);
}

TEST(Overload, AStuckEngineStopsNoStorage) {
  World world(1, 3);
  const Outsiders outsiders{world};
  world.timeline.run_for(3s);
  set_extra_compute_time(world, 1h);
  for (int second = 0; second < 10; ++second) {
    world.timeline.run_for(1s);
    for (const Agent& agent : outsiders.agents) {
      EXPECT_TRUE(agent.is_saved_through(world.timeline.now() - 500ms)) << second;
    }
  }
}

TEST(Overload, IsSeenWhenOnlyOnePublisherKeepsUp) {
  World world(1, 3);
  const Outsiders outsiders{world};
  world.timeline.run_for(3s);
  set_extra_compute_time(world, 2 * engine::kTickLength);
  world.machines.at(1)->extra_compute_time = 0s;
  const auto sheds = [&] {
    return world.process(1)->node().status().shedding == Shedding::kReports;
  };
  EXPECT_TRUE(world.timeline.run_until(sheds, 1s));
}

}  // namespace
}  // namespace wam::simulation
