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

// Oldest first. The pointers last until the strays next change.
struct Run {
  std::vector<const Plot*> plots;
  std::size_t bystanders = 0;  // Strays within reach that are not on the line.

  // Whether so many plots, over so long, among so many bystanders, show an aircraft.
  [[nodiscard]] bool convincing() const;
  // Whether it needs no further plot, since its plots from no crowd show the aircraft.
  [[nodiscard]] bool certain() const;
};

class Strays {
 public:
  // False if there is no room.
  bool add(const Plot& plot);

  // The best run that ends in the plot last added. It may be empty.
  [[nodiscard]] Run find_run() const;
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
};

}  // namespace wam::engine
