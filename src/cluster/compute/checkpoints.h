// This node's newest checkpoint, and who has a newer one. Only publishers make them.
//
// A disk may hold a checkpoint of a history that a restore has replaced. So one counts only if the
// chain of cuts does not contradict it, and is loaded only once the chain bears it out.
//
// Where the units' states are large, a checkpoint only *names* them, and they stay with the nodes
// that made them. A voter then fetches them only when it is its turn to save one. If a state that
// is needed is on no node, the voters go back to their last whole checkpoints.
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
    Blobs::Holders holders;  // Of the manifest. Any other node may have a unit's state.
    bool is_whole = true;    // The holders have those too.
  };

  Checkpoints(Mesh& mesh, Jobs& jobs, const Chain& chain, const ReportQueue& reports,
              std::optional<recording::Checkpoint> from_disk, std::size_t most_fetched_bytes);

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
  // One that was made without its units' states now has them.
  void on_completed(CheckpointParts checkpoint);
  [[nodiscard]] bool is_due_to_be_saved(TickNumber tick) const;
  // Of the states that other nodes make. With more, checkpoints only name them.
  [[nodiscard]] std::size_t most_fetched_bytes() const { return most_fetched_bytes_; }
  void on_state_not_found(TickNumber tick) { states_.not_found = tick; }
  void set_fetching(TickNumber tick) { states_.fetching = tick; }  // Or 0.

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
  void go_back_if_a_state_is_lost();
  void hold_empty_state(TickNumber tick);
  [[nodiscard]] bool is_own_turn(TickNumber tick) const;  // To save one.
  [[nodiscard]] TickNumber last_turn_by(TickNumber tick) const;
  void save(const CheckpointParts& checkpoint);

  Mesh& mesh_;
  CheckpointNews& news_ = mesh_.claim(&Heartbeat::checkpoint);
  TickNumber& stored_ = mesh_.claim(&Heartbeat::stored_checkpoint);
  StateNews& states_ = mesh_.claim(&Heartbeat::states);
  Jobs& jobs_;
  const Chain& chain_;
  const ReportQueue& reports_;
  DiskAlarm alarm_;
  std::size_t most_fetched_bytes_;
  CheckpointParts own_;
  CheckpointParts whole_;                     // The newest that is.
  std::optional<CheckpointParts> completed_;  // It waits for its reports too.
  SharedBytes manifest_;
  std::vector<CheckpointParts> waiting_;  // For their reports: the oldest, and the newest.
  TickNumber saved_tick_ = 0;
  bool saving_ = false;
  TickNumber last_known_ = 0;
  SteadyTime known_since_;
};

}  // namespace wam::cluster
