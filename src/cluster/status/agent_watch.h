// Gathers what the stations' agents say of themselves. Each node passes on to the voters what it
// is told, so every voter knows of every agent.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/ingest/chatter.h"
#include "cluster/peers/mesh.h"
#include "cluster/status/deafness.h"
#include "protocol/agent_condition.h"
#include "protocol/identity.h"

namespace wam::cluster {

constexpr Format kAgentNewsFormat{{'W', 'A', 'G'}, 1};

class AgentWatch {
 public:
  explicit AgentWatch(Mesh& mesh) : mesh_(mesh) {}

  // An envelope with the tag of kAgentConditionFormat. False if the client may not send it.
  [[nodiscard]] bool on_condition(ClientId client, const Identity& identity, ByteView message);
  void on_closed(ClientId client) { chatter_.forget(client); }
  void on_news(NodeId from, ByteView message);  // One with the tag of kAgentNewsFormat.
  void review();                                // At least once a second.

  // Of the enabled stations whose agents have been heard. `silent` are those that deliver nothing.
  [[nodiscard]] std::vector<AgentStatus> agents(std::span<const StationId> silent) const;

 private:
  struct News {
    std::vector<AgentCondition> conditions;
    // A voter that has just started takes a deaf station's rate for its usual one.
    std::vector<StationId> deaf;
  };
  struct Heard {
    AgentCondition condition;
    SteadyTime at;
  };
  struct Opinion {
    std::vector<StationId> deaf;
    SteadyTime at;
  };

  void pass_on();
  [[nodiscard]] bool is_deaf(StationId station) const;
  [[nodiscard]] std::vector<AgentTrouble> troubles_of(const Heard& heard, bool is_silent) const;

  Mesh& mesh_;
  Chatter chatter_;
  std::map<StationId, Heard> heard_;
  std::map<StationId, AgentCondition> untold_;
  std::map<NodeId, Opinion> opinions_;
  Deafness deafness_;
  std::optional<std::uint32_t> revision_;
  SteadyTime review_at_;
};

// A sentence for each trouble, up to some of each kind.
[[nodiscard]] std::vector<std::string> trouble_texts(std::span<const AgentStatus> agents);

}  // namespace wam::cluster
