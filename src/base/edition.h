// Lets a struct that is stored, or sent to users, gain fields while its old bytes stay readable.
#pragma once

#include <cstdint>

namespace wam::serial {

constexpr std::uint8_t kNewestEdition = 6;

// A member that takes no bytes. The members after it came with edition `kNumber`: an earlier
// edition is written without them, and read with their defaults.
template <std::uint8_t kNumber>
struct Edition {
  static_assert(kNumber <= kNewestEdition);
  static constexpr std::uint8_t kEdition = kNumber;

  bool operator==(const Edition&) const = default;
};

}  // namespace wam::serial
