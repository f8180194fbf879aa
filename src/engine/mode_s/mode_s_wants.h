// Which replies under one Mode S address could serve a report. Most cannot, and this says so from a
// frame's bits and a time alone, without decoding the frame. A plain value that serial.h can
// encode.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "radio/mode_s.h"

namespace wam::engine {

// What a frame holds, undecoded. Formats come in no order, so none of these branches on one.
namespace raw {

// What a frame may hold is what both its format and its fifth byte allow.
enum Content : std::uint8_t {
  kSquawk = 1,
  kReplyAltitude = 2,
  kSquitterAltitude = 4,
  kSquitterCallsign = 8,
  kRegisterCallsign = 16,
};

inline constexpr auto kByFormat = [] {
  std::array<std::uint8_t, 32> contents{};
  contents[0] = contents[4] = contents[16] = kReplyAltitude;
  contents[5] = kSquawk;
  contents[17] = contents[18] = kSquitterAltitude | kSquitterCallsign;
  contents[20] = kReplyAltitude | kRegisterCallsign;
  contents[21] = kSquawk | kRegisterCallsign;
  return contents;
}();

inline constexpr auto kByFifthByte = [] {
  std::array<std::uint8_t, 256> contents{};
  for (std::size_t byte = 0; byte < contents.size(); ++byte) {
    const std::size_t type = byte >> 3;
    contents[byte] = kSquawk | kReplyAltitude | (type >= 9 && type <= 18 ? kSquitterAltitude : 0) |
                     (type >= 1 && type <= 4 ? kSquitterCallsign : 0) |
                     (byte == 0x20 ? kRegisterCallsign : 0);
  }
  return contents;
}();

// All ones if `frame` holds one of `contents`, and otherwise 0.
constexpr std::uint64_t mask(const Frame& frame, unsigned contents) {
  const unsigned held = kByFormat[downlink_format(frame)] & kByFifthByte[frame.bytes[4]];
  return 0 - static_cast<std::uint64_t>((held & contents) != 0);
}

constexpr std::uint64_t altitude_mask(const Frame& frame) {
  return mask(frame, kReplyAltitude | kSquitterAltitude);
}
constexpr std::uint64_t squawk_mask(const Frame& frame) { return mask(frame, kSquawk); }
constexpr std::uint64_t callsign_mask(const Frame& frame) {
  return mask(frame, kSquitterCallsign | kRegisterCallsign);
}

// The bits where each would be.
inline std::uint16_t squawk(const Frame& frame) {
  std::uint16_t bits = 0;
  std::memcpy(&bits, &frame.bytes[2], sizeof bits);
  return bits & 0xFF1F;
}
inline std::uint64_t callsign(const Frame& frame) {
  std::uint64_t bits = 0;
  std::memcpy(&bits, &frame.bytes[3], sizeof bits);
  return bits >> 16;
}

constexpr std::uint16_t kNoSquawk = 0xFFFF;

}  // namespace raw

struct ModeSWants {
  WallTime any_from;
  WallTime altitude_from;            // Radars may ask for an altitude only seldom.
  WallTime due_from{kLatestTimeNs};  // A report hangs on a reply from then on.
  WallTime squawk_from;              // From then on it is worth noting that the squawk stands.
  // As last solved. Another is news, and is wanted at any time.
  std::uint64_t raw_callsign = 0;
  std::uint16_t raw_squawk = raw::kNoSquawk;

  [[nodiscard]] bool to_solve(const Frame& frame, WallTime heard) const {
    return reasons_to_solve(frame, heard) != 0;
  }
  // Whether a reply that is not to be solved renews the squawk.
  [[nodiscard]] bool to_note(const Frame& frame, WallTime heard) const {
    return reasons_to_note(frame, heard) != 0;
  }
  [[nodiscard]] bool of_use(const Frame& frame, WallTime heard) const {
    return (reasons_to_solve(frame, heard) | reasons_to_note(frame, heard)) != 0;
  }

 private:
  // Each of these is 0 for none.
  static std::uint64_t reached(WallTime from, WallTime heard) {
    return static_cast<std::uint64_t>(heard.ns >= from.ns);
  }
  [[nodiscard]] std::uint64_t reasons_to_solve(const Frame& frame, WallTime heard) const {
    return reached(any_from, heard) | (raw::altitude_mask(frame) & reached(altitude_from, heard)) |
           (raw::squawk_mask(frame) & (raw::squawk(frame) ^ raw_squawk)) |
           (raw::callsign_mask(frame) & (raw::callsign(frame) ^ raw_callsign));
  }
  [[nodiscard]] std::uint64_t reasons_to_note(const Frame& frame, WallTime heard) const {
    return raw::squawk_mask(frame) & reached(squawk_from, heard);
  }
};

}  // namespace wam::engine
