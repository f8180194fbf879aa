#include "engine/coverage/landscape.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <functional>
#include <tuple>

#include "base/envelope.h"
#include "geo/horizon.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

constexpr std::uint64_t kLandscapes = 31;  // A prime, for quantile().
// The sea lies from 107 m below the ellipsoid to 86 m above.
constexpr double kLowestSeaM = -107;
constexpr double kHighestSeaM = 86;
constexpr double kHighestLandM = 9000;
// Above the sea, for the lowest antenna: from a short mast on the shore to a tower on a low hill.
constexpr double kShortestMastM = 10;
constexpr double kTallestMastM = 100;
// An obstacle's mean elevation: 1 degree, as of 170 m of hill at 10 km.
constexpr double kMeanSkylineSlope = maths::kRadiansPerDegree;
// Terrain hides the far ones, so a beacon is seldom heard by more stations than this.
constexpr std::size_t kMostBeaconHearers = 12;

// Over the landscapes, each key takes evenly spaced values between 0 and 1, in an order of its own.
double quantile(std::uint64_t key, std::uint64_t landscape) {
  const Digest bits = digest(serial::encode(key));
  const std::uint64_t stride = 1 + (bits >> 32) % (kLandscapes - 1);
  return (static_cast<double>((bits % kLandscapes + stride * landscape) % kLandscapes) + 0.5) /
         kLandscapes;
}

// Inland the ground sets the horizon as a sea would. An airport shows that it is lower than the
// hills on which the antennas may stand.
double sea_level_m(const Network& network, std::uint64_t landscape) {
  double highest_sea_m = kHighestLandM;
  for (const Station& station : network.stations) {
    highest_sea_m = std::min(highest_sea_m, station.position.height_m - kShortestMastM);
  }
  for (const Airport& airport : network.airports) {
    highest_sea_m = std::min(highest_sea_m, std::max(airport.position.height_m, kHighestSeaM));
  }
  const double depth_m =
      (kTallestMastM - kShortestMastM) * static_cast<double>(landscape) / (kLandscapes - 1);
  return std::max(highest_sea_m - depth_m, kLowestSeaM);
}

struct Candidate {
  BeaconPath path;
  double range_m = 0;
};

// By how much the path could be longer, and still clear a sea at this level.
double clearance_m(const Network& network, const Candidate& candidate, double sea_m) {
  return radio_horizon_m(network.beacons[candidate.path.beacon].position.height_m - sea_m) +
         radio_horizon_m(network.stations[candidate.path.station].position.height_m - sea_m) -
         candidate.range_m;
}

// Every path that some sea allows, from the shortest up.
std::vector<Candidate> possible_paths(const Network& network) {
  std::vector<Ecef> antennas;
  antennas.reserve(network.stations.size());
  for (const Station& station : network.stations) {
    antennas.push_back(to_ecef(station.position));
  }
  std::vector<Candidate> candidates;
  for (std::size_t beacon = 0; beacon < network.beacons.size(); ++beacon) {
    const Ecef mast = to_ecef(network.beacons[beacon].position);
    for (std::size_t station = 0; station < antennas.size(); ++station) {
      const Candidate candidate{{beacon, station}, (antennas[station] - mast).norm()};
      if (network.beacons[beacon].enabled && network.stations[station].enabled &&
          clearance_m(network, candidate, kLowestSeaM) > 0) {
        candidates.push_back(candidate);
      }
    }
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::range_m);
  return candidates;
}

// The nearest dozen that are clear. Whoever built the network saw to it that it holds together, so
// the likeliest of the others are added until it does.
std::vector<BeaconPath> heard_paths(const Network& network, std::span<const Candidate> candidates,
                                    double sea_m,
                                    const std::function<bool(std::uint64_t)>& is_clear) {
  const std::size_t stations = network.stations.size();
  boost::disjoint_sets_with_storage<> tied(stations + network.beacons.size());
  std::vector<BeaconPath> paths;
  const auto add = [&](BeaconPath path) {
    paths.push_back(path);
    tied.union_set(path.station, stations + path.beacon);
  };
  std::vector<std::size_t> hearers(network.beacons.size());
  std::vector<std::pair<double, BeaconPath>> others;
  for (const Candidate& candidate : candidates) {
    const auto [beacon, station] = candidate.path;
    const double clear_m = clearance_m(network, candidate, sea_m);
    const std::uint64_t key =
        std::uint64_t{network.beacons[beacon].address} << 32 | network.stations[station].id;
    if (clear_m > 0 && hearers[beacon] < kMostBeaconHearers && is_clear(key)) {
      ++hearers[beacon];
      add(candidate.path);
    } else {
      others.emplace_back(clear_m, candidate.path);
    }
  }
  std::ranges::stable_sort(others, std::greater{}, [](const auto& other) { return other.first; });
  for (const auto& [clear_m, path] : others) {
    if (tied.find_set(path.station) != tied.find_set(stations + path.beacon)) {
      add(path);
    }
  }
  return paths;
}

}  // namespace

std::vector<Landscape> guess_landscapes(const Network& network, double obstructed_share,
                                        std::span<const Viewshed> viewsheds) {
  std::vector<Candidate> candidates = possible_paths(network);
  std::erase_if(candidates, [&](const Candidate& each) {
    return !viewsheds.empty() &&
           viewsheds[each.path.station].hides(network.beacons[each.path.beacon].position);
  });
  std::vector<std::size_t> without_beacons;
  for (std::size_t station = 0; station < network.stations.size(); ++station) {
    if (network.stations[station].enabled &&
        network.stations[station].clock != ClockSource::kBeacon) {
      without_beacons.push_back(station);
    }
  }
  std::vector<Landscape> landscapes;
  for (std::uint64_t number = 0; number < kLandscapes; ++number) {
    // A viewshed has the true sea in it.
    const double sea_m = viewsheds.empty() ? sea_level_m(network, number) : kLowestSeaM;
    const auto is_clear = [&](std::uint64_t path) {
      return quantile(path, number) > obstructed_share;
    };
    std::vector<Landscape::View> views;
    for (const Station& station : network.stations) {
      Landscape::View& view = views.emplace_back();
      view.horizon_m = radio_horizon_m(station.position.height_m - sea_m);
      if (const double rarity = quantile(station.id, number); rarity < obstructed_share) {
        view.skyline_slope = kMeanSkylineSlope * maths::log(obstructed_share / rarity);
      }
    }
    landscapes.push_back(
        {sea_m, std::move(views),
         Islands(network.stations.size(), network.beacons.size(),
                 heard_paths(network, candidates, sea_m, is_clear), without_beacons)});
  }
  return landscapes;
}

}  // namespace wam::engine
