#include "geo/nearest.h"

#include <gtest/gtest.h>
#include <algorithm>
#include <numeric>
#include <random>

namespace wam {
namespace {

TEST(NearestPlaces, AreThoseThatALookAtAllWouldFind) {
  std::mt19937 random(1);
  std::vector<Ecef> places;
  places.reserve(300);
  for (int i = 0; i < 300; ++i) {  // On a coarse grid, so that many are equally far.
    places.emplace_back(random() % 9, random() % 30, random() % 3);
  }
  for (const std::size_t count : {1, 13, 400}) {
    const auto found = nearest_places(places, count);
    for (std::size_t own = 0; own < places.size(); ++own) {
      std::vector<std::uint32_t> all(places.size());
      std::iota(all.begin(), all.end(), 0);
      std::ranges::stable_sort(all, {}, [&](std::uint32_t other) {
        return (places[other] - places[own]).squaredNorm();
      });
      all.resize(std::min(count, all.size()));
      ASSERT_EQ(found[own], all);
    }
  }
}

TEST(PlaceTree, FindsNoneBeyondTheReach) {
  std::vector<Ecef> places(100, Ecef::Zero());
  for (std::size_t i = 0; i < places.size(); ++i) {
    places[i].y() = static_cast<double>(i);
  }
  std::vector<PlaceTree::Neighbour> found;
  PlaceTree(places).find_nearest({0, 50.25, 0}, 5, found, 1);
  EXPECT_EQ(found, (std::vector<PlaceTree::Neighbour>{{0.0625, 50}, {0.5625, 51}}));
}

}  // namespace
}  // namespace wam
