#include "engine/mode_ac/dissent.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

// After five ticks. In each, five stations hear one reply, and `others` more are left over.
std::vector<StationId> dissenters_if(Duration first_two_late, int others) {
  const Ecef sender = to_ecef(test_sky::place(-10, 4, 3000));
  Dissent dissent;
  Sky().each_tick(5 * kTickLength, [&](const Context& context, std::span<const Reception>) {
    std::vector<Leftover> leftovers;
    for (StationIndex station = 0; station < 5; ++station) {
      const Duration flight{
          std::lround(test_sky::true_flight_ns(sender, context.sites()[station].position_ecef_m))};
      const Duration late = station < 2 ? first_two_late : 0ns;
      leftovers.push_back({context.now() + flight + late, station, 400, 0, 07000});
    }
    for (int other = 0; other < others; ++other) {
      leftovers.push_back({context.now() + other * 100us, 0, 400, 0, static_cast<Code>(other)});
    }
    dissent.hear({}, leftovers, context);
  });
  return dissent.dissenters(kStart + 1s);
}

TEST(Dissent, IsOfAllThatHearRepliesWhichFitNowhere) {
  EXPECT_THAT(dissenters_if(0ns, 0), testing::IsEmpty());
  EXPECT_THAT(dissenters_if(1450ns, 0), testing::ElementsAre(1, 2, 3, 4, 5));
}

TEST(Dissent, IsNotFoundSoInACrowd) { EXPECT_THAT(dissenters_if(1450ns, 100), testing::IsEmpty()); }

}  // namespace
}  // namespace wam::engine::test_flights
