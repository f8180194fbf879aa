// Which stations have been seen to stamp Mode A/C replies rightly.
//
// Calibration hears only Mode S, and a receiver may stamp another point of a Mode A/C reply. Where
// other stations test it, its receptions then join no group. But where it alone gives the range,
// its error moves the fix and leaves no residual. So a plot may hang on a station once that
// station has agreed with others that could have exposed it, or else has been heard for a while and
// not been exposed: in a quiet sky nothing may ever test it. Each tile keeps its own record.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/context.h"
#include "engine/mode_ac/mode_ac_output.h"

namespace wam::engine {

// A plain value that serial.h can encode.
class ModeAcStamps {
 public:
  // Learns from both, and removes the plots that a doubtful station could have put far off,
  // unnoticed. Returns how many those were.
  [[nodiscard]] std::size_t sift(std::vector<Plot>& plots, std::span<const Leftover> leftovers,
                                 const Context& context);

  // Rising. The stations that have gone on missing plots by the same time, in more than one place,
  // and fitted none since.
  [[nodiscard]] std::vector<StationId> misstamping(WallTime now) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.proofs_);
  }

 private:
  struct Proof {
    WallTime first_heard;
    WallTime last;
    std::uint8_t plots = 0;   // That it has fitted, up to the number that is needed.
    std::uint8_t misses = 0;  // That it has missed by `miss_m`, likewise.
    float miss_m = 0;
    Eigen::Vector3f missed_ecef_m = Eigen::Vector3f::Zero();
    std::uint8_t repeats = 0;  // Further seconds in which it has, away from there, likewise.
    WallTime last_repeat;
    WallTime first_missed;  // By `miss_m`.
    WallTime last_missed;

    [[nodiscard]] bool is_exposed(WallTime now) const;
    void date_miss(WallTime heard, bool is_alike);
  };

  Proof& proof_of(StationId station, WallTime now);
  void note(const Plot& plot, const Sites& sites);
  void note(const Leftover& leftover, std::span<const Plot> plots, const Context& context);
  [[nodiscard]] bool is_trusted(StationId station, WallTime now) const;
  [[nodiscard]] bool is_in_doubt(const Plot& plot, const Sites& sites) const;
  [[nodiscard]] bool are_proven(const Plot& plot, const Sites& sites, Duration within) const;
  [[nodiscard]] bool is_proven(StationId station, WallTime now, Duration within) const;

  std::map<StationId, Proof> proofs_;
};

}  // namespace wam::engine
