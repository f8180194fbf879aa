// Whether a retention fits on the nodes' disks, judged before there is any traffic to measure.
#pragma once

#include <cstdint>
#include <filesystem>

#include "cluster/upkeep/retention.h"
#include "recording/settings.h"

namespace wam::admin {

struct DiskPlan {
  std::uint64_t disk_bytes = 0;  // Of the node that has least.
  cluster::Sharing sharing;
  double receptions_per_s = 0;  // Of the whole network.
};

[[nodiscard]] cluster::Sharing sharing_of(const recording::Settings& settings);

// The peak of a network of this size, at 150,000 a second for 220 stations.
[[nodiscard]] double usual_receptions_per_s(const Network& network);

// On the disk that holds `folder`, or would.
[[nodiscard]] std::uint64_t free_bytes_at(const std::filesystem::path& folder);

// The default if it fits, and otherwise the longest round figure that does. It is never under 15
// minutes, and warns if those would not fit: the traffic is only a guess.
[[nodiscard]] recording::Retention fitting_retention(const DiskPlan& plan);

// Throws Error, which says what would fit, unless `retention` does.
void require_fit(const DiskPlan& plan, const recording::Retention& retention);

}  // namespace wam::admin
