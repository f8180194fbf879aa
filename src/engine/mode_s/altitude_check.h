// How far the arrival times put an aircraft above the altitude that it claims, over the last few
// seconds. A plain value that serial.h can encode.
#pragma once

#include <cstdint>
#include <tuple>

#include "engine/solving/solver.h"
#include "geo/time.h"

namespace wam::engine {

class AltitudeCheck {
 public:
  // `above` is by one fix, and the next fixes repeat `lasting_share` of its variance.
  // `regional_sigma_m` is the error that a sound altitude would have here.
  void measure(WallTime time, Height above, double lasting_share, double regional_sigma_m);
  // A fix gave no height, so the outliers before and after it are not in a row.
  void note_no_outlier() { outlier_side_ = 0; }
  // The claim is now higher by this.
  void shift(double up_m) { above_m_ -= static_cast<float>(up_m); }

  // The claim has moved by this, and the aircraft may not have.
  void loosen(double by_m);

  // Call before measure() while the claim is in doubt. An error of the sites may be why, and that
  // lasts only until they are corrected, however many fixes have repeated it.
  void allow_for_corrections(WallTime time);

  // All that the timing has said is against the claim, and the next fix will tell if that was an
  // echo.
  [[nodiscard]] bool has_only_an_outlier() const { return time_.ns == 0 && outlier_side_ != 0; }
  // Whether the timing has said enough of late to show an encoder that stuck in a climb, or leapt.
  [[nodiscard]] bool is_current(WallTime now) const;
  [[nodiscard]] double above_m() const { return above_m_; }
  // The chi-square of the aircraft's being so far above its claim. Nought if nothing is known.
  [[nodiscard]] double misfit(WallTime now, double above_m) const;
  // The same by the timing's error alone, for a place that does not rest on the regional offset.
  [[nodiscard]] double timing_misfit(WallTime now, double above_m) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.time_, self.above_m_, self.noise_variance_, self.lasting_variance_,
                    self.regional_variance_, self.unseen_m_, self.outlier_side_);
  }

 private:
  [[nodiscard]] double noise_variance(WallTime now) const;
  [[nodiscard]] double unseen_m(WallTime now) const;

  WallTime time_;  // Zero before the first measurement.
  float above_m_ = 0;
  float noise_variance_ = 0;    // What more fixes would average away.
  float lasting_variance_ = 0;  // What they would not.
  float regional_variance_ = 0;
  float unseen_m_ = 0;  // How far it may have left its claim unseen, as a standard deviation.
  std::int8_t outlier_side_ = 0;  // Of the last fix: 1 far above, -1 far below.
};

}  // namespace wam::engine
