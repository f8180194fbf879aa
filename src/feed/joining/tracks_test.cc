// Names and numbers after an absence of the feed, its lines, a centre or the aircraft.
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include "feed/joining/test_rules.h"

namespace wam::feed::joining {
namespace {

using ::testing::IsEmpty;

enum class Absence : std::uint8_t { kStopped, kKilled, kCutOff };

void be_away(TestSky& sky, Absence how, Duration span) {
  if (how == Absence::kStopped) {
    sky.stop_feed();
  } else if (how == Absence::kKilled) {
    sky.joiner.reset();
  }
  sky.faults[0].is_paused = sky.faults[1].is_paused = true;
  sky.run_for(span);
  sky.faults[0].is_paused = sky.faults[1].is_paused = false;
  if (!sky.joiner) {
    sky.start_feed();
  }
}

class JoinedTracks : public ::testing::Test {
 protected:
  JoinedTracks() { spdlog::set_level(spdlog::level::err); }
  ~JoinedTracks() override { spdlog::set_level(spdlog::level::info); }
};

TEST_F(JoinedTracks, KeepTheirNamesAndNumbersThroughMinutesAway) {
  for (const Absence how : {Absence::kStopped, Absence::kKilled, Absence::kCutOff}) {
    SCOPED_TRACE(static_cast<int>(how));
    TestSky sky(1, 30);
    sky.faults[0].is_dead = true;  // So that the numbers are not the first centre's.
    sky.run_for(3s);
    sky.faults[0].is_dead = false;
    for (const Duration span : {63'100ms, 200'000ms}) {
      sky.run_for(15s);
      be_away(sky, how, span);
    }
    sky.run_for(15s);
    EXPECT_THAT(renamed(sky), IsEmpty());
    EXPECT_THAT(unshown(sky, 0, sky.now - 14s), IsEmpty());
  }
}

TEST_F(JoinedTracks, AFeedThatTakesOverAtOnceLosesNoSlotAndRepeatsNothing) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    TestSky sky(seed, 30);
    sky.faults[1].skew = seed % 2 == 0 ? 0ms : 5ms * std::lround(sky.uniform(-60, 60));
    sky.run_for(8s);
    for (int restart = 0; restart < 6; ++restart) {
      sky.hand_over_feed(5ms * std::lround(sky.uniform(0, 90)));
      sky.run_for(5ms * std::lround(sky.uniform(200, 800)));
    }
    EXPECT_THAT(unshown(sky, 0, 6s), IsEmpty());
    EXPECT_THAT(repeated_or_backdated(sky), IsEmpty());
    EXPECT_THAT(renamed(sky), IsEmpty());
  }
}

// Meanwhile 1,500 of 3,000 aircraft leave, and as many come.
TEST_F(JoinedTracks, ThePeakFitsOneAsterixSourceAfterMinutesAway) {
  for (const Absence how : {Absence::kStopped, Absence::kKilled}) {
    SCOPED_TRACE(static_cast<int>(how));
    TestSky sky(1, 4500);
    const auto aircraft = std::exchange(sky.aircraft, {});
    sky.faults[1].is_dead = true;
    sky.run_for(1s);
    sky.aircraft.assign(aircraft.begin(), aircraft.begin() + 3000);
    sky.run_for(3s);
    sky.aircraft.clear();
    be_away(sky, how, 125s);
    sky.run_for(1s);
    const auto gone = std::views::iota(std::size_t{0}, std::size_t{1500});
    sky.faults[0].doubts = {gone.begin(), gone.end()};
    sky.aircraft = aircraft;
    sky.run_for(4s);
    EXPECT_THAT(unshown(sky, 0, 130s), IsEmpty());
    EXPECT_THAT(lines_with(sky, [](const auto& it) { return it.report.track > 4095; }), IsEmpty());
    EXPECT_THAT(with_reused_numbers(sky), IsEmpty());
  }
}

TEST_F(JoinedTracks, AnAircraftThatReturnsIsNotItsOwnTwin) {
  TestSky sky(1, 60);
  sky.run_for(8s);
  const auto all = std::views::iota(std::size_t{0}, sky.aircraft.size());
  sky.faults[0].doubts = sky.faults[1].doubts = {all.begin(), all.end()};
  sky.run_for(57s);
  for (const std::size_t aircraft : all) {
    sky.faults[0].doubts.erase(aircraft);
    sky.run_for(100ms);
  }
  EXPECT_THAT(lines_with(sky, is_twin), IsEmpty());
}

TEST_F(JoinedTracks, NorIsOneThatTheOtherCentreFindsFarAway) {
  TestSky sky(1, 2);
  sky.faults[1].doubts = {1};
  sky.run_for(8s);
  sky.faults[0].is_dead = true;
  sky.run_for(50s);
  sky.aircraft[1].east_m += 40'000;
  sky.faults[1].doubts = {};
  sky.run_for(8s);
  EXPECT_THAT(renamed(sky), IsEmpty());
}

TEST_F(JoinedTracks, AnAircraftThatTurnsHardAsACentreDiesKeepsItsName) {
  TestSky sky(1, 9);
  sky.aircraft.push_back({false, 0, 02000, 9000, 60'000, 0, 250});
  sky.run_for(5600ms);
  sky.faults[0].is_dead = true;
  sky.aircraft.back().heading += 0.6;
  sky.run_for(20s);
  EXPECT_THAT(renamed(sky), IsEmpty());
  EXPECT_THAT(unshown(sky, 1, 1s), IsEmpty());
}

TEST_F(JoinedTracks, ATwinTakesThePlainAddressOnceTheOtherIsGone) {
  TestSky sky(1, 0);
  sky.aircraft = {{true, 0xABCDEF, 01234, 9000, 19'000, 0, 100},
                  {true, 0xABCDEF, 01235, 9000, -9000, 0, 100}};
  sky.faults[0].doubts = sky.faults[1].doubts = {1};
  sky.run_for(2s);
  sky.faults = {};
  sky.run_for(3s);
  sky.faults[0].is_dead = true;
  sky.faults[1].doubts = {0};
  sky.rebuild(1);
  sky.run_for(65s);
  EXPECT_FALSE(is_twin(sky.lines.back()));
  EXPECT_THAT(with_reused_numbers(sky), IsEmpty());
}

// Nothing tells the second feed what the first gave, and the centre has numbered afresh.
TEST(KnownBug, AJoinedFeedReusesANumberAfterAKillOnADiskThatTakesNothing) {
  TestSky sky(1, 2);
  sky.disk_hangs = true;
  sky.faults[0].doubts = sky.faults[1].doubts = {1};
  sky.run_for(8s);
  sky.faults[0].doubts = sky.faults[1].doubts = {0};
  sky.rebuild(0);
  sky.start_feed();
  sky.run_for(8s);
  ASSERT_THAT(unshown(sky, 0, 9s), IsEmpty());
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(with_reused_numbers(sky), IsEmpty()), "with_reused_numbers");
}

}  // namespace
}  // namespace wam::feed::joining
