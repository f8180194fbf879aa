// Every aircraft that a Mode A/C reply may have come from, indexed by place.
#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "engine/mode_ac/tracking/ground_grid.h"
#include "engine/mode_ac/tracking/neighbour.h"
#include "engine/mode_ac/tracking/track.h"
#include "engine/target_table.h"

namespace wam::engine {

// Adding an aircraft may move the others of its kind in memory. Only sweep() changes their order.
class TrackTable {
 public:
  std::uint32_t add(Track track);                                            // Returns its row.
  void on_sightings(std::span<const Sighting> sightings, const Tick& tick);  // In every tick.
  [[nodiscard]] bool on_rumour(const Rumour& rumour);  // False if there is no room.

  // Forgets what has ended, naming the targets that do, and moves the footprints. Call it every
  // second.
  void sweep(const Context& context, const std::function<bool(const Ecef&)>& covers,
             std::vector<Target>& ended);

  [[nodiscard]] std::span<Track> tracks() { return tracks_; }
  [[nodiscard]] std::span<const Track> tracks() const { return tracks_; }
  [[nodiscard]] std::span<ModeSNeighbour> mode_s() { return mode_s_.rows(); }
  [[nodiscard]] std::span<const ModeSNeighbour> mode_s() const { return mode_s_.rows(); }
  [[nodiscard]] ModeSNeighbour* find(const Target& mode_s) { return mode_s_.find(mode_s); }
  [[nodiscard]] const ModeSNeighbour* find(const Target& mode_s) const {
    return mode_s_.find(mode_s);
  }
  [[nodiscard]] std::span<const Rumour> rumours() const { return rumours_.rows(); }

  // Call for each track that has had replies, before the next search.
  void on_updated(const Track& track) { may_have_crowd_ |= track.is_in_crowd(); }
  // If not, no track is in a crowd. That spares most tiles a walk over their tracks at each tick.
  [[nodiscard]] bool may_have_crowd() const { return may_have_crowd_; }

  // Of the tracks' replies, those with this code, not counting the first track that has it.
  [[nodiscard]] double share_of(Code code) const {
    const auto found = code_shares_.find(code);
    return found == code_shares_.end() ? 0 : found->second;
  }

  // These call `visit` with each aircraft and its row.
  template <class Visit>
  void tracks_near(const Eigen::Vector3f& ground_m, Visit visit) const {
    track_grid_.near(ground_m, [&](std::uint32_t row) {
      if (!tracks_[row].dropped()) {
        visit(tracks_[row], row);
      }
    });
  }
  template <class Visit>
  void mode_s_near(const Eigen::Vector3f& ground_m, Visit visit) const {
    mode_s_grid_.near(ground_m, [&](std::uint32_t row) { visit(mode_s_.rows()[row], row); });
  }

  // The same for all within `reach_m`. These read the whole table, so they are for rare cases.
  template <class Visit>
  void tracks_within(const Eigen::Vector3f& ground_m, float reach_m, Visit visit) const {
    for (std::uint32_t row = 0; row < tracks_.size(); ++row) {
      if (tracks_[row].footprint().is_within(reach_m, ground_m) && !tracks_[row].dropped()) {
        visit(tracks_[row], row);
      }
    }
  }
  template <class Visit>
  void mode_s_within(const Eigen::Vector3f& ground_m, float reach_m, Visit visit) const {
    for (std::uint32_t row = 0; row < mode_s().size(); ++row) {
      if (mode_s()[row].footprint.is_within(reach_m, ground_m)) {
        visit(mode_s()[row], row);
      }
    }
  }

  // Start to fetch from memory the index at a place, and once that is there, the aircraft it names.
  void prefetch_index(const Eigen::Vector3f& ground_m) const {
    track_grid_.prefetch(ground_m);
    mode_s_grid_.prefetch(ground_m);
  }
  void prefetch_aircraft(const Eigen::Vector3f& ground_m) const {
    track_grid_.near(ground_m, [&](std::uint32_t row) { prefetch_value(tracks_[row]); });
    mode_s_near(ground_m, [](const ModeSNeighbour& neighbour, std::uint32_t /*row*/) {
      prefetch_value(neighbour.last);
    });
  }

  void write(serial::Writer& writer) const;
  void read(serial::Reader& reader);

 private:
  [[nodiscard]] bool has_room_for_unconfirmed(const Ecef& position) const;
  [[nodiscard]] bool is_idle(const Track& track, WallTime now) const;
  void on_sighting(const Sighting& sighting);
  void count_codes();
  void index();

  std::vector<Track> tracks_;
  TargetTable<ModeSNeighbour> mode_s_;
  TargetTable<Rumour> rumours_;
  boost::container::flat_map<Code, float> code_shares_;
  GroundGrid track_grid_;
  GroundGrid mode_s_grid_;
  WallTime sighted_;  // When a tick last brought one.
  bool may_have_crowd_ = false;
};

}  // namespace wam::engine
