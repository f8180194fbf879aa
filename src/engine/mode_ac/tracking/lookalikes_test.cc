#include <gtest/gtest.h>

#include <iostream>

#include "engine/mode_ac/tracking/test_like_aircraft.h"

namespace wam::engine::test_flights {
namespace {

struct Tally {
  std::vector<std::uint64_t> hopping;  // Seeds.
  double reported_share = 0;
  double ids_of_each = 0;
};

Tally tally(std::uint64_t first_seed, std::uint64_t skies, bool is_alone = false) {
  Tally all;
  double answered = 0;
  double aircraft = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + skies; ++seed) {
    LikeSky sky(seed, is_alone);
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

std::size_t hopping_ids(std::uint64_t seed) { return tally(seed, 1).hopping.size(); }

TEST(Lookalikes, NoIdHopsInRandomSkies) {
  const Tally all = tally(1, 60);
  EXPECT_EQ(all.hopping, std::vector<std::uint64_t>{});
  EXPECT_GT(all.reported_share, 0.45);
}

TEST(Lookalikes, ALoneAircraftKeepsItsIdThroughItsTurns) {
  const Tally all = tally(1, 60, true);
  EXPECT_LT(all.ids_of_each, 1.05);
  EXPECT_GT(all.reported_share, 0.8);
}

TEST(Lookalikes, NoIdHopsToANewcomerInAPassThatItsOwnAircraftMisses) {
  EXPECT_EQ(hopping_ids(36) + hopping_ids(42), 0U);
}

TEST(Lookalikes, NoIdHopsAlongAFirstCourseThatLiesBetweenTwoAircraft) {
  EXPECT_EQ(hopping_ids(106) + hopping_ids(589) + hopping_ids(1445) + hopping_ids(2989), 0U);
}

TEST(Lookalikes, NoIdHopsWhileATrackThatHasCrossedSwingsToAndFro) {
  EXPECT_EQ(hopping_ids(65) + hopping_ids(233) + hopping_ids(487) + hopping_ids(2572), 0U);
}

// The figures of journal/bugs/hopping-ids.md. It takes ten minutes.
TEST(Lookalikes, DISABLED_MeasureOnNewSkies) {
  const Tally all = tally(100'001, 4000);
  std::cout << all.hopping.size() << " skies with a hop, " << all.reported_share
            << " of passes reported, " << all.ids_of_each << " ids for each aircraft\n";
}

}  // namespace
}  // namespace wam::engine::test_flights
