#include "geo/network_csv.h"

#include <fmt/format.h>
#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <fstream>
#include <limits>
#include <map>
#include <system_error>

#include "base/error.h"
#include "geo/angle_text.h"
#include "geo/geoid.h"

namespace wam {
namespace {

// The Dead Sea's shore is at -430 m and Everest at 8,849 m; the geoid adds at most 110 m.
constexpr double kLowestHeightM = -600;
constexpr double kHighestHeightM = 9000;
constexpr double kLargestRadiusKm = 1000;
constexpr std::size_t kLongestNameBytes = 200;
constexpr std::size_t kMostRows = 65'535;

// The three files share these, so that one function reads each.
enum Column : std::size_t { kName, kLat, kLon, kOwn, kHeight, kAboveSea, kEnabled, kClock };

CsvReader open_table(const std::filesystem::path& path, std::string_view own_column) {
  CsvReader table(path, {"name", "lat", "lon", own_column},
                  {"height_m", "height_amsl_m", "enabled", "clock"});
  if (!table.has(kHeight) && !table.has(kAboveSea)) {
    table.fail(R"(the header has no column "height_m", or "height_amsl_m" for above sea level)");
  }
  return table;
}

std::string read_name(const CsvReader& row) {
  std::string name(without_formula_guard(row.text(kName)));
  if (name.size() > kLongestNameBytes) {
    row.fail(fmt::format("the name is longer than {} bytes", kLongestNameBytes));
  }
  if (boost::locale::conv::utf_to_utf<char>(name) != name) {
    row.fail("the name is not UTF-8; save the file as \"CSV UTF-8\"");
  }
  std::ranges::replace_if(
      name, [](unsigned char c) { return c < ' ' || c == 0x7F; }, ' ');
  return name;
}

double read_angle_deg(CsvReader& row, Column column) {
  if (!is_angle_text(row.text(column))) {
    const double most = column == kLat ? 90 : 360;
    const double degrees = row.number(column, -most, most);
    if (has_run_on_degrees(row.text(column))) {
      row.fail(column, "has too many digits for degrees; put a space before any minutes");
    }
    return degrees;
  }
  row.doubt_points();
  const auto degrees = parse_angle_deg(row.text(column), column == kLat ? "NS" : "EW");
  if (!degrees) {
    row.fail(column, column == kLat ? "is not a latitude, as 35.9034 or 35 54 12.3 N"
                                    : "is not a longitude, as -5.6034 or 5 36 12.3 W");
  }
  return *degrees;
}

// A network across longitude 180 is often written as running on past it, one way or the other.
Geodetic read_position(CsvReader& row) {
  Geodetic place{read_angle_deg(row, kLat), std::remainder(read_angle_deg(row, kLon), 360)};
  if (row.text(kHeight).empty() && row.has(kAboveSea)) {
    const double above_sea_m = row.number(kAboveSea, kLowestHeightM + 110, kHighestHeightM - 110);
    place.height_m = std::round((above_sea_m + sea_level_at(place)) * 1000) / 1000;
  } else {
    place.height_m = row.number(kHeight, kLowestHeightM, kHighestHeightM);
  }
  return place;
}

bool read_enabled(const CsvReader& row) {
  const std::string word = boost::to_lower_copy(std::string(row.text(kEnabled)));
  if (word == "no" || word == "n" || word == "false" || word == "0") {
    return false;
  }
  if (!word.empty() && word != "yes" && word != "y" && word != "true" && word != "1") {
    row.fail(kEnabled, "is neither yes nor no");
  }
  return true;
}

ClockSource read_clock(const CsvReader& row) {
  const std::string word = boost::to_lower_copy(std::string(row.text(kClock)));
  const auto* found = std::ranges::find(kClockSourceNames, word.empty() ? "beacon" : word);
  if (found == kClockSourceNames.end()) {
    row.fail(kClock, "is not beacon, gnss or free");
  }
  return static_cast<ClockSource>(found - kClockSourceNames.begin());
}

void check_count(const CsvReader& row, std::size_t count) {
  if (count > kMostRows) {
    row.fail(fmt::format("more than {} rows", kMostRows));
  }
}

// Stations or beacons, by rising key.
template <class Site, class ReadKey>
std::vector<Site> read_sites(CsvReader row, ReadKey read_key) {
  std::map<std::uint32_t, std::pair<std::size_t, Site>> found;
  while (row.next_row()) {
    const std::uint32_t key = read_key(row);
    const auto [entry, is_new] = found.try_emplace(
        key, row.line(), Site{key, read_name(row), read_position(row), read_enabled(row)});
    if (!is_new) {
      row.fail(kOwn, fmt::format("is already used on line {}", entry->second.first));
    }
    if constexpr (std::is_same_v<Site, Station>) {
      entry->second.second.clock = read_clock(row);
    }
    check_count(row, found.size());
  }
  std::vector<Site> sites;
  sites.reserve(found.size());
  for (auto& [key, entry] : found) {
    sites.push_back(std::move(entry.second));
  }
  return sites;
}

std::vector<Airport> read_airports(CsvReader row) {
  std::vector<Airport> airports;
  while (row.next_row()) {
    airports.push_back({read_name(row), read_position(row), row.number(kOwn, 0, kLargestRadiusKm),
                        read_enabled(row)});
    check_count(row, airports.size());
  }
  return airports;
}

template <class Place>
std::string shared_columns(const Place& place) {
  return fmt::format("{},{},{},{}", csv_field(place.name), place.position.lat_deg,
                     place.position.lon_deg, place.position.height_m);
}

template <class Place, class FormatRow>
void write_table(EnabledColumn column, const std::filesystem::path& path, std::string_view header,
                 const std::vector<Place>& places, FormatRow format_row) {
  const bool left_out =
      column == EnabledColumn::kWhereNeeded && std::ranges::all_of(places, &Place::enabled);
  std::ofstream file(path, std::ios::binary);
  file << header << (left_out ? "\n" : ",enabled\n");
  for (const Place& place : places) {
    const char* enabled = place.enabled ? ",yes\n" : ",no\n";
    file << format_row(place) << (left_out ? "\n" : enabled);
  }
  if (!file.flush()) {
    throw Error("{}: cannot write: {}", path.string(), std::generic_category().message(errno));
  }
}

}  // namespace

Address read_address(const CsvReader& row, std::size_t column) {
  const std::string_view text = row.text(column);
  Address address = 0;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), address, 16).ptr;
  if (text.size() != 6 || end != text.data() + text.size()) {
    const bool numeric = text.find_first_not_of("0123456789.,Ee+") == std::string_view::npos;
    row.fail(column, numeric ? "is not 6 hex digits; a spreadsheet may have taken it for a number, "
                               "so format the column as text and type it again"
                             : "is not 6 hex digits");
  }
  return address;
}

std::vector<Station> read_stations(const std::filesystem::path& file) {
  return read_sites<Station>(open_table(file, "id"), [](const CsvReader& row) {
    return static_cast<StationId>(row.integer(kOwn, 1, std::numeric_limits<StationId>::max()));
  });
}

Network read_network(const std::filesystem::path& folder) {
  Network network;
  network.stations = read_stations(folder / "stations.csv");
  network.beacons =
      read_sites<Beacon>(open_table(folder / "beacons.csv", "address"),
                         [](const CsvReader& row) { return read_address(row, kOwn); });
  network.airports = read_airports(open_table(folder / "airports.csv", "radius_km"));
  return network;
}

bool holds_network(const std::filesystem::path& folder) {
  return std::ranges::any_of(kNetworkFiles, [&](std::string_view name) {
    std::error_code unused;
    return std::filesystem::exists(folder / name, unused);
  });
}

void write_network(const std::filesystem::path& folder, const Network& network,
                   EnabledColumn column) {
  if (holds_network(folder)) {
    throw Error("{}: holds a network description already; name another folder", folder.string());
  }
  replace_network(folder, network, column);
}

void replace_network(const std::filesystem::path& folder, const Network& network,
                     EnabledColumn column) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) {
    throw Error("{}: cannot make the folder: {}", folder.string(), error.message());
  }
  const bool with_clocks = std::ranges::any_of(network.stations, [](const Station& station) {
    return station.clock != ClockSource::kBeacon;
  });
  write_table(column, folder / "stations.csv",
              with_clocks ? "id,name,lat,lon,height_m,clock" : "id,name,lat,lon,height_m",
              network.stations, [&](const Station& station) {
                const std::string row = fmt::format("{},{}", station.id, shared_columns(station));
                return with_clocks ? fmt::format("{},{}", row, name(station.clock)) : row;
              });
  write_table(column, folder / "beacons.csv", "address,name,lat,lon,height_m", network.beacons,
              [](const Beacon& beacon) {
                return fmt::format("{:06X},{}", beacon.address, shared_columns(beacon));
              });
  write_table(column, folder / "airports.csv", "name,lat,lon,height_m,radius_km", network.airports,
              [](const Airport& airport) {
                return fmt::format("{},{}", shared_columns(airport), airport.radius_km);
              });
}

}  // namespace wam
