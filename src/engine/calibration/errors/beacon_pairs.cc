#include "engine/calibration/errors/beacon_pairs.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "engine/calibration/errors/resurvey.h"
#include "engine/calibration/errors/surveys.h"
#include "geo/geodesy.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// The natural logarithm of the odds by which one beacon's shift must explain better than the
// other's.
constexpr double kEvidenceForOne = 3;
// A few nearly level paths would take up their noise with a height hundreds of metres off.
constexpr double kHeightSigmaM = 30;

// Of `suspect`'s paths, by the clocks that `reference` gives.
std::vector<PathLength> lengths_by(const BeaconRecord& reference, const BeaconRecord& suspect,
                                   const Records& records, WallTime now) {
  std::vector<PathLength> lengths;
  std::optional<double> first_ns;
  for (const Path& path : suspect.cell.paths()) {
    const auto other = std::ranges::find(reference.cell.paths(), path.station, &Path::station);
    const StationRecord& station = records.stations[path.index];
    if (other == reference.cell.paths().end() || !is_fresh(path, now) || !is_fresh(*other, now) ||
        station.integrity.is_faulty()) {
      continue;
    }
    const StationTime at = std::max(path.accepted_arrival, other->accepted_arrival);
    const double excess_ns = reading_ns(reference, *other, at) - reading_ns(suspect, path, at);
    first_ns = first_ns.value_or(excess_ns);
    const double variance_ns2 =
        PathBias::kNewPathNs2 + path.filter.variance_ns2(at) + other->filter.variance_ns2(at);
    lengths.push_back({(to_ecef(station.position) - to_ecef(suspect.position)).cast<float>(),
                       static_cast<float>((excess_ns - *first_ns) * kLightMetresPerNs),
                       static_cast<float>(variance_ns2 * square(kLightMetresPerNs))});
  }
  return lengths;
}

std::optional<Eigen::Vector3d> find_shift(const BeaconRecord& beacon, const Records& records,
                                          WallTime now) {
  for (const std::uint32_t neighbour : beacon.neighbours) {
    const BeaconRecord& other = records.beacons[neighbour];
    if (other.shift_m) {
      continue;
    }
    const Resurvey own =
        resurvey(lengths_by(other, beacon, records, now), beacon.position, kHeightSigmaM);
    if (own.finding != Resurvey::Finding::kElsewhere) {
      continue;
    }
    const Resurvey rival =
        resurvey(lengths_by(beacon, other, records, now), other.position, kHeightSigmaM);
    if (own.loss + kEvidenceForOne < rival.loss) {
      return own.shift_m;
    }
  }
  return std::nullopt;
}

}  // namespace

bool settle_beacon_disputes(Records& records, WallTime now) {
  bool settled = false;
  for (BeaconRecord& beacon : records.beacons) {
    if (const auto shift_m = beacon.shift_m ? std::nullopt : find_shift(beacon, records, now)) {
      blame_beacon(beacon, *shift_m, records);
      settled = true;
    }
  }
  return settled;
}

}  // namespace wam::engine
