// What an aircraft is, and what it carries.
#pragma once

#include <cstdint>
#include <optional>

#include "radio/mode_ac.h"
#include "sim/scenario.h"
#include "sim/traffic/flight.h"

namespace wam::sim {

constexpr Code kVisualFlightCode = 07000;

struct Role {
  bool mode_ac_only = false;
  bool shares_address = false;
  bool in_corridor = false;
  std::optional<Special> special;
  std::optional<Code> code;               // It never squawks another, but in an emergency.
  std::optional<std::int32_t> preset_ft;  // It sends this altitude, wherever it is.
  bool on_ground = false;
  // Its height is set by the ground or its companions, so the altimeter's error shows in its
  // altitude instead.
  bool by_sight = false;
  bool under_one_radar = false;  // And that one turns half as fast as the others.
  double silent_for_s = 0;       // At first.
};

struct Sortie {
  Role role;
  Flight flight;
};

}  // namespace wam::sim
