// Mode A/C replies. Their twelve pulses carry either the pilot's code or a Gillham-coded pressure
// altitude, and nothing in the reply says which (ICAO Annex 10, volume IV).
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "radio/reception.h"

namespace wam {

// The twelve pulses as the octal digits ABCD, so that squawk 7700 is 07700.
using Code = std::uint16_t;
constexpr std::size_t kCodeCount = 4096;

// `frame` must be Mode A/C. The ident pulse is left out.
[[nodiscard]] constexpr Code mode_ac_code(const Frame& frame) {
  const unsigned ab = frame.bytes[0];
  const unsigned cd = frame.bytes[1];
  return static_cast<Code>((ab & 0x70U) << 5 | (ab & 7U) << 6 | (cd & 0x70U) >> 1 | (cd & 7U));
}

// The ident pulse (SPI), which only a code reply can carry.
[[nodiscard]] constexpr bool mode_ac_ident(const Frame& frame) { return frame.bytes[1] >= 0x80; }

[[nodiscard]] constexpr Frame mode_ac_frame(Code code) {
  return {2,
          {static_cast<std::uint8_t>((code >> 5 & 0x70) | (code >> 6 & 7)),
           static_cast<std::uint8_t>((code << 1 & 0x70) | (code & 7))}};
}

[[nodiscard]] constexpr bool is_emergency(Code code) {
  return code == 07500 || code == 07600 || code == 07700;
}

// Whether `sent` may have been heard as `heard`. An overlapping reply can only add pulses.
[[nodiscard]] constexpr bool holds(Code heard, Code sent) { return (heard & sent) == sent; }

// The two functions below are inline, since an optional that a call returns stalls the processor.
namespace gillham {
constexpr std::int32_t kLowestFt = -1200;
constexpr std::int32_t kStepFt = 100;
constexpr int kStepCount = 1280;
extern const std::array<Code, kStepCount> kCodeOfStep;
extern const std::array<std::int16_t, kCodeCount> kStepOfCode;  // -1 for no altitude.
}  // namespace gillham

// What `code` means if it is an altitude: -1,200 to 126,700 ft. Empty if no altitude has this code.
[[nodiscard]] inline std::optional<std::int32_t> gillham_altitude_ft(Code code) {
  const int step = gillham::kStepOfCode[code % kCodeCount];
  return step < 0 ? std::nullopt : std::optional(gillham::kLowestFt + step * gillham::kStepFt);
}

// The code of the nearest 100 ft. Empty outside the range above.
[[nodiscard]] inline std::optional<Code> gillham_code(std::int32_t altitude_ft) {
  const std::int64_t above_ft =
      std::int64_t{altitude_ft} - gillham::kLowestFt + gillham::kStepFt / 2;
  if (above_ft < 0 || above_ft / gillham::kStepFt >= gillham::kStepCount) {
    return std::nullopt;
  }
  return gillham::kCodeOfStep[above_ft / gillham::kStepFt];
}

}  // namespace wam
