// The ledger of an earlier engine, as far as this node's disk shows it. An upgrade goes on from
// this when no old publisher is left to hand over, as after a stop of the whole cluster.
#pragma once

#include <cstdint>

#include "engine/publishing/ledger.h"
#include "recording/recording.h"

namespace wam::cluster {

class StoredLedger {
 public:
  // Reads the newest checkpoint's ledger and the reports stored after it, unless the recording is
  // already this engine's.
  StoredLedger(const recording::Recording& recording, std::uint32_t engine_version);

  // For a feed that goes on at `tick`. A publisher stores its reports up to half a second after it
  // sends them, and this disk may be old, so this leaps past whatever later ticks may have used.
  [[nodiscard]] engine::Ledger carried_to(const engine::Tick& tick) const;

 private:
  void follow(const engine::Publication& publication);

  engine::Ledger ledger_;
  engine::TickNumber known_through_ = 0;
};

}  // namespace wam::cluster
