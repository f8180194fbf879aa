// One faulty receiver uses up only its own share of a lane.
#include <gtest/gtest.h>
#include <set>

#include "engine/mode_s/test_flights.h"

namespace wam::engine::test_flights {
namespace {

constexpr StationId kFaulty = 5;

void make_up(Sky& sky, Duration from, Duration to, Duration every,
             const std::function<Frame()>& frame) {
  for (WallTime time = kStart + from; time < kStart + to; time = time + every) {
    sky.receptions.push_back({{time.ns}, time + 30ms, kFaulty, -2000, frame()});
  }
}

TEST(ModeSBounds, AStuckReceiverHidesNoAircraft) {
  for (const Duration every : {100us, 500us, 3000us}) {
    Sky sky;
    const Flight flight;
    sky.fly(flight, 0s, 30s);
    make_up(sky, 5s, 30s, every, [&] { return all_call(flight.address); });
    const std::vector<Report> reports = sky.run(30s).mode_s.reports;
    EXPECT_NEAR(reports.size(), 30, 1) << every.count();
    for (const Report& report : reports) {
      EXPECT_LT(error_m(report, flight), 40);
    }
  }
}

TEST(ModeSBounds, ANoisyReceiverKeepsNoAircraftOutAndTakesLittleMemory) {
  Sky sky;
  Address address = 0;
  make_up(sky, 0s, 10s, 250us, [&] { return all_call(++address); });
  sky.fly({}, 4s, 10s);
  std::size_t largest = 0;
  const LaneOutput output =
      sky.run(10s, [&](Lane& lane) { largest = std::max(largest, lane.save().size()); });
  EXPECT_NEAR(output.mode_s.reports.size(), 6, 1);
  ASSERT_LT(largest, 30'000U);
  EXPECT_EQ(output, sky.run(10s, [](Lane& lane) { lane = Lane::load(lane.save()).value(); }));
}

TEST(ModeSBounds, GarbledAddressesAtEveryStationKeepNoAircraftOut) {
  Sky sky;
  sky.fly({}, 4s, 10s);
  std::set<StationId> stations;
  for (const Reception& reception : sky.receptions) {
    stations.insert(reception.station);
  }
  Address address = 0;
  for (const StationId station : stations) {
    for (WallTime time = kStart; time < kStart + 10s; time = time + 20ms) {
      sky.receptions.push_back(
          {{time.ns}, time + 30ms, station, -2000, altitude_reply(++address, 3000)});
    }
  }
  EXPECT_NEAR(sky.run(10s).mode_s.reports.size(), 6, 1);
}

TEST(ModeSBounds, NoiseTakesLittleMemoryAndDelaysNoAircraftThatNeverSquitters) {
  Sky quiet;
  quiet.fly({}, 6s, 10s);
  std::set<StationId> stations;
  for (Reception& reception : quiet.receptions) {
    stations.insert(reception.station);
    reception.frame = altitude_reply(Flight{}.address, 10'000);
  }
  Sky sky = quiet;
  Address address = 0;
  for (const StationId station : stations) {
    for (WallTime time = kStart; time < kStart + 10s; time = time + 20ms) {
      sky.receptions.push_back(
          {{time.ns}, time + 30ms, station, -2000, altitude_reply(++address, 3000)});
    }
  }
  std::size_t largest = 0;
  const LaneOutput output =
      sky.run(10s, [&](Lane& lane) { largest = std::max(largest, lane.save().size()); });
  EXPECT_LT(largest, 30'000U);
  ASSERT_GT(output.mode_s.reports.size(), 2U);
  EXPECT_EQ(output.mode_s.reports, quiet.run(10s).mode_s.reports);
  EXPECT_EQ(output, sky.run(10s, [](Lane& lane) { lane = Lane::load(lane.save()).value(); }));
}

TEST(ModeSBounds, AircraftThatOthersHearTooDoNotCountAgainstAStation) {
  Sky sky;
  constexpr Address kAircraft = 700;
  for (Address address = 1; address <= kAircraft; ++address) {
    sky.fly({.address = address}, address * 2ms, 4s);
  }
  const LaneOutput output = sky.run(4s);
  EXPECT_FALSE(output.refusals.contains(Refusal::kOverflow));
  EXPECT_GT(output.mode_s.reports.size(), 2 * kAircraft);
}

}  // namespace
}  // namespace wam::engine::test_flights
