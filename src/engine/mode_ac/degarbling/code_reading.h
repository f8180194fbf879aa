// What a reply's receptions say of its code, when overlapping replies may have added pulses.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>

#include "engine/mode_ac/mode_ac_output.h"

namespace wam::engine {

// Radars ask for the squawk and the altitude in turn.
constexpr double kModeShare = 0.5;
// A transponder answers about nine in ten interrogations. It is otherwise busy or suppressed.
constexpr double kAnswerChance = 0.9;

// The most that random overlaps are taken to garble all receptions of a reply alike. A neighbour
// whose codes are not known is taken to do as much.
constexpr float kMostGarbling = 0.1F;

// From this chance on, a neighbour or clutter is a likely cause of whatever is read.
constexpr double kUsualGarbling = 0.03;

// Of a code that would be an altitude far from the aircraft's supposed height.
enum class TimingSays : std::uint8_t {
  kNothing,
  kNoAltitude,
  kMirror,  // It fits as well. Near the stations' plane, two heights often do.
};

enum class Mode : std::uint8_t { kA, kC };

// Pulses that a neighbour may have added at every station, were the interrogation in that mode.
struct Overlap {
  Code pulses = 0;
  Mode mode = Mode::kA;
  float chance = 0;
};

struct CodeReading {
  Code code = 0;              // The pulses that the receptions have in common.
  std::uint8_t intact = 0;    // Receptions with no other pulse.
  std::uint8_t variants = 1;  // Different codes among them.
  bool ident = false;         // Most have the ident pulse.
  bool is_fragment = false;   // Many more stations may have heard the reply, with other codes.
  TimingSays timing = TimingSays::kNothing;
  float garbling_chance = 0;  // That all of them gained the same pulses.
  Code all_but_one = 0;       // The pulses that just one reception lacks.
  // What its sender's neighbours may have done to it. See overlap.h.
  boost::container::static_vector<Overlap, 12> overlaps;

  // Two stations read it alike, so it may be believed although nobody expected it.
  [[nodiscard]] bool legible() const { return intact >= 2; }

  // The chance of this reading if the aircraft sent `sent`.
  [[nodiscard]] double chance_if(Code sent, std::optional<Mode> mode = std::nullopt) const;
  // The part of that which known neighbours account for.
  [[nodiscard]] double overlap_chance(Code sent, std::optional<Mode> mode) const;
  // The same, for a code that needs their pulses to read so, whichever it is.
  [[nodiscard]] double overlap_chance(Mode mode) const;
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

// The share of aircraft whose squawk is not `read`, but reads so once it has gained `pulses`.
[[nodiscard]] double hidden_squawk_share(Code read, Code pulses);

// Whether a controller gave it to one aircraft alone.
[[nodiscard]] bool is_discrete(Code squawk);

}  // namespace wam::engine
