#include "admin/disk_plan.h"

#include <spdlog/spdlog.h>
#include <algorithm>

#include "admin/health_output.h"
#include "base/error.h"
#include "cluster/ingest/store_choice.h"
#include "geo/durations.h"

namespace wam::admin {
namespace {

constexpr double kUsualReceptionsPerStationS = 150'000.0 / 220;
// Any less, and a trial run would be deleted before anyone could replay it.
constexpr Duration kShortestRetention = 15min;

Duration longest_fit(const DiskPlan& plan) {
  return round_duration(
      cluster::retention_that_fits(plan.disk_bytes, plan.receptions_per_s, plan.sharing));
}

}  // namespace

cluster::Sharing sharing_of(const recording::Settings& settings) {
  return {settings.members.size(), cluster::fullest_store_share(settings.members)};
}

double usual_receptions_per_s(const Network& network) {
  return kUsualReceptionsPerStationS * static_cast<double>(network.stations.size());
}

std::uint64_t free_bytes_at(const std::filesystem::path& folder) {
  std::filesystem::path existing = std::filesystem::absolute(folder);
  while (!std::filesystem::exists(existing)) {
    existing = existing.parent_path();
  }
  return std::filesystem::space(existing).available;
}

recording::Retention fitting_retention(const DiskPlan& plan) {
  const Duration fit =
      std::clamp(longest_fit(plan), kShortestRetention, recording::Retention{}.receptions);
  if (fit > longest_fit(plan)) {
    spdlog::warn("at {:.0f} receptions a second, the disk would fill within {}",
                 plan.receptions_per_s, duration_text(fit));
  }
  return {fit, fit};
}

void require_fit(const DiskPlan& plan, const recording::Retention& retention) {
  const auto needed = static_cast<double>(
      cluster::disk_bytes_needed(retention, plan.receptions_per_s, plan.sharing));
  if (needed > static_cast<double>(plan.disk_bytes)) {
    throw Error(
        "keeping receptions for {0} and reports for {1} takes {2} on each node at {3:.0f} "
        "receptions a second, and there is {4}; {5} of each would fit",
        duration_text(retention.receptions), duration_text(retention.reports), bytes_text(needed),
        plan.receptions_per_s, bytes_text(static_cast<double>(plan.disk_bytes)),
        duration_text(longest_fit(plan)));
  }
}

}  // namespace wam::admin
