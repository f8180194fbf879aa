// What an operator is told about a cluster: every node's own account, put together.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/status/operator_protocol.h"
#include "net/operator_client.h"

namespace wam::node {

struct NodeHealth {
  recording::Member member;
  std::optional<cluster::NodeStatus> status;  // Empty if it did not answer.
  std::optional<cluster::MemberStatus> own;   // Its own entry in that.
  std::string failure;
};

struct Health {
  std::vector<NodeHealth> nodes;
  std::optional<cluster::NodeStatus> cluster;  // From the node that knows best.
  std::vector<std::string> problems;
  std::vector<std::string> warnings;  // To be dealt with, though nothing is wrong yet.

  [[nodiscard]] bool serving() const { return cluster && cluster->serving; }
  [[nodiscard]] bool healthy() const { return serving() && problems.empty(); }
  [[nodiscard]] bool survives_one_failure() const;
  [[nodiscard]] bool all_live() const;
};

// `answers` are to AskStatus. Warns of those `certificates` that expire soon, and of the nodes'.
[[nodiscard]] Health judge_health(const std::vector<net::Answer>& answers,
                                  std::vector<net::Holder> certificates, WallTime now);

// Asks the nodes of the file, and any others that they know of. Takes at most twice `timeout`.
[[nodiscard]] Health check_health(const net::ClusterFile& file, Duration timeout);

}  // namespace wam::node
