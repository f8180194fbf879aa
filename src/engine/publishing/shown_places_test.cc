#include "engine/publishing/shown_places.h"

#include <gtest/gtest.h>

#include <random>

namespace wam::engine {
namespace {

constexpr WallTime kNoon{1'800'000'000'000'000'000};

// Some hundreds of metres around a corner of the cells, which the date line is one of.
TEST(ShownPlaces, FindsTheNeighboursThatAComparisonWithEachWould) {
  std::mt19937_64 random(1);
  const auto around = [&](std::int32_t reach) {
    return static_cast<std::int32_t>(random() % (2 * reach + 1)) - reach;
  };
  int near = 0;
  constexpr int kTrials = 4000;
  for (int trial = 0; trial < kTrials; ++trial) {
    const std::int32_t lat_e6 = std::array{0, -45'000'000, 80'000'000}.at(trial % 3);
    const std::int32_t lon_e6 = trial % 2 == 0 ? 180'000'000 : -500'000;
    const auto report_of = [&](std::uint32_t id, WallTime time) {
      const std::int32_t east_e6 = lon_e6 + around(9000);
      return Report{.target = {TargetKind::kModeAc, id},
                    .time = time,
                    .lat_e6 = lat_e6 + around(9000),
                    .lon_e6 = east_e6 > 180'000'000 ? east_e6 - 360'000'000 : east_e6,
                    .velocity = Velocity{around(20'000), around(20'000)}};
    };
    ShownPlaces places;
    places.add(report_of(1, kNoon - 5s), {});
    const Report shown = report_of(1, kNoon);
    places.add(shown, {});
    Report own = report_of(2, kNoon + trial % 5 * 1s);
    own.velocity.reset();
    const bool expected = distance_m(state_of(shown), state_of(own)) < 600;
    ASSERT_EQ(serial::decode<ShownPlaces>(serial::encode(places)).value().has_close_neighbour(own),
              expected)
        << trial;
    near += expected ? 1 : 0;
  }
  EXPECT_GT(near, kTrials / 10);
  EXPECT_LT(near, kTrials / 2);
}

}  // namespace
}  // namespace wam::engine
