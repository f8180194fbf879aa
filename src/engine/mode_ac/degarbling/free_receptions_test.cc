#include "engine/mode_ac/degarbling/free_receptions.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

using testing::ElementsAre;

// One station hears the codes 0 to 9, a millisecond apart, and a lane hands them over backwards.
TEST(FreeReceptions, LeaveOutWhatIsClaimedOrSkippedOrBeyondTheSpan) {
  Sky sky;
  std::vector<std::vector<Code>> seen;
  sky.each_tick(kTickLength, [&](const Context& context, std::span<const Reception> /*heard*/) {
    const NetworkTime start = context.now() - 20ms;
    std::vector<Leftover> leftovers;
    for (Code code = 10; code-- > 0;) {
      leftovers.push_back({start + code * 1ms, 0, 400, 0, code});
    }
    Pool pool;
    pool.begin_tick(
        {}, [](StationIndex /*station*/) { return false; }, context);
    ASSERT_EQ(pool.add(leftovers, {}, context), 0U);
    pool.claim({0, 3});

    FreeReceptions free(pool, context);
    const auto look = [&](Duration from, Duration to, std::span<const NetworkTime> skipped) {
      free.cover(start + from, start + to, skipped);
      const CellIndex::List list = free.ear(0).list;
      seen.emplace_back(free.codes() + list.first, free.codes() + list.end);
    };
    seen.clear();
    look(1ms, 8ms, {});
    look(1ms, 8ms, std::array{start + 1100us, start + 5900us});
    look(8ms, 12ms, {});
  });
  EXPECT_THAT(
      seen, ElementsAre(ElementsAre(1, 2, 4, 5, 6, 7), ElementsAre(2, 4, 5, 7), ElementsAre(8, 9)));
}

}  // namespace
}  // namespace wam::engine::test_flights
