#include "admin/load_output.h"

#include <fmt/format.h>

#include "admin/health_output.h"
#include "base/table_text.h"

namespace wam::admin {
namespace {

std::string ms_text(std::optional<std::uint32_t> us) {
  return us ? fmt::format("{:.{}f}", *us / 1000.0, *us < 10'000 ? 1 : 0) : "-";
}

std::vector<std::string> row_of(const std::string& name, const cluster::NodeLoad& load) {
  const cluster::MachineLoad& machine = load.machine;
  std::vector<std::string> steps;
  steps.reserve(load.step_us.size());
  for (const std::optional<std::uint32_t> us : load.step_us) {
    steps.push_back(ms_text(us));
  }
  return {name,
          std::to_string(load.saved_per_s),
          fmt::format("{:.2f} of {:g}", machine.cpu_used_pct() / 100.0,
                      machine.cpu_allowed_pct / 100.0),
          fmt::format("{}%", machine.kept_from_running_pct()),
          bytes_text(machine.memory_mb * 1e6),
          ms_text(machine.sync_us) + " ms",
          fmt::format("{} ms", load.longest_queue_ms()),
          fmt::format("{} ms", fmt::join(steps, " + "))};
}

}  // namespace

std::string load_text(const Health& health) {
  const cluster::ClusterLoad& load = health.load;
  if (!load.capacity_used_pct) {
    return "";
  }
  std::vector<std::vector<std::string>> rows{
      {"load", "receptions/s", "cores", "held up", "memory", "sync", "link queue",
       fmt::format("{}", fmt::join(cluster::kStepNames, " + "))}};
  for (const NodeHealth& node : health.nodes) {
    if (node.own && node.own->load) {
      rows.push_back(row_of(node.member.name, *node.own->load));
    }
  }
  const auto with_one_lost = load.capacity_used_with_one_lost_pct;
  return fmt::format(
      "{}\n{} receptions a second are saved, and {}% put off; {}% of capacity is used{}\n",
      table_text(rows), load.saved_per_s, load.put_off_pct, *load.capacity_used_pct,
      with_one_lost ? fmt::format(", or {}% with one node lost", *with_one_lost) : "");
}

}  // namespace wam::admin
