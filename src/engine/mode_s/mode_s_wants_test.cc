#include "engine/mode_s/mode_s_wants.h"

#include <gtest/gtest.h>
#include <random>

namespace wam::engine {
namespace {

Frame random_frame(std::mt19937& random) {
  constexpr std::array kFormats{0, 4, 5, 11, 16, 17, 18, 20, 21};
  const int format = kFormats[random() % kFormats.size()];
  Frame frame{static_cast<std::uint8_t>(format < 16 ? 7 : 14)};
  for (std::size_t i = 1; i < frame.size; ++i) {
    frame.bytes[i] = static_cast<std::uint8_t>(random());
  }
  frame.bytes[0] = static_cast<std::uint8_t>(format << 3);
  return frame;
}

TEST(ModeSWants, PassesOverNothingThatDecodingWouldFind) {
  constexpr WallTime kNever{kLatestTimeNs};
  constexpr WallTime kNow{1};
  std::mt19937 random(1);
  for (int i = 0; i < 100'000; ++i) {
    const Frame frame = random_frame(random);
    ModeSWants wants{kNever, kNever, kNever, kNever};
    ASSERT_TRUE(wants.to_solve(frame, kNow) || !(mode_s_squawk(frame) || mode_s_callsign(frame)));

    wants.raw_squawk = raw::squawk(frame);
    wants.raw_callsign = raw::callsign(frame);
    ASSERT_FALSE(wants.of_use(frame, kNow));

    wants.squawk_from = wants.altitude_from = kNow;
    ASSERT_EQ(wants.to_note(frame, kNow), mode_s_squawk(frame).has_value());
    ASSERT_TRUE(wants.to_solve(frame, kNow) || !mode_s_altitude(frame));
  }
}

TEST(ModeSWants, EachBitOfASquawkIsNews) {
  constexpr WallTime kNever{kLatestTimeNs};
  const Frame known{7, {5 << 3}};
  const ModeSWants wants{kNever, kNever, kNever, kNever, 0, raw::squawk(known)};
  for (int bit = 8; bit < 32; ++bit) {
    Frame frame = known;
    frame.bytes[bit / 8] = static_cast<std::uint8_t>(0x80 >> bit % 8);
    EXPECT_EQ(wants.to_solve(frame, {1}), frame_bits(frame, 20, 13) != 0) << bit;
  }
}

}  // namespace
}  // namespace wam::engine
