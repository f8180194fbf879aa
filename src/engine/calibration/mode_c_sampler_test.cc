#include "engine/calibration/mode_c_sampler.h"

#include <gmock/gmock.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine {
namespace {

using namespace test_flights;
using testing::AllOf;
using testing::Each;
using testing::Field;
using testing::IsEmpty;
using testing::Not;

OldAircraft at_9800_ft(double east_km, Code squawk) {
  return straight({east_km, 0, 9800 * kMetresPerFoot}, {0.1, 0, 0}, squawk);
}

// Of ten seconds. Four stations hear each of `mode_s` other aircraft in every tick.
std::vector<ReplySample> sampled(const std::vector<OldAircraft>& aircraft, std::size_t mode_s = 0) {
  Sky sky;
  interrogate(sky, aircraft, 100ms, 10s);
  ModeCSampler sampler;
  std::vector<ReplySample> all;
  std::vector<ReplySample> of_mode_s(4 * mode_s);
  for (std::uint32_t i = 0; i < 4 * mode_s; ++i) {
    of_mode_s[i] = {.frame_key = i / 4, .aircraft = 1 + i / 4};
  }
  sky.each_tick(11s, [&](const Context& context, std::span<const Reception> receptions) {
    sampler.yield_to(of_mode_s, context.now());
    for (const Reception& reception : receptions) {
      sampler.hear(reception, context.clocks(), context.now());
    }
    std::ranges::copy(sampler.take(100ms, context.now()), std::back_inserter(all));
    sampler = serial::decode<ModeCSampler>(serial::encode(sampler)).value();
  });
  return all;
}

TEST(ModeCSampler, GivesEachAltitudeReplyOnceAfterWaitingForModeS) {
  const std::vector<ReplySample> samples = sampled({at_9800_ft(0, 07000)});
  EXPECT_EQ(samples.size(), 7 * 2 * eight_stations().size());  // Passes from the ninth.
  EXPECT_THAT(samples, Each(AllOf(Field(&ReplySample::altitude_ft, 9800),
                                  Field(&ReplySample::kind, SignalKind::kModeAc))));
}

const auto kHaveNoAltitude =
    AllOf(Not(IsEmpty()), Each(Field(&ReplySample::altitude_ft, std::nullopt)));

TEST(ModeCSampler, GivesNoAltitudeOfAnAircraftWhoseSquawkReadsAsOne) {
  EXPECT_THAT(sampled({at_9800_ft(0, 07010)}), kHaveNoAltitude);
}

TEST(ModeCSampler, UnlessNoAircraftFliesThatHigh) {
  EXPECT_THAT(sampled({at_9800_ft(0, 07026)}),
              AllOf(Not(IsEmpty()), Each(Field(&ReplySample::altitude_ft, 9800))));
}

TEST(ModeCSampler, NorOfACodeThatHasLatelyComeWithAPossibleAltitude) {
  OldAircraft aircraft = at_9800_ft(0, 07010);
  aircraft.squawk = [](double s) { return s > 6 ? Code{07050} : Code{07010}; };
  EXPECT_THAT(sampled({aircraft}), kHaveNoAltitude);
}

TEST(ModeCSampler, NorIfItHasNoEncoderAndANeighbourHasAnotherSquawk) {
  std::vector aircraft{at_9800_ft(0, 07010), at_9800_ft(0.3, 07000)};
  aircraft[0].has_encoder = aircraft[1].has_encoder = false;
  EXPECT_THAT(sampled(aircraft), kHaveNoAltitude);
}

TEST(ModeCSampler, GivesNoneBesideEnoughModeSAircraft) {
  EXPECT_THAT(sampled({at_9800_ft(0, 07000)}, ModeCSampler::kEnoughModeS - 1), Not(IsEmpty()));
  EXPECT_THAT(sampled({at_9800_ft(0, 07000)}, ModeCSampler::kEnoughModeS), IsEmpty());
}

}  // namespace
}  // namespace wam::engine
