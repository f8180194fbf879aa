// Plots that no known aircraft explains, and the search among them for a new one.
//
// A new aircraft is a run of plots along a straight line at a steady speed. All runs that end in
// the newest plot are tried, so a false plot or a neighbour's cannot spoil a beginning, as it would
// spoil a tentative track that takes plots one at a time.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/serial.h"
#include "engine/mode_ac/mode_ac_output.h"
#include "engine/mode_ac/tracking/ground_grid.h"

namespace wam::engine {

// Oldest first. The pointers last until the plots next change.
using Run = std::vector<const Plot*>;

class UnassociatedPlots {
 public:
  // False if there is no room, in all or at its place.
  bool add(const Plot& plot);

  // How many unknown aircraft and ghosts the plots near there suggest.
  [[nodiscard]] double senders_per_m2(const Eigen::Vector3f& ground_m) const;
  void prefetch_senders(const Eigen::Vector3f& ground_m) const {
    counting_grid_.prefetch(ground_m);
  }

  // Calls `visit` with each of those.
  template <class Visit>
  void near(const Eigen::Vector3f& ground_m, Visit visit) const {
    counting_grid_.near(ground_m, [&](std::uint32_t row) {
      if (plots_[row].time.ns != 0) {
        visit(plots_[row]);
      }
    });
  }

  // The best run that ends in the plot last added. It may be empty, and proves nothing.
  // `of_tick` are all unexplained plots of this tick, added or not.
  [[nodiscard]] Run find_run(std::span<const Plot* const> of_tick) const;
  // The same for the fastest aircraft under the slowest radar. So wide a search would find any
  // line among doubtful plots, and takes only certain ones. Empty if find_run() could reach it.
  [[nodiscard]] Run find_long_run() const;
  void remove(const Run& run);

  void sweep(WallTime now);
  void clear();

  void write(serial::Writer& writer) const { writer.put(plots_); }
  void read(serial::Reader& reader);

 private:
  void index(std::uint32_t row);
  void index_all();

  std::vector<Plot> plots_;  // One that is removed has the time 0 until the next sweep.
  GroundGrid grid_;
  GroundGrid counting_grid_;
  GroundGrid wide_grid_;  // Of the certain plots, on a shrunken earth.
};

}  // namespace wam::engine
