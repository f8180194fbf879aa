// The least of the waits seen in the last minute or two in which there were any.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "geo/time.h"

namespace wam::station {

class RecentLeast {
 public:
  void note(Duration wait, SteadyTime now) {
    if (now >= period_ends_) {
      period_ends_ = now + kPeriod;
      before_ = std::exchange(least_, {});
    }
    least_ = std::min(wait, least_.value_or(wait));
  }

  // Zero before the first.
  [[nodiscard]] Duration get() const {
    return std::min(least_.value_or(Duration{}), before_.value_or(Duration::max()));
  }

 private:
  static constexpr Duration kPeriod = 60s;

  std::optional<Duration> least_;
  std::optional<Duration> before_;
  SteadyTime period_ends_;
};

}  // namespace wam::station
