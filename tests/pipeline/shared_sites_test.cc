// Receivers on one mast share its survey and its echoes, and must not vouch for each other.
#include <gmock/gmock.h>

#include "ring.h"

namespace wam::recording {
namespace {

using testing::ElementsAre;

template <ClockSource Clock, int Receivers>
Ring::Outcome with_a_wrong_survey(std::uint64_t seed) {
  Ring ring(seed, 5, 12, Clock, Receivers);
  ring.misplace(seed % 5, 290);
  return ring.fly(60s);
}

template <int Receivers>
Ring::Outcome with_an_echo_that_begins(std::uint64_t seed) {
  Ring ring(seed, 4, 10, ClockSource::kBeacon, Receivers);
  ring.delay_aircraft_from(20s, seed % 4, 900);
  return ring.fly(50s);
}

int right_in(Ring::Outcome (*world)(std::uint64_t), std::initializer_list<std::uint64_t> seeds) {
  int right = 0;
  for (const std::uint64_t seed : seeds) {
    right += world(seed).right;
  }
  return right;
}

TEST(SharedSites, AWrongSurveyOfThreeReceiversCostsNoMoreThanOfOne) {
  const std::initializer_list<std::uint64_t> seeds{1, 2, 3, 4, 5};
  const int alone = right_in(with_a_wrong_survey<ClockSource::kBeacon, 1>, seeds);
  ASSERT_GT(alone, 2000);
  expect_right(alone * 97 / 100, with_a_wrong_survey<ClockSource::kBeacon, 3>, seeds);
}

TEST(SharedSites, NorDoesItWhereAircraftTimeTheClocks) {
  const std::initializer_list<std::uint64_t> seeds{1, 2, 3, 4, 5};
  const int alone = right_in(with_a_wrong_survey<ClockSource::kGnss, 1>, seeds);
  ASSERT_GT(alone, 1000);
  expect_right(alone * 9 / 10, with_a_wrong_survey<ClockSource::kGnss, 3>, seeds);
}

TEST(SharedSites, EveryReceiverOfAMisplacedSiteIsNamed) {
  Ring ring(1, 7, 30, ClockSource::kBeacon, 3);
  ring.misplace(2, 600);
  EXPECT_THAT(ring.fly(30s).named, ElementsAre(2, 9, 16));
}

TEST(SharedSites, AReceiverThatIsNotOnItsMastIsNamedAlone) {
  Ring ring(1, 7, 30, ClockSource::kBeacon, 3);
  ring.take_one_away(2, 600);
  const Ring::Outcome outcome = ring.fly(40s);
  EXPECT_THAT(outcome.named, ElementsAre(16));
  EXPECT_EQ(outcome.wrong, 0);
  EXPECT_GT(outcome.right, 900);
}

TEST(SharedSites, StandbyReceiversLetNoEchoThrough) {
  const std::initializer_list<std::uint64_t> seeds{1, 2, 3, 4, 5};
  const int alone = right_in(with_an_echo_that_begins<1>, seeds);
  ASSERT_GT(alone, 500);
  expect_right(alone * 9 / 10, with_an_echo_that_begins<2>, seeds);
}

}  // namespace
}  // namespace wam::recording
