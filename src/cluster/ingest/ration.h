// Chooses what an overloaded cluster takes in now. The rest stays with the agents, and comes later
// as backlog.
//
// A reply is of use only with all its receptions, whichever gateways they reach. So every gateway
// keeps the same *windows* of network time, several a second. An aircraft replies
// several times in each slot, and so loses far fewer reports than replies. Beacons are always kept.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/ingest/station_protocol.h"
#include "engine/routing.h"

namespace wam::engine {
class Context;
}

namespace wam::cluster {

class Ration {
 public:
  // `tick` is the newest that is settled. `calibration` is this node's newest, or null.
  void follow(const engine::Tick& tick, SteadyTime now, const Network& network,
              std::shared_ptr<const engine::Context> calibration);

  // Starved machines are slow to make the very cuts that would relieve them. So while none comes, a
  // gateway that is starved puts most off by itself.
  void review(SteadyTime now, bool starved);

  // All that is taken in before a cut reacts must be computed at the starved pace, however late.
  // So if the `ticks` that wait to be published pile up while this node may be starved, most is put
  // off until either ends. Call it at each seal.
  void limit_waiting(std::size_t ticks, bool may_be_starved);

  // Whether all of a fresh run is taken. If not, it is put off, and `pieces` gets those stretches
  // of it that reports and calibration need meanwhile. Its times must be in range.
  [[nodiscard]] bool takes_whole(const UploadedRun& run, SteadyTime now,
                                 std::vector<UploadedRun>& pieces) const;

 private:
  [[nodiscard]] Duration utc_less_station(const UploadedRun& run) const;

  int put_off_pct_ = 0;
  std::deque<std::size_t> waiting_;  // At the last few seals.
  bool too_many_wait_ = false;
  SteadyTime followed_at_;
  Duration tick_less_steady_{};
  std::shared_ptr<const engine::Context> calibration_;
  std::unique_ptr<const Network> beacons_;
  std::optional<engine::BeaconSieve> sieve_;
};

}  // namespace wam::cluster
