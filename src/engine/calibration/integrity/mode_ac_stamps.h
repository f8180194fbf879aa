// Which stations have been seen to stamp Mode A/C replies rightly.
//
// Calibration hears only Mode S, and a receiver may stamp another point of a Mode A/C reply. Where
// other stations test it, its receptions then join no group. But where it alone gives the range,
// its error moves the fix and leaves no residual. So a plot may hang on a station only once that
// station has agreed with others that could have exposed it. Each tile keeps its own record.
#pragma once

#include <cstdint>
#include <map>
#include <tuple>
#include <vector>

#include "engine/calibration/sites.h"
#include "engine/mode_ac/mode_ac_output.h"

namespace wam::engine {

// A plain value that serial.h can encode.
class ModeAcStamps {
 public:
  // Learns from `plots`, and removes those that an unproven station could have put far off,
  // unnoticed. Returns how many those were.
  [[nodiscard]] std::size_t sift(std::vector<Plot>& plots, const Sites& sites);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.proofs_);
  }

 private:
  struct Proof {
    WallTime last;
    std::uint8_t plots = 0;  // Up to the number that is needed.
  };

  void note(const Plot& plot, const Sites& sites);
  [[nodiscard]] bool is_in_doubt(const Plot& plot, const Sites& sites) const;
  [[nodiscard]] bool are_proven(const Plot& plot, const Sites& sites, Duration within) const;
  [[nodiscard]] bool is_proven(StationId station, WallTime now, Duration within) const;

  std::map<StationId, Proof> proofs_;
};

}  // namespace wam::engine
