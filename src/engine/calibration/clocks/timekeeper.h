// Keeps network time from beacons: hands their receptions to the cells, acts on what the cells make
// of them, and writes each station's entry for the clock table.
#pragma once

#include <cstdint>
#include <span>
#include <tuple>

#include "engine/calibration/network_time/clock_adjustment.h"
#include "engine/calibration/network_time/crossings.h"
#include "engine/calibration/network_time/utc_tie.h"
#include "engine/calibration/records.h"
#include "engine/for_each.h"

namespace wam::engine {

class OtherSources;

// `records` must have been reconciled with `sites`.
// Such a network always has news somewhere, so none brings an update forward. A clock that falls
// into doubt is still refused at once.
[[nodiscard]] inline bool is_large(const Records& records) { return records.stations.size() > 500; }

class Timekeeper {
 public:
  // Passes over the receptions that are not from beacons.
  void hear(std::span<const Reception> receptions, Records& records, const Sites& sites,
            WallTime now);

  // For the next updates to tie islands by. They name stations by index, so an edit voids them.
  [[nodiscard]] std::vector<Crossing>& crossings() { return crossings_; }

  // Judges the transmissions that are complete. Returns whether update() should follow at once.
  [[nodiscard]] bool listen(Records& records, WallTime now, const ForEach& for_each);

  // Whether the last update found more than one PartId.
  [[nodiscard]] bool is_in_parts() const { return in_parts_; }

  // Brings each station's `adjusted` and `clock` up to date.
  void update(Records& records, OtherSources& others, const Sites& sites, WallTime now,
              const ForEach& for_each);

  [[nodiscard]] const UtcTie& tie() const { return tie_; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.tie_, self.sightings_, self.crossings_, self.in_parts_, self.urgent_,
                    self.waiting_);
  }

 private:
  struct Hearing {
    const Reception* reception = nullptr;
    std::size_t beacon = 0;
    StationIndex station = 0;
  };

  // Of the beacons and stations that are known and enabled.
  [[nodiscard]] static std::vector<Hearing> beacon_hearings(std::span<const Reception> receptions,
                                                            const Sites& sites);
  void hear(const Hearing& hearing, Records& records, const Sites& sites, WallTime now);
  void apply_events(Records& records, WallTime now);

  UtcTie tie_;
  std::uint64_t sightings_ = 0;
  std::vector<Crossing> crossings_;
  bool in_parts_ = true;
  bool urgent_ = true;
  std::uint32_t waiting_ = 0;  // Measurements since the last update that would let a station in.

  ClockEvents events_;  // Empty between calls.
  ClockAdjustment adjustment_;
};

}  // namespace wam::engine
