#include "cluster/compute/crew.h"

#include <gtest/gtest.h>
#include <deque>

#include "cluster/compute/checkpoints.h"
#include "cluster/peers/test_mesh.h"
#include "engine/calibration/calibrator.h"
#include "engine/lane.h"
#include "recording/memory_file_system.h"

namespace wam::cluster {
namespace {

constexpr TickNumber kTick = kCheckpointTicks;

// Lane 0 is about to compute a checkpoint's tick.
class ACrew : public TestShell, public testing::Test {
 public:
  ACrew() {
    crew->start({0, kTick - 1, share({})});
    crew->step({.units = 1, .ticks = {input_of(kTick)}, .saving = 1});
  }

  void compute(std::function<void()> work, std::function<void(bool)> done) override {
    computations.emplace_back(std::move(work), std::move(done));
  }

  [[nodiscard]] std::size_t compute_threads() const override { return 2; }

  Crew::Input input_of(TickNumber number) {
    const engine::Tick tick{number,
                            WallTime{} + 1h + engine::kTickLength * static_cast<int>(number)};
    const auto cut = std::make_shared<const recording::Cut>(recording::Cut{.tick = tick});
    return {
        std::make_shared<Basis>(Basis{.cut = cut, .context = calibrator.step(tick, network, {})})};
  }

  void do_a_job() {
    const auto [work, done] = computations.at(0);
    computations.pop_front();
    work();
    done(true);
  }

  void do_all_jobs() {
    while (!computations.empty()) {
      do_a_job();
    }
  }

  [[nodiscard]] ThreadTime thread_time() const override {
    return clock = {clock.now + step, clock.used + step};
  }

  Duration step = 5ms;  // Of each unit.
  mutable ThreadTime clock;
  std::shared_ptr<const Network> network = std::make_shared<Network>();
  engine::Calibrator calibrator;
  std::deque<std::pair<std::function<void()>, std::function<void(bool)>>> computations;
  recording::MemoryFileSystem disk;
  recording::Recording recording{disk, "data"};
  Jobs jobs{*this, recording, [] {}};
  std::vector<Crew::Yield> yields;
  std::shared_ptr<Crew> crew = std::make_shared<Crew>(
      jobs, *this, nullptr, [this](const Crew::Yield& yield) { yields.push_back(yield); });
};

TEST_F(ACrew, GivesItsResultsBeforeItSavesAndNamesTheStateInTheNext) {
  do_a_job();
  ASSERT_EQ(yields.size(), 1U);
  EXPECT_EQ(yields[0].results.size(), 1U);
  EXPECT_TRUE(yields[0].states.empty());
  EXPECT_TRUE(crew->waiting().empty());

  do_a_job();
  const SavedState state = yields.at(1).states.at(0);
  EXPECT_EQ(state.tick, kTick);
  EXPECT_TRUE(engine::Lane::load(*state.saved));
  ASSERT_TRUE(crew->waiting().contains(kTick + 1));

  crew->start({1, kTick, state.saved});
  crew->step({.units = 3, .ticks = {input_of(kTick + 1)}});
  do_all_jobs();
  EXPECT_EQ(yields.back().states.at(0).saved, state.saved);
  for (const std::size_t unit : {0, 1}) {
    EXPECT_EQ(yields.back().results.at(unit).digests.state, state.name);
  }
}

TEST_F(ACrew, StartsAfreshInTheNextTickIfThatIsSkipped) {
  do_a_job();
  do_a_job();
  Crew::Input input = input_of(kTick + 1);
  input.skipping = 1;
  crew->step({.units = 1, .ticks = {input}});
  do_a_job();
  EXPECT_EQ(*yields.back().states.at(0).saved, engine::Lane(0).save());
}

TEST_F(ACrew, KeepsItsThreadsThroughEmptyTicksButNotForLong) {
  do_all_jobs();
  crew->start({1, kTick, share({})});
  std::vector<std::size_t> jobs_of_ticks;
  for (TickNumber tick = kTick + 1; tick <= kTick + 6; ++tick) {
    crew->step({.units = 3, .ticks = {input_of(tick)}});
    jobs_of_ticks.push_back(computations.size());
    do_all_jobs();
    step = 0ms;
  }
  EXPECT_EQ(jobs_of_ticks, (std::vector<std::size_t>{2, 2, 2, 2, 1, 1}));
}

TEST_F(ACrew, LeavesAThreadToATileOfAnEarlierTick) {
  do_a_job();
  do_a_job();
  const UnitId tile = recording::stage_of_tile(0);
  crew->start({1, kTick, share({})});
  crew->start({tile, kTick, share({})});
  const Crew::Input first = input_of(kTick + 1);
  crew->step({.units = 3, .ticks = {first}});
  do_all_jobs();

  crew->step({.units = 3, .ticks = {input_of(kTick + 2)}});
  ASSERT_EQ(computations.size(), 2U);
  crew->step({.units = UnitSet{}.set(tile), .ticks = {first}});
  const SteadyTime before = clock.now;
  std::swap(computations[0], computations[1]);
  do_a_job();
  EXPECT_EQ(clock.now, before + step);  // It looked at the clock, and took no lane.
  ASSERT_EQ(computations.size(), 2U);

  std::swap(computations[0], computations[1]);
  do_a_job();
  EXPECT_EQ(yields.back().results.at(0).unit, tile);
  EXPECT_EQ(computations.size(), 2U);
}

}  // namespace
}  // namespace wam::cluster
