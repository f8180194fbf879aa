// Follows one aircraft's pressure altitude and height, and learns the offset between the two from
// fixes whose timing reveals the height. A plain value that serial.h can encode.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "engine/solving/solver.h"
#include "geo/geodesy.h"
#include "geo/time.h"

namespace wam::engine {

constexpr double kClimbNoiseM2PerS3 = 0.6;
// For a height that is only a guess.
constexpr double kLooseHeightSigmaM = 1500;

class HeightFilter {
 public:
  // False, with no change, if this aircraft cannot have got there since its last altitude.
  bool on_altitude(WallTime time, std::int32_t pressure_alt_ft);

  // `regional_offset` is height less pressure altitude, as known for this place and level.
  // The fix may be off by `mixed_sigmas` of that offset's, beyond what it says.
  void on_fix(WallTime time, const Fix& fix, Height regional_offset, double mixed_sigmas = 0);

  // The climb or descent has ended at `time`, as at a landing.
  void level_off(WallTime time);

  // For when it was learned from altitudes that were wrong.
  void forget_offset() { offset_ = {}; }

  [[nodiscard]] bool has_altitude(WallTime time) const { return altitude_.recent(time); }
  // The pressure altitude itself, brought forward to `time`. Empty if there is no recent one.
  [[nodiscard]] std::optional<Height> altitude(WallTime time) const;
  // By how much that has been brought forward.
  [[nodiscard]] double climbed_m(WallTime time) const {
    return to_seconds(time - altitude_.time) * altitude_.rate_m_per_s;
  }
  // From the pressure altitude. Empty if there is no recent one.
  [[nodiscard]] std::optional<Height> hint(WallTime time, Height regional_offset) const;
  // For SolveOptions: that, or else loosely what earlier fixes gave. Range is so curved in height
  // that a fix which strays upwards would claim to be the surer for it.
  [[nodiscard]] std::optional<Height> guide(WallTime time, Height regional_offset) const;
  // The best that is known, from altitude and timing together. For the report.
  [[nodiscard]] std::optional<Height> height(WallTime time, Height regional_offset) const;
  // Whether height() is from timing alone, and one station's echo could have made or spoilt it.
  [[nodiscard]] bool may_be_an_echo(WallTime time) const;
  // Whether a climb that began or ended since the last measurement could have spoilt height().
  [[nodiscard]] bool has_coasted_too_long(WallTime time) const;
  // Whether height() would be within 150 m even if the altitude were false.
  [[nodiscard]] bool is_checked(WallTime time, Height regional_offset) const;
  // Brought forward to `time` at the rate of climb. Empty if there is no recent one.
  [[nodiscard]] std::optional<std::int32_t> pressure_alt_ft(WallTime time) const;
  // How much higher the timing puts the aircraft than its altitude does. Empty if it says nothing.
  [[nodiscard]] std::optional<Height> above_altitude(WallTime time, Height regional_offset) const;
  // For Fix: how false the altitude may be by now. Empty if the timing has never said.
  [[nodiscard]] std::optional<double> altitude_doubt_m(WallTime time) const;
  [[nodiscard]] std::optional<double> climb_m_per_s() const;
  [[nodiscard]] WallTime last_altitude() const {
    return altitude_.time;
  }  // Zero if there was none.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.altitude_, self.timed_, self.timed_lasting_variance_,
                    self.timed_echo_variance_, self.offset_, self.map_variance_, self.aloft_at_,
                    self.fine_steps_);
  }

 private:
  static constexpr Duration kLevelLasts = 25s;  // Two turns of a slow radar.

  struct Estimate {
    double value_m = 0;
    double variance = 0;
  };

  // A Kalman filter on a level and its rate.
  struct Level {
    WallTime time;  // Zero before the first measurement.
    float value_m = 0;
    float rate_m_per_s = 0;
    float variance = 0;
    float covariance = 0;
    float rate_variance = 0;

    [[nodiscard]] bool recent(WallTime now) const {
      return time.ns != 0 && now - time < kLevelLasts;
    }
    [[nodiscard]] Estimate at(WallTime now) const;
    double update(WallTime now, Estimate measured);  // Returns its gain.
    void level_off(WallTime now);                    // It grows no younger by that.
  };

  // A weighted mean of timed height less pressure altitude and the regional offset: this
  // altimeter's error, and the map's.
  struct Offset {
    WallTime time;  // Zero before the first measurement.
    float value_m = 0;
    float noise_variance = 0;     // What more fixes would average away.
    float lasting_variance = 0;   // What they would not.
    float echo_variance = 0;      // Their Risk::unseen_echo_m2, which hint() leaves out.
    float altitude_m = 0;         // The mean at which it was learned.
    float regional_variance = 0;  // Of the offset that it was last measured from.
    float earlier_m = 0;          // The sum of the two offsets, a little while ago.
    float earlier_variance = 0;
  };

  [[nodiscard]] double offset_variance(WallTime time, double altitude_m,
                                       Height regional_offset) const;

  [[nodiscard]] std::optional<Height> by_altitude(WallTime time, Height regional_offset,
                                                  double least_map_variance,
                                                  double echo_variance) const;

  void learn_offset(WallTime time, Estimate timed, double lasting_variance, double echo_variance,
                    Height regional_offset);

  Level altitude_;
  Level timed_;                       // Of height, and fed only while there is no altitude.
  float timed_lasting_variance_ = 0;  // Of recent fixes that fed it.
  float timed_echo_variance_ = 0;     // Their Risk::unseen_echo_m2, for may_be_an_echo() alone.
  Offset offset_;
  float map_variance_ = 0;  // As the gate has it for recent fixes.
  WallTime aloft_at_;
  bool fine_steps_ = false;  // The encoder counts in 25 ft, not 100 ft.
};

}  // namespace wam::engine
