// The ledger of an earlier engine, as far as this node's disk shows it. After a stop of the whole
// cluster no old publisher is left to hand over, so each voter hands over this instead.
// In a rolling upgrade it follows the old publisher, and hands that over if the publisher fails.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/consensus/cut_log.h"
#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "engine/publishing/ledger.h"
#include "recording/last_reports.h"
#include "recording/recording.h"

namespace wam::cluster {

struct StoredLedger {
  engine::Ledger ledger;
  engine::Tick known;  // The last tick that it has seen.
  recording::LastReports last;

  // Does nothing unless `publication` is of the next tick.
  void follow(const engine::Publication& publication);
};

// The newest checkpoint's ledger and the reports stored after it. Blank if the recording is already
// this engine's.
[[nodiscard]] StoredLedger read_stored_ledger(const recording::Recording& recording,
                                              std::uint32_t engine_version);

// Hands the stored ledger over, and completes the earlier engine's stored reports.
class DiskHandover {
 public:
  // Withdraws the word of this engine's last clean stop, since it is about to publish again.
  DiskHandover(Mesh& mesh, Jobs& jobs, recording::Recording& recording);

  void on_relay(NodeId from, const Relay& relay, const CutLog& log);
  void poll(const CutLog& log);

 private:
  // What the old engine's publisher has relayed in one warm-up.
  struct Relayed {
    TickNumber warm_up_from = 0;
    std::map<TickNumber, engine::Publication> publications;
    StoredLedger ledger;
    std::set<NodeId> senders;
    bool closed = false;
    std::optional<Handover::Taken> taken;  // Once it is closed, if there was one sender.
  };

  Relayed& relayed_in(const recording::Upgrade& upgrade);
  void close_relay();
  void take_computed(const engine::Tick& last_old);
  void store_unsent(const CutLog& log, const recording::Cut& with_ledger);
  void store(std::vector<engine::Publication> publications);

  Mesh& mesh_;
  Jobs& jobs_;
  StoredLedger stored_;
  Relayed relayed_;
  // The top when its etcd member first worked. No earlier life can have taken a later tick.
  std::optional<TickNumber> first_top_;
  TickNumber finished_switch_ = 0;
  bool storing_ = false;
  SteadyTime send_at_;
};

}  // namespace wam::cluster
