#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

using testing::Ge;
using testing::SizeIs;
using testing::Values;

constexpr int kPassesBefore = 8;
constexpr int kPasses = 18;

// It moves `step_m` to the south between two passes.
OldAircraft sidestepping(Code squawk, double north_m, double step_m, Duration period) {
  const auto path = [=](double s) {
    const double done = std::clamp((s - 0.1) / to_seconds(period) - kPassesBefore + 1, 0.0, 1.0);
    const double aside_m = north_m - step_m * done * done * (3 - 2 * done);
    return Eigen::Vector3d{2 + 0.12 * s, aside_m / 1000, 3048};
  };
  return {{.path = path}, [squawk](double) { return squawk; }};
}

Sky calm_sky() {
  Sky sky;
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  return sky;
}

// The turn of a lone radar, the wingman's squawk, and how far apart the two fly.
class Sidestep : public testing::TestWithParam<std::tuple<int, int, int>> {};

// The wingman comes to where its leader was heading, and the leader may then miss some passes.
TEST_P(Sidestep, ATargetDoesNotCrossToAnAircraftThatComesOntoItsLine) {
  const auto [period_ms, squawk, apart_m] = GetParam();
  const Duration period = period_ms * 1ms;
  for (const auto& [off_m, missed] : {std::pair{0, 0}, {0, 1}, {0, 3}, {40, 0}, {40, 3}}) {
    std::array aircraft{sidestepping(07000, 0, apart_m - off_m, period),
                        sidestepping(static_cast<Code>(squawk), apart_m, apart_m - off_m, period)};
    const WallTime turned = kStart + kPassesBefore * period;
    aircraft[0].answers = [turned, back = turned + missed * period](WallTime asked) {
      return asked < turned || asked > back;
    };
    Sky sky = calm_sky();
    interrogate(sky, aircraft, 100ms, kPasses * period, period);
    const auto is_leaders = [&](const Report& report) {
      return error_m(report, aircraft[0].flight) < error_m(report, aircraft[1].flight);
    };
    int shown_before = 0;
    for (const auto& [target, reports] : publish(sky, kPasses * period).by_target()) {
      if (reports.front().time < turned) {
        ++shown_before;
        EXPECT_EQ(std::ranges::count_if(reports, is_leaders) % std::ssize(reports), 0)
            << off_m << " m off, " << missed << " missed";
      }
    }
    EXPECT_EQ(shown_before, 2);
  }
}

INSTANTIATE_TEST_SUITE_P(SwapWatch, Sidestep,
                         testing::Combine(Values(4800, 8000), Values(07000, 02452),
                                          Values(200, 300)));

TEST(SwapWatch, AReportWaitsForTheBeamToReachTheNeighbour) {
  constexpr Duration kPeriod = 4800ms;
  Sky sky = calm_sky();
  interrogate(sky, std::array{sidestepping(07000, 0, 0, kPeriod)}, 100ms, kPasses * kPeriod,
              kPeriod);
  const OldAircraft higher = straight({2, 0.3, 3080}, {0.12, 0, 0}, 07001);
  interrogate(sky, std::array{higher}, 200ms, kPasses * kPeriod, kPeriod);
  const auto targets = publish(sky, kPasses * kPeriod).by_target();
  ASSERT_THAT(targets, SizeIs(2));
  for (const auto& [target, reports] : targets) {
    EXPECT_THAT(reports, SizeIs(Ge(kPasses - 5)));
  }
}

struct Ids {
  std::size_t all = 0;
  std::size_t hopping = 0;
};

// The beam reaches the second `later` after the first.
Ids ids_of(const std::array<OldAircraft, 2>& aircraft, Duration period, int passes,
           Duration later = 0s) {
  Sky sky = calm_sky();
  if (later == 0s) {
    interrogate(sky, aircraft, 100ms, passes * period, period);
  } else {
    interrogate(sky, std::span(aircraft).first(1), 100ms, passes * period, period);
    interrogate(sky, std::span(aircraft).last(1), 100ms + later, passes * period, period);
  }
  const auto is_leaders = [&](const Report& report) {
    return error_m(report, aircraft[0].flight) < error_m(report, aircraft[1].flight);
  };
  Ids ids;
  for (const auto& [target, reports] : publish(sky, passes * period).by_target()) {
    ++ids.all;
    ids.hopping += std::ranges::count_if(reports, is_leaders) % std::ssize(reports) != 0 ? 1 : 0;
  }
  return ids;
}

// Of two aircraft in straight flight with the same codes. The second misses the first `late`
// passes.
Ids ids_of_pair(Duration period, double behind_m, double aside_m, int late = 0,
                Duration later = 0s) {
  constexpr int kFlown = 10;
  std::array aircraft{straight({2, 0, 3048}, {0.12, 0, 0}),
                      straight({2 - behind_m / 1000, aside_m / 1000, 3048}, {0.12, 0, 0})};
  aircraft[1].answers = [=](WallTime asked) { return asked > kStart + late * period; };
  return ids_of(aircraft, period, kFlown, later);
}

TEST(LikeAircraft, EachKeepsItsOwnIdUnderOneSlowRadar) {
  for (const int period_ms : {4800, 6000, 8000}) {
    for (const auto& [behind_m, aside_m] :
         {std::pair{0, 400}, {0, 500}, {0, 600}, {0, 800}, {800, 0}}) {
      SCOPED_TRACE(testing::Message()
                   << period_ms << " ms, " << behind_m << " m behind, " << aside_m << " m aside");
      const Ids ids = ids_of_pair(period_ms * 1ms, behind_m, aside_m);
      EXPECT_EQ(ids.all, 2U);
      EXPECT_EQ(ids.hopping, 0U);
    }
  }
}

TEST(LikeAircraft, NoIdHopsIfOneIsFirstHeardAPassLater) {
  for (const Duration period : {6s, 8s}) {
    const Ids ids = ids_of_pair(period, 0, 300, 1);
    EXPECT_GT(ids.all, 0U);
    EXPECT_EQ(ids.hopping, 0U);
  }
}

void expect_both_and_no_hop(const Ids& ids) {
  EXPECT_GE(ids.all, 2U);
  EXPECT_EQ(ids.hopping, 0U);
}

TEST(LikeAircraft, NoIdHopsInCloseTrail) {
  expect_both_and_no_hop(ids_of_pair(4800ms, 200, 0));
  expect_both_and_no_hop(ids_of_pair(8s, 200, 0));
}

TEST(LikeAircraft, NoIdHopsUnderOneEnRouteRadar) {
  expect_both_and_no_hop(ids_of_pair(12s, 0, 300));
}

TEST(LikeAircraft, OneThatAppearsAbreastOfATargetIsReported) {
  expect_both_and_no_hop(ids_of_pair(8s, 0, 500, 3));
}

TEST(LikeAircraft, NoIdHopsToANewcomerThatTheBeamReachesFirst) {
  expect_both_and_no_hop(ids_of_pair(12s, 0, 300, 3, -28ms));
  expect_both_and_no_hop(ids_of_pair(10s, 150, 150, 3, -4ms));
}

TEST(LikeAircraft, NoIdHopsInASidestepOfOver3G) {
  for (const auto& [period, apart_m] : {std::pair{4000ms, 300}, {4800ms, 400}, {6000ms, 600}}) {
    SCOPED_TRACE(apart_m);
    expect_both_and_no_hop(ids_of(
        {sidestepping(07000, 0, apart_m, period), sidestepping(07000, apart_m, apart_m, period)},
        period, kPasses));
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
