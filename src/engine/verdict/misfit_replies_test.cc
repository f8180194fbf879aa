#include "engine/verdict/misfit_replies.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <array>

namespace wam::engine {
namespace {

// For a minute, the lanes that `misfits_in` picks have ten misfits a second.
template <class Which>
std::uint32_t aircraft_after_a_minute(Which misfits_in, std::uint64_t plots_of_each_lane) {
  MisfitReplies replies;
  std::uint32_t aircraft = 0;
  for (int second = 1; second <= 60; ++second) {
    std::array<LaneOutput, 64> lanes;
    for (int lane = 0; lane < 64; ++lane) {
      lanes.at(lane).mode_ac_sample = {.plots = plots_of_each_lane,
                                       .misfits = misfits_in(lane, second) ? 10U : 0U};
    }
    replies.add(lanes, WallTime{} + 1s * second);
    aircraft = replies.look(WallTime{} + 1s * second);
  }
  return aircraft;
}

TEST(MisfitReplies, TheAltitudesOfOneClimbAreNoAircraftOfTheirOwn) {
  EXPECT_EQ(aircraft_after_a_minute([](int lane, int s) { return lane == s / 3 || lane == 63; }, 0),
            1U);
}

// journal/bugs/misstamps-in-one-area-leave-it-fit.md
TEST(KnownBug, MisstampsThatHideOneAreasModeAcLeaveTheVerdictFit) {
  const auto twenty_codes = [](int lane, int /*second*/) { return lane < 20; };
  ASSERT_EQ(aircraft_after_a_minute(twenty_codes, 0), 10U);
  const std::uint32_t amid_sound_traffic = aircraft_after_a_minute(twenty_codes, 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(amid_sound_traffic, 10U), "amid_sound_traffic");
}

}  // namespace
}  // namespace wam::engine
