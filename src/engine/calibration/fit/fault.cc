#include "engine/calibration/fit/fault.h"

#include <algorithm>
#include <array>

namespace wam::engine {
namespace {

// About one site in a hundred is misplaced, by any amount on a logarithmic scale.
constexpr std::array<FaultSize, 8> kPlace{{{2e-3, 0, 30, 15},
                                           {2e-3, 0, 100, 30},
                                           {2e-3, 0, 300, 50},
                                           {2e-3, 0, 1000, 50},
                                           {1e-3, 0, 3000, 100},
                                           {1e-4, 0, 20'000, 200},
                                           {3e-4, 0, 5, 300},
                                           {1e-3, 0, 0.3, 0.3, true}}};
// An echo is late. The first size is for the tails of a sound path.
constexpr std::array<FaultSize, 6> kPathEcho{{{3e-3, 0, 15},
                                              {1e-2, 30, 15},
                                              {3e-3, 80, 35},
                                              {1e-3, 200, 90},
                                              {1e-4, 600, 300},
                                              {1e-5, 0, 5000}}};
// If a reflector covers the station's beacons, its clock has the echo. Aircraft that it hears
// directly then seem early.
constexpr std::array<FaultSize, 5> kSectorEcho{
    {{1e-3, 30, 15}, {3e-4, 80, 35}, {3e-5, 250, 150}, {6e-5, -80, 35}, {2e-5, -250, 150}}};
constexpr std::array<FaultSize, 4> kStamping{
    {{3e-4, 0, 60}, {3e-4, 0, 300}, {3e-4, 0, 2000}, {3e-4, 0, 20'000}}};
// A filter or a connector that ages adds tens of nanoseconds.
constexpr std::array<FaultSize, 5> kDelay{
    {{2e-3, 0, 20}, kStamping[0], kStamping[1], kStamping[2], kStamping[3]}};
constexpr std::array<FaultSize, 6> kScatter{{{1e-3, 0, 40},
                                             {3e-4, 0, 150},
                                             {1e-4, 0, 600},
                                             {1e-4, 0, 3000},
                                             {1e-4, 0, 15'000},
                                             {1e-4, 0, 100'000}}};
constexpr std::array<FaultSize, 3> kAltitude{{{3e-3, 0, 250}, {3e-3, 0, 1000}, {2e-3, 0, 5000}}};

double scalar_slope(const Fault& fault, const Sight& sight) {
  switch (fault.kind) {
    case FaultKind::kSectorEcho: {
      const Arc arc = Arc::of(fault.detail);
      return (!sight.beacon || arc.takes_beacons) && arc.covers(sight.bearing, sight.level) ? 1 : 0;
    }
    case FaultKind::kFrameOffset:
      return !sight.kind || sight.kind == static_cast<SignalKind>(fault.detail) ? 1 : 0;
    case FaultKind::kLevelSlope:
      return sight.weakness;
    case FaultKind::kPathEcho:
      return sight.beacon == fault.detail ? 1 : 0;
    default:
      return sight.beacon ? 0 : 1;
  }
}

}  // namespace

Eigen::Vector3d slope_of(const Fault& fault, const Sight& sight) {
  if (fault.kind == FaultKind::kBeaconPlace && sight.beacon == fault.subject) {
    return sight.towards;
  }
  if (fault.is_of_an_aircraft() && sight.station == 0) {
    return Eigen::Vector3d::UnitX();
  }
  if (!fault.strikes(sight.station, sight.site)) {
    return Eigen::Vector3d::Zero();
  }
  if (fault.kind == FaultKind::kStationPlace) {
    return -sight.towards;
  }
  return {scalar_slope(fault, sight), 0, 0};
}

std::span<const FaultSize> sizes_of(FaultKind kind) {
  switch (kind) {
    case FaultKind::kStationPlace:
    case FaultKind::kBeaconPlace:
      return kPlace;
    case FaultKind::kPathEcho:
      return kPathEcho;
    case FaultKind::kSectorEcho:
      return kSectorEcho;
    case FaultKind::kDelay:
      return kDelay;
    case FaultKind::kScatter:
      return kScatter;
    case FaultKind::kAltitudeOffset:
    case FaultKind::kAltitude:
      return kAltitude;
    default:
      return kStamping;
  }
}

// Wide ones are rare, or one that delays all of a station's aircraft would be as likely as a cable
// that does. But low paths may be hidden over any width, and all round in a valley.
double log_share_of(const Arc& arc) {
  constexpr double kUsualWidth = 2 * kBearingsInASector;
  constexpr double kLogShareOfLow = -0.5;
  constexpr double kLeastIfLow = -2;
  const double by_width = std::min(1 - static_cast<double>(arc.width) / kUsualWidth, 0.0);
  if (!arc.is_low()) {
    return by_width;
  }
  return kLogShareOfLow + (arc.width == kBearingCount ? 0 : std::max(by_width, kLeastIfLow));
}

}  // namespace wam::engine
