// Tries one reply against a region's clocks. Its place and send time are unknowns, and nothing that
// it claims counts but its altitude.
#pragma once

#include <bitset>
#include <optional>
#include <span>
#include <variant>

#include "engine/calibration/sources/clock_belief.h"
#include "engine/calibration/sources/reply_bundler.h"

namespace wam::engine {

// A row for each stamp, and then one for the altitude.
struct Trial {
  Equations equations;
  boost::container::static_vector<Sight, kMostRows> sights;  // Of sites, not of stations.
  Innovation innovation;  // Without the wild rows, and with less weight on those that misfit.
  Innovation plain;       // Only without the wild ones.
  std::bitset<kMostRows> wild;
  std::bitset<kMostRows> jolted;  // Those, and the fewest others without which the rest is noise.

  // Receivers at one site test each other's clocks, and nothing else.
  [[nodiscard]] int spare_sites() const;
};

enum class NoTrial : std::uint8_t {
  kSaysNothing,
  kFalseAltitude,  // It fits only without that.
  kUnexplained,    // It fits no place, and no few of its stamps can be blamed.
};

// `stamps` are of known clocks, and fewer than kMostRows.
[[nodiscard]] std::variant<Trial, NoTrial> try_reply(std::span<const Stamp> stamps,
                                                     double altitude_m, const ClockBelief& belief,
                                                     const ClockTable& table, Air air);

}  // namespace wam::engine
