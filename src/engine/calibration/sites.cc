#include "engine/calibration/sites.h"

#include <algorithm>
#include <bit>
#include <map>
#include <ranges>
#include <utility>

#include "engine/calibration/ground.h"
#include "engine/solving/station_choice.h"
#include "geo/maths.h"

namespace wam::engine {

Sites::Sites(std::shared_ptr<const Network> network)
    : network_(std::move(network)),
      ground_m_(lowest_ground_m(*network_)),
      spacing_m_(spacings_m(*network_)) {
  for (const Station& station : network_->stations) {
    const Ecef position = to_ecef(station.position);
    sites_.push_back({position, east_north_up(position).topRows<2>().cast<float>(),
                      station.position.height_m, station.id,
                      static_cast<StationIndex>(sites_.size())});
  }
  index_stations();
  join_places();
  for (const Airport& airport : network_->airports) {
    if (airport.enabled) {
      airports_.push_back({to_ecef({airport.position.lat_deg, airport.position.lon_deg, 0}),
                           airport.radius_km * 1000});
      widest_airport_m_ = std::max(widest_airport_m_, airports_.back().radius_m);
    }
  }
  std::ranges::sort(airports_, {}, [](const Circle& airport) { return airport.centre_ecef_m.z(); });
}

void Sites::index_stations() {
  slots_.resize(std::bit_ceil(4 * sites_.size() + 1));
  slot_mask_ = static_cast<std::uint32_t>(slots_.size() - 1);
  for (StationIndex index = 0; index < sites_.size(); ++index) {
    std::uint32_t at = first_slot(sites_[index].id);
    while (slots_[at & slot_mask_].id != 0) {
      ++at;
    }
    slots_[at & slot_mask_] = {sites_[index].id, index};
  }
}

// A row of antennas that are each near the next does not become one place.
void Sites::join_places() {
  shared_sites_.resize(sites_.size());
  std::multimap<double, StationIndex> leaders;  // By z.
  for (const bool enabled : {true, false}) {
    for (StationIndex index = 0; index < sites_.size(); ++index) {
      if (network_->stations[index].enabled != enabled) {
        continue;
      }
      Site& site = sites_[index];
      const double z_m = site.position_ecef_m.z();
      const auto near = std::ranges::subrange(leaders.lower_bound(z_m - kSamePlaceM),
                                              leaders.upper_bound(z_m + kSamePlaceM));
      const auto leader = std::ranges::find_if(near, [&](const auto& each) {
        return (sites_[each.second].position_ecef_m - site.position_ecef_m).norm() < kSamePlaceM;
      });
      if (leader == near.end()) {
        leaders.emplace(z_m, index);
        continue;
      }
      site.place = leader->second;
      if (enabled) {
        shared_sites_[index] = shared_sites_[site.place] = sites_[site.place].id;
      }
    }
  }
}

void Sites::move_station(StationIndex index, const Eigen::Vector3d& shift_m) {
  Site& site = sites_[index];
  site.position_ecef_m += shift_m;
  site.east_north = east_north_up(site.position_ecef_m).topRows<2>().cast<float>();
  site.height_m = vertical_at(site.position_ecef_m).height_m;
}

std::optional<std::size_t> Sites::beacon_index_of(Address address) const {
  return find_beacon(network_->beacons, address);
}

bool Sites::near_airport(const Ecef& position, double margin_m) const {
  const Vertical vertical = vertical_at(position);
  const Ecef ground = position - vertical.height_m * vertical.up;
  const auto first_above = [&](double z_m) {
    return std::ranges::partition_point(
        airports_, [z_m](const Circle& airport) { return airport.centre_ecef_m.z() < z_m; });
  };
  const double reach_m = widest_airport_m_ + std::abs(margin_m) + 1;
  // The chord is shorter than the way along the ground by 1 m at 100 km.
  return std::any_of(first_above(ground.z() - reach_m), first_above(ground.z() + reach_m),
                     [&](const Circle& airport) {
                       return (ground - airport.centre_ecef_m).squaredNorm() <=
                              maths::square(std::max(airport.radius_m + margin_m, 0.0));
                     });
}

std::optional<std::size_t> find_beacon(std::span<const Beacon> beacons, Address address) {
  const auto found = std::ranges::lower_bound(beacons, address, {}, &Beacon::address);
  if (found == beacons.end() || found->address != address) {
    return std::nullopt;
  }
  return static_cast<std::size_t>(found - beacons.begin());
}

}  // namespace wam::engine
