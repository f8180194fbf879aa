#include "engine/verdict/service_area.h"

#include <bitset>

#include "engine/calibration/echo.h"
#include "geo/maths.h"

namespace wam::engine {

bool is_in_service_area(const Ecef& aircraft, const Sites& sites) {
  constexpr double kNearM = 40'000;
  constexpr double kHearingM = 250'000;

  const Eigen::Matrix<double, 2, 3> level = east_north_up(aircraft).topRows<2>();
  std::bitset<2 * kSectorCount> occupied;  // Twice round.
  for (StationIndex station = 0; station < sites.size(); ++station) {
    const Eigen::Vector3d away_m = sites[station].position_ecef_m - aircraft;
    if (away_m.squaredNorm() > maths::square(kHearingM) ||
        !sites.network().stations[station].enabled) {
      continue;
    }
    const Eigen::Vector2d across_m = level * away_m;
    if (across_m.squaredNorm() < maths::square(kNearM)) {
      return true;
    }
    const std::size_t sector = sector_of(across_m.cast<float>());
    occupied.set(sector).set(sector + kSectorCount);
  }
  std::size_t empty = 0;
  for (std::size_t sector = 0; sector < occupied.size() && 2 * empty < kSectorCount; ++sector) {
    empty = occupied[sector] ? 0 : empty + 1;
  }
  return 2 * empty < kSectorCount || sites.near_airport(aircraft);
}

}  // namespace wam::engine
