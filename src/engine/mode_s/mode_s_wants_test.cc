#include "engine/mode_s/mode_s_wants.h"

#include <gtest/gtest.h>
#include <random>

#include "radio/adsb.h"

namespace wam::engine {
namespace {

constexpr WallTime kNever = ModeSWants::kNever;

Frame random_frame(std::mt19937& random) {
  constexpr std::array kFormats{0, 4, 5, 11, 16, 17, 18, 20, 21};
  const int format = kFormats[random() % kFormats.size()];
  Frame frame{static_cast<std::uint8_t>(format < 16 ? 7 : 14)};
  for (std::size_t i = 1; i < frame.size; ++i) {
    frame.bytes[i] = static_cast<std::uint8_t>(random());
  }
  frame.bytes[0] = static_cast<std::uint8_t>(format << 3 | random() % (format == 18 ? 2 : 8));
  return frame;
}

TEST(ModeSWants, PassesOverNothingThatDecodingWouldFind) {
  constexpr WallTime kNow{1};
  std::mt19937 random(1);
  for (int i = 0; i < 100'000; ++i) {
    const Frame frame = random_frame(random);
    ModeSWants wants{kNever, kNever, kNever, kNever};
    ASSERT_TRUE(wants.to_solve(frame, kNow) || !(mode_s_squawk(frame) || mode_s_callsign(frame)));

    ASSERT_TRUE(wants.to_solve(frame, kNow) || mode_s_status(frame) == FlightStatus{});

    wants.known.note(frame);
    ASSERT_FALSE(wants.of_use(frame, kNow));

    wants.squawk_from = wants.altitude_from = kNow;
    ASSERT_TRUE(wants.to_note(frame, kNow) || !mode_s_squawk(frame));
    ASSERT_EQ(wants.to_solve(frame, kNow), has_altitude_field(frame));

    wants.position_from = kNow;
    ASSERT_TRUE(wants.to_solve(frame, kNow) ||
                !(adsb_position(frame) || is_surface_position(frame)));
  }
}

TEST(ModeSWants, AnyBitThatChangesWhatAFrameSaysIsNews) {
  const auto said = [](const Frame& frame) {
    return std::tuple(mode_s_squawk(frame), mode_s_callsign(frame), adsb_emergency(frame),
                      mode_s_status(frame));
  };
  std::mt19937 random(2);
  for (int i = 0; i < 5000; ++i) {
    const Frame known = random_frame(random);
    raw::Words words;
    words.note(known);
    for (int bit = 5; bit < 8 * known.size - 24; ++bit) {
      Frame frame = known;
      frame.bytes[bit / 8] ^= 0x80 >> bit % 8;
      const bool of_one_kind = adsb_type_code(frame) == adsb_type_code(known) &&
                               raw::squawk_mask(frame) == raw::squawk_mask(known) &&
                               has_callsign_field(frame) == has_callsign_field(known);
      ASSERT_TRUE(!of_one_kind || said(frame) == said(known) || words.news(frame) != 0) << bit;
    }
  }
}

TEST(ModeSWants, EachBitOfASquawkIsNews) {
  const Frame known{7, {5 << 3}};
  ModeSWants wants{kNever, kNever, kNever, kNever};
  wants.known.note(known);
  for (int bit = 8; bit < 32; ++bit) {
    Frame frame = known;
    frame.bytes[bit / 8] = static_cast<std::uint8_t>(0x80 >> bit % 8);
    EXPECT_EQ(wants.to_solve(frame, {1}), frame_bits(frame, 20, 13) != 0) << bit;
  }
}

}  // namespace
}  // namespace wam::engine
