#include "engine/routing.h"

#include <gtest/gtest.h>
#include <algorithm>
#include <random>

#include "engine/mode_s/test_flights.h"

namespace wam::engine {
namespace {

constexpr Address kBeaconAddress = 0xF00001;
constexpr StationId kHearers = 4;

// Each station hears every reply: altitude replies, some of them a beacon's, Mode A/C and noise.
Traffic mixed_traffic(std::uint32_t replies) {
  std::mt19937 random(1);
  std::vector<Frame> frames;
  for (std::uint32_t i = 0; i < replies; ++i) {
    const Address address = i % 100 == 0 ? kBeaconAddress : 0x400000 + random() % 3000;
    if (i % 10 == 9) {
      frames.push_back(mode_ac_frame(random() % kCodeCount));
    } else if (i % 10 == 8) {
      frames.push_back({14, {0xFF, static_cast<std::uint8_t>(random())}});
    } else {
      frames.push_back(
          test_flights::altitude_reply(address, static_cast<double>(random() % 12000)));
    }
  }
  Traffic traffic;
  for (StationId station = 1; station <= kHearers + 1; ++station) {
    traffic.batches.push_back({.station = station,
                               .count = replies,
                               .backlog = station > kHearers,
                               .last_arrival = {station}});
    for (const Frame& frame : frames) {
      traffic.receptions.push_back({.station = station, .frame = frame});
    }
  }
  mark_beacons({.beacons = {{kBeaconAddress}}}, traffic.receptions);
  return traffic;
}

TEST(Routing, BeaconsGoToAllAndEachOtherReceptionToOneLaneAndBacklogNowhere) {
  TickInput input;
  deal(mixed_traffic(20000), LaneSet().set(), input);
  EXPECT_EQ(std::ranges::count(input.common.receptions, true, &Reception::from_beacon),
            200 * kHearers);
  EXPECT_EQ(input.common.batches.size(), kHearers);
  std::size_t total = 0;
  for (const std::vector<Reception>& lane : input.lanes) {
    total += lane.size();
    EXPECT_LT(lane.size(), 2 * 20000 * kHearers / kLaneCount);
  }
  EXPECT_EQ(total, 19800 * kHearers);
}

TEST(Routing, ABeaconIsKnownInEveryFormatButNotThroughBadParity) {
  const Frame rebroadcast = test_flights::sealed({14, {18 << 3 | 5, 0xF0, 0x00, 0x01}}, 0);
  Frame damaged = rebroadcast;
  damaged.bytes[7] ^= 1;
  std::vector<Reception> receptions{{.frame = test_flights::all_call(kBeaconAddress)},
                                    {.frame = test_flights::altitude_reply(kBeaconAddress, 100)},
                                    {.frame = rebroadcast},
                                    {.frame = damaged}};
  mark_beacons({.beacons = {{kBeaconAddress}}}, receptions);
  for (const Reception& reception : receptions) {
    EXPECT_EQ(reception.from_beacon, reception.frame != damaged);
  }
}

TEST(Routing, TheSampleIsSmallAndHoldsWholeRepliesAndChangesWithTime) {
  Traffic traffic = mixed_traffic(20000);
  const auto sample = [&](StationId station) {
    TickInput input;
    deal(traffic, {}, input);
    std::vector<Frame> frames;
    for (const Reception& reception : input.common.receptions) {
      if (!reception.from_beacon && reception.station == station) {
        frames.push_back(reception.frame);
      }
    }
    return frames;
  };
  const std::vector<Frame> first = sample(1);
  EXPECT_NEAR(static_cast<double>(first.size()) / 20000, 0.05, 0.01);
  EXPECT_EQ(sample(2), first);
  for (Reception& reception : traffic.receptions) {
    reception.delivered = reception.delivered + 5s;
  }
  EXPECT_NE(sample(1), first);
}

TEST(Routing, AStationThatAircraftTimeHasALargerSampleWhileItHearsLittle) {
  Network network;
  for (StationId id = 1; id <= 1000; ++id) {
    network.stations.push_back(
        {.id = id, .clock = id == 2 ? ClockSource::kFree : ClockSource::kBeacon});
  }
  const BeaconSieve sampling(network);

  EXPECT_EQ(sampling.sample(1, 3).bits, kUsualSampleBits);
  EXPECT_EQ(sampling.sample(2, 3).bits, 2);
  EXPECT_EQ(sampling.sample(2, 10).bits, 3);
  EXPECT_EQ(sampling.sample(2, 100).bits, kUsualSampleBits);
  network.stations.resize(20);
  EXPECT_EQ(BeaconSieve(network).sample(2, 3).bits, 0);
}

TEST(Routing, AStationThatHearsLittleGivesAllOfModeAcAndTheLargerTheNetworkTheLess) {
  const auto common_of = [](std::size_t stations, std::uint32_t count) {
    const Network network{.stations = std::vector<Station>(stations, {.id = 1})};
    const BeaconSieve sampling(network);
    const Traffic traffic{.batches = {{.station = 1, .count = count}},
                          .receptions = {count, {.station = 1, .frame = mode_ac_frame(07000)}}};
    TickInput input;
    deal(traffic, {}, input, &sampling);
    return input.common.receptions.size();
  };

  EXPECT_EQ(common_of(100, 500), 500U);
  EXPECT_EQ(common_of(101, 30), 30U);
  EXPECT_EQ(common_of(101, 40), 0U);
  EXPECT_EQ(common_of(1000, 3), 3U);
  EXPECT_EQ(common_of(1000, 30), 0U);
}

}  // namespace
}  // namespace wam::engine
