// Multilateration system status: ASTERIX category 19, edition 1.3.
#pragma once

#include <optional>
#include <vector>

#include "feed/asterix/site.h"

namespace wam::feed::asterix {

struct SystemState {
  bool publishing = false;
  bool overloaded = false;
  std::optional<engine::NetworkCondition> network;  // None while it is not known.
  std::vector<recording::Member> members;
  std::optional<engine::Verdict> verdict;  // None in a recording that was made without verdicts.
};

[[nodiscard]] Record system_status(const Site& site, const SystemState& state, Step time);

}  // namespace wam::feed::asterix
