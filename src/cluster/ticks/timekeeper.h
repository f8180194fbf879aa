// Tells the tick clock what it needs to know: what the wall clocks of the nodes and the stations
// say, and when the newest report was published.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "cluster/ticks/tick_clock.h"
#include "engine/report.h"

namespace wam::cluster {

class Timekeeper {
 public:
  Timekeeper(Mesh& mesh, Jobs& jobs, TickClock& clock) : mesh_(mesh), jobs_(jobs), clock_(clock) {}

  void on_publication(const engine::Publication& publication);
  // Call it several times a second. `agent_clocks` are of this node's gateway.
  void poll(std::vector<AgentClock> agent_clocks);

 private:
  void look_up_newest_report();

  Mesh& mesh_;
  AgentClocks& news_ = mesh_.claim(&Heartbeat::agents);
  Jobs& jobs_;
  TickClock& clock_;
  std::uint64_t next_seq_ = 0;             // 0 until this node has published.
  std::optional<WallTime> newest_report_;  // No report before `next_seq_` is of a later tick time.
  bool looking_ = false;
};

}  // namespace wam::cluster
