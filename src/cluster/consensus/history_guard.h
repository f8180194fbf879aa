// Keeps apart nodes whose disks hold different histories, as when a disk returns from before a
// restore or a start on empty disks. Epochs order the cuts of one history, and say nothing about
// which of two is the present. So no node gives up a settled tick for a higher epoch alone.
// docs/consensus.md has the rule.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/consensus/cut_log.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

class HistoryGuard {
 public:
  HistoryGuard(Mesh& mesh, const CutLog& log, recording::Origin origin);

  // If not, the message must be treated as lost.
  [[nodiscard]] bool admits(NodeId from, const NodeMessage& message);
  [[nodiscard]] bool is_rival(NodeId node) const;
  void tell();  // Before each heartbeat.

  // The cluster has another history, which this node's cuts would outrank. It must stop.
  [[nodiscard]] bool is_outvoted() const;
  void add_problems(std::vector<std::string>& problems) const;

 private:
  struct Word {
    HistoryNews history;
    std::uint32_t epoch = 0;  // Of its settings.
    std::uint64_t branch = 0;
  };

  [[nodiscard]] std::uint32_t epoch() const;
  [[nodiscard]] bool is_at_odds(NodeId node) const;  // Either refuses the other.
  [[nodiscard]] bool is_in_minority() const;
  [[nodiscard]] bool accepts(const recording::Settings& offered);
  void hear(NodeId from, const Heartbeat& news);
  void refuse(std::uint64_t branch);

  Mesh& mesh_;
  HistoryNews& news_ = mesh_.claim(&Heartbeat::history);
  const CutLog& log_;
  std::map<NodeId, Word> words_;
};

}  // namespace wam::cluster
