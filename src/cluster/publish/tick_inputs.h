// What one tick of the publisher takes: that tick's result of each unit, but of a late tile those
// that its cut names.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "cluster/compute/result_inbox.h"
#include "engine/lane_output.h"
#include "engine/tiles/tile.h"

namespace wam::cluster {

class TickInputs {
 public:
  // None while any is missing. `late_before` is of the cut before. For `past`, see ResultInbox.
  [[nodiscard]] static std::optional<TickInputs> gather(
      ResultInbox& inbox, const recording::Cut& cut,
      std::span<const recording::LateTile> late_before, bool past);

  [[nodiscard]] std::vector<engine::LaneOutput> lanes() const;
  [[nodiscard]] std::vector<engine::TileOutput> tiles() const;

  // Of the reports that are at most `limit` old at `time`.
  [[nodiscard]] std::optional<WallTime> oldest_report(WallTime time, Duration limit) const;

  // By unit. Where none is taken, it has no witness.
  [[nodiscard]] std::vector<Ballots::Taken> newest() const;
  // Puts those that are of `tick` into `by_unit`, and says whether that now has all.
  bool add_those_of(TickNumber tick, std::vector<Ballots::Taken>& by_unit) const;

 private:
  struct Earlier {
    UnitId unit = 0;
    TickNumber tick = 0;
    Ballots::Taken taken;
  };

  TickNumber tick_ = 0;
  std::vector<Ballots::Taken> own_;  // By unit.
  std::vector<Earlier> earlier_;     // Each tile's oldest first.
};

}  // namespace wam::cluster
