// Judges each station's satellite time against the clock that beacons or aircraft give it.
//
// A cable's delay is unknown, so only a change shows: against where the stamps used to lie among
// those of the other sound stations.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <tuple>

#include "engine/calibration/network_time/islands.h"

namespace wam::engine {

class GnssWatch {
 public:
  // After each edit of the network.
  void adopt(const Sites& sites, Records& records);
  void note_lost_lock(StationId station, WallTime now);
  // Its clock was set right then, which is no move of its stamps.
  void forget_cable(StationId station, WallTime revised_at);
  // Sets each station's `gnss`.
  void judge(std::span<const Island> islands, const Sites& sites, WallTime tick_time,
             NetworkTime now, Records& records);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.stations_);
  }

 private:
  struct Watched {
    double cable_ns = 0;
    std::optional<StationId> origin;  // Cables of one origin were learned against each other.
    WallTime learned_at;
    WallTime compared_at;
    WallTime strayed_at;
    WallTime agreed_at;
    WallTime unlocked_at;
    WallTime
        outvoted_at;  // When it last was certain that its stamps had moved, and not the others'.

    [[nodiscard]] bool strays(WallTime now) const;
    [[nodiscard]] bool was_astray(WallTime now) const;  // For certain, and lately.
    // `ahead_ns` is against the sound stations of `against`.
    void compare(double ahead_ns, StationId against, WallTime now, StationRecord& station);
  };

  void compare(const Island& island, WallTime tick_time, NetworkTime now, Records& records);
  void vote(std::span<const StationRecord* const> compared, WallTime now);

  std::map<StationId, Watched> stations_;  // Those that have GNSS.
};

}  // namespace wam::engine
