// The messages between an operator's command and a node. Each request gets one reply.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/envelope.h"
#include "engine/tick.h"
#include "protocol/agent_condition.h"
#include "protocol/identity.h"
#include "protocol/load.h"
#include "recording/recording.h"
#include "recording/settings.h"

namespace wam::cluster {

constexpr Format kOperatorRequestFormat{{'W', 'O', 'Q'}, 4};
constexpr Format kOperatorReplyFormat{{'W', 'O', 'R'}, 5};

enum class NodeState : std::uint8_t { kDown, kCatchingUp, kLive, kOutOfService };

constexpr std::string_view state_name(NodeState state) {
  constexpr std::array<std::string_view, 4> kNames{"down", "catching up", "live", "out of service"};
  const auto index = static_cast<std::size_t>(state);
  return index < kNames.size() ? kNames[index] : "unknown";
}

// One member, as seen from the node that answers.
struct MemberStatus {
  recording::Member member;
  NodeState state = NodeState::kDown;
  bool voting = false;
  bool publishing = false;
  bool storing = false;
  std::uint32_t engine_version = 0;
  std::uint32_t lanes = 0;
  engine::TickNumber computed_tick = 0;
  Duration clock_error{};  // Its wall clock less tick time.
  recording::DiskUse disk;
  std::optional<Duration> disk_lasts;  // None if the retention fits.
  bool repairing = false;
  std::optional<NodeLoad> load;
};

// A consumer that is connected to the node, or was for some time in the last day.
struct FeedStatus {
  std::string holder;
  bool is_connected = false;
  WallTime last_seen;
};

struct ServiceStatus {
  engine::Verdict verdict;
  std::vector<std::string> reasons;       // A sentence for each of the verdict's.
  std::vector<std::string> interference;  // Likewise.
  std::vector<std::string> stations;      // For those that are silent, in trouble or disabled.
  std::uint32_t maintenance_overdue = 0;
};

// Among the counters: the longest that any of the node's copies may have gone unread, and the most
// that the all-clear allows.
constexpr const char* kUnreadSeconds = "unread_s";
constexpr const char* kUnreadLimitSeconds = "unread_limit_s";

struct NodeStatus {
  recording::NodeId self = 0;
  recording::Position settled;
  WallTime tick_time;
  Duration since_last_tick{};
  bool serving = false;  // Ticks are being settled and published on time.
  bool survives_one_failure = false;
  engine::Shedding shedding = engine::Shedding::kNothing;
  std::uint32_t engine_version = 0;  // Of the newest cut.
  std::uint32_t network_revision = 0;
  std::uint8_t lane_copies = 0;
  std::uint32_t fewest_live_copies = 0;  // Of any lane.
  recording::Retention retention;
  std::vector<MemberStatus> members;
  std::vector<std::string> problems;              // One sentence each. Empty when all is well.
  std::map<std::string, std::uint64_t> counters;  // Since this node started.
  std::optional<ServiceStatus> service;           // None if only other nodes publish.
  // Its own, its clients', and the last that each other node was heard with. For the console, only
  // its own and the first of the clients' to expire.
  std::vector<Certificate> certificates;
  std::string weakness;  // Why it would not survive one more failure.
  recording::Lineage lineage;
  std::uint64_t seq_clock = 0;       // See recording/seq_leap.h.
  std::vector<std::string> revoked;  // As in the settings. Not for the console.
  ClusterLoad load;
  std::vector<FeedStatus> feeds;
  std::optional<WallTime> backed_up_until;
  std::vector<AgentStatus> agents;  // Only with `service`.
};

struct AskStatus {};
struct AskSettings {};

// Takes effect only if the settings in force are still those of `settings.since`.
struct ChangeSettings {
  recording::Settings settings;
};

// Lets the other voters start a new epoch without one that will not return. Send it to each.
struct GoOnWithout {
  recording::NodeId voter = 0;
};

using OperatorRequest = std::variant<AskStatus, AskSettings, ChangeSettings, GoOnWithout>;

struct Outcome {
  bool done = false;  // For a change: it is in a settled cut.
  std::string reason;
};

using OperatorReply = std::variant<NodeStatus, recording::Settings, Outcome>;

}  // namespace wam::cluster
