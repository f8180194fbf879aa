// Whose votes settle a cut, and who must take part in founding an epoch. docs/consensus.md has the
// argument.
#pragma once

#include <span>
#include <vector>

#include "recording/cut.h"

namespace wam::cluster {

using recording::Electorate;
using recording::NodeId;

// Of `cut`. If that is null or names none, the voters of `settings`.
[[nodiscard]] Electorate electorate_of(const recording::Cut* cut,
                                       const recording::Settings& settings);

// The present electors and the next together, rising.
[[nodiscard]] std::vector<NodeId> all_electors(const Electorate& electorate);

// The electors of the cut that follows a settled one.
[[nodiscard]] const std::vector<NodeId>& electors_after(const Electorate& electorate);

// Whether `nodes` include a majority of the present electors, and of the next.
[[nodiscard]] bool is_quorum(const Electorate& electorate, std::span<const NodeId> nodes);

}  // namespace wam::cluster
