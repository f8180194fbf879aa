// A receiver that makes frames out of noise, thousands a second.
#pragma once

#include <array>

#include "radio/mode_ac.h"
#include "radio/reception.h"
#include "sim/random.h"

namespace wam::sim {

// Mostly Mode A/C codes. The rest are random bits under a real format, or `last_heard` once more.
[[nodiscard]] inline Frame jabbered_frame(const Frame& last_heard, Random& random) {
  if (random.chance(0.7)) {
    return mode_ac_frame(static_cast<Code>(random.below(kCodeCount)));
  }
  if (random.chance(0.2)) {
    return last_heard;
  }
  const unsigned format = random.pick(std::array{0U, 4U, 5U, 11U, 17U, 20U, 21U});
  Frame frame{.size = static_cast<std::uint8_t>(format >= 16 ? 14 : 7)};
  for (std::size_t i = 0; i < frame.size; ++i) {
    frame.bytes.at(i) = static_cast<std::uint8_t>(random());
  }
  frame.bytes[0] = static_cast<std::uint8_t>(format << 3 | (frame.bytes[0] & 7U));
  return frame;
}

}  // namespace wam::sim
