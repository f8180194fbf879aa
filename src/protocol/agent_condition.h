// What an agent says of itself and its receiver, and what a cluster makes of that. None of it
// reaches the engine or the recording.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/envelope.h"
#include "geo/network.h"
#include "geo/time.h"

namespace wam::cluster {

// Only for a node that has answered kOfferToKeepPace without refusing it.
constexpr Format kAgentConditionFormat{{'W', 'A', 'C'}, 1};
constexpr Duration kAgentConditionPeriod = 2s;
constexpr std::size_t kLongestAgentVersion = 32;

enum class ReceiverState : std::uint8_t { kReceiving, kOutOfReach, kMute, kGarbled };
constexpr std::array<std::string_view, 4> kReceiverStateNames{"receiving", "out_of_reach", "mute",
                                                              "garbled"};

struct AgentCondition {
  StationId station = 0;
  std::string version;
  ReceiverState receiver = ReceiverState::kReceiving;
  // Frames a minute, from the last 10 s.
  std::uint32_t mode_ac_per_min = 0;
  std::uint32_t short_mode_s_per_min = 0;
  std::uint32_t long_mode_s_per_min = 0;
  std::uint64_t spool_bytes = 0;
  std::uint64_t most_spool_bytes = 0;
  // Receptions for this centre since the agent started: dropped by a full spool, and lost with its
  // disk.
  std::uint64_t overflowed = 0;
  std::uint64_t lost = 0;
  std::optional<Duration> since_overflow;
  std::optional<Duration> since_disk_failure;
};

enum class AgentTrouble : std::uint8_t {
  kOutOfTouch,
  kReceiverOutOfReach,
  kReceiverMute,
  kReceiverGarbled,
  kDeaf,
  kSpoolOverflowed,
  kSpoolFailing
};
constexpr std::array<std::string_view, 7> kAgentTroubleNames{
    "out_of_touch", "receiver_out_of_reach", "receiver_mute", "receiver_garbled",
    "deaf",         "spool_overflowed",      "spool_failing"};

struct AgentStatus {
  std::string name;  // Of the station.
  AgentCondition condition;
  Duration age{};  // Of that.
  std::vector<AgentTrouble> troubles;
};

inline std::string_view name(ReceiverState state) {
  return kReceiverStateNames.at(static_cast<std::size_t>(state));
}

inline std::string_view name(AgentTrouble trouble) {
  return kAgentTroubleNames.at(static_cast<std::size_t>(trouble));
}

}  // namespace wam::cluster
