#include "radio/adsb.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "radio/mode_s.h"

namespace wam {
namespace {

// Where the number of longitude zones falls from n to n - 1, for n from 59 to 2:
// acos(sqrt((1 - cos(pi / 30)) / (1 - cos(2 pi / n)))). A table gives the same bits everywhere.
constexpr std::array<double, 58> kZoneLimitsDeg{
    10.47047130, 14.82817437, 18.18626357, 21.02939493, 23.54504487, 25.82924707, 27.93898710,
    29.91135686, 31.77209708, 33.53993436, 35.22899598, 36.85025108, 38.41241892, 39.92256684,
    41.38651832, 42.80914012, 44.19454951, 45.54626723, 46.86733252, 48.16039128, 49.42776439,
    50.67150166, 51.89342469, 53.09516153, 54.27817472, 55.44378444, 56.59318756, 57.72747354,
    58.84763776, 59.95459277, 61.04917774, 62.13216659, 63.20427479, 64.26616523, 65.31845310,
    66.36171008, 67.39646774, 68.42322022, 69.44242631, 70.45451075, 71.45986473, 72.45884545,
    73.45177442, 74.43893416, 75.42056257, 76.39684391, 77.36789461, 78.33374083, 79.29428225,
    80.24923213, 81.19801349, 82.13956981, 83.07199445, 83.99173563, 84.89166191, 85.75541621,
    86.53536998, 87.00000000};

int longitude_zones(double lat_deg) {
  const auto* limit =
      std::lower_bound(kZoneLimitsDeg.begin(), kZoneLimitsDeg.end(), std::abs(lat_deg));
  return static_cast<int>(kZoneLimitsDeg.end() - limit) + 1;
}

double nearest_deg(std::uint32_t steps, int zones, double reference_deg) {
  const double zone_deg = 360.0 / zones;
  const double fraction = steps / 131072.0;
  return zone_deg * (std::floor(reference_deg / zone_deg - fraction + 0.5) + fraction);
}

}  // namespace

bool is_surface_position(const Frame& frame) {
  const int type = adsb_type_code(frame).value_or(0);
  return type >= 5 && type <= 8;
}

std::optional<CompactPosition> adsb_position(const Frame& frame) {
  const int type = adsb_type_code(frame).value_or(0);
  // The low 12 bits of the latitude, and the longitude. One true place in 500 million has neither.
  if (type < 9 || type == 19 || type > 22 ||
      (frame_bits(frame, 60, 12) | frame_bits(frame, 72, 17)) == 0) {
    return std::nullopt;
  }
  return CompactPosition{frame_bits(frame, 54, 1) != 0, frame_bits(frame, 55, 17),
                         frame_bits(frame, 72, 17)};
}

bool has_ground_speed(const Frame& frame) {
  if (adsb_type_code(frame) != 19) {
    return false;
  }
  const std::uint32_t subtype = frame_bits(frame, 38, 3);
  return (subtype == 1 || subtype == 2) && frame_bits(frame, 47, 10) != 0 &&
         frame_bits(frame, 58, 10) != 0;
}

std::optional<std::int32_t> adsb_height_less_altitude_ft(const Frame& frame) {
  if (adsb_type_code(frame) != 19) {
    return std::nullopt;
  }
  const std::uint32_t subtype = frame_bits(frame, 38, 3);
  const auto steps = static_cast<std::int32_t>(frame_bits(frame, 82, 7));
  if (subtype < 1 || subtype > 4 || steps == 0) {
    return std::nullopt;
  }
  return (steps - 1) * (frame_bits(frame, 81, 1) != 0 ? -25 : 25);
}

std::optional<Geodetic> locate(const CompactPosition& compact, const Geodetic& reference) {
  const int fewer = compact.odd ? 1 : 0;
  const double lat_deg = nearest_deg(compact.lat, 60 - fewer, reference.lat_deg);
  if (std::abs(lat_deg) > 90) {
    return std::nullopt;
  }
  const int zones = std::max(longitude_zones(lat_deg) - fewer, 1);
  const double lon_deg = nearest_deg(compact.lon, zones, reference.lon_deg);
  return Geodetic{lat_deg, lon_deg - 360 * std::floor((lon_deg + 180) / 360), reference.height_m};
}

// The two grids differ by one zone in a circle, so the difference of a place's fractions in them is
// its fraction of the circle. That is near enough to choose the zone.
std::optional<Geodetic> locate_pair(const CompactPosition& newer, const CompactPosition& older) {
  const CompactPosition& even = newer.odd ? older : newer;
  const CompactPosition& odd = newer.odd ? newer : older;
  const auto rough_deg = [](std::uint32_t difference) {
    return std::remainder(difference % 131072 * 360.0 / 131072, 360);
  };
  const Geodetic rough{rough_deg(even.lat - odd.lat), rough_deg(even.lon - odd.lon), 0};
  const std::optional<Geodetic> place = locate(newer, rough);
  const std::optional<Geodetic> before = locate(older, rough);
  return place && before && longitude_zones(place->lat_deg) == longitude_zones(before->lat_deg)
             ? place
             : std::nullopt;
}

}  // namespace wam
