// Compares what the publishers made of the same ticks. Each heartbeat carries a digest of the last
// second's publications, so a difference shows within about 3 s. It holds no report back.
#pragma once

#include <map>
#include <optional>

#include "cluster/peers/mesh.h"
#include "engine/report.h"

namespace wam::cluster {

class PublisherCheck {
 public:
  static constexpr TickNumber kSpanTicks = 40;
  // Reports that differed once may never do so again, and an alert must still see it.
  static constexpr Duration kShownFor = 10s;

  explicit PublisherCheck(Mesh& mesh) : mesh_(mesh) {}

  void on_publication(const engine::Publication& publication);
  // Sets ServiceNews::disagrees if, in some span, another publisher differs and none agrees.
  void poll();

 private:
  struct Span {
    std::optional<Digest> own;
    std::map<NodeId, Digest> others;
  };

  void conclude(TickNumber last_tick, const Span& span);

  Mesh& mesh_;
  TickNumber last_tick_ = 0;
  std::optional<Digest> running_;     // None unless this span has been seen from its start.
  std::map<TickNumber, Span> spans_;  // By last tick.
  TickNumber concluded_ = 0;
  std::optional<SteadyTime> disagreed_;
};

}  // namespace wam::cluster
