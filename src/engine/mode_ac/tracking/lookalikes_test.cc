#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <iostream>

#include "engine/mode_ac/tracking/test_like_aircraft.h"

namespace wam::engine::test_flights {
namespace {

using Company = LikeSky::Company;

struct Tally {
  std::vector<std::uint64_t> hopping;  // Seeds.
  double reported_share = 0;
  double ids_of_each = 0;
};

Tally tally(std::uint64_t first_seed, std::uint64_t skies, Company company = Company::kAny) {
  Tally all;
  double answered = 0;
  double aircraft = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + skies; ++seed) {
    LikeSky sky(seed, company);
    const LikeSky::Outcome outcome = sky.judge(sky.run());
    if (outcome.hopping > 0) {
      all.hopping.push_back(seed);
    }
    all.reported_share += static_cast<double>(outcome.reports);
    all.ids_of_each += static_cast<double>(outcome.ids);
    answered += static_cast<double>(outcome.answered);
    aircraft += static_cast<double>(sky.aircraft.size());
  }
  all.reported_share /= answered;
  all.ids_of_each /= aircraft;
  return all;
}

std::size_t hopping_skies(std::initializer_list<std::uint64_t> seeds) {
  return static_cast<std::size_t>(std::ranges::count_if(
      seeds, [](std::uint64_t seed) { return !tally(seed, 1).hopping.empty(); }));
}

TEST(Lookalikes, NoIdHopsInRandomSkies) {
  const Tally all = tally(1, 60);
  EXPECT_EQ(all.hopping, std::vector<std::uint64_t>{});
  EXPECT_GT(all.reported_share, 0.45);
}

// One that begins or ends a turn just as it is first reported takes a new id.
TEST(Lookalikes, ALoneAircraftSeldomLosesItsIdInATurn) {
  const Tally all = tally(1, 60, Company::kNone);
  EXPECT_LT(all.ids_of_each, 1.06);
  EXPECT_GT(all.reported_share, 0.8);
}

// Legs of a minute, and turns of 3° a second.
Eigen::Vector3d in_holding_pattern(double s) {
  constexpr double kLegKm = 6.6;
  constexpr double kRadiusKm = kLegKm / std::numbers::pi;
  const double minutes = std::fmod(s / 60, 2);
  const double turned = std::max(0.0, minutes - 1) * std::numbers::pi;
  const double side = std::fmod(s / 60, 4) < 2 ? 1 : -1;
  return {side * (kLegKm * (std::min(minutes, 1.0) - 0.5) + kRadiusKm * std::sin(turned)),
          -side * kRadiusKm * std::cos(turned), 3048};
}

TEST(Lookalikes, ALoneAircraftKeepsItsIdInAHoldingPattern) {
  constexpr Duration kLength = 270s;
  for (const Duration period : {4800ms, 8000ms, 10'000ms, 12'000ms}) {
    Sky sky;
    sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
    interrogate(sky, std::array{OldAircraft{{.path = in_holding_pattern}}}, 8s, kLength, period);
    const Published published = publish(sky, kLength);
    EXPECT_EQ(published.by_target().size(), 1U) << to_seconds(period);
    EXPECT_GT(std::ssize(published.reports), kLength / period * 6 / 10) << to_seconds(period);
  }
}

TEST(Lookalikes, NoIdHopsToANewcomerInAPassThatItsOwnAircraftMisses) {
  EXPECT_EQ(hopping_skies({36, 42, 6194}), 0U);
}

TEST(Lookalikes, NoIdHopsAlongAFirstCourseThatLiesBetweenTwoAircraft) {
  EXPECT_EQ(hopping_skies({106, 589, 1445, 2469, 2989, 5199, 5312}), 0U);
}

TEST(Lookalikes, NoIdHopsWhileATrackThatHasCrossedSwingsToAndFro) {
  EXPECT_EQ(hopping_skies({65, 233, 487, 2572, 9514, 10903}), 0U);
}

TEST(Lookalikes, ASideFromBeforeACrossingDoesNotVouchForACrossingBack) {
  EXPECT_EQ(hopping_skies({4598, 7715, 9270}), 0U);
}

TEST(Lookalikes, NoIdHopsWithinOnePass) { EXPECT_EQ(hopping_skies({14520, 18086, 20747}), 0U); }

TEST(Lookalikes, NoIdHopsInATurn) {
  EXPECT_EQ(hopping_skies({1746, 5092, 9519, 9780, 10495, 303813}), 0U);
}

TEST(Lookalikes, NoIdHopsToAndFroInStraightFlight) {
  EXPECT_EQ(hopping_skies({200675, 301484, 303387, 303624}), 0U);
}

// journal/bugs/hopping-ids.md.
TEST(KnownBug, AnIdHopsToALikeAircraftThatIsFirstHeardOnItsCourseAsItTurnsAway) {
  const std::size_t hopping = hopping_skies({13925});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hopping, 0U), "hopping");
}

TEST(KnownBug, AnIdHopsToANewcomerAmidManyMissedPasses) {
  std::size_t hopping = 0;
  for (const std::uint64_t seed : {10478, 10752, 11156}) {
    hopping += tally(seed, 1, Company::kNewcomers).hopping.size();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hopping, 0U), "hopping");
}

TEST(Lookalikes, NoIdHopsJustAfterTheFirstReports) {
  EXPECT_EQ(hopping_skies({8532, 11459, 16781}), 0U);
}

TEST(Lookalikes, MixedReceptionsGiveNoFalsePlace) {
  std::ptrdiff_t misplaced = 0;
  for (const std::uint64_t seed : {16719, 17372}) {
    LikeSky sky(seed);
    misplaced += std::ranges::count_if(sky.run().reports, [&](const Report& report) {
      return error_m(report, sky.aircraft[sky.nearest_to(report)].flight) > 100;
    });
  }
  EXPECT_EQ(misplaced, 0);
}

// WAM_LIKE_SKIES gives more: 4,000 for the figures of journal/bugs/hopping-ids.md.
TEST(Lookalikes, FewIdsHopInSkiesThatNoRuleWasChosenOn) {
  const char* const more = std::getenv("WAM_LIKE_SKIES");
  const std::uint64_t skies = more != nullptr ? std::stoull(more) : 15;
  for (const auto& [company, least_share] :
       {std::pair{Company::kAny, 0.45}, {Company::kNewcomers, 0.3}}) {
    const Tally all = tally(600'001, skies, company);
    std::cout << all.hopping.size() << " skies with a hop, " << all.reported_share
              << " of passes reported, " << all.ids_of_each << " ids for each aircraft\n";
    EXPECT_LE(all.hopping.size(), skies / 500);
    EXPECT_GT(all.reported_share, least_share);
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
