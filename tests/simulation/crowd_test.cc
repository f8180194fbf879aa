// A tile is so dear, in bursts, that cuts name it as late.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "audit.h"
#include "cluster/compute/checkpoints.h"
#include "cluster/compute/units.h"
#include "crowding.h"
#include "engine/tiles/tiling.h"
#include "process.h"
#include "scene.h"
#include "service.h"

namespace wam::simulation {
namespace {

constexpr Duration kWarm = 6s;

struct Served {
  int mode_ac_reports = 0;
  Duration oldest_of_mode_ac{};
  std::set<engine::Target> targets;
  Duration longest_wait{};  // Of ticks that no checkpoint makes wait for the crowd.
  Duration longest_wait_at_a_checkpoint{};
  int ticks_shed = 0;
};

Served served_in(const World& world) {
  Served served;
  for (const auto& [number, sighting] : world.witness.ticks()) {
    const engine::Publication& publication = sighting.publication;
    if (sighting.at < kWarm) {
      continue;
    }
    const WallTime sent = Timeline::kStart + sighting.at;
    Duration& longest = number % cluster::kCheckpointTicks > 12
                            ? served.longest_wait
                            : served.longest_wait_at_a_checkpoint;
    longest = std::max(longest, sent - publication.tick.time);
    served.ticks_shed += publication.tick.shedding != engine::Shedding::kNothing ? 1 : 0;
    for (const engine::Report& report : publication.reports) {
      served.targets.insert(report.target);
      if (report.target.kind == engine::TargetKind::kModeAc) {
        ++served.mode_ac_reports;
        served.oldest_of_mode_ac = std::max(served.oldest_of_mode_ac, sent - report.time);
      }
    }
  }
  fmt::print("ticks waited {} ms at most; {} Mode A/C reports, the oldest {} ms; {} shed\n",
             to_ms(served.longest_wait), served.mode_ac_reports, to_ms(served.oldest_of_mode_ac),
             served.ticks_shed);
  return served;
}

void stop_and_audit(World& world) {
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
  }
  audit_history(world);
}

class ACrowd : public testing::TestWithParam<int> {
 protected:
  ACrowd() {
    crowd_the_tiles(world);
    world.timeline.run_for(kWarm);
  }

  Scene scene{static_cast<std::uint64_t>(GetParam()), GetParam()};
  World& world = scene.world;
};
INSTANTIATE_TEST_SUITE_P(Nodes, ACrowd, testing::Values(1, 3, 5));

TEST_P(ACrowd, DelaysOnlyItselfAndLosesNoReport) {
  Scene calm(GetParam(), GetParam());
  calm.world.timeline.run_for(kWarm + 20s);
  world.timeline.run_for(20s);
  const Served usual = served_in(calm.world);
  const Served served = served_in(world);
  ASSERT_GE(usual.mode_ac_reports, 18);
  EXPECT_NEAR(served.mode_ac_reports, usual.mode_ac_reports, 1);
  EXPECT_EQ(served.targets, usual.targets);
  EXPECT_EQ(served.ticks_shed, 0);
  // At most for one step of a burst, and not for all three.
  EXPECT_LE(to_ms(served.longest_wait - usual.longest_wait), 70);
  stop_and_audit(world);
}

Duration wait_that_checkpoints_add(Duration in_a_burst) {
  Scene scene(3, 3);
  crowd_the_tiles(scene.world, in_a_burst);
  scene.world.timeline.run_for(kWarm + 60s);
  const Served served = served_in(scene.world);
  return served.longest_wait_at_a_checkpoint - served.longest_wait;
}

// Bursts drift against the checkpoints, and meet one within a minute.
TEST(KnownBug, ACrowdsBurstThatMeetsACheckpointDelaysEveryReport) {
  EXPECT_LE(to_ms(wait_that_checkpoints_add(10ms)), 25);
  const Duration added = wait_that_checkpoints_add(70ms);
  EXPECT_LE(to_ms(added), 250);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(added), 25), "added");
}

TEST_P(ACrowd, ThatCrashesSkipsATickThatIsAlreadyPublished) {
  const engine::TickNumber tick = world.witness.last_tick() + 10;
  const engine::TileSet used = engine::Tiling(world.first_settings.network).used();
  for (engine::TileId tile = 0; tile < engine::kTileCount; ++tile) {
    if (used[tile]) {
      world.engine_faults.push_back({tick, recording::stage_of_tile(tile)});
    }
  }
  world.timeline.run_for(12s);
  EXPECT_GT(service_between(world, kWarm + 10s, kWarm + 12s).reports, 6);
  EXPECT_LE(to_ms(longest_wait_for_a_tick(world, kWarm, kWarm + 12s)), 1500);
  stop_and_audit(world);
}

TEST_P(ACrowd, ThatNeverKeepsUpIsAnOverload) {
  crowd_the_tiles(world, 600ms);
  world.timeline.run_for(6s);
  EXPECT_GT(served_in(world).ticks_shed, 0);
  stop_and_audit(world);
}

}  // namespace
}  // namespace wam::simulation
