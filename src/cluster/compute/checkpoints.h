// This node's newest checkpoint, and who has a newer one. Only publishers make them.
//
// A disk may hold a checkpoint of a history that a restore has replaced. So one counts only if the
// chain of cuts does not contradict it, and is loaded only once the chain bears it out.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/compute/checkpoint_parts.h"
#include "cluster/consensus/chain.h"
#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "cluster/publish/report_queue.h"
#include "cluster/status/disk_alarm.h"

namespace wam::cluster {

// Every 4 s. What starts from a checkpoint has about this much to catch up at most.
constexpr TickNumber kCheckpointTicks = 160;

constexpr bool is_checkpoint_tick(TickNumber tick) { return tick % kCheckpointTicks == 0; }
// Its results name the units' states of the tick before, so that no result waits for saving.
constexpr bool follows_checkpoint(TickNumber tick) { return tick % kCheckpointTicks == 1; }

class Checkpoints {
 public:
  struct Source {
    TickNumber tick = 0;
    Digest manifest = 0;
    Blobs::Holders holders;
  };

  Checkpoints(Mesh& mesh, Jobs& jobs, const Chain& chain, const ReportQueue& reports,
              std::optional<recording::Checkpoint> from_disk);

  void review();

  // The tick of the newest one on any live node, or 0. It does not go back while too few voters are
  // in reach to know better.
  [[nodiscard]] TickNumber newest_known() const { return newest(true); }
  [[nodiscard]] TickNumber newest_of_any_engine() const { return newest(false); }
  // The same, of those whose reports are all on a disk.
  [[nodiscard]] TickNumber newest_stored() const;
  // Nothing is started from an earlier tick any more, so results and states up to it can go.
  [[nodiscard]] TickNumber oldest_in_use() const;
  // None while it is in doubt. Before this engine has made any, the states are empty, and of the
  // tick before the engine's first.
  [[nodiscard]] std::optional<Source> source_of_newest() const;

  // This engine starts with no state at `first`, and whatever it computed earlier is void.
  // Returns whether that changed anything.
  bool begin_at(TickNumber first);

  // It is not saved until the reports before it are on a disk, nor announced unless they are stuck.
  void on_made(const CheckpointParts& checkpoint);

  // Whether two other nodes agree on this tick's checkpoint, and this node's differs.
  [[nodiscard]] bool is_odd() const;
  void discard();

  void add_problems(std::vector<std::string>& problems) const { alarm_.add_problem(problems); }

 private:
  [[nodiscard]] TickNumber own_tick() const { return own_.tick.number; }
  [[nodiscard]] std::optional<bool> is_in_history(const CheckpointNews& news) const;
  [[nodiscard]] bool counts(const CheckpointNews& news) const;
  [[nodiscard]] bool there_is_none() const;
  [[nodiscard]] TickNumber newest(bool of_this_engine) const;
  void adopt_what_is_covered();
  void hold(const CheckpointParts& checkpoint);
  void hold_empty_state(TickNumber tick);
  [[nodiscard]] TickNumber last_turn_by(TickNumber tick) const;  // To save one.
  void save(const CheckpointParts& checkpoint);

  Mesh& mesh_;
  CheckpointNews& news_ = mesh_.claim(&Heartbeat::checkpoint);
  TickNumber& stored_ = mesh_.claim(&Heartbeat::stored_checkpoint);
  Jobs& jobs_;
  const Chain& chain_;
  const ReportQueue& reports_;
  DiskAlarm alarm_;
  CheckpointParts own_;
  SharedBytes manifest_;
  std::vector<CheckpointParts> waiting_;  // For their reports: the oldest, and the newest.
  TickNumber saved_tick_ = 0;
  bool saving_ = false;
  TickNumber last_known_ = 0;
  SteadyTime known_since_;
};

}  // namespace wam::cluster
