#include "sim/stations/propagation.h"

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <functional>

#include "sim/scoring/usability.h"
#include "sim/world/layout.h"

namespace wam::sim {
namespace {

constexpr double kCellM = 15'000;
constexpr double kPathLifeS = 1.5;
constexpr double kEffectiveEarthRadiusM = 8'495'000;
constexpr double kLevelAt100KmDbfs = -26;
constexpr double kSlowFadingDb = 4;  // The airframe and the ground's reflection.
constexpr double kFastFadingDb = 2.5;

const Sector& sector_towards(const Site& site, const Point& point) {
  const double turns = angle_of(point - site.place.point) / (2 * kPi) + 1;
  const std::size_t count = site.sectors.size();
  return site.sectors.at(static_cast<std::size_t>(turns * static_cast<double>(count)) % count);
}

// Of the path, where it leaves the site.
double slope_towards(const Site& site, const Place& from, double range_m) {
  return (from.geodetic.height_m - site.place.geodetic.height_m) / range_m -
         range_m / (2 * kEffectiveEarthRadiusM);
}

bool covers(const Site& site, const Place& from) {
  const Detour& detour = site.detour;
  return detour.late_s != 0 && !detour.beacon &&
         (from.point - site.place.point).normalized().dot(detour.towards) >=
             std::cos(detour.half_arc) &&
         slope_towards(site, from, (from.ecef_m - site.place.ecef_m).norm()) < detour.ceiling_slope;
}

int most_reached(const Scenario& scenario) {
  return std::max(scenario.most_hearing, scenario.most_reached);
}

double free_space_dbfs(double range_m) {
  return kLevelAt100KmDbfs - 20 * std::log10(std::max(range_m, 100.0) / 100e3);
}

}  // namespace

Propagation::Propagation(const World& world, Share share)
    : world_(world),
      in_share_(world.sites.size()),
      cells_((2 * world.map.half_size() / kCellM).cast<int>() + Eigen::Vector2i::Ones()),
      added_to_(world.sites.size()) {
  std::size_t stations = world.scenario.stations;
  for (std::size_t site = 0; site < world.sites.size(); ++site) {
    if (const auto host = world.sites[site].host) {
      added_to_[*host].push_back(site);
      --stations;
    }
  }
  const std::size_t added = world.scenario.stations - stations;
  const auto along_map = nearest(world.sites, Point(-1e9, 0), world.sites.size());
  for (std::size_t rank = 0; rank < along_map.size(); ++rank) {
    in_share_[along_map[rank]] = rank * share.count / along_map.size() == share.index;
  }
  const std::size_t candidates =
      std::min<std::size_t>(stations, 2 * most_reached(world.scenario) + 12);
  for (int y = 0; y < cells_.y(); ++y) {
    for (int x = 0; x < cells_.x(); ++x) {
      const Point centre = Point(x + 0.5, y + 0.5) * kCellM - world.map.half_size();
      auto& near = sites_near_.emplace_back(nearest(world.sites, centre, candidates + added));
      std::erase_if(near, [&](std::size_t site) { return world.sites[site].host.has_value(); });
      near.resize(candidates);
    }
  }
}

std::size_t Propagation::cell_of(const Point& point) const {
  const Eigen::Vector2i cell =
      ((world_.map.clamp(point) + world_.map.half_size()) / kCellM).cast<int>();
  return cell.y() * cells_.x() + cell.x();
}

Paths::Path Propagation::path(const Place& from, std::size_t site, double level_dbfs) const {
  const Site& to = world_.sites[site];
  return {static_cast<std::uint32_t>(site), static_cast<float>(level_dbfs),
          world_.weather.mean_index(from, to.place) / kLightMPerS,
          sector_towards(to, from.point).echo_ns * 1e-9, covers(to, from)};
}

Paths Propagation::beacon_paths(const Mast& mast) const {
  Paths paths{.stale_s = kForever};
  for (const std::size_t site : mast.listeners) {
    const double range_m = (mast.place.ecef_m - world_.sites[site].place.ecef_m).norm();
    paths.all.push_back(path(mast.place, site, free_space_dbfs(range_m) - 4));
    paths.all.back().detoured |= world_.sites[site].detour.beacon == mast.address;
  }
  return paths;
}

// Empty unless the path clears the horizon and the skyline.
std::optional<double> Propagation::level_at(const Reply& reply, std::size_t index) const {
  const Place& from = reply.place;
  const Site& site = world_.sites[index];
  const double range_m = (from.ecef_m - site.place.ecef_m).norm();
  const Sector& sector = sector_towards(site, from.point);
  const bool hidden =
      sector.skyline_slope > 0 && slope_towards(site, from, range_m) < sector.skyline_slope;
  if (hidden || range_m > radio_horizon_m(world_.map, from, site.place) ||
      (site.viewshed && site.viewshed->hides(from.geodetic))) {
    return std::nullopt;
  }
  const double power_db = Random(world_.seed, Stream::kShadow, reply.aircraft).uniform(-3, 3);
  const StationId mast = site.on_hosts_mast ? world_.sites[*site.host].id : site.id;
  Random pair(world_.seed, Stream::kShadow, std::uint64_t{mast} << 32 | reply.aircraft);
  const double phase = pair.angle();
  const double fading_db = kSlowFadingDb * std::sin(phase + reply.sent_s * pair.uniform(0.05, 0.4));
  return free_space_dbfs(range_m) + power_db + sector.gain_db + fading_db;
}

// The odds depend on the station, on the pair and on the level, about alike. Around a median of 30%
// that gives the tenth and ninetieth percentiles of LocaRDS, 5 and 78%.
float Propagation::detection(const Reply& reply, std::size_t index, double level_dbfs) const {
  constexpr double kLogOddsPerDb = 0.12;
  const double median = world_.scenario.median_detection;
  if (median == 1) {
    return 1;
  }
  const std::uint64_t station = std::uint64_t{world_.sites[index].id} << 32;
  const double log_odds =
      std::log(median / (1 - median)) + Random(world_.seed, Stream::kDetection, station).normal(1) +
      Random(world_.seed, Stream::kDetection, station | reply.aircraft).normal(1) +
      kLogOddsPerDb * (level_dbfs - kLevelAt100KmDbfs);
  return static_cast<float>(1 / (1 + std::exp(-log_odds)));
}

// Keeps the strongest paths to the map's own sites, and all to the receivers added to those near.
void Propagation::trace(const Reply& reply, Paths& paths) const {
  paths.all.clear();
  paths.added.clear();
  paths.reach_share = false;
  const auto keep = [&](std::vector<Paths::Path>& list, std::size_t site, double level_dbfs) {
    list.push_back(path(reply.place, site, level_dbfs));
    list.back().detection = detection(reply, site, level_dbfs);
    paths.reach_share = paths.reach_share || in_share(site);
  };
  boost::container::small_vector<std::pair<double, std::size_t>, 160> levels;
  for (const std::size_t site : sites_near_[cell_of(reply.place.point)]) {
    if (const auto level_dbfs = level_at(reply, site)) {
      levels.emplace_back(*level_dbfs, site);
    }
    for (const std::size_t added : added_to_[site]) {
      if (const auto level_dbfs = level_at(reply, added)) {
        keep(paths.added, added, *level_dbfs);
      }
    }
  }
  std::ranges::sort(levels, std::greater{});
  levels.resize(std::min<std::size_t>(levels.size(), most_reached(world_.scenario) * 5 / 4 + 3));
  for (const auto& [level_dbfs, site] : levels) {
    keep(paths.all, site, level_dbfs);
  }
  paths.aircraft = reply.aircraft;
  paths.stale_s = reply.sent_s + kPathLifeS;
}

void Propagation::radiate(Reply& reply, Paths& paths, SignalsBySite& signals) const {
  if (reply.sent_s >= paths.stale_s || reply.aircraft != paths.aircraft) {
    trace(reply, paths);
  }
  if (!paths.reach_share) {
    return;
  }
  const Scenario& scenario = world_.scenario;
  const bool beacon = reply.aircraft == 0;
  Random random(world_.seed + reply.aircraft, Stream::kShadow,
                std::bit_cast<std::uint64_t>(reply.sent_s));
  boost::container::small_vector<std::pair<float, const Paths::Path*>, 160> heard;
  const auto listen = [&](const std::vector<Paths::Path>& list, double weakest_dbfs) {
    for (const Paths::Path& path : list) {
      const double level_dbfs = path.level_dbfs + random.normal(kFastFadingDb);
      if (level_dbfs > weakest_dbfs && !(beacon && random.chance(scenario.beacon_loss_share)) &&
          (path.detection == 1 || random.chance(path.detection))) {
        heard.emplace_back(level_dbfs, &path);
      }
    }
  };
  listen(paths.all, kSensitivityDbfs);
  const std::size_t most =
      scenario.fewest_hearing + random.below(scenario.most_hearing - scenario.fewest_hearing + 1);
  double weakest_dbfs = kSensitivityDbfs;
  if (!beacon && heard.size() > most) {
    std::ranges::nth_element(heard, heard.begin() + static_cast<std::ptrdiff_t>(most),
                             std::greater{});
    weakest_dbfs = heard[most].first;
    heard.resize(std::clamp<std::size_t>(scenario.most_reached, most, heard.size()));
  }
  // Added receivers take no site's turn. They hear what is as strong as that which a site hears.
  const std::size_t own = heard.size();
  listen(paths.added, weakest_dbfs);
  const auto air_s = static_cast<float>(air_time_s(reply.frame));
  for (std::size_t rank = 0; rank < heard.size(); ++rank) {
    const auto& [level_dbfs, path] = heard[rank];
    if (in_share(path->site)) {
      const Site& site = world_.sites[path->site];
      const double range_m =
          (reply.place.ecef_m - site.place.ecef_m - site.move.at(reply.sent_s)).norm();
      const bool detoured = path->detoured && reply.sent_s >= site.detour.start_s;
      const double late_s = path->echo_s + (detoured ? site.detour.late_s : 0);
      signals[path->site].push_back({reply.sent_s + range_m * path->s_per_m + late_s, &reply,
                                     level_dbfs, air_s, beacon || rank < most || rank >= own,
                                     std::min(own, most) >= kFewestToTimeBy});
    }
  }
}

}  // namespace wam::sim
