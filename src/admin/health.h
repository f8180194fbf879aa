// What an operator is told about a cluster: every node's own account, put together.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "net/operator_client.h"
#include "protocol/operator_protocol.h"

namespace wam::admin {

struct NodeHealth {
  recording::Member member;
  std::optional<cluster::NodeStatus> status;  // Empty if it did not answer.
  std::optional<cluster::MemberStatus> own;   // Its own entry in that.
  std::string failure;
  bool turned_away = false;  // It took the call, and then ended it with no status.
};

struct Health {
  std::vector<NodeHealth> nodes;
  std::optional<cluster::NodeStatus> cluster;  // From the node that knows best.
  cluster::ServiceStatus service;              // From a publisher, if one answers.
  std::vector<cluster::AgentStatus> agents;    // From the same.
  cluster::ClusterLoad load;                   // From each node's own account.
  std::optional<WallTime> backed_up_until;
  std::vector<std::string> problems;
  std::vector<std::string> warnings;  // To be dealt with, though nothing is wrong yet.

  [[nodiscard]] bool serving() const { return cluster && cluster->serving; }
  [[nodiscard]] bool nodes_healthy() const { return serving() && problems.empty(); }
  // The cluster has never heard a station. It is unfit, but nothing has failed.
  [[nodiscard]] bool is_new() const;
  // The verdict, but for a new cluster's lack of stations.
  [[nodiscard]] engine::Fitness fitness_but_for_being_new() const;
  [[nodiscard]] bool healthy() const {
    return nodes_healthy() && fitness_but_for_being_new() == engine::Fitness::kFit;
  }
  [[nodiscard]] std::optional<std::string> weakness() const;  // Why the next is false.
  [[nodiscard]] bool survives_one_failure() const { return !weakness(); }
  [[nodiscard]] bool all_live() const;
  // Of one that does not answer, what another has last heard from it.
  [[nodiscard]] std::vector<cluster::MemberStatus> own_accounts() const;
};

// `answers` are to AskStatus. Warns of the certificates that expire soon: those in use, and those
// that were `issued`, unless their holder is seen to use another.
[[nodiscard]] Health judge_health(const std::vector<net::Answer>& answers,
                                  const std::vector<net::Holder>& issued, WallTime now);

// Asks the nodes of the file, and any others that they know of. Takes at most twice `timeout`.
[[nodiscard]] Health check_health(const net::ClusterFile& file, Duration timeout);

// Throws Error if no node says that it serves, though some run, and turn the question away.
void require_same_release(const net::ClusterFile& file, const Health& health, Duration timeout);

}  // namespace wam::admin
