// Whether the altitude of an aircraft with only Mode A/C may be false, so that it gives no height.
// A plain value that serial.h can encode.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "engine/estimation/height_filter.h"

namespace wam::engine {

class AltitudeWatch {
 public:
  // An altitude that is surely its own.
  void hear(WallTime time, std::int32_t altitude_ft);

  // The height by `claimed`, with an error that holds what `timed` says against it. Empty after a
  // leap, until the altitude leaps back or the timing bears it out.
  [[nodiscard]] std::optional<Height> height(WallTime time, const HeightFilter& claimed,
                                             const HeightFilter& timed,
                                             Height regional_offset) const;

  // A track follows the timing in height, and so follows a station that creeps. That shows as a
  // drift from its altitude, and takes it aside too.
  void follow(WallTime time, Height tracked, Height altitude);
  [[nodiscard]] double drift_m2(WallTime time) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.heard_, self.leapt_at_, self.altitude_m_, self.climb_m_per_s_,
                    self.leapt_m_, self.usual_, self.drift_m2_);
  }

 private:
  // Weighted means of about the last minute.
  struct Usual {
    WallTime time;
    float weight = 0;
    float above_m = 0;
    float altitude_m = 0;
  };

  WallTime heard_;
  WallTime leapt_at_;
  float altitude_m_ = 0;
  float climb_m_per_s_ = 0;
  float leapt_m_ = 0;  // In all. Nought once it is back.
  Usual usual_;
  float drift_m2_ = 0;  // Beyond what noise and weather explain.
};

}  // namespace wam::engine
