#include "engine/verdict/mode_ac_sample.h"

#include "geo/geodesy.h"

namespace wam::engine {

void ModeAcSample::take(std::span<const Plot> all, std::uint64_t misfit_count) {
  constexpr float kWorstSigmaM = 50;      // From further out, a track may rightly be withheld.
  constexpr std::size_t kMostPlaces = 8;  // That will do in a crowd.

  plots = all.size();
  misfits = misfit_count;
  ground_m.clear();
  for (const Plot& plot : all) {
    if (ground_m.size() < kMostPlaces && plot.trust == Trust::kCertain &&
        plot.covariance_m2().trace() < kWorstSigmaM * kWorstSigmaM) {
      const Geodetic place = to_geodetic(plot.position());
      ground_m.emplace_back(to_ecef({place.lat_deg, place.lon_deg, 0}).cast<float>());
    }
  }
}

}  // namespace wam::engine
