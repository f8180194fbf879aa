// Finds the nearest of many places without looking at them all.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "geo/geodesy.h"

namespace wam {

// For each place, the indexes of the `count` nearest, itself among them, by distance and then
// index.
[[nodiscard]] std::vector<std::vector<std::uint32_t>> nearest_places(std::span<const Ecef> places,
                                                                     std::size_t count);

}  // namespace wam
