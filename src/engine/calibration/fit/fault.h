// The single faults that the fit weighs: what each does to an arrival, and how likely it is.
#pragma once

#include <Eigen/Core>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "engine/calibration/echo.h"
#include "geo/network.h"
#include "radio/reception.h"

namespace wam::engine {

// Receivers stamp a different point of each, and may be right about one and wrong about another.
enum class SignalKind : std::uint8_t { kShort, kLong, kModeAc };

[[nodiscard]] inline SignalKind kind_of(const Frame& mode_s) {
  return mode_s.size == 14 ? SignalKind::kLong : SignalKind::kShort;
}

enum class FaultKind : std::uint8_t {
  kStationPlace,  // The antenna is off its survey.
  kBeaconPlace,
  kPathEcho,        // The beacon `detail` reaches the station late.
  kDelay,           // The station stamps aircraft and beacons differently, by a constant.
  kSectorEcho,      // Paths in the Arc of `detail` reach it late, or else those elsewhere.
  kFrameOffset,     // It stamps the SignalKind `detail` early or late.
  kLevelSlope,      // Its stamps depend on the signal's level. The size is for 10 dB.
  kAltitudeOffset,  // An aircraft's altitude is off by a constant.
  kScatter,         // Its stamps are off by another amount each time.
  kAltitude,        // An aircraft's altitude is false in any other way.
};

// An echo is looked for over each two sectors, and then each four, and wherever else replies point
// to one (reflector_search.h). Its edges and its ceiling are fitted once it is adopted.
constexpr std::uint32_t kEchoDirections = 2 * kSectorCount;
[[nodiscard]] constexpr Arc arc_towards(std::uint32_t direction) {
  return {direction % kSectorCount * kBearingsInASector,
          (direction < kSectorCount ? 2 : 4) * kBearingsInASector};
}

struct Fault {
  FaultKind kind = FaultKind::kStationPlace;
  std::uint32_t subject = 0;  // A station's id, or the address of a beacon or an aircraft.
  std::uint32_t detail = 0;
  bool of_site = false;  // All receivers at a shared site have it. `subject` is the first of them.

  auto operator<=>(const Fault&) const = default;

  // `site` is as in Sight, in both of these.
  [[nodiscard]] Fault at(StationId site) const {
    return site != 0 ? Fault{kind, site, detail, true} : *this;
  }
  [[nodiscard]] bool strikes(StationId station, StationId site) const {
    return subject == (of_site ? site : station) && is_of_a_station();
  }

  [[nodiscard]] bool is_of_an_aircraft() const {
    return kind == FaultKind::kAltitudeOffset || kind == FaultKind::kAltitude;
  }
  [[nodiscard]] bool is_of_a_station() const {
    return kind != FaultKind::kBeaconPlace && !is_of_an_aircraft();
  }
  // Such a fault has no value to find. It only widens the measurements that it touches.
  [[nodiscard]] bool is_random() const { return kind >= FaultKind::kScatter; }
  // How many numbers give its value: metres, along the ECEF axes if they are three.
  [[nodiscard]] int dimensions() const {
    return kind <= FaultKind::kBeaconPlace ? 3 : (is_random() ? 0 : 1);
  }
};

// How one station sees one sender. With no station, it stands for a reply's altitude.
struct Sight {
  StationId station = 0;
  std::optional<Address> beacon;                      // Else an aircraft.
  Eigen::Vector3d towards = Eigen::Vector3d::Zero();  // A unit vector along the ECEF axes.
  std::size_t bearing = 0;
  std::optional<SignalKind> kind;  // Empty for any Mode S frame.
  double weakness = 0;             // Below the station's usual level, in tens of decibels.
  StationId site = 0;              // As in Sites::shared_site().
  std::size_t level = 0;

  [[nodiscard]] std::size_t sector() const { return bearing / kBearingsInASector; }
};

// By how many metres the arrival is late, for each metre of the fault's value.
[[nodiscard]] Eigen::Vector3d slope_of(const Fault& fault, const Sight& sight);

// The prior of a fault is a mixture of these normal distributions.
struct FaultSize {
  double chance = 0;  // That a given site, path, sector or aircraft has it.
  double mean_m = 0;
  double sigma_m = 0;
  double upward_sigma_m = 0;  // Of a place, for which `sigma_m` is level.
  bool in_feet = false;       // Its height was given in feet, so the mean follows from that.

  // One with a mean has that sign.
  [[nodiscard]] bool allows(const Eigen::Vector3d& value_m) const {
    return mean_m == 0 || value_m.x() * mean_m > 0;
  }
};

[[nodiscard]] std::span<const FaultSize> sizes_of(FaultKind kind);
// Of late echoes, against one over two sectors.
[[nodiscard]] double log_share_of(const Arc& arc);

}  // namespace wam::engine
