// Seeded faults of one centre at a time, which may cost no name and hardly a slot.
#include <cstdlib>

#include "feed/joining/test_joining.h"

namespace wam::feed::joining {
namespace {

using Line = TestSky::Line;

// One centre at a time has a fault, and the feed is restarted.
void run_seed(std::uint64_t seed) {
  TestSky sky(seed, 45);
  const auto draw = [&](double low_s, double high_s) {
    return std::chrono::round<std::chrono::milliseconds>(sky.uniform(low_s, high_s) * 200 * 1ms) *
           5;
  };
  sky.faults[1].skew = sky.uniform(0, 1) < 0.5 ? 0s : draw(-0.3, 0.3);
  std::vector<std::pair<Duration, Duration>> dark{{0s, 1s}};  // Replies that no feed could show.
  sky.run_for(12s);
  for (int round = 0; round < 6; ++round) {
    const auto centre = static_cast<CentreIndex>(sky.uniform(0, 1.5));
    TestSky::Faults& faults = sky.faults[centre];
    const int kind = static_cast<int>(sky.uniform(0, 6));
    faults.is_dead = kind <= 1;
    faults.is_paused = kind == 2;
    faults.is_unfit = kind == 3;
    faults.cut = kind == 4 ? kWest : std::set<StationId>{};
    sky.run_for(draw(0.1, 15));
    if (sky.uniform(0, 1) < 0.3) {
      const Duration killed = sky.now;
      sky.joiner.reset();
      sky.run_for(draw(0.05, 1));
      sky.start_feed();
      dark.emplace_back(killed - 500ms, sky.now + 1s);
      sky.run_for(2s);
    }
    if (kind == 0) {
      sky.rebuild(centre);
    }
    faults = {.skew = faults.skew};
    sky.run_for(draw(7, 30));
  }
  expect_promises(sky);
  EXPECT_EQ(renamings(sky), 0);
  EXPECT_LT(oldest(sky), 750ms);
  EXPECT_LE(sky.changes, 12);
  // A centre that begins afresh reports each aircraft at once, in a slot that was served already.
  const auto count = [&](const std::vector<Line>& lines) {
    std::set<std::pair<std::size_t, WallTime>> slots;
    for (const Line& line : lines) {
      const auto covers = [&](const auto& span) {
        return span.first <= line.sent && line.sent <= span.second;
      };
      if (line.sent < sky.now - 1s && std::ranges::none_of(dark, covers)) {
        slots.emplace(line.aircraft, line.next_due);
      }
    }
    return slots.size();
  };
  const auto most = std::max(count(sky.published[0]), count(sky.published[1]));
  EXPECT_GE(100 * count(sky.lines), 99 * most);
}

// In 323 and 969 a centre that was built anew gave old ids to other aircraft. In 594 a slot that a
// restart had left out was filled late.
TEST_F(Joining, SeedsThatOnceFailedPass) {
  for (const std::uint64_t seed : {323, 594, 969}) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    run_seed(seed);
  }
}

TEST_F(Joining, CutLinesCostFewSlotsWhereTheCentresTimesDiffer) { run_seed(436); }

// WAM_JOINING_SEEDS gives more.
TEST_F(Joining, KeepsItsPromisesThroughSeededFaults) {
  const char* const more = std::getenv("WAM_JOINING_SEEDS");
  const std::uint64_t seeds = more != nullptr ? std::stoull(more) : 40;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    run_seed(seed);
  }
}

}  // namespace
}  // namespace wam::feed::joining
