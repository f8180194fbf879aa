// Whether a track's stations are early or late by the same amounts at reply after reply, and by
// more than calibration leaves. Each station times whichever of two merged replies reaches it
// first. For aircraft 60 m apart that misfit is less than the noise of one reply, but noise
// averages out at each station, and this does not. A plain value that serial.h can encode.
#pragma once

#include <array>
#include <tuple>

#include "engine/mode_ac/grouping/plotting.h"

namespace wam::engine {

class StandingMisfit {
 public:
  // `fix` was solved from `group`. True if no one place fits its stations' mean residuals.
  [[nodiscard]] bool on_fix(const Group& group, NetworkTime epoch, const Fix& fix,
                            const Context& context);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.means_);
  }

 private:
  struct Mean {
    StationId station = 0;
    float residual_m = 0;
    float fixes = 0;  // That it spans.
  };

  Mean& mean_of(StationId station);

  std::array<Mean, 2 * kMostHearings> means_{};  // The last heard comes first.
};

}  // namespace wam::engine
