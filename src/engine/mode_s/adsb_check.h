// Whether the position that an aircraft claims in ADS-B is true. A plain value that serial.h can
// encode.
#pragma once

#include <cstdint>
#include <tuple>

#include "engine/estimation/track_filter.h"
#include "engine/report.h"
#include "radio/reception.h"

namespace wam::engine {

class AdsbCheck {
 public:
  // `track` has just taken this reply's fix.
  void compare(const Frame& frame, const TrackFilter& track);

  void describe(Report& report) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.time_, self.distance_dm_, self.verdict_, self.doubted_);
  }

 private:
  WallTime time_;
  std::uint32_t distance_dm_ = 0;
  AdsbVerdict verdict_ = AdsbVerdict::kNotHeard;
  bool doubted_ = false;  // The last comparison went against the verdict.
};

}  // namespace wam::engine
