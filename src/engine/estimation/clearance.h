// What a track keeps of its last fix that passed the gate on risk. A later fix that lies on the
// same course cannot be far off either, whatever is in doubt, so it need not be weighed. A fix that
// is to be reported always is. A plain value that serial.h can encode.
#pragma once

#include <Eigen/Core>
#include <optional>
#include <tuple>

#include "engine/estimation/track_filter.h"

namespace wam::engine {

class Clearance {
 public:
  // `track` has just taken `fix`.
  void on_fix(const TrackFilter& track, const Fix& fix);

  // For a fix that `track` has yet to take. Empty if the gate must weigh it.
  [[nodiscard]] std::optional<Risk> risk_of(const TrackFilter& track, WallTime sent,
                                            const Fix& fix) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.until_, self.lasting_, self.variance_m2_, self.timed_sigma_m_,
                    self.timed_height_m2_, self.mapped_height_m2_);
  }

 private:
  WallTime until_;
  Eigen::Matrix2f lasting_ = Eigen::Matrix2f::Zero();  // In units of that fix's own error.
  float variance_m2_ = 0;                              // Of that fix, on both axes together.
  float timed_sigma_m_ = 0;                            // Zero if its timing gave no height.
  float timed_height_m2_ = 0;
  float mapped_height_m2_ = 0;
};

}  // namespace wam::engine
