// Turns the anonymous plots and leftovers of all lanes into Mode A/C targets, and leaves out those
// that a Mode S aircraft sent. docs/mode-ac.md gives the method. A plain value that serial.h can
// encode.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "engine/mode_ac/initiation/initiator.h"
#include "engine/mode_ac/tracker_input.h"
#include "engine/refusal.h"

namespace wam::engine {

class ModeAcTracker {
 public:
  struct Yield {
    std::vector<Draft> drafts;
    std::vector<Target> ended;
    // These two are for the slots that Mode S aircraft's lanes leave empty: their Mode A/C replies,
    // and reports of the tracks that follow them. The pointers are into the step's input and the
    // tracker.
    std::vector<std::pair<const Plot*, const Sighting*>> of_mode_s;
    std::vector<std::pair<Report, Sighting>> of_followers;
    // For their squawks. It has all of `of_mode_s`, and the replies between two sightings.
    std::vector<std::pair<const Plot*, const Sighting*>> codes_of_mode_s;
    std::uint64_t search_ns = 0;  // About what searching cost, by count.

    // `clutter_per_s` is as ModeSNeighbour::is_shown_by() takes it.
    void add(const Plot& plot, const ModeSNeighbour& sender, double clutter_per_s);
  };

  // New tracks take their ids from `next_id`.
  [[nodiscard]] Yield step(const Context& context, const TrackerInput& input,
                           const Surroundings& surroundings, std::uint32_t& next_id,
                           RefusalCounts& refusals);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.swept_, self.searched_until_, self.hidden_at_, self.revision_, self.table_,
                    self.unassociated_, self.pool_, self.sweeps_, self.initiator_, self.held_);
  }

 private:
  class Step;
  // A draft that waits for the radar's beam to reach a neighbour.
  struct Held {
    Draft draft;
    Eigen::Vector3f ground_m = Eigen::Vector3f::Zero();
  };

  [[nodiscard]] std::vector<const Plot*> plots_in_doubt(std::span<const Plot> plots,
                                                        const Context& context, Yield& yield) const;

  WallTime swept_;
  WallTime searched_until_;  // The send time up to which the prompt links have delivered.
  WallTime hidden_at_;       // When aircraft were last hidden from the lanes, or nothing was known.
  std::uint32_t revision_ = 0;  // Of the network description.
  TrackTable table_;
  UnassociatedPlots unassociated_;
  Pool pool_;
  Sweeps sweeps_;
  Initiator initiator_;
  std::vector<Held> held_;
};

}  // namespace wam::engine
