// When a volume's traffic could not be seen, so that aircraft may be missing from its figures.
#pragma once

#include <span>
#include <vector>

#include "assess/volumes.h"
#include "engine/report.h"
#include "sim/scoring/intervals.h"

namespace wam::assess {

class DarkSpells {
 public:
  // Ticks are given from `start`. `volumes` must outlive this.
  DarkSpells(std::span<const Volume> volumes, sim::Span recorded, WallTime start);

  void use(const Network& network);  // Before any publication that was made with it.
  void add(const engine::Publication& publication);
  void no_more_ticks_before(WallTime time);

  // Leaves out the spells through which aircraft can be followed, by their reports on either side.
  [[nodiscard]] std::vector<sim::Span> in_period(std::size_t volume, sim::Span period) const;

 private:
  struct Watch {
    std::vector<StationId> stations;  // The nearest to any place in the volume. Rising.
    bool is_dark = false;
    std::vector<sim::Span> spells;
  };

  [[nodiscard]] bool is_bridged(sim::Span spell) const;

  std::span<const Volume> volumes_;
  sim::Span recorded_;
  WallTime last_tick_;
  std::vector<Watch> watches_;
};

}  // namespace wam::assess
