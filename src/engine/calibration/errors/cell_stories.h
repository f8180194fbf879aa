// Explains the replies that one beacon's hearers have heard, as a surveyor's network adjustment
// does: the aircraft's places and one supposed fault are solved together.
//
// A fix absorbs most of a wrong survey by moving, so one reply seldom says what is wrong, and what
// is learned reply by reply settles on the wrong cause. But each fault has few unknowns, and leaves
// a pattern of its own across the map.
#pragma once

#include <Eigen/Core>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/calibration/errors/source.h"
#include "engine/calibration/records.h"

namespace wam::engine {

// So many stations of a reply tell a faulty one among them, or an echo.
constexpr std::size_t kEnoughToIsolate = 7;

// Timed by one beacon and the surveys alone, with nothing learned taken out.
struct CellReply {
  struct Arrival {
    StationIndex station = 0;
    float time_ns = 0;
    float variance_ns2 = 0;
  };

  SourceId source = 0;
  WallTime time;
  float pressure_alt_m = 0;
  Eigen::Vector3f roughly_ecef_m;
  std::vector<Arrival> arrivals;
  bool misfits = false;
  bool by_few = false;  // Too few heard it, in the cell or outside, for it to show a faulty one.
};

// To one station's part in such replies.
struct Correction {
  StationIndex station = 0;
  double add_ns = 0;
  Eigen::Vector3d shift_m = Eigen::Vector3d::Zero();  // Along the ECEF axes.
  bool left_out = false;
};

struct CellStory {
  enum class Fault : std::uint8_t { kNone, kBeaconElsewhere, kStationElsewhere, kEchoesOfBeacon };
  struct Reply {
    std::optional<Ecef> position;  // Empty if it fits nowhere.
    double sigma_m = 0;            // On the level, by its noise.
    double doubt_m = 0;            // The same, by what is not known of the fault.
    double misfit = 0;             // Chi-square for each spare measurement.
    double loss = 0;
  };

  Fault fault = Fault::kNone;
  std::size_t suspect = 0;              // For kStationElsewhere, in `corrections`.
  std::vector<Correction> corrections;  // By rising station, for all that the replies name.

  Eigen::Vector3d shift_m = Eigen::Vector3d::Zero();  // Of the beacon or the suspect.
  std::vector<Reply> replies;
  double loss = 0;  // The negative logarithm of its probability, but for a constant.
};

// Fills in a story of which the first three members are given.
[[nodiscard]] CellStory tell(CellStory story, std::span<const CellReply> replies,
                             const BeaconRecord& beacon, const Records& records);

// Sets `roughly_ecef_m` and `misfits`.
void place_as_surveyed(CellReply& reply, const Records& records);

}  // namespace wam::engine
