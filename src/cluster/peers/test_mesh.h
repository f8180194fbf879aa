// One node's view of a cluster whose other nodes a test plays by hand.
#pragma once

#include <map>
#include <vector>

#include "base/error.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

// Keeps what is sent.
class TestShell : public Shell {
 public:
  [[nodiscard]] SteadyTime now() const override { return time; }
  [[nodiscard]] WallTime wall_clock() const override { return wall_time; }
  std::uint64_t random() override { return 1; }
  void log(Severity /*severity*/, const std::string& /*message*/) override {}
  void apply(const recording::Settings& /*settings*/) override {}
  void send_to_node(NodeId node, Channel /*channel*/, SharedBytes message) override {
    const NodeMessage sent = unpack<FromNode>(kNodeFormat, *message).value().message;
    if (const auto* store = std::get_if<StoreBlock>(&sent)) {
      stored[node].push_back(store->block.traffic);
    } else if (const auto* fetch = std::get_if<FetchPart>(&sent)) {
      fetches.push_back(*fetch);
    }
  }
  void send_to_client(ClientId /*client*/, SharedBytes /*message*/) override {}
  [[nodiscard]] std::size_t unsent_bytes(ClientId /*client*/) const override { return 0; }
  [[nodiscard]] Transit transit(ClientId /*client*/) const override { return {}; }
  void pause_client(ClientId client, bool pause) override { paused[client] = pause; }
  void close_client(ClientId /*client*/) override {}
  void run(Queue /*queue*/, std::function<void()> /*work*/,
           std::function<void()> /*done*/) override {}
  void compute(std::function<void()> /*work*/, std::function<void(bool)> /*done*/) override {}
  [[nodiscard]] std::size_t compute_threads() const override { return 1; }
  Register& cut_register() override { throw BrokenInvariant("these tests do not use etcd"); }

  SteadyTime time = SteadyTime{} + 1h;
  WallTime wall_time;
  std::map<NodeId, std::vector<SharedBytes>> stored;
  std::vector<FetchPart> fetches;
  std::map<ClientId, bool> paused;
};

struct TestMesh {
  static constexpr StationId kStations = 40;

  static recording::Settings settings_of(NodeId nodes) {
    recording::Settings settings;
    for (NodeId id = 1; id <= nodes; ++id) {
      settings.members.push_back({.id = id, .voter = id <= 3});
    }
    for (StationId id = 1; id <= kStations; ++id) {
      settings.network.stations.push_back({.id = id});
    }
    return settings;
  }

  TestMesh(NodeId nodes, NodeId self)
      : mesh(wires, self, settings_of(nodes), engine::kEngineVersion) {
    pass(0s);
  }

  void hear(NodeId node) {
    mesh.on_heard(node);
    mesh.on_heartbeat(node,
                      {.hears = {mesh.self()}, .engine = {.version = engine::kEngineVersion}});
    mesh.refresh();
  }

  void pass(Duration time) {
    wires.time = wires.time + time;
    for (const NodeId other : mesh.others()) {
      hear(other);
    }
  }

  TestShell wires;
  Mesh mesh;
};

}  // namespace wam::cluster
