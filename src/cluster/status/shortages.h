// Which node is short of what, and how much room is left, by the nodes' own measurements.
#pragma once

#include <span>
#include <string>

#include "protocol/operator_protocol.h"

namespace wam::cluster {

// It stands still again and again, for much of the time.
[[nodiscard]] bool stutters(const MachineLoad& machine);

// Its clock is read from messages, and those wait in a queue.
[[nodiscard]] bool may_only_seem_slow(const MemberStatus& node, const MemberStatus& observer);

// Members with no `load` are left out. `put_off_pct` is the caller's to set.
[[nodiscard]] ClusterLoad judge_load(std::span<const MemberStatus> members);

// One for each resource, as "n1 and n2 are short of CPU".
[[nodiscard]] std::vector<std::string> shortage_texts(std::span<const NodeLack> shortages,
                                                      std::span<const MemberStatus> members);

}  // namespace wam::cluster
