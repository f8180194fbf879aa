// Under few aircraft, clocks take long to measure anew, and echoes can pass for an attack. So the
// belief from before an upheaval is tried on the next replies too. An attack goes on contradicting
// it, by the same aircraft at the same stations.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <utility>

#include "engine/calibration/sources/reply_trial.h"

namespace wam::engine {

struct Retrial {
  // An aircraft, and the member whose stamp misfitted unless the whole reply did.
  using Misfit = std::pair<Address, std::optional<std::uint32_t>>;

  ClockBelief belief;
  std::set<Misfit> misfits;  // That no reply has made good.

  // Keeps up with the belief in force. Returns false if that is of other sites by now.
  [[nodiscard]] bool follow(const ClockBelief& in_force);
  void hear(const Bundle& reply, const ClockTable& table, Air air);
};

}  // namespace wam::engine
