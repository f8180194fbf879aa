// A node's part in the verdict: it tells the proposer what only this node knows, and repeats the
// published verdict to operators.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "cluster/peers/mesh.h"
#include "engine/report.h"
#include "protocol/identity.h"
#include "protocol/operator_protocol.h"
#include "protocol/unchecked_time.h"

namespace wam::cluster {

class ServiceWatch {
 public:
  using Clients = boost::unordered_flat_map<ClientId, Identity>;  // Searched for each upload.

  // `clients` are those that are connected, and must outlive this.
  ServiceWatch(Mesh& mesh, const Clients& clients, std::optional<Certificate> own);

  void on_publication(const engine::Publication& publication);
  // Once a second, with what assess() gives.
  void review(const NodeStatus& status);

  // Adds the verdict and the soonest expiries.
  void complete(NodeStatus& status) const;
  [[nodiscard]] std::vector<Certificate> certificates_in_use() const;

 private:
  [[nodiscard]] std::optional<engine::Verdict> verdict(const NodeStatus& status) const;

  Mesh& mesh_;
  ServiceNews& news_ = mesh_.claim(&Heartbeat::service);
  const Clients& clients_;
  std::optional<Certificate> own_;
  std::optional<Certificate> soonest_of_clients_;
  std::optional<engine::Verdict> published_;
  WallTime published_at_;
  std::optional<WallTime> relied_on_until_;  // Or when this node first looked.
  std::optional<engine::Verdict> logged_;
  std::vector<StationId> silent_;
  UncheckedTimeWatch unchecked_time_;
};

}  // namespace wam::cluster
