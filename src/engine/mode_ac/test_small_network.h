// For tests: a few stations at random places, in calm weather.
#pragma once

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {

struct SmallNetwork {
  SmallNetwork(std::uint64_t seed, std::size_t count) : random(seed * 16 + count) {
    std::vector<Geodetic> stations(count);
    for (Geodetic& station : stations) {
      const Eigen::Vector3d at = anywhere(10, 400);
      station = test_sky::place(at.x(), at.y(), at.z());
    }
    sky = Sky(stations);
    sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  }

  double between(double low, double high) {
    return low + (high - low) * std::ldexp(static_cast<double>(random()), -64);
  }
  Eigen::Vector3d anywhere(double lowest_m, double highest_m) {
    return {between(-25, 25), between(-25, 25), between(lowest_m, highest_m)};
  }
  OldAircraft any_level_flight() {
    const Eigen::Vector3d start = anywhere(1600, 7000);
    return straight(start, {between(-0.12, 0.12), between(-0.12, 0.12), 0});
  }

  std::mt19937_64 random;
  Sky sky;
};

inline std::ptrdiff_t count_misplaced(const Published& published, const Flight& flight) {
  return std::ranges::count_if(published.reports,
                               [&](const Report& report) { return error_m(report, flight) > 150; });
}

}  // namespace wam::engine::test_flights
