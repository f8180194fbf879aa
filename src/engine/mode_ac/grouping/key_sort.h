// Puts a lane's Mode A/C receptions in the order of their codes, and then of their times.
#pragma once

#include <cstdint>
#include <span>

#include "radio/mode_ac.h"

namespace wam::engine {

// From the top: a code, 32 bits of time, and a row.
using SortKey = std::uint64_t;
constexpr int kRowBits = 20;
[[nodiscard]] constexpr SortKey key_of(Code code, std::uint32_t ns, std::uint32_t row) {
  return (SortKey{code} << 32 | ns) << kRowBits | row;
}
[[nodiscard]] constexpr Code code_of(SortKey key) { return key >> (32 + kRowBits); }
[[nodiscard]] constexpr std::uint32_t ns_of(SortKey key) { return key >> kRowBits; }

void sort_keys(std::span<SortKey> keys);

}  // namespace wam::engine
