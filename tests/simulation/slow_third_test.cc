// One of three nodes waits long for each job, and then one of the other two is lost.
#include <gtest/gtest.h>

#include "audit.h"
#include "process.h"
#include "scene.h"

namespace wam::simulation {
namespace {

// The parameter sets when the loss comes, and so how old the checkpoint and the snapshots are.
class ASlowThirdNode : public testing::TestWithParam<int> {
 public:
  void slow_down(Duration per_job) {
    world.timeline.run_for(6s);
    scene.machine(3).slow_processor = {.per_job = per_job};
    world.timeline.run_for(8s + GetParam() * 650ms);
  }

  Duration silence_after_a_loss() {
    Consumer& consumer = scene.outsiders.consumers.front();
    consumer.take_longest_silence();
    scene.machine(1).kill();
    world.timeline.run_for(1600ms);
    return consumer.take_longest_silence();
  }

  std::uint64_t counted(const std::string& name) {
    return world.process(3)->node().status().counters[name];
  }

  void TearDown() override {
    scene.machine(3).slow_processor.reset();
    world.timeline.run_for(3s);
    for (const auto& [id, machine] : world.machines) {
      machine->kill();
    }
    audit_history(world);
  }

  Scene scene{static_cast<std::uint64_t>(GetParam()), 3};
  World& world = scene.world;
};

TEST_P(ASlowThirdNode, KeepsItsUnitsByTakingSeveralTicksInAJob) {
  slow_down(9ms);
  EXPECT_EQ(counted("units_started_again"), 0U);
  EXPECT_LT(silence_after_a_loss(), 400ms);
}

TEST_P(ASlowThirdNode, TakesBackFromSnapshotsWhatItHasLetGo) {
  slow_down(60ms);
  ASSERT_GT(counted("units_started_again"), 0U);
  const std::uint64_t copied = counted("units_copied");
  scene.machine(3).slow_processor->per_job = 4ms;
  EXPECT_LT(silence_after_a_loss(), 750ms);
  EXPECT_GT(counted("units_copied"), copied);
}

INSTANTIATE_TEST_SUITE_P(AtAnyMoment, ASlowThirdNode, testing::Range(1, 5));

}  // namespace
}  // namespace wam::simulation
