// Whether the cluster would get through the loss of any one zone, its disks included, with no break
// in the reports and nothing lost. A machine with no zone is one by itself. What is not known
// counts against it.
//
// A node knows its own state at first hand, and the others' from their heartbeats. So the cluster's
// all-clear is that of every member, each asked for its own.
#pragma once

#include <optional>
#include <string>

#include "cluster/peers/view.h"
#include "recording/cut.h"

namespace wam::cluster {

// Why it might not, as a clause. None is the all-clear, if the cluster is serving at all.
[[nodiscard]] std::optional<std::string> weakness_of(const View& view,
                                                     const recording::Cut* newest);

}  // namespace wam::cluster
