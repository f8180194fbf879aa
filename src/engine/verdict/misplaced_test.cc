// The verdict and the gate on a description that has most stations wrong, with the real
// calibration.
#include <gmock/gmock.h>

#include "engine/calibration/test_network.h"
#include "engine/estimation/describe.h"
#include "engine/mode_s/mode_s_solving.h"
#include "engine/verdict/judge.h"

namespace wam::engine {
namespace {

struct Outcome {
  Verdict verdict;
  double worst_m = 0;  // Of the places from which usable stations' arrivals are solved.
  int right = 0;       // Fixes that pass the gate.
  int wrong = 0;
};

void count_fix(const Context& context, const Geodetic& sender, std::span<const Reception> heard,
               Outcome& outcome) {
  Witnesses witnesses(context);
  for (const Reception& reception : heard) {
    const auto arrival = context.clocks().calibrate(reception);
    if (!reception.from_beacon && arrival.index() == 0) {
      witnesses.add(std::get<Arrival>(arrival));
    }
  }
  if (witnesses.timings().size() < kFewestArrivals) {
    return;
  }
  auto solved = solve_alone(context, mode_s_altitude(heard.front().frame), witnesses);
  if (Fix* fix = std::get_if<Fix>(&solved)) {
    witnesses.weigh(SignalKind::kShort, *fix);
    const Ecef truth = to_ecef(sender);
    const double aside_m = (east_north_up(truth) * (fix->position_ecef_m - truth)).head<2>().norm();
    if (!fix->doubt() &&
        major_sigma_m(fix->covariance_m2 + fix->risk->lasting_m2) < kWorstHorizontalSigmaM) {
      ++(aside_m < 150 ? outcome.right : outcome.wrong);
    }
  }
}

// `steps_north` is of 2.2 km, by a station's index.
Outcome after_an_edit(std::uint64_t seed, const std::function<double(std::size_t)>& steps_north) {
  GridNetwork grid({.columns = 5, .replies_per_tick = 2, .seed = seed});
  grid.run(10s);
  for (std::size_t i = 0; i < grid.stations.size(); ++i) {
    grid.described.stations[i].position.lat_deg += steps_north(i) * 0.02;
  }
  grid.edit();
  grid.run(kTickLength);
  Outcome outcome;
  grid.on_reply = [&](const Geodetic& sender, std::span<const Reception> heard) {
    count_fix(*grid.context, sender, heard, outcome);
  };
  Judge judge;
  for (int second = 0; second < 14; ++second) {
    grid.run(500ms);  // A second with no tick would be a stop.
    Publication between{.tick = grid.context->tick()};
    judge.step(*grid.context, {}, between);
    grid.run(500ms);
    Publication publication{.tick = grid.context->tick(), .condition = NetworkCondition{}};
    judge.step(*grid.context, {}, publication);
    outcome.verdict = publication.verdict.value();
  }
  for (std::size_t i = 0; i < grid.stations.size(); ++i) {
    if (grid.usable(i)) {
      const Ecef off_m =
          grid.context->sites()[i].position_ecef_m - to_ecef(grid.stations[i].position);
      outcome.worst_m = std::max(outcome.worst_m, off_m.norm());
    }
  }
  return outcome;
}

// A third of the stations stay, a third go one step and a third two.
Outcome after_moving_most_stations(std::uint64_t seed) {
  return after_an_edit(seed, [=](std::size_t i) { return (i + seed) % 3; });
}

TEST(MostStationsMisplaced, TheVerdictSaysSoBeforeASecondCentreWouldGetTheEdit) {
  const Outcome outcome = after_moving_most_stations(2);
  EXPECT_LT(outcome.worst_m, 150);
  EXPECT_EQ(outcome.verdict.fitness, Fitness::kDegraded);
  ASSERT_TRUE(outcome.verdict.has(Cause::kStationInDoubt));
  EXPECT_EQ(outcome.verdict.find(Cause::kStationInDoubt)->ids.size(), 13U);
}

TEST(MostStationsMisplaced, ThePictureIsWithheldAndNotShifted) {
  for (const std::uint64_t seed : {1, 4}) {
    const Outcome outcome = after_moving_most_stations(seed);
    EXPECT_TRUE(outcome.verdict.has(Cause::kStationInDoubt)) << seed;
    EXPECT_EQ(outcome.wrong, 0) << seed;
  }
}

// The stations agree with each other, and only the beacons show it.
TEST(MostStationsMisplaced, AllOfThemMovedAlikeShiftNothing) {
  for (const double steps : {0.1, 1.0}) {
    EXPECT_EQ(after_an_edit(1, [=](std::size_t /*i*/) { return steps; }).wrong, 0) << steps;
  }
}

// Replies then misfit so grossly that the fit once overflowed its stack.
TEST(MostStationsMisplaced, ThreeInFourMovedByElevenKilometresShiftNothing) {
  EXPECT_EQ(after_an_edit(1, [](std::size_t i) { return i % 4 == 3 ? 0 : 5; }).wrong, 0);
}

TEST(MostStationsMisplaced, TwoOfTwentyAreCorrectedAndCostNothing) {
  const Outcome outcome = after_an_edit(1, [](std::size_t i) { return i % 10 == 9 ? 1 : 0; });
  EXPECT_EQ(outcome.wrong, 0);
  EXPECT_GT(outcome.right, 1000);  // Of 1,120.
}

}  // namespace
}  // namespace wam::engine
