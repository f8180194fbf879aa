// What is known of one aircraft at one moment, whether it is Mode S or Mode A/C, in a form in which
// it can be compared with another, or with a plot.
#pragma once

#include <cstdint>
#include <optional>

#include "engine/mode_ac/tracking/mode_ac_track.h"
#include "engine/mode_ac/tracking/neighbour.h"

namespace wam::engine {

struct Likeness {
  Likeness(const ModeAcTrack& track, WallTime time);
  Likeness(const ModeSNeighbour& neighbour, WallTime time);

  [[nodiscard]] bool may_garble_to(Code code) const { return may_be_garbled_from(codes, code); }

  TrackEstimate place;
  double tail_m = 0;  // How much farther off it may be than its covariance admits.
  std::optional<Eigen::Vector3d> velocity_ecef_m_per_s;
  std::optional<std::int32_t> altitude_ft;
  std::optional<Code> squawk;
  WallTime squawk_heard;
  ExpectedCodes codes;
  Duration age{};  // Since it was last located.
};

// Controllers give a discrete code, one that does not end in 00, to one aircraft at a time.
[[nodiscard]] constexpr bool is_discrete(Code squawk) { return (squawk & 077) != 0; }

// These are false if either value is not known.
[[nodiscard]] bool levels_differ(std::optional<std::int32_t> one_ft,
                                 std::optional<std::int32_t> other_ft, Duration between);
[[nodiscard]] bool levels_differ(const Likeness& own, const Likeness& other);
[[nodiscard]] bool velocities_differ(const Likeness& own, const Likeness& other);

}  // namespace wam::engine
