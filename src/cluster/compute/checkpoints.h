// This node's newest checkpoint, and the way to a newer one that another node has.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "cluster/status/disk_alarm.h"

namespace wam::cluster {

// Every 4 s. Whatever starts computing has at most this much to catch up.
constexpr TickNumber kCheckpointTicks = 160;

constexpr bool is_checkpoint_tick(TickNumber tick) { return tick % kCheckpointTicks == 0; }

class Checkpoints {
 public:
  Checkpoints(Mesh& mesh, Jobs& jobs, std::optional<recording::Checkpoint> from_disk);

  // The tick of the newest one on any live node, or 0.
  [[nodiscard]] TickNumber newest_known() const;
  [[nodiscard]] TickNumber newest_of_any_engine() const;
  [[nodiscard]] TickNumber own_tick() const { return mesh_.mine().engine.checkpoint.tick; }

  // A recent checkpoint to start from, or null while one is being fetched. Before this engine has
  // made any, it is one with no stages, of the tick before the engine's first.
  [[nodiscard]] SharedCheckpoint acquire();

  // This engine starts with no state at `first`, and whatever it computed earlier is void.
  // Returns whether that changed anything.
  bool begin_at(TickNumber first);

  void on_made(const SharedCheckpoint& checkpoint);
  void on_fetch(NodeId asker);
  void on_copy(const CheckpointCopy& copy);

  // Whether two other nodes agree on this tick's checkpoint, and this node's differs.
  [[nodiscard]] bool is_odd() const;
  void discard();

  void add_problems(std::vector<std::string>& problems) const { alarm_.add_problem(problems); }

 private:
  void hold(const SharedCheckpoint& checkpoint);
  void save();

  Mesh& mesh_;
  Jobs& jobs_;
  DiskAlarm alarm_;
  SharedCheckpoint own_;
  // `own_` as a message, while that is in any queue. When a node dies, all others ask together.
  std::weak_ptr<const Bytes> leaving_;
  TickNumber saved_tick_ = 0;
  bool saving_ = false;
  std::optional<SteadyTime> asked_;
  std::optional<SteadyTime> copied_;
  std::size_t turn_ = 0;
};

}  // namespace wam::cluster
