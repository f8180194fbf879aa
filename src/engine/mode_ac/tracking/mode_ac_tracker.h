// Joins the anonymous plots of all lanes into Mode A/C targets, and leaves out those that a Mode S
// aircraft sent. docs/mode-ac.md gives the method. A plain value that serial.h can encode.
#pragma once

#include <cstdint>

#include <span>
#include <tuple>
#include <vector>

#include "engine/mode_ac/degarbling/gleaner.h"
#include "engine/mode_ac/initiation/strays.h"
#include "engine/mode_ac/tracker_input.h"
#include "engine/mode_ac/tracking/association.h"
#include "engine/mode_ac/tracking/sky.h"
#include "engine/refusal.h"

namespace wam::engine {

class ModeAcTracker {
 public:
  struct Yield {
    std::vector<Report> reports;  // Complete but for `seq`, `track` and `published`.
    std::vector<Target> ended;
    std::vector<std::pair<Plot, Sighting>> of_mode_s;
    std::vector<Report> shadows;  // Of Mode S aircraft, for the slots that their lanes leave empty.
    std::uint64_t search_ns = 0;  // About what searching cost, by count.
  };

  // New targets take their ids from `next_id`.
  [[nodiscard]] Yield step(const Context& context, const TrackerInput& input,
                           const Surroundings& surroundings, std::uint32_t& next_id,
                           RefusalCounts& refusals);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.swept_, self.revision_, self.sky_, self.strays_, self.gleaner_);
  }

 private:
  class Step;

  WallTime swept_;
  std::uint32_t revision_ = 0;  // Of the network description.
  Sky sky_;
  Strays strays_;
  Gleaner gleaner_;
};

}  // namespace wam::engine
