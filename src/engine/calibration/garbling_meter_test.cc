#include "engine/calibration/garbling_meter.h"

#include <gtest/gtest.h>
#include <algorithm>
#include <functional>

#include "base/serial.h"

namespace wam::engine {
namespace {

constexpr StationIndex kStations = 200;

class Garbling : public testing::Test {
 protected:
  Garbling() { meter.restart(sites); }

  static std::shared_ptr<const Network> network() {
    Network network;
    for (StationId id = 1; id <= kStations; ++id) {
      network.stations.push_back({id, "", {0.1 * id, 0, 0}});
    }
    return std::make_shared<const Network>(network);
  }

  // `per_s` gives each station's rate of 7777, which must be a multiple of 10.
  void hear(int seconds, const std::function<int(StationIndex)>& per_s,
            Shedding shedding = Shedding::kNothing, int put_off_pct = 0) {
    for (int step = 0; step < 10 * seconds; ++step) {
      for (StationIndex station = 0; station < kStations; ++station) {
        for (int i = 0; i < per_s(station) / 10; ++i) {
          meter.hear({.station = sites[station].id}, sites);
        }
      }
      meter.choose(100ms, heard, shedding, put_off_pct);
    }
  }

  [[nodiscard]] std::ptrdiff_t pooled() const { return std::ranges::count(*meter.pooled(), 1); }

  Sites sites{network()};
  GarblingMeter meter;
  std::size_t heard = kStations;
};

TEST_F(Garbling, AllArePooledWhileTheNetworkHasFewLeftovers) {
  hear(5, [](StationIndex station) { return station < 15 ? 100 : 0; });
  EXPECT_EQ(pooled(), kStations);
}

TEST_F(Garbling, AmidGarblingEverywhereOnlyTheWorstArePooled) {
  hear(5, [](StationIndex station) { return station < 15 ? 120 : 30; });
  EXPECT_EQ(pooled(), 15);
  EXPECT_EQ(meter.pooled()->front(), 1);
}

TEST_F(Garbling, WorseCrowdsElsewhereDoNotTakeACrowdOutOfThePool) {
  hear(5, [](StationIndex station) { return station < 15 ? 120 : station < 100 ? 1000 : 20; });
  EXPECT_EQ(pooled(), 100);
}

TEST_F(Garbling, OverloadKeepsTheCrowdAndSparesTheRest) {
  const auto per_s = [](StationIndex station) { return station < 15 ? 100 : 0; };
  hear(5, per_s, Shedding::kSurplus);
  EXPECT_EQ(pooled(), 15);
  hear(1, per_s);
  EXPECT_EQ(pooled(), kStations);
}

TEST_F(Garbling, ALargeNetworkIsNotPooledWholeAsItStartsOrEndsAnOverload) {
  meter.choose(24h, heard, Shedding::kNothing, 0);
  hear(1, [](StationIndex) { return 50; });
  EXPECT_EQ(pooled(), 0);
  hear(
      20, [](StationIndex) { return 10; }, Shedding::kSurplus, 80);
  hear(1, [](StationIndex) { return 50; });
  EXPECT_EQ(pooled(), 0);
}

TEST_F(Garbling, NorAsItsStationsComeToAClusterThatHasHeardFewOrNone) {
  for (const std::size_t before : {0, 5}) {
    heard = before;
    hear(60, [before](StationIndex station) { return station < before ? 50 : 0; });
    EXPECT_EQ(pooled(), kStations);
    heard = kStations;
    hear(1, [](StationIndex) { return 50; });
    EXPECT_LE(pooled(), before);
  }
}

TEST_F(Garbling, AStationIsPooledWithinSecondsAndStaysThroughADip) {
  const auto first_has = [](int per_s) {
    return [per_s](StationIndex station) { return station == 0 ? per_s : 60; };
  };
  hear(1, first_has(50));
  hear(10, first_has(90));
  EXPECT_EQ(pooled(), 0);
  hear(2, first_has(150));
  EXPECT_EQ(pooled(), 1);
  meter = serial::decode<GarblingMeter>(serial::encode(meter)).value();
  hear(20, first_has(90));
  EXPECT_EQ(pooled(), 1);
}

}  // namespace
}  // namespace wam::engine
