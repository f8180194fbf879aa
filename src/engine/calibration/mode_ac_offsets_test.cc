#include "engine/calibration/mode_ac_offsets.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/serial.h"
#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

using testing::DoubleNear;
using testing::IsEmpty;
using testing::Pointwise;

constexpr Duration kLength = 120s;

OldAircraft airliner(int number, double aside_km = 0) {
  const double turn = number;
  OldAircraft one =
      straight({-20 * std::cos(turn) + aside_km, -20 * std::sin(turn), 3048 + 609.6 * turn},
               {0.22 * std::cos(turn), 0.22 * std::sin(turn), 0});
  one.flight.address += number;
  return one;
}

// Each answers Mode C from so far beside the place of its Mode S.
Sky sky_with(int aircraft, double aside_km = 0) {
  Sky sky;
  for (int i = 0; i < aircraft; ++i) {
    sky.fly(airliner(i).flight, 0s, kLength);
    interrogate(sky, std::array{airliner(i, aside_km)}, 90ms * (i + 1), kLength);
  }
  return sky;
}

void make_late(Sky& sky, const std::vector<double>& late_ns, Duration from = 0s) {
  for (Reception& one : sky.receptions) {
    if (one.frame.is_mode_ac() && one.delivered > kStart + from) {
      one.arrival.ns += std::lround(late_ns.at(one.station - 1));
    }
  }
}

// It is saved and loaded every second, which must change nothing.
std::vector<double> found_ns(Sky& sky) {
  ReplySampler sampler;
  ModeAcOffsets offsets;
  std::vector<double> found;
  sky.each_tick(kLength, [&](const Context& context, std::span<const Reception> receptions) {
    const WallTime now = context.tick().time;
    for (const Reception& reception : receptions) {
      if (reception.frame.is_mode_ac()) {
        offsets.hear(reception, context.sites(), now);
      } else {
        sampler.hear(reception, context.clocks(), context.now());
      }
    }
    if (context.tick().number % 4 == 0) {
      offsets.study(sampler.take(context.now()).first, context.clocks(), now);
    }
    if (context.tick().number % 40 == 0) {
      offsets = serial::decode<ModeAcOffsets>(serial::encode(offsets)).value();
      if (offsets.review(context.sites())) {
        found.clear();
        for (const Duration late : offsets.late(context.sites())) {
          found.push_back(static_cast<double>(late.count()));
        }
      }
    }
  });
  return found;
}

TEST(ModeAcOffsets, SoundStationsGetNoCorrection) {
  Sky sky = sky_with(6);
  EXPECT_THAT(found_ns(sky), IsEmpty());
}

TEST(ModeAcOffsets, EachStationsOwnIsFoundFromASampleToAFrame) {
  const std::vector<double> late_ns{0, 250, 0, -20'300, 0, 120'000, 0, -1450};
  Sky sky = sky_with(6);
  make_late(sky, late_ns);
  EXPECT_THAT(found_ns(sky), Pointwise(DoubleNear(30), late_ns));
}

TEST(ModeAcOffsets, ACorrectionEndsWhenItsReceiverIsChanged) {
  Sky sky = sky_with(6);
  make_late(sky, {0, 0, 500, 0, 0, 0, 0, 0});
  EXPECT_THAT(found_ns(sky), testing::Contains(DoubleNear(500, 30)));
  make_late(sky, {0, 0, -500, 0, 0, 0, 0, 0}, 60s);
  EXPECT_THAT(found_ns(sky), IsEmpty());
}

TEST(ModeAcOffsets, OtherAircraftAtTheSameLevelsGiveNone) {
  for (const auto& [aircraft, aside_km] : {std::pair{1, 0.1}, {2, 0.3}, {6, 3.0}, {6, 15.0}}) {
    Sky sky = sky_with(aircraft, aside_km);
    EXPECT_THAT(found_ns(sky), IsEmpty()) << aircraft << " at " << aside_km << " km";
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
