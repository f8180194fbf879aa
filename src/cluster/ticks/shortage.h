// What the cluster is short of, as far as a node can tell. Less traffic mends only a shortage.
#pragma once

#include <vector>

#include "cluster/peers/mesh.h"
#include "cluster/ticks/tick_queue.h"

namespace wam::cluster {

// With the pressure that no other copy can bypass.
[[nodiscard]] Progress progress_of(const Mesh& mesh);

struct Shortage {
  enum class Of : std::uint8_t {
    kComputing,   // It mostly has something to compute. That is a shortage only while ticks queue.
    kProcessors,  // Even its own thread has to wait for one.
    kLinks,       // Its messages queue on the way to the others.
  };

  NodeId node = 0;
  Of of = Of::kComputing;
};

// For showing while the newest cut sheds anything. The gravest of each node that has one.
[[nodiscard]] std::vector<Shortage> shortages_in(const Mesh& mesh);

}  // namespace wam::cluster
