// Says what history a shorter retention would delete, so that it is never deleted by a slip.
#pragma once

#include <optional>
#include <string>

#include "net/cluster_file.h"

namespace wam::admin {

// As "the oldest 29d of receptions". None if the history, of length `age`, loses nothing.
[[nodiscard]] std::optional<std::string> deleted_by(const recording::Retention& before,
                                                    const recording::Retention& after,
                                                    Duration age);

// Throws Error, which says how much, if the running cluster would lose history.
void refuse_deletion(const net::ClusterFile& file, const recording::Settings& before,
                     const recording::Retention& after);

}  // namespace wam::admin
