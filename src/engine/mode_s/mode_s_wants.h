// Which replies under one Mode S address could serve a report. Most cannot, and this says so from a
// frame's bits and a time alone, without decoding the frame. A plain value that serial.h can
// encode.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "radio/mode_s.h"

namespace wam::engine {

// What a frame holds, undecoded. Formats come in no order, so none of these branches on one.
namespace raw {

// The kinds of reply that may speak for different boxes on board. Only the first two carry a squawk
// or a callsign.
enum Source : std::uint8_t { kReply, kSquitter, kAirToAir, kAllCall, kSourceCount };

inline constexpr auto kSourceByFormat = [] {
  std::array<Source, 32> sources{};
  sources[0] = sources[16] = kAirToAir;
  sources[11] = kAllCall;
  sources[17] = sources[18] = kSquitter;
  return sources;
}();

constexpr Source source(const Frame& frame) { return kSourceByFormat[downlink_format(frame)]; }

// What a frame may hold is what both its format and its fifth byte allow.
enum Content : std::uint8_t {
  kReplySquawk = 1,
  kSquitterSquawk = 2,
  kReplyAltitude = 4,
  kSquitterAltitude = 8,
  kRegisterCallsign = 16,
  kSquitterCallsign = 32,
  kReplyStatus = 64,
  kSquitterStatus = 128,
};

inline constexpr auto kByFormat = [] {
  std::array<std::uint8_t, 32> contents{};
  contents[0] = contents[4] = contents[16] = kReplyAltitude | kReplyStatus;
  contents[5] = kReplySquawk | kReplyStatus;
  contents[11] = kReplyStatus;
  contents[17] = contents[18] =
      kSquitterSquawk | kSquitterAltitude | kSquitterCallsign | kSquitterStatus;
  contents[20] = contents[4] | kRegisterCallsign;
  contents[21] = contents[5] | kRegisterCallsign;
  return contents;
}();

inline constexpr auto kByFifthByte = [] {
  std::array<std::uint8_t, 256> contents{};
  for (std::size_t byte = 0; byte < contents.size(); ++byte) {
    const std::size_t type = byte >> 3;
    contents[byte] = kReplySquawk | kReplyAltitude | kReplyStatus;
    if (type >= 1 && type <= 4) {
      contents[byte] |= kSquitterCallsign;
    } else if (type <= 22 && type != 19) {
      contents[byte] |=
          kSquitterStatus | (type == 0 || (type >= 9 && type <= 18) ? kSquitterAltitude : 0);
    }
  }
  contents[0x20] |= kRegisterCallsign;
  contents[kAdsbEmergencyStatus] |= kSquitterSquawk;
  contents[kAdsbSquawkTest] |= kSquitterSquawk;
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
constexpr std::uint64_t squawk_mask(const Frame& frame) {
  return mask(frame, kReplySquawk | kSquitterSquawk);
}
constexpr std::uint64_t callsign_mask(const Frame& frame) {
  return mask(frame, kSquitterCallsign | kRegisterCallsign);
}

constexpr std::uint64_t status_mask(const Frame& frame) {
  return mask(frame, kReplyStatus | kSquitterStatus);
}

constexpr std::uint64_t velocity_mask(const Frame& frame) {
  const unsigned other = (source(frame) ^ kSquitter) | (frame.bytes[4] >> 3 ^ 19);
  return 0 - static_cast<std::uint64_t>(other == 0);
}

// The bits where each would be. A squitter's squawk has its emergency state beside it.
inline std::uint16_t squawk(const Frame& frame) {
  const unsigned squitter = source(frame) == kSquitter ? 1 : 0;
  std::uint16_t bits = 0;
  std::memcpy(&bits, &frame.bytes[2 + 3 * squitter], sizeof bits);
  return bits & (0xFF1F | 0xE0 * squitter);
}
// A hash, which is never 0.
inline std::uint32_t callsign(const Frame& frame) {
  std::uint64_t bits = 0;
  std::memcpy(&bits, &frame.bytes[3], sizeof bits);
  return (bits >> 16) * 0x9E3779B97F4A7C15U >> 32 | 1;
}
// The three bits after the format, and of a squitter its surveillance status, or that it is from
// the surface, and whether it has no position.
inline std::uint8_t status(const Frame& frame) {
  static constexpr std::array<std::uint8_t, kSourceCount> kMasks{0x07, 0x7F, 0x04, 0x07};
  const unsigned fifth = frame.bytes[4];
  const unsigned surface = (fifth >> 3) - 5 <= 3 ? 1 : 0;
  const unsigned placeless = fifth >> 3 == 0 ? 1 : 0;
  const unsigned of_squitter = 0x40 * placeless | 0x20 * surface | (fifth & 6) * (4 - 4 * surface);
  return ((frame.bytes[0] & 7) | of_squitter) & kMasks[source(frame)];
}

// What each source last said. No frame matches the values that they start with.
struct Words {
  std::array<std::uint32_t, 2> callsign{};
  std::array<std::uint16_t, 2> squawk{0xFFFF, 0xFFFF};
  std::array<std::uint8_t, kSourceCount> status{0x7F, 0x7F, 0x7F, 0x7F};

  // No status has this bit, and ModeSWants has no room for another member.
  static constexpr std::uint8_t kVelocityIsNews = 0x80;
  void want_velocity() { status[kSquitter] |= kVelocityIsNews; }

  // Not 0 if `frame` says something else.
  [[nodiscard]] std::uint64_t news(const Frame& frame) const {
    const std::size_t from = source(frame);
    return (callsign_mask(frame) & (raw::callsign(frame) ^ callsign[from % 2])) |
           (squawk_mask(frame) & (raw::squawk(frame) ^ squawk[from % 2])) |
           (status_mask(frame) & (raw::status(frame) ^ (status[from] & (kVelocityIsNews - 1U)))) |
           (velocity_mask(frame) & status[kSquitter] & kVelocityIsNews);
  }

  void note(const Frame& frame) {
    const std::size_t from = source(frame);
    if (callsign_mask(frame) != 0) {
      callsign[from % 2] = raw::callsign(frame);
    }
    if (squawk_mask(frame) != 0) {
      squawk[from % 2] = raw::squawk(frame);
    }
    if (status_mask(frame) != 0) {
      status[from] = raw::status(frame);
    }
  }
};

}  // namespace raw

struct ModeSWants {
  static constexpr WallTime kNever{kLatestTimeNs};

  WallTime any_from;
  WallTime altitude_from;  // Radars may ask for an altitude only seldom.
  WallTime position_from;  // In ADS-B.
  WallTime squawk_from;    // From then on it is worth noting that the squawk stands.
  raw::Words known;        // Anything else is news, and is wanted at any time.

  // A reply with these bits is to be solved if it was heard then or later.
  [[nodiscard]] WallTime solve_from(const Frame& frame) const {
    const WallTime by_time =
        std::min({any_from, raw::altitude_mask(frame) != 0 ? altitude_from : kNever,
                  raw::mask(frame, raw::kSquitterStatus) != 0 ? position_from : kNever});
    return known.news(frame) != 0 ? WallTime{} : by_time;
  }
  // The same for renewing the squawk, if it is not solved.
  [[nodiscard]] WallTime note_from(const Frame& frame) const {
    return raw::squawk_mask(frame) != 0 ? squawk_from : kNever;
  }

  [[nodiscard]] bool to_solve(const Frame& frame, WallTime heard) const {
    return heard >= any_from || heard >= solve_from(frame);
  }
  [[nodiscard]] bool to_note(const Frame& frame, WallTime heard) const {
    return heard >= note_from(frame);
  }
  // Without a branch.
  [[nodiscard]] bool of_use(const Frame& frame, WallTime heard) const {
    const auto since = [=](WallTime from, unsigned contents) {
      return contents * static_cast<unsigned>(heard.ns >= from.ns);
    };
    const unsigned by_time = since(altitude_from, raw::kReplyAltitude | raw::kSquitterAltitude) |
                             since(position_from, raw::kSquitterStatus) |
                             since(squawk_from, raw::kReplySquawk | raw::kSquitterSquawk);
    return (since(any_from, 1) | raw::mask(frame, by_time) | known.news(frame)) != 0;
  }
};

}  // namespace wam::engine
