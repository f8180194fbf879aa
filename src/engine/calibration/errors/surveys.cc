#include "engine/calibration/errors/surveys.h"

#include <vector>

#include "engine/calibration/order_statistics.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Bounds the work of one call, for each hundred stations.
constexpr std::size_t kResurveysPerHundred = 3;

// A sound path: two surveys of a metre or two, and the air.
constexpr double kSoundPathNs2 = 10 * 10;
constexpr std::uint16_t kFewestSamples = 12;
// While a neighbour's error is being learned, a sound beacon can look wrong for a moment.
constexpr std::uint8_t kFindingsToName = 2;

// How far a beacon's path may be from what a station's new place predicts. That place is rough.
constexpr double kPathSlackM = 25;
constexpr double kShareOfShift = 0.1;
// Two wrong surveys side by side happen. With a third, look for what they share.
constexpr std::size_t kFewestToShareAFault = 2;

std::vector<PathLength> lengths_of(const BeaconRecord& beacon, const Records& records,
                                   const Sites& surveyed, WallTime now) {
  const Ecef position = to_ecef(beacon.position);
  std::vector<PathLength> lengths;
  for (const Path& path : beacon.cell.paths()) {
    const StationErrors& errors = records.stations[path.index].errors;
    if (errors.samples < kFewestSamples || records.stations[path.index].integrity.is_excluded() ||
        !path.accepted_at || now - *path.accepted_at > kMaxCalibrationAge) {
      continue;
    }
    const Eigen::Vector3d said_m = surveyed[path.index].position_ecef_m - position;
    const Eigen::Vector3d real_m = said_m + errors.shift_m.value_or(Eigen::Vector3d::Zero());
    const double excess_m =
        (path.bias.total_ns() - errors.bias_ns) * kLightMetresPerNs + said_m.norm() - real_m.norm();
    const double variance_ns2 = kSoundPathNs2 + errors.bias_ns2 + errors.noise_ns2.value_or(0) / 16;
    lengths.push_back({real_m.cast<float>(), static_cast<float>(excess_m),
                       static_cast<float>(variance_ns2 * maths::square(kLightMetresPerNs))});
  }
  return lengths;
}

// Whether the beacons that a station hears agree that it stands elsewhere. An echo, or fixes that
// are themselves displaced, can pass for that among aircraft. But a station that has moved is
// nearer to its beacons or farther too, and it is alone in that among their hearers.
bool is_borne_out(const Resurvey& found, StationIndex index, const Records& records) {
  const StationRecord& station = records.stations[index];
  for (const BeaconRecord& beacon : records.beacons) {
    const std::vector<Path>& paths = beacon.cell.paths();
    const auto own = std::ranges::find(paths, index, &Path::index);
    if (own == paths.end() || !own->locked || own->bias.is_in_conflict() ||
        found.shift_m.norm() > kFarAwayM) {
      continue;
    }
    std::vector<double> others_ns;
    std::size_t moved = 0;
    for (const Path& path : paths) {
      const StationErrors& errors = records.stations[path.index].errors;
      if (path.index != index && (errors.shift_m || errors.proposed_shift_m)) {
        ++moved;
      } else if (path.index != index && path.locked) {
        others_ns.push_back(path.bias.total_ns() - errors.bias_ns);
      }
    }
    if (moved >= kFewestToShareAFault && 3 * (moved + 1) > paths.size()) {
      return false;
    }
    if (others_ns.empty()) {
      continue;
    }
    const Eigen::Vector3d said_m = to_ecef(beacon.position) - to_ecef(station.position);
    const double expected_m =
        lengthening_ns(said_m, found.shift_m) * kLightMetresPerNs + found.offset_m;
    const double measured_m = (own->bias.total_ns() - median(others_ns)) * kLightMetresPerNs;
    if (std::abs(measured_m - expected_m) > kPathSlackM + kShareOfShift * found.shift_m.norm()) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::vector<StationIndex> check_station_surveys(Records& records) {
  std::vector<StationRecord*> due;
  for (StationRecord& station : records.stations) {
    if (station.adjusted && station.errors.survey_is_due()) {
      due.push_back(&station);
    }
  }
  std::ranges::stable_sort(due, std::greater{}, [](const StationRecord* station) {
    return station->errors.new_lengths;
  });
  due.resize(std::min(due.size(), 2 + records.stations.size() * kResurveysPerHundred / 100));

  std::vector<StationIndex> moved;
  for (StationRecord* station : due) {
    const auto index = static_cast<StationIndex>(station - records.stations.data());
    Resurvey found = resurvey(station->errors.lengths, station->position);
    if (found.finding == Resurvey::Finding::kElsewhere &&
        (!is_borne_out(found, index, records) ||
         may_be_a_reflector(station->errors.lengths, station->position, found))) {
      found = {};
    }
    if (station->errors.take_survey(found, station->adjusted->noise_ns2,
                                    station->integrity.is_faulty())) {
      moved.push_back(index);
    }
  }
  return moved;
}

bool is_fresh(const Path& path, WallTime now) {
  return path.locked && path.accepted_at && now - *path.accepted_at < kMaxCalibrationAge;
}

double reading_ns(const BeaconRecord& beacon, const Path& path, StationTime at) {
  const auto& to_network = beacon.to_network;
  return (1 + to_network.rate) * path.filter.map.ns_after(to_network.from, at) + path.flight_ns;
}

double lengthening_ns(const Eigen::Vector3d& said_m, const Eigen::Vector3d& shift_m) {
  return ((said_m - shift_m).norm() - said_m.norm()) / kLightMetresPerNs;
}

void blame_beacon(BeaconRecord& beacon, const Eigen::Vector3d& shift_m, Records& records) {
  std::vector<bool> hears(records.stations.size());
  for (const Path& path : beacon.cell.paths()) {
    hears[path.index] = true;
    records.stations[path.index].errors = {};
    records.stations[path.index].integrity.note_settled();
  }
  for (BeaconRecord& other : records.beacons) {
    for (Path& path : other.cell.paths()) {
      if (hears[path.index] && !other.shift_m) {
        path.bias = {};
      }
    }
  }
  beacon.shift_m = shift_m;
  for (Path& path : beacon.cell.paths()) {
    const Eigen::Vector3d said_m =
        to_ecef(records.stations[path.index].position) - to_ecef(beacon.position);
    path.bias = {.ns = lengthening_ns(said_m, shift_m)};
  }
}

void check_beacon_surveys(Records& records, const Sites& surveyed, WallTime now) {
  for (BeaconRecord& beacon : records.beacons) {
    const Resurvey found = resurvey(lengths_of(beacon, records, surveyed, now), beacon.position);
    if (found.finding != Resurvey::Finding::kElsewhere) {
      beacon.findings = 0;
    } else if (beacon.findings < kFindingsToName) {
      ++beacon.findings;
    }
    if (beacon.findings == kFindingsToName) {
      beacon.shift_m = found.shift_m;
    } else if (found.finding == Resurvey::Finding::kAsSurveyed) {
      beacon.shift_m.reset();
    }
  }
}

std::shared_ptr<const Sites> corrected_sites(const Sites& surveyed, const Records& records) {
  auto corrected = std::make_shared<Sites>(surveyed);
  for (StationIndex index = 0; index < records.stations.size(); ++index) {
    if (const auto& shift_m = records.stations[index].errors.shift_m) {
      corrected->move_station(index, *shift_m);
    }
  }
  return corrected;
}

}  // namespace wam::engine
