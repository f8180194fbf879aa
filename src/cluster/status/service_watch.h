// A node's part in the verdict: it tells the proposer what only this node knows, and repeats the
// published verdict to operators.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "cluster/consensus/cut_log.h"
#include "cluster/peers/mesh.h"
#include "cluster/status/agent_watch.h"
#include "cluster/status/feed_watch.h"
#include "cluster/status/load_watch.h"
#include "cluster/status/machine_news.h"
#include "engine/calibration/context.h"
#include "engine/report.h"
#include "protocol/identity.h"
#include "protocol/operator_protocol.h"
#include "protocol/unchecked_time.h"

namespace wam::cluster {

class ServiceWatch {
 public:
  using Clients = boost::unordered_flat_map<ClientId, Identity>;  // Searched for each upload.

  // `clients` are those that are connected, and must outlive this. Without `machine` no load is
  // measured.
  ServiceWatch(Mesh& mesh, const Clients& clients, std::optional<Certificate> own,
               std::function<MachineNews()> machine = {});

  // Whenever the node has moved on. `calibrated` is the newest, or null. `now` is tick time.
  void on_advance(const CutLog& log, const engine::Context* calibrated, WallTime now);
  void on_publication(const engine::Publication& publication);
  // Once a second, with what assess() gives.
  void review(const NodeStatus& status);

  [[nodiscard]] AgentWatch& agents() { return agents_; }

  // Adds the verdict and the soonest expiries.
  void complete(NodeStatus& status) const;
  [[nodiscard]] std::vector<Certificate> certificates_in_use() const;

 private:
  [[nodiscard]] std::optional<engine::Verdict> verdict(const NodeStatus& status) const;
  [[nodiscard]] ServiceStatus explained(const engine::Verdict& verdict,
                                        const NodeStatus& status) const;
  [[nodiscard]] std::vector<StationId> silent_stations(const engine::Verdict& verdict,
                                                       WallTime now) const;

  Mesh& mesh_;
  ServiceNews& news_ = mesh_.claim(&Heartbeat::service);
  const Clients& clients_;
  std::optional<Certificate> own_;
  std::optional<Certificate> soonest_of_clients_;
  std::optional<engine::Verdict> published_;
  WallTime published_at_;
  engine::Tick last_published_;
  std::optional<WallTime> relied_on_until_;  // Or when this node first looked.
  std::optional<engine::Verdict> logged_;
  std::map<StationId, WallTime> silent_since_;
  std::function<MachineNews()> machine_;
  MachineNews machine_news_;
  SteadyTime looked_at_;
  LoadWatch load_;
  FeedWatch feeds_;
  AgentWatch agents_{mesh_};
  UncheckedTimeWatch unchecked_time_;
};

}  // namespace wam::cluster
