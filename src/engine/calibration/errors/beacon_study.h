// Finds a misplaced beacon by the aircraft that its hearers hear.
//
// Such a beacon puts an error on each of their clocks that changes smoothly across the map. Fixes
// absorb most of that by moving, and biases that are learned one by one never find the rest. But it
// has only two unknowns. So a few replies from different places are kept for each beacon, timed by
// that beacon alone and with nothing learned taken out, and one shift has to mend most of them.
#pragma once

#include <Eigen/Core>
#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "engine/calibration/errors/sampled_reply.h"
#include "engine/calibration/records.h"

namespace wam::engine {

// A plain value that serial.h can encode. It names beacons and stations by index, so an edit of the
// network voids it.
class BeaconStudy {
 public:
  struct Finding {
    std::uint32_t beacon = 0;
    Eigen::Vector3d shift_m;  // From the survey, along the ECEF axes.
  };
  struct KeptReply {
    struct Arrival {
      StationIndex station = 0;
      float time_ns = 0;
      float variance_ns2 = 0;
    };

    SourceId source = 0;
    WallTime time;
    float pressure_alt_m = 0;
    std::vector<Arrival> arrivals;
    bool misfits = false;  // With the beacon where it was last believed to be.
  };

  void add(const SampledReply& reply, const Records& records, WallTime now);

  // A beacon that the latest replies show to be elsewhere than it is believed to be.
  [[nodiscard]] std::optional<Finding> find(const Records& records);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.cells_);
  }

 private:
  struct Cell {
    std::vector<KeptReply> replies;  // Oldest first.
    bool has_news = false;
  };

  std::map<std::uint32_t, Cell> cells_;  // By beacon.
};

}  // namespace wam::engine
