#include "engine/verdict/spoofed_side.h"

#include <algorithm>
#include <span>

#include "engine/verdict/interference.h"
#include "geo/nearest.h"

namespace wam::engine {
namespace {

constexpr std::ptrdiff_t kFewestAircraft = 4;

// Whether most of the aircraft that are nearer to `own_m` than to `other_m` are spoofed.
bool lie_under_false_adsb(std::span<const Ecef> own_m, std::span<const Ecef> other_m,
                          const Sides& aircraft) {
  std::vector<Ecef> all_m(other_m.begin(), other_m.end());
  all_m.insert(all_m.end(), own_m.begin(), own_m.end());
  const PlaceTree tree(all_m);
  std::vector<PlaceTree::Neighbour> nearest;
  const auto is_above = [&](const Ecef& place_m) {
    tree.find_nearest(place_m, 1, nearest);
    return nearest.at(0).second >= other_m.size();
  };
  const std::ptrdiff_t spoofed = std::ranges::count_if(aircraft.astray_m, is_above);
  std::ptrdiff_t sound = 0;
  return spoofed > 0 && std::ranges::none_of(aircraft.sound_m, [&](const Ecef& place_m) {
           return is_above(place_m) && ++sound == spoofed;
         });
}

std::ptrdiff_t count_within(const BlindArea& circle, std::span<const Ecef> places_m) {
  const Ecef centre_m = centre_of(circle);
  return std::ranges::count_if(places_m, [&](const Ecef& place_m) {
    return (place_m - centre_m).norm() < 1000.0 * circle.radius_km;
  });
}

}  // namespace

SpoofedSide spoofed_side(const Sides& stations, const Sides& aircraft, double reach_m) {
  const auto& [astray_m, sound_m] = stations;
  if (sound_m.empty()) {
    return SpoofedSide::kThoseAstray;
  }
  // A spoofer that takes stations takes the aircraft above them, unless it sends only clocks
  // astray.
  if (std::ssize(aircraft.astray_m) >= kFewestAircraft) {
    if (!lie_under_false_adsb(sound_m, astray_m, aircraft)) {
      return SpoofedSide::kThoseAstray;
    }
    if (!lie_under_false_adsb(astray_m, sound_m, aircraft)) {
      return SpoofedSide::kTheOthers;
    }
  }
  // It spares no station amid those that it takes.
  const BlindArea others = circle_around(sound_m);
  return 1000.0 * others.radius_km > reach_m ||
                 count_within(circle_around(astray_m), sound_m) < count_within(others, astray_m)
             ? SpoofedSide::kThoseAstray
             : SpoofedSide::kUnknown;
}

}  // namespace wam::engine
