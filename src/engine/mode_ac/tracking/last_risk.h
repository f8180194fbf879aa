// What the gate on risk made of a track's last fix. The risk lies in the stations' places and
// clocks, which change over many seconds. So it holds for a like fix that is only to be followed.
// One that is to be reported is always weighed. A plain value that serial.h can encode.
#pragma once

#include <optional>
#include <tuple>

#include "engine/solving/solver.h"
#include "geo/time.h"

namespace wam::engine {

class LastRisk {
 public:
  void on_weighed(WallTime sent, const Fix& fix);

  // Empty if the gate must weigh it.
  [[nodiscard]] std::optional<Risk> risk_of(WallTime sent, const Fix& fix) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.sent_, self.variance_m2_, self.risk_);
  }

 private:
  WallTime sent_;
  float variance_m2_ = 0;  // Of that fix, on both axes together.
  std::optional<Risk> risk_;
};

}  // namespace wam::engine
