// What a reply's receptions say of its code, when overlapping replies may have added pulses.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <span>

#include "engine/mode_ac/mode_ac_output.h"

namespace wam::engine {

// Radars ask for the squawk and the altitude in turn.
constexpr double kModeShare = 0.5;

// Of a code that would be an altitude far from the aircraft's supposed height.
enum class TimingSays : std::uint8_t {
  kNothing,
  kNoAltitude,
  kMirror,  // It fits as well. Near the stations' plane, two heights often do.
};

struct CodeReading {
  Code code = 0;              // The pulses that the receptions have in common.
  std::uint8_t intact = 0;    // Receptions with no other pulse.
  std::uint8_t variants = 1;  // Different codes among them.
  bool ident = false;         // Most have the ident pulse.
  TimingSays timing = TimingSays::kNothing;
  float garbling_chance = 0;  // That all of them gained the same pulses.
  // The codes of aircraft so near that their replies may have come on top of this one.
  boost::container::static_vector<Code, 12> neighbours;

  // Two stations read it alike, so it may be believed although nobody expected it.
  [[nodiscard]] bool legible() const { return intact >= 2; }

  // The chance of this reading if the aircraft sent `sent`.
  [[nodiscard]] double chance_if(Code sent) const;
  // Its chance from an aircraft of which nothing is known: in Mode A, in Mode C, and in either.
  [[nodiscard]] double chance_as_squawk() const;
  [[nodiscard]] double chance_as_altitude() const;
  [[nodiscard]] double chance() const {
    return kModeShare * (chance_as_squawk() + chance_as_altitude());
  }
};

// `receptions` must not be empty. `clutter_per_s` is as in Clutter.
[[nodiscard]] CodeReading read_code(std::span<const Leftover> receptions, double clutter_per_s);

// The share of aircraft that have this squawk.
[[nodiscard]] double squawk_share(Code code);

// Whether a controller gave it to one aircraft alone.
[[nodiscard]] bool is_discrete(Code squawk);

}  // namespace wam::engine
