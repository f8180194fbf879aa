// Every aircraft that a Mode A/C reply may have come from, indexed by place.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/mode_ac/tracking/ground_grid.h"
#include "engine/mode_ac/tracking/mode_ac_track.h"
#include "engine/mode_ac/tracking/neighbour.h"
#include "engine/target_table.h"

namespace wam::engine {

// Adding an aircraft may move the others of its kind in memory. Only sweep() changes their order.
class Sky {
 public:
  void add(const ModeAcTrack& track);
  void drop_tracks();
  void on_sighting(const Sighting& sighting);
  [[nodiscard]] bool on_rumour(const Rumour& rumour);  // False if there is no room.

  // Forgets what has expired, naming the targets that end, and moves the footprints. Call it every
  // second.
  void sweep(WallTime now, std::vector<Target>& ended);

  [[nodiscard]] std::span<ModeAcTrack> tracks() { return tracks_; }
  [[nodiscard]] std::span<const Rumour> rumours() const { return rumours_.rows(); }

  template <class Visit>
  void tracks_near(const Eigen::Vector3f& ground_m, Visit visit) {
    track_grid_.near(ground_m, [&](std::uint32_t row) {
      if (!tracks_[row].dropped()) {
        visit(tracks_[row]);
      }
    });
  }

  template <class Visit>
  void mode_s_near(const Eigen::Vector3f& ground_m, Visit visit) {
    mode_s_grid_.near(ground_m, [&](std::uint32_t row) { visit(mode_s_.rows()[row]); });
  }

  void prefetch_near(const Eigen::Vector3f& ground_m) const {
    track_grid_.prefetch(ground_m);
    mode_s_grid_.prefetch(ground_m);
  }

  void write(serial::Writer& writer) const;
  void read(serial::Reader& reader);

 private:
  void index();

  std::vector<ModeAcTrack> tracks_;
  TargetTable<ModeSNeighbour> mode_s_;
  TargetTable<Rumour> rumours_;
  GroundGrid track_grid_;
  GroundGrid mode_s_grid_;
};

}  // namespace wam::engine
