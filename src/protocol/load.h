// How loaded the nodes are, and what they are short of. Each figure is of the last five seconds.
// They are for operators, and steer nothing. A `pct` of CPU is of one core.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "recording/settings.h"

namespace wam::cluster {

constexpr Duration kLoadWindow = 5s;

// What a node's threads do.
enum class Job : std::uint8_t { kStations, kMessages, kEngine, kDisk, kEtcd, kOther };
constexpr std::array<std::string_view, 6> kJobNames{"stations", "messages", "engine",
                                                    "disk",     "etcd",     "other"};

// What the operating system says of a node's process and its etcd member.
struct MachineLoad {
  std::uint32_t cpu_allowed_pct = 0;
  std::uint32_t cpu_free_pct = 0;  // Of that: idle, or used only by work of a low priority.
  std::array<std::uint32_t, kJobNames.size()> cpu_pct{};
  // Ready to run, with no core: the node's own thread, and the engine's together.
  std::uint32_t own_waiting_pct = 0;
  std::uint32_t engine_waiting_pct = 0;
  // The whole process stood still, so often and for so much of the time.
  std::uint32_t pauses = 0;
  std::uint32_t paused_pct = 0;
  bool has_just_paused = false;  // For so long that it lost touch with the others.
  std::uint32_t memory_mb = 0;
  std::uint32_t memory_allowed_mb = 0;
  std::uint32_t sync_us = 0;  // The mean.

  [[nodiscard]] std::uint32_t cpu_pct_of(Job job) const {
    return cpu_pct.at(static_cast<std::size_t>(job));
  }
  [[nodiscard]] std::uint32_t kept_from_running_pct() const {
    return std::max(own_waiting_pct, paused_pct);
  }
  [[nodiscard]] std::uint32_t cpu_used_pct() const {
    std::uint32_t sum = 0;
    for (const std::uint32_t pct : cpu_pct) {
      sum += pct;
    }
    return sum;
  }
};

// A tick is settled, then its clocks are calibrated, and then its reports are made and published.
enum class Step : std::uint8_t { kSettling, kCalibrating, kReporting };
constexpr std::array<std::string_view, 3> kStepNames{"settling", "calibrating", "reporting"};

struct LinkQueue {
  recording::NodeId from = 0;
  std::uint32_t ms = 0;  // The mean wait of its messages to this node.
};

struct NodeLoad {
  MachineLoad machine;
  std::uint32_t saved_per_s = 0;  // Receptions, by this node's gateway.
  std::array<std::optional<std::uint32_t>, kStepNames.size()> step_us;  // The mean, if it takes it.
  std::vector<LinkQueue> queues;  // Those of a millisecond or more.

  [[nodiscard]] std::uint32_t longest_queue_ms() const {
    std::uint32_t longest = 0;
    for (const LinkQueue& queue : queues) {
      longest = std::max(longest, queue.ms);
    }
    return longest;
  }
};

// In the order in which one hides the next: a node that waits for a core is slow to sync, too.
enum class Lack : std::uint8_t { kCpu, kSteadiness, kDisk, kLink };
constexpr std::array<std::string_view, 4> kLackNames{"cpu", "steadiness", "disk", "link"};

struct NodeLack {
  recording::NodeId node = 0;
  Lack lack = Lack::kCpu;

  bool operator==(const NodeLack&) const = default;
};

struct ClusterLoad {
  std::uint64_t saved_per_s = 0;
  std::uint32_t put_off_pct = 0;
  // Of the CPU that the fullest node can have: now, and after the worst loss of one other.
  std::optional<std::uint32_t> capacity_used_pct;
  std::optional<std::uint32_t> capacity_used_with_one_lost_pct;
  std::vector<NodeLack> shortages;  // At most one for a node.
};

}  // namespace wam::cluster
