#include "feed/asterix/site.h"

#include <fmt/core.h>
#include <algorithm>
#include <cmath>
#include <set>
#include <span>

#include "base/contains.h"
#include "base/error.h"
#include "geo/csv_reader.h"
#include "geo/geodesy.h"
#include "recording/reference_point.h"

namespace wam::feed::asterix {
namespace {

constexpr double kRadioHorizonKm = 450;         // For an aircraft at 40,000 ft.
constexpr std::size_t kProposedStations = 192;  // Leaves a quarter of the numbers for neighbours.
// The customer has 14 aircraft a station at peak. The rest is for growth, and numbers that rest.
constexpr std::size_t kTracksPerStation = 18;
constexpr std::size_t kMostBeacons = 510;  // Keeps a status within one datagram.
constexpr std::string_view kAllTracks = "all";

double wrapped(double lon_deg) { return std::remainder(lon_deg, 360); }

// Longitudes here run on from area.west_deg without wrapping.
void split(const Area& area, std::span<Geodetic> stations, std::vector<Area>& areas) {
  const auto extent = [&](double Geodetic::*axis) {
    const auto [least, most] = std::ranges::minmax(stations, {}, axis);
    return most.*axis - least.*axis;
  };
  if (stations.size() <= kProposedStations) {
    areas.push_back(
        {area.south_deg, wrapped(area.west_deg), area.north_deg, wrapped(area.east_deg)});
    if (area.east_deg - area.west_deg >= 360) {
      areas.back() = {.south_deg = area.south_deg, .north_deg = area.north_deg};
    }
    return;
  }
  const bool tall = extent(&Geodetic::lat_deg) > extent(&Geodetic::lon_deg);
  const auto axis = tall ? &Geodetic::lat_deg : &Geodetic::lon_deg;
  std::ranges::sort(stations, {}, axis);
  const std::size_t half = stations.size() / 2;
  Area low = area;
  Area high = area;
  const double border = std::round((stations[half - 1].*axis + stations[half].*axis) * 500) / 1000;
  (tall ? low.north_deg : low.east_deg) = border;
  (tall ? high.south_deg : high.west_deg) = border;
  split(low, stations.first(half), areas);
  split(high, stations.subspan(half), areas);
}

std::optional<std::uint32_t> first_track_in(const CsvReader& row, std::size_t column) {
  if (row.text(column) == kAllTracks) {
    return std::nullopt;
  }
  const auto first = static_cast<std::uint32_t>(row.integer(column, 0, 1 << 30));
  if (first % kTrackNumbers != 0) {
    row.fail(column, fmt::format("is not a multiple of {}", kTrackNumbers));
  }
  return first;
}

// An area has one source for all tracks, or one for each block of them from the first up.
void require_every_track_once(const std::vector<Source>& sources,
                              const std::filesystem::path& file) {
  for (const Source& source : sources) {
    const auto count = [&](std::optional<std::uint32_t> first_track) {
      return std::ranges::count_if(sources, [&](const Source& other) {
        return other.area == source.area && other.first_track == first_track;
      });
    };
    const std::optional<std::uint32_t> first = source.first_track;
    if (first && (count(first) > 1 || count(std::nullopt) > 0)) {
      throw Error("{}: another source of the same area carries the tracks of {}/{}", file.string(),
                  source.id.sac, source.id.sic);
    }
    if (first > 0U && count(*first - kTrackNumbers) == 0) {
      throw Error("{}: the area of {}/{} has no source with first_track {}", file.string(),
                  source.id.sac, source.id.sic, *first - kTrackNumbers);
    }
  }
}

std::vector<Area> propose_areas(const Network& network) {
  if (network.stations.size() <= kMostStations) {
    return {Area{}};
  }
  std::vector<Geodetic> stations;
  std::ranges::transform(network.stations, std::back_inserter(stations), &Station::position);
  const double middle_deg = recording::centre_of(network.stations)->lon_deg;
  for (Geodetic& station : stations) {
    station.lon_deg = middle_deg + wrapped(station.lon_deg - middle_deg);
  }
  std::vector<Area> areas;
  split({.west_deg = middle_deg - 180, .east_deg = middle_deg + 180}, stations, areas);
  return areas;
}

}  // namespace

std::vector<Source> read_sources(const std::filesystem::path& file) {
  CsvReader row(file, {"sac", "sic", "south", "west", "north", "east", "first_track"},
                {"reference_lat", "reference_lon"});
  std::vector<Source> sources;
  std::set<SourceId> used;
  while (row.next_row()) {
    sources.push_back({{static_cast<std::uint8_t>(row.integer(0, 0, 255)),
                        static_cast<std::uint8_t>(row.integer(1, 0, 255))},
                       {row.number(2, -90, 90), row.number(3, -180, 180), row.number(4, -90, 90),
                        row.number(5, -180, 180)},
                       first_track_in(row, 6),
                       row.text(6) == kAllTracks});
    if (!row.text(7).empty() || !row.text(8).empty()) {
      sources.back().reference_point = {row.number(7, -90, 90), row.number(8, -180, 180)};
    }
    if (!used.insert(sources.back().id).second) {
      row.fail("an earlier area has the same sac and sic");
    }
    if (sources.back().area.south_deg >= sources.back().area.north_deg) {
      row.fail("south is not less than north");
    }
  }
  if (sources.empty()) {
    row.fail("there is no area");
  }
  require_every_track_once(sources, file);
  return sources;
}

std::string sources_csv(const std::vector<Source>& sources) {
  std::string text = "sac,sic,south,west,north,east,first_track\n";
  for (const Source& source : sources) {
    const Area& area = source.area;
    text += fmt::format(
        "{},{},{:.3f},{:.3f},{:.3f},{:.3f},{}\n", source.id.sac, source.id.sic, area.south_deg,
        area.west_deg, area.north_deg, area.east_deg,
        source.first_track ? std::to_string(*source.first_track) : std::string(kAllTracks));
  }
  return text;
}

std::vector<Source> propose_sources(const Network& network, SourceId first,
                                    std::optional<std::uint32_t> tracks) {
  const std::size_t highest_track = tracks ? *tracks : network.stations.size() * kTracksPerStation;
  std::vector<Source> sources;
  unsigned sic = first.sic;
  for (const Area& area : propose_areas(network)) {
    for (std::uint32_t track = 0; track <= highest_track; track += kTrackNumbers, ++sic) {
      if (sic > 0xFF) {  // The next SAC is another country's.
        throw Error("the sources do not fit in SICs {} to 255; lower --sic or --tracks", first.sic);
      }
      sources.push_back({{first.sac, static_cast<std::uint8_t>(sic)}, area, track});
    }
  }
  return sources;
}

void Site::describe(const Network& network) {
  std::multimap<double, const Station*> by_distance;
  for (const Station& station : network.stations) {
    by_distance.emplace(source_.area.distance_km(station.position), &station);
  }
  too_many_stations_ = by_distance.count(0) > kMostStations;
  std::vector<StationId> stations;
  own_.clear();
  disabled_.clear();
  for (const auto& [distance_km, station] : by_distance) {
    if (distance_km == 0 && station->enabled) {
      own_.push_back(station->id);
    }
    if (distance_km <= kRadioHorizonKm && stations.size() < kMostStations) {
      stations.push_back(station->id);
      if (!station->enabled) {
        disabled_.push_back(station->id);
      }
    }
  }
  number(stations);
  spoken_for_.reset();
  for (const auto& [station, number] : numbers_) {
    spoken_for_.set(number);
  }
  for (const Station& station : network.stations) {
    if (station.id <= kMostStations) {
      spoken_for_.set(station.id);
    }
  }
  beacons_.clear();
  for (const Beacon& beacon : network.beacons) {
    if (source_.area.contains(beacon.position) && beacons_.size() < kMostBeacons) {
      beacons_.push_back(beacon);
    }
  }
}

void Site::refer_to(const Geodetic& point_of_cluster) {
  reference_ = source_.reference_point.value_or(source_.area.nearest_to(point_of_cluster));
  origin_ = to_ecef(*reference_);
  axes_ = east_north_up(origin_);
}

void Site::number(const std::vector<StationId>& stations) {
  const std::set<StationId> wanted(stations.begin(), stations.end());
  std::erase_if(numbers_, [&](const auto& entry) {
    const auto [station, number] = entry;
    return !wanted.contains(station) || (station != number && wanted.contains(number));
  });
  std::bitset<kMostStations> taken;
  for (const auto& [station, number] : numbers_) {
    taken.set(number - 1U);
  }
  for (const StationId station : wanted) {
    if (!numbers_.contains(station)) {
      std::size_t place = (station - 1) % kMostStations;
      while (taken[place]) {
        place = (place + 1) % kMostStations;
      }
      taken.set(place);
      numbers_[station] = static_cast<std::uint8_t>(place + 1);
    }
  }
}

std::optional<std::uint8_t> Site::number_of(StationId station) const {
  if (const auto found = numbers_.find(station); found != numbers_.end()) {
    return found->second;
  }
  if (station == 0 || station > kMostStations || spoken_for_[station]) {
    return std::nullopt;
  }
  return static_cast<std::uint8_t>(station);
}

bool Site::is_disabled(StationId station) const { return contains(disabled_, station); }

Site::InPlane Site::project(const Geodetic& position) const {
  const Ecef ecef = to_ecef({position.lat_deg, position.lon_deg, 0});
  return {(axes_ * (ecef - origin_)).head<2>(),
          (axes_ * east_north_up(ecef).transpose()).topLeftCorner<2, 2>()};
}

}  // namespace wam::feed::asterix
