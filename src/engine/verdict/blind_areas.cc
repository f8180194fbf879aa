#include "engine/verdict/blind_areas.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/pending/disjoint_sets.hpp>
#include <cmath>
#include <map>
#include <memory>
#include <utility>

#include "base/contains.h"
#include "engine/calibration/sites.h"
#include "engine/solving/solver.h"
#include "geo/nearest.h"

namespace wam::engine {

Neighbourhoods::Neighbourhoods(const Network& network) : revision_(network.revision) {
  const Sites sites(std::make_shared<const Network>(network));
  for (std::size_t i = 0; i < network.stations.size(); ++i) {
    if (const Site& site = sites.all()[i]; network.stations[i].enabled) {
      posts_.push_back({site.id, i, site.place, site.position_ecef_m});
    }
  }
  std::vector<Ecef> positions(posts_.size());
  std::ranges::transform(posts_, positions.begin(), &Post::position);
  // Enough for sites with main and standby receivers on two antennas.
  const auto nearest = nearest_places(positions, 4 * kHearing);
  for (std::size_t own = 0; own < posts_.size(); ++own) {
    Post& post = posts_[own];
    std::vector<std::size_t> near_sites;
    for (const std::size_t other : nearest[own]) {
      if (near_sites.size() < kHearing && !contains(near_sites, posts_[other].site)) {
        near_sites.push_back(posts_[other].site);
      }
      if (contains(near_sites, posts_[other].site)) {
        post.nearest.push_back(other);
      }
    }
  }
}

// The most that share a time scale.
std::size_t Neighbourhoods::usable_sites(const Post& post,
                                         std::span<const StationHealth> stations) const {
  using OnIsland = std::pair<std::uint32_t, std::size_t>;
  boost::container::small_vector<OnIsland, kHearing> sites;
  for (const std::size_t other : post.nearest) {
    const std::size_t index = posts_[other].station;
    if (index < stations.size() && stations[index].usable) {
      if (const OnIsland site{stations[index].island, posts_[other].site}; !contains(sites, site)) {
        sites.push_back(site);
      }
    }
  }
  std::ptrdiff_t most = 0;
  for (const OnIsland& site : sites) {
    most = std::max(most, std::ranges::count(sites, site.first, &OnIsland::first));
  }
  return static_cast<std::size_t>(most);
}

std::vector<std::uint32_t> Neighbourhoods::harm(std::span<const StationHealth> stations) const {
  constexpr std::size_t kEnough = kFewestArrivals + 2;
  std::vector<std::uint32_t> harm(stations.size());
  for (const Post& post : posts_) {
    const std::size_t lacking = kEnough - std::min(kEnough, usable_sites(post, stations));
    for (const std::size_t other : post.nearest) {
      if (const std::size_t index = posts_[other].station;
          index < stations.size() && !stations[index].usable) {
        harm[index] += static_cast<std::uint32_t>(lacking);
      }
    }
  }
  return harm;
}

BlindArea Neighbourhoods::circle_around(std::span<const std::size_t> group) const {
  Ecef sum = Ecef::Zero();
  for (const std::size_t post : group) {
    sum += posts_[post].position;
  }
  const Ecef centre = sum / static_cast<double>(group.size());
  const auto distance_m = [&](std::size_t post) { return (posts_[post].position - centre).norm(); };
  double radius_m = 0;
  for (const std::size_t index : group) {
    const Post& post = posts_[index];
    // A station stands for the sky about halfway to its usual neighbour.
    const Ecef& neighbour = posts_[post.nearest[post.nearest.size() / 2]].position;
    radius_m = std::max(radius_m, distance_m(index) + (neighbour - post.position).norm() / 2);
  }
  const Geodetic place = to_geodetic(centre);
  return {static_cast<std::int32_t>(std::lround(place.lat_deg * 1e6)),
          static_cast<std::int32_t>(std::lround(place.lon_deg * 1e6)),
          static_cast<std::uint32_t>(std::ceil(radius_m / 1000)),
          posts_[std::ranges::min(group, {}, distance_m)].id};
}

Verdict::Reason Neighbourhoods::blind_areas(std::span<const StationHealth> stations) const {
  Verdict::Reason reason{.cause = Cause::kBlindArea,
                         .of = static_cast<std::uint32_t>(posts_.size())};
  std::vector<std::size_t> blind;
  for (std::size_t i = 0; i < posts_.size(); ++i) {
    if (usable_sites(posts_[i], stations) < kFewestArrivals) {
      blind.push_back(i);
      reason.ids.push_back(posts_[i].id);
    }
  }
  reason.count = static_cast<std::uint32_t>(blind.size());

  boost::disjoint_sets_with_storage<> joined(posts_.size());
  for (const std::size_t post : blind) {
    for (const std::size_t other : posts_[post].nearest) {
      if (std::ranges::binary_search(blind, other)) {
        joined.union_set(post, other);
      }
    }
  }
  std::map<std::size_t, std::vector<std::size_t>> groups;
  for (const std::size_t post : blind) {
    groups[joined.find_set(post)].push_back(post);
  }
  for (const auto& [root, group] : groups) {
    reason.areas.push_back(circle_around(group));
  }
  std::ranges::stable_sort(reason.areas, std::greater{}, &BlindArea::radius_km);
  reason.areas.resize(std::min(reason.areas.size(), kMostAreas));
  return reason;
}

}  // namespace wam::engine
