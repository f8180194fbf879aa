#include "radio/mode_s.h"

#include <array>
#include <cstddef>
#include <cstring>

namespace wam {
namespace {

constexpr std::uint32_t kGenerator = 0x1FFF409;
constexpr std::size_t kShortSize = 7;
constexpr std::size_t kLongSize = 14;
constexpr std::size_t kParitySize = 3;

// Row n is the remainder of a byte with n data bytes after it. With one row for each place, the
// look-ups do not wait for each other.
constexpr auto kRemainders = [] {
  std::array<std::array<std::uint32_t, 256>, kLongSize - kParitySize> rows{};
  for (std::uint32_t byte = 0; byte < 256; ++byte) {
    std::uint32_t remainder = byte << 16;
    for (auto& row : rows) {
      for (int bit = 0; bit < 8; ++bit) {
        remainder = remainder << 1 ^ (remainder >> 23) * kGenerator;
      }
      row[byte] = remainder;
    }
  }
  return rows;
}();

// Of `kCount` bytes that have `kAfter` data bytes after them.
template <std::size_t kCount, std::size_t kAfter>
[[gnu::always_inline]] inline std::uint32_t parity_of(const std::uint8_t* bytes) {
  std::uint32_t parity = 0;
#pragma GCC unroll 7
  for (std::size_t i = 0; i < kCount; ++i) {
    parity ^= kRemainders[kAfter + kCount - 1 - i][bytes[i]];
  }
  return parity;
}

// They must not be a frame's first.
std::uint32_t three_bytes(const std::uint8_t* bytes) {
  std::uint32_t word = 0;
  std::memcpy(&word, bytes - 1, sizeof word);
  return __builtin_bswap32(word) & 0xFFFFFF;
}

// All ones if `condition` holds. Formats come in no order, so a branch on them is often
// mispredicted.
std::uint32_t mask(bool condition) { return 0U - static_cast<std::uint32_t>(condition); }

const std::uint8_t* last_seven(const Frame& frame) {
  return &frame.bytes[kShortSize & mask(frame.size == kLongSize)];
}

// The format, or -1 unless the frame is Mode S and has its format's length.
int sound_format(const Frame& frame) {
  const int format = downlink_format(frame);
  return frame.size == (format < 16 ? kShortSize : kLongSize) ? format : -1;
}

// A DF11 overlays its parity with the interrogator's code: a label of 0 to 4, then four bits.
constexpr std::uint32_t kInterrogatorCodeCount = 80;

// Control fields 0 and 1 are a device's own ADS-B. The others are TIS-B and rebroadcasts.
constexpr bool speaks_for_itself(std::size_t first_byte) { return (first_byte & 7) <= 1; }

// What the first byte of a frame says about the rest.
struct Layout {
  std::uint32_t overlay_limit = 0;  // A sound frame's overlay on its parity is below this.
  std::uint8_t size = 0;
  bool states_address = false;  // If not, the overlay is the address.
};

constexpr auto kLayouts = [] {
  std::array<Layout, 256> layouts{};
  for (std::size_t byte = 0; byte < layouts.size(); ++byte) {
    const std::size_t format = byte >> 3;
    const std::uint8_t size = format < 16 ? kShortSize : kLongSize;
    if (format == 17 || (format == 18 && speaks_for_itself(byte))) {
      layouts[byte] = {1, size, true};
    } else if (format == 11) {
      layouts[byte] = {kInterrogatorCodeCount, size, true};
    } else if (format == 0 || format == 4 || format == 5 || format == 16 || format == 20 ||
               format == 21) {
      layouts[byte] = {1U << 24, size, false};
    }
  }
  return layouts;
}();

bool is_squitter(const Frame& frame) {
  const Layout& layout = kLayouts[frame.bytes[0]];
  return (mask(layout.overlay_limit == 1) & mask(frame.size == kLongSize)) != 0;
}

// Mode S keeps the order in which Mode A/C sends its pulses: C1 A1 C2 A2 C4 A4 X B1 D1 B2 D2 B4 D4.
Code code_of_field(std::uint32_t field) {
  constexpr std::array<Code, 13> kPulses{010,  01000, 020,  02000, 040,  04000, 0,
                                         0100, 01,    0200, 02,    0400, 04};
  std::uint32_t code = 0;
#pragma GCC unroll 13
  for (std::size_t i = 0; i < kPulses.size(); ++i) {
    code |= (field >> (12 - i) & 1) * kPulses[i];
  }
  return static_cast<Code>(code);
}

std::optional<PressureAltitude> altitude_of_field(std::uint32_t field) {
  constexpr std::uint32_t kMetric = 0x40;  // Reserved, with no agreed coding.
  constexpr std::uint32_t kFine = 0x10;
  if ((field & kMetric) != 0) {
    return std::nullopt;
  }
  if ((field & kFine) != 0) {
    const std::uint32_t steps = (field & 0x1F80) >> 2 | (field & 0x20) >> 1 | (field & 0xF);
    return PressureAltitude{static_cast<std::int32_t>(steps) * 25 - 1000, 25};
  }
  const auto ft = gillham_altitude_ft(code_of_field(field));
  return ft ? std::optional(PressureAltitude{*ft, 100}) : std::nullopt;
}

bool is_adsb_message(const Frame& frame, int type_and_subtype) {
  return frame.bytes[4] == type_and_subtype && is_squitter(frame);
}

// Of a transponder that can tell: 4 on the ground, 5 in the air.
std::optional<bool> ground_by_capability(std::uint32_t capability) {
  return capability == 4 || capability == 5 ? std::optional(capability == 4) : std::nullopt;
}

FlightStatus status_of_reply(std::uint32_t status) {
  if (status < 4) {
    return {status >= 2, false, status % 2 == 1};
  }
  return status < 6 ? FlightStatus{status == 4, true} : FlightStatus{};
}

FlightStatus status_of_squitter(const Frame& frame, int type) {
  if (type >= 5 && type <= 8) {
    return {.on_ground = true};
  }
  if (type != 0 && (type < 9 || type == 19 || type > 22)) {
    return {};
  }
  // The surveillance status: nothing, a lasting alert, a passing one, or ident. An alert hides
  // ident.
  const std::uint32_t status = frame_bits(frame, 38, 2);
  const bool alert = status == 1 || status == 2;
  const std::optional<bool> on_ground =
      downlink_format(frame) == 17 ? ground_by_capability(frame_bits(frame, 6, 3)) : std::nullopt;
  return {alert, alert ? std::nullopt : std::optional(status == 3),
          type == 0 ? on_ground : on_ground.value_or(false)};
}

[[gnu::always_inline]] inline std::uint32_t parity_of(const Frame& frame) {
  constexpr std::size_t kLastData = kShortSize - kParitySize;
  return parity_of<kLastData, 0>(last_seven(frame)) ^
         (parity_of<kShortSize, kLastData>(frame.bytes.data()) & mask(frame.size == kLongSize));
}

}  // namespace

std::uint32_t mode_s_parity(const Frame& frame) { return parity_of(frame); }

std::int32_t detail::packed_sender(const Frame& frame) {
  const Layout& layout = kLayouts[frame.bytes[0]];
  const std::uint32_t overlay = three_bytes(last_seven(frame) + 4) ^ parity_of(frame);
  const std::uint32_t stated = three_bytes(&frame.bytes[1]) | 1U << 24;
  const std::uint32_t states = mask(layout.states_address);
  return static_cast<std::int32_t>((stated & states) | (overlay & ~states) |
                                   mask(frame.size != layout.size) |
                                   mask(overlay >= layout.overlay_limit));
}

bool has_altitude_field(const Frame& frame) {
  constexpr std::uint32_t kFormats = 1U << 0 | 1U << 4 | 1U << 16 | 1U << 20;
  constexpr std::uint32_t kTypes = 1U << 0 | ((1U << 19) - (1U << 9));
  const std::uint32_t by_format =
      kFormats >> downlink_format(frame) & mask(sound_format(frame) >= 0);
  return ((by_format | (kTypes >> (frame.bytes[4] >> 3) & mask(is_squitter(frame)))) & 1U) != 0;
}

[[gnu::flatten]] std::optional<PressureAltitude> mode_s_altitude(const Frame& frame) {
  if (!has_altitude_field(frame)) {
    return std::nullopt;
  }
  if (!is_squitter(frame)) {
    return altitude_of_field(frame_bits(frame, 20, 13));
  }
  const std::uint32_t field = frame_bits(frame, 41, 12);  // As above, less the metric bit.
  return altitude_of_field((field & 0xFC0) << 1 | (field & 0x3F));
}

[[gnu::flatten]] std::optional<Code> mode_s_squawk(const Frame& frame) {
  const int format = sound_format(frame);
  if (format == 5 || format == 21) {
    return code_of_field(frame_bits(frame, 20, 13));
  }
  const bool in_status = is_adsb_message(frame, kAdsbEmergencyStatus);
  if (!in_status && !is_adsb_message(frame, kAdsbSquawkTest)) {
    return std::nullopt;
  }
  const std::uint32_t field = frame_bits(frame, in_status ? 44 : 41, 13);
  return field != 0 ? std::optional(code_of_field(field)) : std::nullopt;  // Older sets send zeros.
}

std::optional<int> adsb_emergency(const Frame& frame) {
  if (!is_adsb_message(frame, kAdsbEmergencyStatus)) {
    return std::nullopt;
  }
  return frame_bits(frame, 41, 3);
}

std::optional<int> adsb_version(const Frame& frame) {
  constexpr int kAirborneStatus = 31 << 3;
  constexpr int kSurfaceStatus = 31 << 3 | 1;
  if (!is_adsb_message(frame, kAirborneStatus) && !is_adsb_message(frame, kSurfaceStatus)) {
    return std::nullopt;
  }
  return frame_bits(frame, 73, 3);
}

[[gnu::flatten]] FlightStatus mode_s_status(const Frame& frame) {
  const std::uint32_t field = frame_bits(frame, 6, 3);
  switch (sound_format(frame)) {
    case 4:
    case 5:
    case 20:
    case 21:
      return status_of_reply(field);
    case 0:
    case 16:
      return {.on_ground = field >= 4};
    case 11:
      return {.on_ground = ground_by_capability(field)};
    default:
      const std::optional<int> type = adsb_type_code(frame);
      return type ? status_of_squitter(frame, *type) : FlightStatus{};
  }
}

[[gnu::flatten]] bool has_callsign_field(const Frame& frame) {
  const int format = sound_format(frame);
  if (format == 20 || format == 21) {
    return frame.bytes[4] == 0x20;
  }
  const int type = adsb_type_code(frame).value_or(0);
  return type >= 1 && type <= 4;
}

std::optional<std::string> mode_s_callsign(const Frame& frame) {
  if (!has_callsign_field(frame)) {
    return std::nullopt;
  }
  std::string callsign;
  for (int first = 41; first < 89; first += 6) {
    const std::uint32_t sign = frame_bits(frame, first, 6);  // The low six bits of ASCII.
    if (sign >= 1 && sign <= 26) {
      callsign += static_cast<char>('A' + sign - 1);
    } else if (sign == ' ' || (sign >= '0' && sign <= '9')) {
      callsign += static_cast<char>(sign);
    } else {
      return std::nullopt;
    }
  }
  callsign.erase(callsign.find_last_not_of(' ') + 1);
  callsign.erase(0, callsign.find_first_not_of(' '));
  return callsign.empty() ? std::nullopt : std::optional(callsign);
}

std::optional<int> adsb_type_code(const Frame& frame) {
  return is_squitter(frame) ? std::optional(frame.bytes[4] >> 3) : std::nullopt;
}

}  // namespace wam
