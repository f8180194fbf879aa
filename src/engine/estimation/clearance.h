// What a track keeps of its last fix that passed the gate on risk. A later fix that lies on the
// same course cannot lead it far off, whatever is in doubt, so it need not be weighed. A fix that
// is to be reported always is. A plain value that serial.h can encode.
#pragma once

#include <Eigen/Core>
#include <cstdint>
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
  // That part of a fix's risk, for one whose place the gate is to weigh. Empty if it must weigh
  // that too, and infinite if the height is not worth that.
  [[nodiscard]] std::optional<double> timed_height_m2(WallTime sent, const Fix& fix) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.until_, self.lasting_, self.variance_m2_, self.timed_sigma_m_,
                    self.timed_height_m2_, self.mapped_height_m2_, self.spare_);
  }

 private:
  [[nodiscard]] std::optional<double> carried_m2(const Fix& fix) const;

  WallTime until_;
  Eigen::Matrix2f lasting_ = Eigen::Matrix2f::Zero();  // In units of that fix's own error.
  float variance_m2_ = 0;                              // Of that fix, on both axes together.
  float timed_sigma_m_ = 0;                            // Zero if its timing gave no height.
  float timed_height_m2_ = 0;
  float mapped_height_m2_ = 0;
  std::uint8_t spare_ = 0;  // Up to as many as test a fix.
};

}  // namespace wam::engine
