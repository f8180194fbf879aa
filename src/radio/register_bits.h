// The 56 bits of data in a long Mode S frame: one of the transponder's registers.
#pragma once

#include <array>
#include <cstdint>

namespace wam {

using RegisterBits = std::array<std::uint8_t, 7>;

// `count` bits from bit `first`. The register's first bit is 1, as in the standard.
[[nodiscard]] constexpr int register_field(const RegisterBits& bits, int first, int count) {
  std::uint64_t all = 0;
  for (const std::uint8_t byte : bits) {
    all = all << 8 | byte;
  }
  return static_cast<int>(all >> (57 - first - count) & ((1U << count) - 1));
}

}  // namespace wam
