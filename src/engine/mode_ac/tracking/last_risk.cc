#include "engine/mode_ac/tracking/last_risk.h"

#include <algorithm>

namespace wam::engine {
namespace {

// A rest en route, and the wait for the next pass.
constexpr Duration kLasts = 4s;
// With so many to spare, a fix hardly depends on which stations heard it.
constexpr int kFewestSpare = 5;
constexpr double kMostCoarser = 2;  // In variance.

bool is_ample(const Fix& fix) { return fix.spare >= kFewestSpare && !fix.rival; }

}  // namespace

void LastRisk::on_weighed(WallTime sent, const Fix& fix) {
  sent_ = sent;
  variance_m2_ = static_cast<float>(fix.covariance_m2.trace());
  risk_ = is_ample(fix) ? fix.risk : std::nullopt;
}

std::optional<Risk> LastRisk::risk_of(WallTime sent, const Fix& fix) const {
  const double coarser = std::max(1.0, fix.covariance_m2.trace() / variance_m2_);
  if (!risk_ || sent - sent_ >= kLasts || !is_ample(fix) || coarser > kMostCoarser) {
    return std::nullopt;
  }
  Risk risk = *risk_;
  risk.lasting_m2 *= coarser;
  risk.was_weighed = false;
  return risk;
}

}  // namespace wam::engine
