#include "console/load_document.h"

#include "cluster/status/shortages.h"
#include "console/json_values.h"

namespace wam::console {
namespace {

json::value scaled(std::optional<std::uint32_t> value, double divisor) {
  return value ? json::value(*value / divisor) : nullptr;
}

}  // namespace

json::value load_document(const std::optional<cluster::NodeLoad>& load) {
  if (!load) {
    return nullptr;
  }
  const cluster::MachineLoad& machine = load->machine;
  json::object by_job;
  for (std::size_t job = 0; job < cluster::kJobNames.size(); ++job) {
    by_job[cluster::kJobNames.at(job)] = scaled(machine.cpu_pct.at(job), 100);
  }
  json::object steps;
  for (std::size_t step = 0; step < cluster::kStepNames.size(); ++step) {
    steps[cluster::kStepNames.at(step)] = scaled(load->step_us.at(step), 1000);
  }
  return json::object{{"receptions_per_s", load->saved_per_s},
                      {"cores", scaled(machine.cpu_allowed_pct, 100)},
                      {"cores_used", scaled(machine.cpu_used_pct(), 100)},
                      {"cores_free", scaled(machine.cpu_free_pct, 100)},
                      {"cores_by_job", std::move(by_job)},
                      {"kept_from_running_pct", machine.kept_from_running_pct()},
                      {"memory_bytes", machine.memory_mb * 1'000'000ULL},
                      {"memory_allowed_bytes", machine.memory_allowed_mb * 1'000'000ULL},
                      {"sync_ms", scaled(machine.sync_us, 1000)},
                      {"link_queue_ms", load->longest_queue_ms()},
                      {"step_ms", std::move(steps)}};
}

json::object load_document(const cluster::ClusterLoad& load,
                           std::span<const cluster::MemberStatus> members) {
  json::array shortages;
  for (const cluster::NodeLack& shortage : load.shortages) {
    for (const cluster::MemberStatus& node : members) {
      if (node.member.id == shortage.node) {
        shortages.push_back(json::object{
            {"node", node.member.name},
            {"resource", cluster::kLackNames.at(static_cast<std::size_t>(shortage.lack))},
            {"text", shortage_texts({&shortage, 1}, members).front()}});
      }
    }
  }
  const auto pct = [](std::optional<std::uint32_t> value) {
    return value ? json::value(*value) : nullptr;
  };
  return {{"receptions_per_s", load.saved_per_s},
          {"put_off_pct", load.put_off_pct},
          {"capacity_used_pct", pct(load.capacity_used_pct)},
          {"capacity_used_with_one_lost_pct", pct(load.capacity_used_with_one_lost_pct)},
          {"shortages", std::move(shortages)}};
}

}  // namespace wam::console
