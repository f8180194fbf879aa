#include "geo/nearest.h"

#include <Eigen/Geometry>
#include <algorithm>
#include <numeric>
#include <queue>
#include <utility>

#include "geo/maths.h"

namespace wam {

// A sweep along the axis on which the places spread most, outwards until none can be nearer.
std::vector<std::vector<std::uint32_t>> nearest_places(std::span<const Ecef> places,
                                                       std::size_t count) {
  Eigen::AlignedBox3d box;
  for (const Ecef& place : places) {
    box.extend(place);
  }
  Eigen::Index axis = 0;
  box.sizes().maxCoeff(&axis);
  std::vector<std::uint32_t> order(places.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::uint32_t index) { return places[index][axis]; });

  std::vector<std::vector<std::uint32_t>> nearest(places.size());
  for (std::ptrdiff_t own = 0; count > 0 && own < std::ssize(order); ++own) {
    const Ecef& here = places[order[own]];
    std::priority_queue<std::pair<double, std::uint32_t>> best;
    const auto offer = [&](std::ptrdiff_t at) {
      if (at < 0 || at >= std::ssize(order)) {
        return false;
      }
      const Ecef apart = places[order[at]] - here;
      const std::pair other(apart.squaredNorm(), order[at]);
      if (best.size() < count) {
        best.push(other);
      } else if (other < best.top()) {
        best.pop();
        best.push(other);
      }
      return best.size() < count || maths::square(apart[axis]) <= best.top().first;
    };
    bool up = offer(own);
    bool down = up;
    for (std::ptrdiff_t step = 1; up || down; ++step) {
      up = up && offer(own + step);
      down = down && offer(own - step);
    }
    std::vector<std::uint32_t>& list = nearest[order[own]];
    list.resize(best.size());
    for (; !best.empty(); best.pop()) {
      list[best.size() - 1] = best.top().second;
    }
  }
  return nearest;
}

}  // namespace wam
