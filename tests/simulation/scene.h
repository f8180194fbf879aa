// For a case that needs its faults on certain nodes, in a certain order.
#pragma once

#include <cstdint>
#include <string_view>

#include "faults.h"

namespace wam::simulation {

struct Scene {
  Scene(std::uint64_t seed, int nodes) : world(seed, nodes) {}

  void strike(std::string_view name, NodeId node, Duration length = 2s) {
    Machine& victim = machine(node);
    Strike{world, outsiders, victim, victim, length, all_mended}.also(name, victim, length);
  }

  // Returns whether the node has left the cluster 30 s after the fault.
  bool remove(std::string_view fault, NodeId node) {
    strike(fault, node);
    return world.timeline.run_until([&] { return world.settings().member(node) == nullptr; }, 30s);
  }

  Machine& machine(NodeId node) { return *world.machines.at(node); }

  World world;
  Outsiders outsiders{world};
  Duration all_mended{};
};

}  // namespace wam::simulation
