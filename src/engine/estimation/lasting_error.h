// The part of a track's error that no averaging removes: that of clocks, surveys and standing
// echoes. A filter takes it for noise, and would otherwise claim too much. A plain value that
// serial.h can encode.
#pragma once

#include <Eigen/Core>
#include <tuple>

#include "engine/solving/solver.h"

namespace wam::engine {

// What is added to each variance of a fix that is in doubt.
[[nodiscard]] double doubt_m2(const Fix& fix);

class LastingError {
 public:
  LastingError() = default;  // The first fix replaces it.
  LastingError(const Eigen::Matrix2d& fix_covariance_m2, double share);

  // `covariance_m2` is what the filter took the fix's to be, and `gain` the weight that it gave it.
  void on_fix(const Fix& fix, const Eigen::Matrix2d& covariance_m2, double gain);
  // For a filter that takes in a fix in full, even one in doubt, and is then `apart_m` from it.
  void on_full_fix(Fix fix, double apart_m);

  [[nodiscard]] Eigen::Matrix2d covariance_m2() const;
  // The whole error of a filter whose own covariance is `own_m2`.
  [[nodiscard]] Eigen::Matrix2d whole_m2(const Eigen::Matrix2d& own_m2) const;
  // Of a typical recent fix: as it states, and on both axes together as its residuals show.
  [[nodiscard]] Eigen::Matrix2d fix_m2() const;
  [[nodiscard]] double fix_variance_m2() const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.information_, self.lasting_, self.share_, self.misfit_, self.doubt_m2_);
  }

 private:
  Eigen::Matrix2f information_ = Eigen::Matrix2f::Identity();  // Of a typical recent fix.
  Eigen::Matrix2f lasting_ =
      Eigen::Matrix2f::Zero();  // Its lasting error, times that on each side.
  float share_ = 0;             // Of its variance, what the filter should not have taken for noise.
  float misfit_ = 1;            // The mean of recent fixes' chi-square, for each spare measurement.
  float doubt_m2_ = 0;          // What such a filter may still have of fixes in doubt.
};

}  // namespace wam::engine
