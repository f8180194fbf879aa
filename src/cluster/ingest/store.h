// Syncs the blocks that gateways send, many to one sync, and serves parts of them to other nodes.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/compute/block_cache.h"
#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "cluster/status/disk_alarm.h"

namespace wam::cluster {

class Store {
 public:
  Store(Mesh& mesh, Jobs& jobs, BlockCache& cache)
      : mesh_(mesh), jobs_(jobs), cache_(cache), alarm_(mesh, "blocks") {}

  void on_block(NodeId gateway, const StoreBlock& message);
  void on_fetch(NodeId asker, const FetchPart& fetch);
  void poll();

  // Gateways seal at about the same moment, so around this node's own seal a block waits briefly
  // for those of the others. Returns when that wait ends. Call it after every event.
  std::optional<SteadyTime> write_when_due(SteadyTime next_seal, Duration seal_every);

  void add_problems(std::vector<std::string>& problems) const { alarm_.add_problem(problems); }

 private:
  struct Waiting {
    std::vector<recording::Block> blocks;
    std::vector<NodeId> gateways;
    std::size_t bytes = 0;
  };

  [[nodiscard]] bool expects_more(Duration seal_every) const;
  [[nodiscard]] LaneSet lanes_for(NodeId asker, const FetchPart& fetch) const;
  void write();
  void confirm(const Waiting& written);

  Mesh& mesh_;
  bool& storing_ = mesh_.claim(&Heartbeat::storing);
  Jobs& jobs_;
  BlockCache& cache_;
  DiskAlarm alarm_;
  Waiting waiting_;
  std::map<NodeId, SteadyTime> last_blocks_;  // By gateway.
  bool writing_ = false;
  // By the block that is being read, and then by who asks. Asking again adds no work.
  std::map<BlockId, std::map<NodeId, FetchPart>> fetches_;
};

}  // namespace wam::cluster
