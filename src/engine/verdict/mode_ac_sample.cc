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
      const Vertical vertical = vertical_at(plot.position());
      ground_m.emplace_back((plot.position() - vertical.height_m * vertical.up).cast<float>());
    }
  }
}

}  // namespace wam::engine
