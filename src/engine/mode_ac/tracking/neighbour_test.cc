#include "engine/mode_ac/tracking/neighbour.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

constexpr WallTime kSighted{1'800'000'000'000'000'000};
constexpr double kThickPerS = 500;
constexpr Code kSquawk = 02645;
constexpr Code kWingmansSquawk = 02646;

class SightedAircraft : public testing::Test {
 protected:
  void hear(Code code) { aircraft_.on_reply({.code = code, .intact = 6}, kSighted); }

  SightedAircraft() {
    aircraft_.on_sighting({.time = kSighted, .pressure_alt_ft = 6425, .squawk = kSquawk});
  }

  ModeSNeighbour aircraft_;
  const Code level_ = gillham_code(6400).value();
};

TEST_F(SightedAircraft, ItsAltitudeShowsThatItIsThereOnlyForSomeSeconds) {
  hear(level_);
  hear(kSquawk | kWingmansSquawk);
  EXPECT_TRUE(aircraft_.is_shown_by(level_, kSighted + 3s, kThickPerS));
  EXPECT_FALSE(aircraft_.is_shown_by(level_, kSighted + 5s, kThickPerS));
}

TEST_F(SightedAircraft, WithAWingmanOnlyItsOwnSquawkDoes) {
  hear(kWingmansSquawk);
  EXPECT_FALSE(aircraft_.is_shown_by(level_, kSighted + 1s, kThickPerS));
  EXPECT_FALSE(aircraft_.is_shown_by(std::nullopt, kSighted + 1s, kThickPerS));
  EXPECT_TRUE(aircraft_.is_shown_by(kSquawk, kSighted + 1s, kThickPerS));
}

}  // namespace
}  // namespace wam::engine
