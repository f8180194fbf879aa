// The fields of Mode S replies (ICAO Annex 10, volume IV). Every function is safe on any frame,
// and is empty where the frame does not hold the field. Only mode_s_sender() checks parity.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "radio/mode_ac.h"
#include "radio/reception.h"

namespace wam {

// `frame` must be Mode S.
[[nodiscard]] constexpr int downlink_format(const Frame& frame) { return frame.bytes[0] >> 3; }

// `count` bits, at most 24, from bit `first`. The first bit sent is 1, as in the standard.
[[nodiscard]] constexpr std::uint32_t frame_bits(const Frame& frame, int first, int count) {
  const int last = first + count - 1;
  std::uint32_t window = 0;
  for (int byte = (first - 1) / 8; byte <= (last - 1) / 8; ++byte) {
    window = window << 8 | frame.bytes[byte];
  }
  return window >> (7 - (last - 1) % 8) & ((1U << count) - 1);
}

// The 24-bit check of all but the last three bytes. `frame` must be Mode S.
[[nodiscard]] std::uint32_t mode_s_parity(const Frame& frame);

struct Sender {
  Address address = 0;
  // DF11, 17 and 18 state the address and guard it with parity. The others overlay the two, so
  // there a bit error gives another address and nothing shows it.
  bool verified = false;

  bool operator==(const Sender&) const = default;
};

namespace detail {
// The address, with bit 24 set if it is verified. Negative if there is none.
[[nodiscard]] std::int32_t packed_sender(const Frame& frame);
}  // namespace detail

// For DF0, 4, 5, 11, 16, 17, 18, 20 and 21. Empty for Mode A/C, another format, a length that is
// not the format's, bad parity, and a DF18 that a ground station sends on an aircraft's behalf.
[[nodiscard]] inline std::optional<Sender> mode_s_sender(const Frame& frame) {
  const std::int32_t packed = detail::packed_sender(frame);
  if (packed < 0) {
    return std::nullopt;
  }
  return Sender{static_cast<Address>(packed) & 0xFFFFFFU, packed >> 24 != 0};
}

// A radar may ask that a DF20 or 21 add its register's number to the first byte of the address, and
// the reply does not show it. So these alone never prove that an aircraft has an address.
[[nodiscard]] constexpr bool may_have_data_parity(const Frame& frame) {
  return downlink_format(frame) == 20 || downlink_format(frame) == 21;
}

struct PressureAltitude {
  std::int32_t ft = 0;
  std::int32_t step_ft = 0;  // 25 or 100.

  bool operator==(const PressureAltitude&) const = default;
};

// DF0, 4, 16 and 20, and ADS-B airborne positions with a barometric altitude or with no position.
[[nodiscard]] bool has_altitude_field(const Frame& frame);
// Empty too if the field is blank or illegal.
[[nodiscard]] std::optional<PressureAltitude> mode_s_altitude(const Frame& frame);

// The first byte of an ADS-B message, for its type and subtype together.
constexpr int kAdsbEmergencyStatus = 28 << 3 | 1;
constexpr int kAdsbSquawkTest = 23 << 3 | 7;

// From DF5 and 21, and from the ADS-B status and test messages that give one.
[[nodiscard]] std::optional<Code> mode_s_squawk(const Frame& frame);

// ADS-B identification, and DF20 and 21 that carry register 2,0.
[[nodiscard]] bool has_callsign_field(const Frame& frame);
// Empty too unless it is A-Z, 0-9 and inner spaces. Short enough never to allocate.
[[nodiscard]] std::optional<std::string> mode_s_callsign(const Frame& frame);

// Each is empty where the frame does not say.
struct FlightStatus {
  std::optional<bool> alert;  // The squawk is an emergency's, or has changed in the last 18 s.
  std::optional<bool> ident;
  std::optional<bool> on_ground;

  bool operator==(const FlightStatus&) const = default;
};

// From the flight status of DF4, 5, 20 and 21, the vertical status of DF0 and 16, the capability of
// DF11, and ADS-B positions.
[[nodiscard]] FlightStatus mode_s_status(const Frame& frame);

// The emergency state of an ADS-B status message: 0 for none, to 7.
[[nodiscard]] std::optional<int> adsb_emergency(const Frame& frame);

// Which edition of ADS-B the set follows, from its operational status: 2 is DO-260B.
[[nodiscard]] std::optional<int> adsb_version(const Frame& frame);

// Whether a DF18 says that its address is anonymous, or a vehicle's or an obstacle's.
[[nodiscard]] constexpr bool has_non_icao_address(const Frame& frame) {
  return frame.bytes[0] == (18 << 3 | 1);
}

// The kind of message in a DF17 or DF18: 1-4 identification, 9-18 and 20-22 airborne position.
[[nodiscard]] std::optional<int> adsb_type_code(const Frame& frame);

}  // namespace wam
