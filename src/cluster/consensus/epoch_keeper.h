// Keeps a voter in a working etcd: it joins one if there is one, and otherwise founds a new one
// together with all the electors of the newest cut.
//
// Founding takes all of them because any one disk may be old. Each first pledges: it stops its
// member, stops voting, and states its newest cut. Once all have stated the same cut, each syncs
// the new epoch's number and says which pledges it has seen, and founds when all have said the
// same. docs/consensus.md has the argument.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/consensus/cut_log.h"
#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "cluster/status/disk_alarm.h"

namespace wam::cluster {

class EpochKeeper {
 public:
  // `promised` is the number that this node's disk holds, and `stored` its last tick.
  EpochKeeper(Mesh& mesh, Jobs& jobs, const CutLog& log, std::uint32_t promised,
              recording::Origin origin = recording::Origin::kOwn,
              const recording::Settings& from_file = {}, TickNumber stored = 0);

  void poll();
  void on_etcd_answered() { answered_ = mesh_.now(); }
  [[nodiscard]] Outcome go_on_without(NodeId voter);

  void add_problems(std::vector<std::string>& problems) const;

 private:
  using Phase = VoterNews::Phase;

  [[nodiscard]] Register& etcd() { return mesh_.shell().cut_register(); }
  [[nodiscard]] bool is_responsive(NodeId node) const;
  [[nodiscard]] bool is_settling() const;
  [[nodiscard]] std::vector<recording::Member> seated_members() const;
  [[nodiscard]] std::vector<NodeId> founders() const;
  [[nodiscard]] bool lacks_history() const;
  [[nodiscard]] bool awaits_other_members() const;
  [[nodiscard]] std::optional<Epoch> working_epoch() const;
  [[nodiscard]] bool is_ordered_out_of(const Epoch& working) const;
  [[nodiscard]] bool should_join(const Epoch& working) const;
  [[nodiscard]] bool should_pledge();
  [[nodiscard]] std::string wait_text() const;
  void log_long_wait();
  void stand_down();
  void make_way();
  void follow_member();
  void dismiss_former_voters();
  void enter(Phase phase, const Epoch& epoch);
  void join(const Epoch& epoch);
  void pledge();
  [[nodiscard]] bool has_promised(std::uint32_t epoch);
  bool try_to_found();

  Mesh& mesh_;
  VoterNews& news_ = mesh_.claim(&Heartbeat::voter);
  Jobs& jobs_;
  const CutLog& log_;
  DiskAlarm alarm_;
  std::uint32_t synced_promise_;
  bool on_own_folder_;
  bool knew_of_history_;  // By its bundle too, whose settings another node's may have replaced.
  TickNumber stored_;
  SteadyTime started_;
  bool syncing_ = false;
  SteadyTime entered_;
  std::optional<SteadyTime> answered_;
  std::optional<SteadyTime> all_stuck_since_;
  std::optional<SteadyTime> in_the_way_since_;
  std::vector<recording::Member> seats_;  // In etcd, as far as this node has seen to it.
  std::optional<NodeId> without_;
  std::string wait_;
  std::optional<SteadyTime> log_wait_at_;
};

}  // namespace wam::cluster
