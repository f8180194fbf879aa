// Whether a track's stations are early or late as those of two aircraft would be. Each station
// times whichever of two merged replies reaches it first. For aircraft 60 m apart that misfit is
// less than the noise of one reply, but noise averages out at each station, and calibration's
// errors seldom have its pattern. A plain value that serial.h can encode.
#pragma once

#include <array>
#include <tuple>

#include "engine/mode_ac/grouping/plotting.h"

namespace wam::engine {

class StandingMisfit {
 public:
  // `fix` was solved from `group`. True if its stations' mean residuals are far likelier a pair's.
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
    float lasting_m2 = 0;  // Of those fixes. It falls while clocks are being learned.
    float fixes = 0;       // That it spans.
  };

  Mean& mean_of(StationId station);

  std::array<Mean, 2 * kMostHearings> means_{};  // The last heard comes first.
};

}  // namespace wam::engine
