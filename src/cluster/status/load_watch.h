// Measures the part of a node's load that only its logic sees: the rate, the time that each step of
// a tick takes, and the queues on the links from the other nodes.
#pragma once

#include <deque>
#include <map>

#include "cluster/peers/mesh.h"
#include "protocol/load.h"

namespace wam::cluster {

class LoadWatch {
 public:
  // Whenever the step may have ended, with the newest tick that has passed it. `now` is tick time.
  void note(Step step, const engine::Tick& tick, WallTime now);
  void note_links(const Mesh& mesh);  // More often than heartbeats come.

  // Once a second.
  [[nodiscard]] NodeLoad measure(const Mesh& mesh, const MachineLoad& machine);

 private:
  struct Mean {
    Duration sum{};
    std::int64_t count = 0;

    void add(Duration value) { *this = {sum + value, count + 1}; }
    [[nodiscard]] std::optional<Duration> since(const Mean& earlier) const {
      return count > earlier.count ? std::optional((sum - earlier.sum) / (count - earlier.count))
                                   : std::nullopt;
    }
  };
  struct Totals {
    SteadyTime at;
    std::uint64_t saved = 0;
    std::array<Mean, kStepNames.size()> ages;  // Of ticks, at the end of each step.
    std::map<NodeId, Mean> queues;
  };
  // The least by which this node's clock reads more than the sender's is the empty link's delay.
  struct Link {
    std::uint64_t life = 0;
    SteadyTime heard;
    Duration least{};
  };

  Totals totals_;
  std::deque<Totals> earlier_;
  std::array<TickNumber, kStepNames.size()> reached_{};
  std::map<NodeId, Link> links_;
};

}  // namespace wam::cluster
