// The position and motion that an aircraft claims in ADS-B. They never enter ours.
#pragma once

#include <cstdint>
#include <optional>

#include "geo/network.h"
#include "radio/reception.h"

namespace wam {

// Compact position reporting: a place within a zone of about 670 km, in steps of about 5 m.
struct CompactPosition {
  bool odd = false;
  std::uint32_t lat = 0;  // 17 bits each.
  std::uint32_t lon = 0;

  bool operator==(const CompactPosition&) const = default;
};

[[nodiscard]] bool is_surface_position(const Frame& frame);

// Empty unless `frame` is an airborne position, and not one that a set with no fix has filled with
// zeros. Does not check parity.
[[nodiscard]] std::optional<CompactPosition> adsb_position(const Frame& frame);

// Whether `frame` is an airborne velocity over the ground, which takes a fix.
[[nodiscard]] bool has_ground_speed(const Frame& frame);

// How far its satellite receiver's height is above the pressure altitude that its positions carry.
// Empty unless `frame` is an airborne velocity that says. It goes no further than 3,150 ft.
[[nodiscard]] std::optional<std::int32_t> adsb_height_less_altitude_ft(const Frame& frame);

// Of all the places that `compact` may mean, the nearest to `reference`, at the reference's height.
// That is the one meant if the reference is within 300 km of it. Empty if it lies past a pole.
[[nodiscard]] std::optional<Geodetic> locate(const CompactPosition& compact,
                                             const Geodetic& reference);

// Where `newer` is, from it and one of the other kind that was sent within 5 km of it. Empty if the
// number of longitude zones changes between them.
[[nodiscard]] std::optional<Geodetic> locate_pair(const CompactPosition& newer,
                                                  const CompactPosition& older);

}  // namespace wam
