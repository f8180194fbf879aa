// The ground: a strait with an irregular coast and hills on both sides, put anywhere on WGS-84.
#pragma once

#include <Eigen/Core>
#include <GeographicLib/LocalCartesian.hpp>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "geo/network.h"
#include "geo/terrain.h"
#include "sim/random.h"

namespace wam::sim {

constexpr double kMetresPerFoot = 0.3048;
constexpr double kLightMPerS = 299'792'458;

// Metres on the plane that touches the Earth at the map's centre; x runs along the strait.
using Point = Eigen::Vector2d;

[[nodiscard]] inline Point heading(double angle) { return {std::cos(angle), std::sin(angle)}; }
[[nodiscard]] inline Point left_of(const Point& way) { return {-way.y(), way.x()}; }
[[nodiscard]] inline double angle_of(const Point& way) { return std::atan2(way.y(), way.x()); }

// One position in each of the frames that the simulator uses.
struct Place {
  Point point = Point::Zero();
  Geodetic geodetic;
  Eigen::Vector3d ecef_m = Eigen::Vector3d::Zero();
};

[[nodiscard]] Eigen::Vector3d to_ecef_m(const Geodetic& position);

// A smooth random field over the map, within -1 to 1.
class Waves {
 public:
  Waves(Random& random, double shortest_m, double longest_m);
  [[nodiscard]] double at(const Point& point) const;

 private:
  struct Wave {
    Point radians_per_m;
    double phase = 0;
  };
  std::array<Wave, 3> waves_;
};

// A user's own network, in place of the one that a seed would make up.
struct Survey {
  Network network;
  std::optional<Terrain> terrain;
};

class Map {
 public:
  // With a survey, it is the land around those sites. Throws Error if they are too few or too far
  // apart.
  Map(std::uint64_t seed, double area_km2, std::shared_ptr<const Survey> survey = nullptr);

  [[nodiscard]] const Survey* survey() const { return survey_.get(); }

  // The map spans -half_size to half_size.
  [[nodiscard]] const Point& half_size() const { return half_size_; }
  void widen(double margin_m) { half_size_ += Point::Constant(margin_m); }
  [[nodiscard]] Point clamp(const Point& point) const;
  [[nodiscard]] Point anywhere(Random& random) const;
  [[nodiscard]] Point on_land(Random& random) const;

  // Negative at sea.
  [[nodiscard]] double inland_m(const Point& point) const;
  [[nodiscard]] double sea_level_m() const { return sea_level_m_; }
  [[nodiscard]] double ground_m(const Point& point) const;

  [[nodiscard]] Place place(const Point& point, double height_m) const;
  [[nodiscard]] Place place_of(const Geodetic& position) const;
  // A direction on the map as east and north, ignoring the convergence of meridians.
  [[nodiscard]] Point to_east_north(const Point& way) const;

 private:
  Map(Random random, double area_km2);
  void fit_to_survey();

  Point half_size_;
  GeographicLib::LocalCartesian plane_;
  Point x_axis_;
  double sea_level_m_;  // The geoid's height above the ellipsoid.
  double strait_half_width_m_;
  Waves meander_;
  Waves coast_;
  Waves hills_;
  std::shared_ptr<const Survey> survey_;
  std::vector<Place> known_ground_;  // Under the survey's sites.
};

}  // namespace wam::sim
