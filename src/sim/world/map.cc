#include "sim/world/map.h"

#include <GeographicLib/Geocentric.hpp>
#include <algorithm>
#include <utility>

#include "base/error.h"
#include "geo/geoid.h"

namespace wam::sim {
namespace {

constexpr double kAspect = 1.6;
constexpr double kHighestHillM = 700;
constexpr double kFoothillsM = 50'000;

// Four maps in five lie where arithmetic on degrees goes wrong.
GeographicLib::LocalCartesian choose_centre(Random& random) {
  double lat_deg = random.uniform(-60, 60);
  double lon_deg = random.uniform(-180, 180);
  const double nudge_deg = random.uniform(-0.3, 0.3);
  switch (random.below(5)) {
    case 0:
      lon_deg = nudge_deg;
      break;
    case 1:
      lon_deg = 180 + nudge_deg;
      break;
    case 2:
      lat_deg = nudge_deg;
      break;
    case 3:
      lat_deg = std::copysign(random.uniform(64, 75), lat_deg);
      break;
    default:
      break;
  }
  return {lat_deg, lon_deg};
}

}  // namespace

Eigen::Vector3d to_ecef_m(const Geodetic& position) {
  Eigen::Vector3d ecef_m;
  GeographicLib::Geocentric::WGS84().Forward(position.lat_deg, position.lon_deg, position.height_m,
                                             ecef_m.x(), ecef_m.y(), ecef_m.z());
  return ecef_m;
}

Waves::Waves(Random& random, double shortest_m, double longest_m) {
  for (Wave& wave : waves_) {
    const double length_m = random.log_uniform(shortest_m, longest_m);
    wave = {heading(random.angle()) * 2 * kPi / length_m, random.angle()};
  }
}

double Waves::at(const Point& point) const {
  double sum = 0;
  for (const Wave& wave : waves_) {
    sum += std::sin(wave.radians_per_m.dot(point) + wave.phase);
  }
  return sum / static_cast<double>(waves_.size());
}

Map::Map(Random random, double area_km2)
    : half_size_(Point(kAspect, 1) * 500 * std::sqrt(area_km2 / kAspect)),
      plane_(choose_centre(random)),
      x_axis_(heading(random.angle())),
      sea_level_m_(random.uniform(-50, 55)),
      strait_half_width_m_(std::min(random.uniform(15e3, 40e3), half_size_.y() / 6)),
      meander_(random, 2 * half_size_.y(), 6 * half_size_.y()),
      coast_(random, 40e3, 200e3),
      hills_(random, 90e3, 300e3) {}

Map::Map(std::uint64_t seed, double area_km2, std::shared_ptr<const Survey> survey)
    : Map(Random(seed, Stream::kMap), area_km2) {
  if (survey) {
    survey_ = std::move(survey);
    fit_to_survey();
  }
}

void Map::fit_to_survey() {
  constexpr double kMastM = 20;
  constexpr double kMarginM = 30'000;
  constexpr double kFarthestSiteM = 2'000'000;
  std::vector<Geodetic> ground;
  for (const Station& station : survey_->network.stations) {
    if (const auto [lat_deg, lon_deg, height_m] = station.position; station.enabled) {
      ground.push_back({lat_deg, lon_deg, height_m - kMastM});
    }
  }
  if (ground.size() < 4) {
    throw Error("the network has {} stations that are enabled, and it takes 4", ground.size());
  }
  for (const Airport& airport : survey_->network.airports) {
    if (airport.enabled) {
      ground.push_back(airport.position);
    }
  }
  Eigen::Vector3d middle_m = Eigen::Vector3d::Zero();
  for (const Geodetic& each : ground) {
    middle_m += to_ecef_m(each) / static_cast<double>(ground.size());
  }
  Geodetic centre;
  GeographicLib::Geocentric::WGS84().Reverse(middle_m.x(), middle_m.y(), middle_m.z(),
                                             centre.lat_deg, centre.lon_deg, centre.height_m);
  const auto from_middle_m = [&](const Geodetic& each) {
    return (to_ecef_m(each) - middle_m).norm();
  };
  if (const Geodetic far = std::ranges::max(ground, {}, from_middle_m);
      from_middle_m(far) > kFarthestSiteM) {
    throw Error("the site at {}, {} is over {} km from the network's middle", far.lat_deg,
                far.lon_deg, kFarthestSiteM / 1000);
  }
  plane_.Reset(centre.lat_deg, centre.lon_deg);
  x_axis_ = Point::UnitX();
  half_size_ = Point::Zero();
  for (const Geodetic& each : ground) {
    half_size_ = half_size_.cwiseMax(known_ground_.emplace_back(place_of(each)).point.cwiseAbs());
  }
  half_size_ += Point::Constant(kMarginM);
  const double lowest_m = std::ranges::min(ground, {}, &Geodetic::height_m).height_m;
  sea_level_m_ = survey_->terrain ? sea_level_at(centre) : std::min(lowest_m, 50.0);
}

Point Map::clamp(const Point& point) const {
  return point.cwiseMax(-half_size_).cwiseMin(half_size_);
}

Point Map::anywhere(Random& random) const {
  return Point{random.uniform(-1, 1), random.uniform(-1, 1)}.cwiseProduct(half_size_);
}

Point Map::on_land(Random& random) const {
  Point point = anywhere(random);
  while (inland_m(point) < 0) {
    point = anywhere(random);
  }
  return point;
}

double Map::inland_m(const Point& point) const {
  if (survey_) {
    return kFoothillsM;
  }
  const double middle_m = 0.5 * half_size_.y() * meander_.at({point.x(), 0});
  return std::abs(point.y() - middle_m) - strait_half_width_m_ * (1 + 1.4 * coast_.at(point));
}

double Map::ground_m(const Point& point) const {
  if (survey_ && survey_->terrain) {
    return sea_level_m_ + survey_->terrain->above_sea_m(place(point, 0).geodetic).value_or(0);
  }
  if (survey_) {
    return std::ranges::min_element(
               known_ground_, {},
               [&](const Place& each) { return (each.point - point).squaredNorm(); })
        ->geodetic.height_m;
  }
  const double rise = std::clamp(inland_m(point) / kFoothillsM, 0.0, 1.0);
  const double relief = (1 + hills_.at(point)) / 2;
  return sea_level_m_ + kHighestHillM * rise * relief * relief;
}

Point Map::to_east_north(const Point& way) const {
  return x_axis_ * way.x() + left_of(x_axis_) * way.y();
}

Place Map::place(const Point& point, double height_m) const {
  const Point east_north = to_east_north(point);
  Geodetic geodetic;
  plane_.Reverse(east_north.x(), east_north.y(), 0, geodetic.lat_deg, geodetic.lon_deg,
                 geodetic.height_m);
  geodetic.height_m = height_m;
  return {point, geodetic, to_ecef_m(geodetic)};
}

// The inverse of place(): where the position's vertical meets the plane.
Place Map::place_of(const Geodetic& position) const {
  const auto local_m = [&](double height_m) {
    Eigen::Vector3d local;
    plane_.Forward(position.lat_deg, position.lon_deg, height_m, local.x(), local.y(), local.z());
    return local;
  };
  const Eigen::Vector3d foot = local_m(0);
  const Eigen::Vector3d up = local_m(1000) - foot;
  const Point east_north = (foot - up * foot.z() / up.z()).head<2>();
  return {
      {east_north.dot(x_axis_), east_north.dot(left_of(x_axis_))}, position, to_ecef_m(position)};
}

}  // namespace wam::sim
