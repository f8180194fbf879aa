// The registers that radars ask for (ICAO Doc 9871, appendix A). A reply does not name its
// register, so each reader is empty if the bits break that register's rules, and more than one may
// accept them. A field is empty where the aircraft says that it has no value.
#pragma once

#include <optional>

#include "radio/reception.h"
#include "radio/register_bits.h"

namespace wam {

// `frame` must be long.
[[nodiscard]] inline RegisterBits register_of(const Frame& frame) {
  RegisterBits bits;
  std::copy_n(&frame.bytes[4], bits.size(), bits.begin());
  return bits;
}

// A DF17 with no address or parity, for the readers of ADS-B.
[[nodiscard]] Frame as_squitter(const RegisterBits& bits);

struct VerticalIntention {  // 4,0
  std::optional<int> selected_alt_ft;
  std::optional<int> fms_alt_ft;
  std::optional<double> pressure_setting_hpa;
};
[[nodiscard]] std::optional<VerticalIntention> vertical_intention(const RegisterBits& bits);

struct TrackAndTurn {              // 5,0
  std::optional<double> roll_deg;  // Positive with the right wing down.
  std::optional<double> track_deg;
  std::optional<int> ground_speed_kt;
  std::optional<double> turn_deg_per_s;
  std::optional<int> true_airspeed_kt;
};
[[nodiscard]] std::optional<TrackAndTurn> track_and_turn(const RegisterBits& bits);

struct HeadingAndSpeed {  // 6,0
  std::optional<double> magnetic_heading_deg;
  std::optional<int> indicated_airspeed_kt;
  std::optional<double> mach;
  std::optional<int> pressure_climb_ft_per_min;
  std::optional<int> inertial_climb_ft_per_min;
};
[[nodiscard]] std::optional<HeadingAndSpeed> heading_and_speed(const RegisterBits& bits);

// Whether the bits obey the rules of 2,1, the aircraft's registration.
[[nodiscard]] bool may_be_registration(const RegisterBits& bits);

// The first byte of register 3,0, and of the ADS-B message that repeats it.
constexpr std::uint8_t kAdvisoryRegister = 0x30;
constexpr std::uint8_t kAdsbAdvisory = 28 << 3 | 2;

// An ACAS resolution advisory (ICAO Annex 10, volume IV).
struct Advisory {
  int active = 0;       // ARA, 14 bits. The last two are 0 in TCAS II, and 1 in ACAS X.
  int complements = 0;  // RAC, 4 bits.
  bool terminated = false;
  bool several_threats = false;
  std::optional<Address> threat;
};
// Empty too if none is or lately was in force.
[[nodiscard]] std::optional<Advisory> advisory(const RegisterBits& bits);

}  // namespace wam
