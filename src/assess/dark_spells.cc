#include "assess/dark_spells.h"

#include <algorithm>
#include <set>

#include "assess/flight.h"
#include "geo/geodesy.h"
#include "sim/scoring/score.h"

namespace wam::assess {
namespace {

// The verdict lags a loss by some seconds, and tracks need some to start again.
constexpr Duration kTimeToRecover = 15s;
constexpr Duration kShortestStop = 2s;

std::vector<Geodetic> places_in(const Volume& volume, const Network& network) {
  constexpr int kSteps = 20;

  std::vector<Geodetic> corners;
  for (const std::vector<Geodetic>& ring : volume.rings) {
    corners.insert(corners.end(), ring.begin(), ring.end());
  }
  std::vector<Geodetic> places;
  std::ranges::transform(network.stations, std::back_inserter(places), &Station::position);
  std::ranges::transform(network.airports, std::back_inserter(places), &Airport::position);
  if (!corners.empty()) {
    const auto [south, north] = std::ranges::minmax(corners, {}, &Geodetic::lat_deg);
    const auto [west, east] = std::ranges::minmax(corners, {}, &Geodetic::lon_deg);
    for (int row = 0; row < kSteps; ++row) {
      for (int column = 0; column < kSteps; ++column) {
        places.push_back({std::lerp(south.lat_deg, north.lat_deg, (row + 0.5) / kSteps),
                          std::lerp(west.lon_deg, east.lon_deg, (column + 0.5) / kSteps)});
      }
    }
  }
  const sim::Airspace airspace(network.airports, {});
  std::erase_if(places, [&](const Geodetic& place) {
    return !volume.holds(place, std::nullopt, airspace.zone_at(place).terminal);
  });
  for (std::size_t i = 0; i < corners.size(); i += 1 + corners.size() / kSteps / kSteps) {
    places.push_back(corners[i]);
  }
  return places;
}

}  // namespace

DarkSpells::DarkSpells(std::span<const Volume> volumes, sim::Span recorded, WallTime start)
    : volumes_(volumes), recorded_(recorded), last_tick_(start), watches_(volumes.size()) {}

void DarkSpells::use(const Network& network) {
  std::vector<std::pair<StationId, Ecef>> sites;
  for (const Station& station : network.stations) {
    if (station.enabled) {
      sites.emplace_back(station.id, to_ecef(station.position));
    }
  }
  for (std::size_t i = 0; i < volumes_.size() && !sites.empty(); ++i) {
    std::set<StationId> nearest;
    for (const Geodetic& place : places_in(volumes_[i], network)) {
      const auto distance_m2 = [at = to_ecef(place)](const auto& site) {
        return (site.second - at).squaredNorm();
      };
      nearest.insert(std::ranges::min_element(sites, {}, distance_m2)->first);
    }
    watches_[i].stations.assign(nearest.begin(), nearest.end());
  }
}

void DarkSpells::add(const engine::Publication& publication) {
  if (publication.tick.time < last_tick_) {
    return;
  }
  no_more_ticks_before(publication.tick.time);
  last_tick_ = publication.tick.time;
  if (const std::optional<engine::Verdict>& verdict = publication.verdict) {
    const engine::Verdict::Reason* blind = verdict->find(engine::Cause::kBlindArea);
    const auto is_blind = [&](StationId id) {
      return blind != nullptr && std::ranges::binary_search(blind->ids, id);
    };
    for (Watch& watch : watches_) {
      watch.is_dark = verdict->fitness == engine::Fitness::kUnfit ||
                      std::ranges::any_of(watch.stations, is_blind);
    }
  }
}

void DarkSpells::no_more_ticks_before(WallTime time) {
  for (auto& [stations, is_dark, spells] : watches_) {
    if (!is_dark && time - last_tick_ < kShortestStop) {
      continue;
    }
    if (spells.empty() || last_tick_ - spells.back().to > kTimeToRecover) {
      std::erase_if(spells, [&](sim::Span spell) { return is_bridged(spell); });
      spells.push_back({last_tick_, time});
    }
    spells.back().to = time;
  }
}

bool DarkSpells::is_bridged(sim::Span spell) const {
  return spell.to - spell.from < kLongestBridge - kTimeToRecover &&
         spell.from > recorded_.from + sim::kRunWarmUp && spell.to < recorded_.to;
}

std::vector<sim::Span> DarkSpells::in_period(std::size_t volume, sim::Span period) const {
  std::vector<sim::Span> parts;
  for (const sim::Span spell : watches_[volume].spells) {
    const sim::Span part{std::max({spell.from, period.from, recorded_.from + sim::kRunWarmUp}),
                         std::min(spell.to, period.to)};
    if (part.from < part.to && !is_bridged(spell)) {
      parts.push_back(part);
    }
  }
  return parts;
}

}  // namespace wam::assess
