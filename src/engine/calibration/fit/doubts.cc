#include "engine/calibration/fit/doubts.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/contains.h"
#include "engine/calibration/echo.h"
#include "engine/solving/propagation.h"

namespace wam::engine {
namespace {

// By how much one station's arrival depends on one of the region's unknowns.
struct Dependence {
  int row = 0;
  std::size_t column = 0;
  double factor = 0;
};
using Dependences = boost::container::small_vector<Dependence, 4 * kMostArrivals>;

void add_sizes(const RegionDoubts::Live& live, const ByStation<1>& offset_m,
               const ByStation<3>& slopes, const Eigen::RowVector4d& map,
               std::vector<Threat>& threats) {
  for (const RegionDoubts::Size& size : live.sizes) {
    threats.push_back({live.fault, size.chance, size.untested,
                       offset_m + slopes.lazyProduct(size.mean_m.cast<double>()),
                       slopes.lazyProduct(size.spread_m.cast<double>())});
    threats.back().map_m << map.head<3>() * size.spread_m.cast<double>(),
        map[3] + map.head<3>().dot(size.mean_m.cast<double>());
  }
}

void add_dependences(const RegionDoubts& region, const Sight& sight, int row, Dependences& all,
                     Exposure& exposure) {
  const auto own = std::ranges::lower_bound(region.stations, sight.station);
  if (own != region.stations.end() && *own == sight.station) {
    all.push_back({row, static_cast<std::size_t>(own - region.stations.begin()), 1});
    exposure.own_m2[row] = region.standings[all.back().column].own_m2;
    for (const RegionDoubts::Live& live : region.direct[all.back().column]) {
      if (const Eigen::Vector3d slope = slope_of(live.fault, sight); !slope.isZero()) {
        ByStation<3> slopes = ByStation<3>::Zero(exposure.own_m2.size(), 3);
        slopes.row(row) = slope;
        add_sizes(live, ByStation<1>::Zero(slopes.rows()), slopes, Eigen::RowVector4d::Zero(),
                  exposure.threats);
      }
    }
  }
  std::size_t column = region.stations.size() + 2;
  for (const Fault& fault : region.adopted) {
    for (int axis = 0; axis < fault.dimensions(); ++axis, ++column) {
      if (fault.subject == sight.station) {
        all.push_back({row, column, slope_of(fault, sight)[axis]});
      }
    }
  }
}

void add_threats(const RegionDoubts& region, const Dependences& dependences,
                 std::span<const Sight> sights, const HeightTerms& weather,
                 std::vector<Threat>& threats) {
  struct Touch {
    const RegionDoubts::Effect* effect;
    const Dependence* dependence;
  };
  boost::container::small_vector<Touch, 256> touches;
  for (const Dependence& dependence : dependences) {
    for (const RegionDoubts::Effect& effect : region.effects[dependence.column]) {
      touches.push_back({&effect, &dependence});
    }
  }
  std::ranges::sort(touches, {}, [](const Touch& touch) {
    return std::pair(touch.effect->live, touch.dependence);
  });
  const auto rows = std::ssize(sights);
  for (auto touch = touches.begin(); touch != touches.end();) {
    const std::uint32_t index = touch->effect->live;
    const RegionDoubts::Live& live = region.live[index];
    ByStation<1> offset_m = ByStation<1>::Zero(rows);
    ByStation<3> slopes = ByStation<3>::Zero(rows, 3);
    for (; touch != touches.end() && touch->effect->live == index; ++touch) {
      const auto [row, column, factor] = *touch->dependence;
      offset_m[row] += factor * touch->effect->offset;
      slopes.row(row) += factor * touch->effect->slope.cast<double>();
    }
    for (int row = 0; row < rows && live.is_direct; ++row) {
      slopes.row(row) += slope_of(live.fault, sights[row]);
    }
    add_sizes(live, offset_m, slopes, -weather.transpose().lazyProduct(live.weather.cast<double>()),
              threats);
  }
}

// A clock that was found since the last fit, or that aircraft have tied to others, may hang on a
// beacon in a way that the fit has not weighed. At worst that beacon is misplaced, all the untested
// stations follow it, and its error looks just like a move of the aircraft.
void add_unweighed_beacon(const RegionDoubts& region, std::span<const Sight> sights,
                          std::vector<Threat>& threats) {
  ByStation<3> slopes = ByStation<3>::Zero(std::ssize(sights), 3);
  std::optional<Fault> fault;
  std::optional<std::uint32_t> component;
  bool is_unweighed = false;
  for (int row = 0; row < std::ssize(sights); ++row) {
    const auto at = std::ranges::lower_bound(region.stations, sights[row].station);
    const RegionDoubts::Standing own = at != region.stations.end() && *at == sights[row].station
                                           ? region.standings[at - region.stations.begin()]
                                           : RegionDoubts::Standing{};
    if (!own.is_tested) {
      slopes.row(row) = sights[row].towards;
      fault = {FaultKind::kStationPlace, sights[row].station};
    }
    component = component ? component : own.component;
    is_unweighed = is_unweighed || !own.is_heard || (own.component && own.component != component);
  }
  if (!is_unweighed || !fault) {
    return;
  }
  for (const FaultSize& size : sizes_of(FaultKind::kBeaconPlace)) {
    threats.push_back(
        {*fault, size.chance, true, ByStation<1>::Zero(slopes.rows()), size.sigma_m * slopes});
  }
}

// The fit leaves a tie by aircraft free, and one that rests on a few takes on their errors.
void add_loose_ties(const RegionDoubts& region, std::span<const Sight> sights,
                    std::vector<Threat>& threats) {
  constexpr double kChance = 4e-3;
  constexpr double kSigmaM = 30;
  boost::container::small_vector<std::optional<std::uint32_t>, kMostArrivals> components;
  for (const Sight& sight : sights) {
    const auto at = std::ranges::lower_bound(region.stations, sight.station);
    components.push_back(at != region.stations.end() && *at == sight.station
                             ? region.standings[at - region.stations.begin()].component
                             : std::nullopt);
  }
  for (auto own = components.begin(); own != components.end(); ++own) {
    const auto is_another = [&](const auto& other) { return other && other != *own; };
    if (!*own || std::ranges::find(components, *own) != own ||
        std::ranges::none_of(components, is_another)) {
      continue;
    }
    ByStation<3> spread_m = ByStation<3>::Zero(std::ssize(sights), 3);
    std::ranges::transform(components, spread_m.col(0).begin(),
                           [&](const auto& other) { return other == *own ? kSigmaM : 0; });
    threats.push_back({{FaultKind::kDelay, sights[own - components.begin()].station},
                       kChance,
                       true,
                       ByStation<1>::Zero(spread_m.rows()),
                       spread_m});
  }
}

}  // namespace

void Doubts::expose(const Sites& sites, std::span<const StationId> stations, const Ecef& aircraft,
                    SignalKind kind, Exposure& exposure) const {
  exposure.covariance_m2.setZero(std::ssize(stations), std::ssize(stations));
  exposure.own_m2.setZero(std::ssize(stations));
  exposure.threats.clear();
  exposure.map_m2 = 0;
  exposure.datums = {};
  if (!regions_ || stations.empty()) {
    return;
  }
  boost::container::small_vector<StationIndex, kMostArrivals> indices;
  boost::container::small_vector<std::uint16_t, kMostArrivals> homes;
  for (const StationId id : stations) {
    indices.push_back(sites.index_of(id).value());
    homes.push_back((*homes_)[indices.back()]);
  }
  std::ranges::sort(homes);
  const RegionDoubts& region = *(*regions_)[homes[homes.size() / 2]];

  boost::container::small_vector<Sight, kMostArrivals> sights;
  Dependences dependences;
  const double height_m = vertical_at(aircraft).height_m;
  for (int row = 0; row < std::ssize(stations); ++row) {
    const Site& site = sites[indices[row]];
    const Eigen::Vector3d away_m = aircraft - site.position_ecef_m;
    const double range_m = std::max(away_m.norm(), 1.0);
    sights.push_back({site.id, std::nullopt, away_m / range_m,
                      sector_of(site.east_north * away_m.cast<float>()), kind, 1});
    add_dependences(region, sights.back(), row, dependences, exposure);
    dependences.push_back(
        {row, region.stations.size(),
         range_m * mean_refractivity(range_m * range_m, site.height_m, height_m)});
    dependences.push_back({row, region.stations.size() + 1, range_m * refractivity(0.0)});
  }
  add_loose_ties(region, {sights.data(), sights.size()}, exposure.threats);
  add_unweighed_beacon(region, {sights.data(), sights.size()}, exposure.threats);
  if (region.stations.empty()) {
    return;
  }
  for (const Dependence& one : dependences) {
    for (const Dependence& other : dependences) {
      const auto [low, high] = std::minmax(one.column, other.column);
      exposure.covariance_m2(one.row, other.row) +=
          one.factor * other.factor * region.covariance[high * (high + 1) / 2 + low];
    }
  }
  const HeightTerms weather = height_terms(
      (sites[indices[0]].east_north * (aircraft - region.centre).cast<float>()).cast<double>(),
      height_m);
  add_threats(region, dependences, {sights.data(), sights.size()}, weather, exposure.threats);
  exposure.map_m2 = weather.dot(region.weather_m2.lazyProduct(weather));
  exposure.datums = region.datums;
}

bool Doubts::has_false_altitude(Address aircraft) const {
  return regions_ && std::ranges::any_of(*regions_, [&](const auto& region) {
           return contains(region->false_altitudes, aircraft);
         });
}

}  // namespace wam::engine
