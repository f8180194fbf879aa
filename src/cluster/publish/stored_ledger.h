// The ledger of an earlier engine, as far as this node's disk shows it. Each voter hands it over
// in an upgrade.
#pragma once

#include <cstdint>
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

  void poll(const CutLog& log);
  // One voter may only just be storing that tick's reports, and no audit has missed them yet.
  [[nodiscard]] bool may_yet_bring(TickNumber tick) const;

 private:
  void take_computed(const engine::Tick& last_old);
  void store_last_ticks(const CutLog& log, const recording::Cut& with_ledger);
  void store(std::vector<engine::Publication> publications);

  Mesh& mesh_;
  Jobs& jobs_;
  StoredLedger stored_;
  std::vector<engine::Publication> computed_;  // They are in `stored_`, and not yet stored.
  TickNumber finished_switch_ = 0;
  SteadyTime brings_until_;
  SteadyTime send_at_;
};

}  // namespace wam::cluster
