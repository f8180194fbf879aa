// Finds the nearest of many places without looking at them all.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <utility>
#include <vector>

#include "geo/geodesy.h"

namespace wam {

// A k-d tree.
class PlaceTree {
 public:
  using Neighbour = std::pair<double, std::uint32_t>;  // The square of its distance, and its index.

  explicit PlaceTree(std::span<const Ecef> places);

  // Sets `found` to the `count` nearest within the root of `reach_m2`, by distance and then index.
  void find_nearest(const Ecef& from, std::size_t count, std::vector<Neighbour>& found,
                    double reach_m2 = std::numeric_limits<double>::infinity()) const;

 private:
  struct Node {
    Ecef place;
    std::uint32_t index = 0;
    std::uint8_t axis = 0;  // Along which it parts the others of its range.
  };
  struct Search;

  static void arrange(std::span<Node> nodes);

  std::vector<Node> nodes_;  // The middle one of each range is its root.
};

// For each place, the indexes of the `count` nearest, itself among them, by distance and then
// index.
[[nodiscard]] std::vector<std::vector<std::uint32_t>> nearest_places(std::span<const Ecef> places,
                                                                     std::size_t count);

}  // namespace wam
