#include "engine/estimation/jump_watch.h"

#include <algorithm>

#include "engine/estimation/linear_fix.h"
#include "engine/estimation/stories.h"

namespace wam::engine {
namespace {

// Within this, a fix and a prediction are both wrong only by coincidence.
constexpr double kAgreeM = Stories::kPromisedM / 2;
constexpr double kSigmas = 3;
// Beyond those left out, since a second bad station may hide behind the first.
constexpr int kFewestSpare = 2;
constexpr int kFewestSpareIfTwoStep = 4;
// Fixes share a step of a clock until calibration has seen it.
constexpr Duration kStepShowsAfter = 500ms;

// Whether the fix keeps the promise whichever one station is wrong, and by however much.
bool stands_alone(const Fix& fix, std::span<const Timing> timings, bool clocks_often_step) {
  if (fix.doubt() ||
      fix.spare - fix.left_out < (clocks_often_step ? kFewestSpareIfTwoStep : kFewestSpare)) {
    return false;
  }
  const LinearFix linear(fix, timings, false, 0);
  const Residuals& used = linear.used;
  for (Eigen::Index i = 0; i < std::ssize(timings); ++i) {
    const Eigen::Vector2d gain = linear.gain.row(i).head<2>();
    // The variance of this station's error, as the others measure it.
    const double unseen_m2 = 1 / std::max(used.visible[i], 1e-12);
    const double shift_m = (gain * used.pull[i] * unseen_m2).norm();
    const double sigma_m = major_sigma_m(fix.covariance_m2 + unseen_m2 * gain * gain.transpose());
    if (!(shift_m + kSigmas * sigma_m < Stories::kPromisedM)) {
      return false;
    }
  }
  return true;
}

}  // namespace

void JumpWatch::on_first_fix(WallTime time, const Fix& fix, std::span<const Timing> timings,
                             bool clocks_often_step) {
  if (!stands_alone(fix, timings, clocks_often_step)) {
    jumped_ = clocks_often_step ? time : time - kStepShowsAfter;
  }
}

void JumpWatch::on_fix(WallTime time, const Fix& fix, std::span<const Timing> timings,
                       double moved_m, double apart_m, bool clocks_often_step) {
  if (moved_m > kAgreeM) {
    jumped_ = time;
  }
  if (in_doubt() && !fix.doubt() && apart_m < kAgreeM &&
      apart_m + major_sigma_m(fix.covariance_m2) < Stories::kPromisedM &&
      (time - jumped_ > kStepShowsAfter || stands_alone(fix, timings, clocks_often_step))) {
    jumped_ = {};
  }
}

}  // namespace wam::engine
