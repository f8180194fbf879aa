// What a lane found out about its Mode S aircraft in one tick.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "engine/refusal.h"
#include "engine/report.h"

namespace wam::engine {

// Where a Mode S aircraft is, so that its Mode A/C replies do not become a second target. Sent at a
// track's first fix, even before it is confirmed, and then every 1 to 2 s. One that is
// worked out from unsolved replies may come with no report at all.
struct Sighting {
  Target target;
  WallTime time;
  std::array<float, 3> position_ecef_m{};  // To half a metre.
  std::optional<std::array<float, 3>> velocity_ecef_m_per_s;
  float sigma_m = 0;  // The error ellipse's longer half-axis.
  std::optional<std::int32_t> pressure_alt_ft;
  std::optional<std::uint16_t> squawk;
  WallTime squawk_time;  // When a reply last carried it.
  // The address is real and is this aircraft's alone, so a report may go out under it.
  bool confirmed = false;
  // Its lane would not report it here, so no report may lean on it.
  bool is_in_doubt = false;

  bool operator==(const Sighting&) const = default;
};

// Where one reply may have come from, as two stations timed it.
struct Hyperbola {
  WallTime time;
  std::array<float, 3> first_ecef_m{};
  std::array<float, 3> second_ecef_m{};
  float second_farther_m = 0;

  bool operator==(const Hyperbola&) const = default;
};

// All that is known of a Mode S aircraft that is heard and cannot be placed yet. It is too little
// to find the aircraft, but enough to tell whether a Mode A/C track may be of it.
struct Rumour {
  Target target;
  WallTime time;
  std::optional<std::int32_t> pressure_alt_ft;
  std::optional<std::uint16_t> squawk;
  std::vector<Hyperbola> hyperbolas;
  std::array<float, 3> heard_at_ecef_m{};  // One of the stations that last heard it.

  bool operator==(const Rumour&) const = default;
};

// A reply that could not be solved carried this aircraft's address, so it has not gone.
struct SignOfLife {
  Target target;
  WallTime time;
  std::array<float, 3> heard_at_ecef_m{};  // As in Rumour.

  bool operator==(const SignOfLife&) const = default;
};

// A slot that passed without a report, and the reason of the reply that came nearest to one.
struct Withheld {
  Target target;
  WallTime due;
  Refusal reason = Refusal::kNotHeard;
  std::optional<Fault> doubted;  // With Refusal::kSiteInDoubt.
  std::string callsign;          // The last that its address sent, or empty.
  float doubted_chance = 0;
  std::optional<std::array<float, 3>> position_ecef_m;  // Where its track last had it.

  bool operator==(const Withheld&) const = default;
};

struct ModeSOutput {
  std::vector<Report> reports;  // Complete but for `seq` and `track`. Each target's are in order.
  std::vector<Sighting> sightings;
  std::vector<Rumour> rumours;
  std::vector<SignOfLife> signs_of_life;
  std::vector<Withheld> withheld;
  std::vector<Target> ended;  // Tracks that had reports or sightings, and are now forgotten.
  std::vector<AdsbReport> adsb;

  bool operator==(const ModeSOutput&) const = default;
};

}  // namespace wam::engine
