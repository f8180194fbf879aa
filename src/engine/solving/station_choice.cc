#include "engine/solving/station_choice.h"

#include <cmath>
#include <cstdint>

#include "geo/geodesy.h"
#include "geo/maths.h"

namespace wam::engine {

std::vector<float> spacings_m(const Network& network) {
  // Seen from the edge of any station's reach, a wider one adds no more.
  constexpr double kWidestM = 100'000;

  struct Entry {
    Ecef position;
    std::uint32_t lot = 0;  // No two are equal. Ids are often given out along a coast.
    std::size_t index = 0;
  };
  std::vector<Entry> by_z;
  for (std::size_t index = 0; index < network.stations.size(); ++index) {
    if (const Station& station = network.stations[index]; station.enabled) {
      by_z.push_back({to_ecef(station.position), station.id * 0x9E3779B1U, index});
    }
  }
  std::ranges::sort(by_z, {}, [](const Entry& entry) { return entry.position.z(); });

  std::vector<float> spacings(network.stations.size());
  for (auto own = by_z.begin(); own != by_z.end(); ++own) {
    double nearest_m2 = maths::square(kWidestM);
    const auto look_along = [&](auto other, const auto& end) {
      for (; other != end && maths::square(other->position.z() - own->position.z()) < nearest_m2;
           ++other) {
        if (other->lot < own->lot) {
          nearest_m2 = std::min(nearest_m2, (other->position - own->position).squaredNorm());
        }
      }
    };
    look_along(own, by_z.end());
    look_along(std::reverse_iterator(own), by_z.rend());
    spacings[own->index] = static_cast<float>(std::sqrt(nearest_m2));
  }
  return spacings;
}

}  // namespace wam::engine
