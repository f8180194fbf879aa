// Whether a track's fixes would have shown a turn. A filter expects steady flight, and so stays
// sure of its prediction along an axis that its fixes hardly see. This is the variance of a second
// filter that expects a turn at any moment. A plain value that serial.h can encode.
#pragma once

#include <Eigen/Core>
#include <tuple>

#include "geo/time.h"

namespace wam::engine {

class TurnWatch {
 public:
  void on_fix(WallTime time, const Eigen::Matrix2d& covariance_m2);
  // As of the last fix. The track is then not to be reported.
  [[nodiscard]] bool is_blind() const;
  [[nodiscard]] WallTime time() const { return time_; }  // Of the last fix.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.time_, self.unseen_m2_);
  }

 private:
  WallTime time_;  // Zero before the first fix.
  Eigen::Matrix2f unseen_m2_ = Eigen::Matrix2f::Zero();
};

}  // namespace wam::engine
