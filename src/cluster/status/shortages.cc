#include "cluster/status/shortages.h"

#include <fmt/format.h>
#include <algorithm>
#include <map>

#include "cluster/compute/placement.h"
#include "cluster/upkeep/duties.h"

namespace wam::cluster {
namespace {

// journal/load.md has the measurements behind these.
constexpr std::uint32_t kStarvedPct = 60;
constexpr std::uint32_t kFullPct = 90;
constexpr std::uint32_t kEngineHeldUpPct = 50;
constexpr std::uint32_t kFewestPauses = 3;
constexpr std::uint32_t kStutteringPct = 25;
constexpr std::uint32_t kHeldUpPct = 2;
constexpr std::uint32_t kSlowSyncUs = 50'000;
constexpr std::uint32_t kLongQueueMs = 35;

using Members = std::vector<const MemberStatus*>;  // Each has a load.

const NodeLoad& load_of(const MemberStatus* node) { return node->load.value(); }

// With `more_pct` of CPU on top. The node's own thread cannot have more than one core.
std::uint32_t capacity_used_pct(const MachineLoad& machine, std::uint32_t more_pct = 0) {
  const std::uint32_t used = machine.cpu_used_pct();
  return std::max(100 * (used + more_pct) / std::max(used + machine.cpu_free_pct, 1U),
                  machine.cpu_pct_of(Job::kMessages));
}

std::optional<Lack> lack_of(const MachineLoad& machine) {
  if (machine.own_waiting_pct >= kStarvedPct || machine.cpu_pct_of(Job::kMessages) >= kFullPct ||
      (capacity_used_pct(machine) >= kFullPct && machine.engine_waiting_pct >= kEngineHeldUpPct)) {
    return Lack::kCpu;
  }
  if (stutters(machine)) {
    return Lack::kSteadiness;
  }
  return machine.sync_us >= kSlowSyncUs ? std::optional(Lack::kDisk) : std::nullopt;
}

// A node that is held up is late to send and to read, which looks like a queue at the other end.
bool is_held_up(const MemberStatus* node) {
  const MachineLoad& machine = load_of(node).machine;
  return machine.paused_pct >= kHeldUpPct || lack_of(machine) == Lack::kCpu;
}

bool is_queued(const MemberStatus* from, const MemberStatus* to) {
  return std::ranges::any_of(load_of(to).queues, [&](const LinkQueue& queue) {
    return queue.from == from->member.id && queue.ms >= kLongQueueMs;
  });
}

// Its messages queue to most of the others, or theirs to it. One queue does not say whose it is.
bool has_a_full_link(const MemberStatus* node, const Members& members) {
  std::size_t others = 0;
  std::size_t out = 0;
  std::size_t in = 0;
  for (const MemberStatus* other : members) {
    if (other != node && !is_held_up(other)) {
      ++others;
      out += is_queued(node, other) ? 1 : 0;
      in += is_queued(other, node) ? 1 : 0;
    }
  }
  const std::size_t queues = std::max(out, in);
  return !is_held_up(node) && queues >= 2 && 2 * queues > others;
}

// Copies stay in a zone while it has a node left. Among three nodes each has a copy of everything
// already, so only the stations move.
std::uint32_t inherited_pct(const MemberStatus* lost, const MemberStatus* heir,
                            const Members& members) {
  const MachineLoad& machine = load_of(lost).machine;
  const auto others = static_cast<std::uint32_t>(members.size() - 1);
  const std::uint32_t stations = machine.cpu_pct_of(Job::kStations) / others;
  if (members.size() <= upkeep::kCopies) {
    return stations;
  }
  const auto is_beside = [&](const MemberStatus* node) {
    return node != lost && same_zone(node->member, lost->member);
  };
  const auto beside = static_cast<std::uint32_t>(std::ranges::count_if(members, is_beside));
  const std::uint32_t copies = machine.cpu_pct_of(Job::kEngine) + machine.cpu_pct_of(Job::kDisk);
  if (beside == 0) {
    return stations + copies / others;
  }
  return stations + (is_beside(heir) ? copies / beside : 0);
}

std::string list_text(std::vector<std::string> names) {
  const std::string last = std::move(names.back());
  names.pop_back();
  return names.empty() ? last : fmt::format("{} and {}", fmt::join(names, ", "), last);
}

}  // namespace

bool stutters(const MachineLoad& machine) {
  return machine.pauses >= kFewestPauses && machine.paused_pct >= kStutteringPct;
}

bool may_only_seem_slow(const MemberStatus& node, const MemberStatus& observer) {
  return node.clock_error < 0s && observer.load && is_queued(&node, &observer);
}

ClusterLoad judge_load(std::span<const MemberStatus> members) {
  Members measured;
  for (const MemberStatus& node : members) {
    if (node.load) {
      measured.push_back(&node);
    }
  }
  ClusterLoad load;
  for (const MemberStatus* node : measured) {
    const MachineLoad& machine = load_of(node).machine;
    load.saved_per_s += load_of(node).saved_per_s;
    load.capacity_used_pct =
        std::max<std::optional<std::uint32_t>>(load.capacity_used_pct, capacity_used_pct(machine));
    for (const MemberStatus* lost : measured) {
      if (lost != node && measured.size() >= upkeep::kCopies) {
        load.capacity_used_with_one_lost_pct = std::max<std::optional<std::uint32_t>>(
            load.capacity_used_with_one_lost_pct,
            capacity_used_pct(machine, inherited_pct(lost, node, measured)));
      }
    }
    if (const std::optional<Lack> lack = lack_of(machine)) {
      load.shortages.push_back({node->member.id, *lack});
    } else if (has_a_full_link(node, measured)) {
      load.shortages.push_back({node->member.id, Lack::kLink});
    }
  }
  return load;
}

std::vector<std::string> shortage_texts(std::span<const NodeLack> shortages,
                                        std::span<const MemberStatus> members) {
  constexpr std::array<std::array<std::string_view, 2>, kLackNames.size()> kPredicates{
      {{"is short of CPU", "are short of CPU"},
       {"is slow, as it keeps standing still", "are slow, as they keep standing still"},
       {"has a slow disk", "have slow disks"},
       {"has a full link", "have full links"}}};
  std::map<Lack, std::vector<std::string>> names;
  for (const NodeLack& shortage : shortages) {
    for (const MemberStatus& node : members) {
      if (node.member.id == shortage.node) {
        names[shortage.lack].push_back(node.member.name);
      }
    }
  }
  std::vector<std::string> texts;
  texts.reserve(names.size());
  for (const auto& [lack, nodes] : names) {
    texts.push_back(
        fmt::format("{} {}", list_text(nodes),
                    kPredicates.at(static_cast<std::size_t>(lack)).at(nodes.size() > 1 ? 1 : 0)));
  }
  return texts;
}

}  // namespace wam::cluster
