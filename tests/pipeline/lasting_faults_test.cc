// A few stations, whose clocks can take up the faults that every reply repeats.
#include <gtest/gtest-spi.h>

#include "ring.h"

namespace wam::recording {
namespace {

Ring::Outcome with_an_echo(std::uint64_t seed) {
  Ring ring(seed, 5, 10, ClockSource::kGnss);
  ring.reflect_aircraft(seed % 5, 600);
  return ring.fly(60s);
}

Ring::Outcome with_two_wrong_surveys(std::uint64_t seed) {
  Ring ring(seed, 6, 6, ClockSource::kGnss);
  ring.misplace(seed % 6, 200);
  ring.misplace((seed + 1 + seed % 5) % 6, 200);
  return ring.fly(90s);
}

Ring::Outcome with_a_far_false_altitude(std::uint64_t seed) {
  Ring ring(seed, 5, 4, ClockSource::kGnss);
  ring.falsify_an_altitude(-3048);
  return ring.fly(150s);
}

Ring::Outcome with_three_echoes_of_the_beacon(std::uint64_t seed) {
  Ring ring(seed, 7, 4, ClockSource::kBeacon);
  for (const std::uint64_t nth : {0, 1, 2}) {
    ring.reflect_the_beacon((seed + nth * (1 + seed % 3)) % 7);
  }
  return ring.fly(30s);
}

Ring::Outcome with_a_cable(std::uint64_t seed) {
  Ring ring(seed, 6, 8, ClockSource::kBeacon);
  ring.delay_aircraft(5, 500);
  ring.hide_odd_addresses(seed % 5);
  ring.hide_odd_addresses((seed + 1) % 5);
  return ring.fly(30s);
}

template <int Aircraft, int LateNs>
Ring::Outcome with_an_echo_of_low_paths(std::uint64_t seed) {
  Ring ring(seed, 6, Aircraft, ClockSource::kBeacon);
  ring.reflect_low_paths(5, LateNs, 0.05);
  ring.lower_odd_addresses();
  ring.hide_odd_addresses(seed % 5);
  ring.hide_odd_addresses((seed + 1) % 5);
  return ring.fly(30s);
}

TEST(LastingFaults, TenAircraftDoNotAcquitAStationWithAnEchoAmongFive) {
  expect_right(300, with_an_echo, {59, 88});
}

TEST(LastingFaults, AnEchoAmongFiveStationsIsNotRuledOutByAnAircraftAtItsEdge) {
  expect_right(150, with_an_echo, {76, 136});
}

TEST(LastingFaults, TwoWrongSurveysDoNotPassForOneFault) {
  expect_right(300, with_two_wrong_surveys, {104, 146, 171});
}

TEST(LastingFaults, ClocksThatAFarFalseAltitudeHasTaughtAreNotUsed) {
  expect_right(20, with_a_far_false_altitude, {119, 120});
}

// journal/bugs/false-altitude-passes-for-an-echo.md
TEST(KnownBug, AFalseAltitudePassesForAnEchoAndSilencesItsAircraft) {
  EXPECT_NONFATAL_FAILURE(expect_right(20, with_a_far_false_altitude, {119}), "least");
}

TEST(LastingFaults, EchoesOfTheBeaconAtThreeStationsAmongSevenMoveNoAircraft) {
  expect_right(150, with_three_echoes_of_the_beacon, {30, 162, 177});
}

TEST(LastingFaults, ACableIsNotTakenForAnEchoThatSilencesAircraftWithFourStations) {
  expect_right(300, with_a_cable, {14, 17});
}

TEST(LastingFaults, AnEchoOfLowPathsMovesNoAircraftThatFourStationsHear) {
  expect_right(300, with_an_echo_of_low_paths<8, 600>, {1, 2, 3});
}

// journal/bugs/lasting-faults-that-remain.md has these three.
TEST(KnownBug, AnEchoAmongFiveStationsWithNoBeaconCanPassForAnother) {
  EXPECT_NONFATAL_FAILURE(expect_right(0, with_an_echo, {188}), "wrong");
}

TEST(KnownBug, TwoWrongSurveysWithNoBeaconCanLeaveNoMisfit) {
  EXPECT_NONFATAL_FAILURE(expect_right(0, with_two_wrong_surveys, {257}), "wrong");
}

TEST(KnownBug, ThreeEchoesOfABeaconCanAtFirstPassForFewerFaults) {
  EXPECT_NONFATAL_FAILURE(expect_right(0, with_three_echoes_of_the_beacon, {45}), "wrong");
}

// journal/bugs/low-echo-silences-low-aircraft.md
TEST(KnownBug, AnEchoOfLowPathsSilencesTheAircraftThatFourStationsHear) {
  const auto sound = with_an_echo_of_low_paths<8, 0>;
  const auto echoed = with_an_echo_of_low_paths<8, 600>;
  const Ring::Outcome without = sound(1);
  const Ring::Outcome with = echoed(1);
  EXPECT_GE(without.right, 190);
  EXPECT_EQ(without.wrong + with.wrong, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(with.right, without.right * 3 / 4), "with.right");
}

TEST(LastingFaults, AnEchoOfLowPathsUnderFewAircraftIsNotBlamedOnNeighbours) {
  expect_right(20, with_an_echo_of_low_paths<4, 900>, {59});
}

Ring::Outcome with_an_echo_under_hills(std::uint64_t seed) {
  Ring ring(seed, 6, 12, ClockSource::kBeacon);
  ring.reflect_under_hills(5, 400, 0.05);
  ring.lower_odd_addresses();
  ring.hide_odd_addresses(seed % 5);
  ring.hide_odd_addresses((seed + 1) % 5);
  return ring.fly(30s);
}

TEST(LastingFaults, AnEchoUnderAnUnevenSkylineMovesNoAircraft) {
  expect_right(100, with_an_echo_under_hills, {90});
}

}  // namespace
}  // namespace wam::recording
