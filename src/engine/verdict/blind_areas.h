// Where too few stations are usable for a position. The sky above each enabled station stands for
// its surroundings, so an area counts by how many stations were built to cover it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/calibration/health/health.h"
#include "engine/verdict/verdict.h"
#include "geo/geodesy.h"

namespace wam::engine {

class Neighbourhoods {
 public:
  // A low aircraft's reply is heard by six to twelve stations, and mostly by the nearest.
  static constexpr std::size_t kHearing = 8;
  static constexpr std::size_t kMostAreas = 8;

  explicit Neighbourhoods(const Network& network);

  [[nodiscard]] std::uint32_t revision() const { return revision_; }

  // A station is in a blind area unless, of the kHearing sites nearest to it, four are usable and
  // on one time scale. `stations` are as in the network description.
  [[nodiscard]] Verdict::Reason blind_areas(std::span<const StationHealth> stations) const;

  // For each of `stations`, a rank of how much it is missed: over the neighbourhoods that it is in,
  // how many usable sites they lack of the six that it takes to exclude a bad one. 0 if it is
  // usable.
  [[nodiscard]] std::vector<std::uint32_t> harm(std::span<const StationHealth> stations) const;

 private:
  struct Post {
    StationId id = 0;
    std::size_t station = 0;  // Its place in the network description.
    std::size_t site = 0;     // The same for stations that stand together.
    Ecef position;
    std::vector<std::size_t> nearest;  // The posts of the nearest sites, from its own outwards.
  };

  [[nodiscard]] std::size_t usable_sites(const Post& post,
                                         std::span<const StationHealth> stations) const;
  [[nodiscard]] BlindArea circle_around(std::span<const std::size_t> group) const;

  std::uint32_t revision_;
  std::vector<Post> posts_;  // The enabled stations.
};

}  // namespace wam::engine
