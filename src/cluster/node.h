// One node's logic: gateway, store, voter, computation and publisher, wired together. It does no
// I/O of its own. Not thread-safe; see shell.h.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "cluster/bundle_note.h"
#include "cluster/publish/published.h"
#include "cluster/shell.h"
#include "cluster/status/machine_news.h"
#include "engine/report.h"
#include "protocol/identity.h"
#include "protocol/operator_protocol.h"
#include "recording/recording.h"

namespace wam::cluster {

constexpr std::size_t kMaxNodeMessageBytes = 256 << 20;

struct NodeOptions {
  NodeId self = 0;
  recording::Settings
      settings;  // From the cluster file. Those of any cut, on disk or from peers, win.
  BundleNote note;

  std::optional<Certificate> certificate;

  // Called on the node's thread for each tick that this node publishes while it is live.
  std::function<void(const SharedPublished&)> on_published;

  std::function<MachineNews()> machine;  // Optional, and called at every tick.

  // Of the states that other nodes make, a voter fetches at most this much for every checkpoint. It
  // takes 2 s. Tests lower it, to try with small states what happens beyond.
  std::size_t most_state_bytes_fetched = 30'000'000;

  // Tests of upgrades let one build pose as another.
  std::uint32_t engine_version = engine::kEngineVersion;

  // For fault tests. Called on a compute thread with the stage id of each lane and tile, and with
  // what that has encoded for the publisher, which it may change. It may also throw or crash.
  std::function<void(engine::LaneId, engine::TickNumber, Bytes&)> after_lane_step;
};

class Node {
 public:
  // Reads the recording, and throws Error if it is another cluster's. `shell` and `recording` must
  // outlive this, and the shell must finish or drop all its jobs before this is destroyed.
  Node(Shell& shell, recording::Recording& recording, NodeOptions options);
  ~Node();
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  // Does what is due, and returns when to call it next: never more than 25 ms ahead.
  SteadyTime poll();
  [[nodiscard]] SteadyTime next_seal() const;  // Uploads that come by then are in the next block.

  // `message` is one whole envelope, not yet checked. Call advance() once after all that have come.
  void on_node_message(NodeId from, ByteView message);
  void advance();
  void on_client_opened(ClientId client, const Identity& identity);
  void on_client_message(ClientId client, ByteView message);
  void on_client_closed(ClientId client);

  // For a clean stop, once nothing more will be sent: leaves on disk what another engine needs to
  // go on with the feed. Throws Error.
  void close();

  [[nodiscard]] NodeStatus status() const;
  // Its folder holds another history than the cluster, and cannot take that one. It must stop.
  [[nodiscard]] bool is_outvoted() const;
  [[nodiscard]] const recording::Settings& settings() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace wam::cluster
