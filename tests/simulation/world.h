// All that one run consists of, apart from its clients.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "etcd_model.h"
#include "machine.h"
#include "recording/cut.h"
#include "timeline.h"
#include "wires.h"
#include "witness.h"

namespace wam::simulation {

class CostedCores;

// A fault in the engine, for one lane in one tick.
struct EngineFault {
  engine::TickNumber tick = 0;
  recording::StageId unit = 0;     // A lane, a tile, the publisher or the calibrator's state.
  std::optional<NodeId> odd_copy;  // This copy gives other bytes. None: every copy crashes.
  bool changes_reports = false;    // The odd copy drops or invents one. Else it only pads.
  int crashes = 0;                 // So many times, the odd copy crashes instead.
};

struct World {
  // The network gets `idle_stations` more, which never connect.
  World(std::uint64_t its_seed, int nodes, int idle_stations = 0);

  Machine& add_machine(NodeId id, const recording::Settings& cluster_file);
  [[nodiscard]] Process* process(NodeId node);  // Null unless it is alive.
  // The newest that any running node knows, or else the first.
  [[nodiscard]] recording::Settings settings();
  [[nodiscard]] bool is_lost(const recording::Settings& settings) const;
  [[nodiscard]] std::vector<NodeId> members();
  [[nodiscard]] std::vector<NodeId> machines_left() const;  // Those not gone for good.

  std::uint64_t seed;
  Timeline timeline;
  Wires wires{timeline};
  EtcdModel etcd{wires};
  Witness witness{timeline};
  recording::Settings first_settings;
  std::vector<EngineFault> engine_faults;
  std::uint32_t engine_version = engine::kEngineVersion;  // Of machines that are added.
  std::set<NodeId> retired;                               // Of the first members.
  std::set<std::uint64_t> lost_branches;                  // Of other histories.
  CostedCores* costed = nullptr;                          // If set, it times the computing.
  Duration extra_time_aside{};                            // For each job of low priority.
  bool has_large_states = false;  // Or so the nodes that start take them to be.
  // If set, the processor time of each step of a tile, beyond that of its job.
  std::function<Duration(engine::TileId, engine::TickNumber)> work_of_tile;
  bool single_fault = false;
  cluster::ClientId next_client = 1;
  bool disk_lost = false;    // One disk has lost what it had synced. The promises allow no second.
  bool bit_flipped = false;  // The scrub may take hours to come to it.
  std::map<NodeId, std::unique_ptr<Machine>> machines;
};

[[nodiscard]] recording::Member simulated_member(NodeId id, const std::string& zone);

}  // namespace wam::simulation
