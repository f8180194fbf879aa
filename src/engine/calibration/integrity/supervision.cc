#include "engine/calibration/integrity/supervision.h"

#include <algorithm>
#include <vector>

#include "engine/calibration/errors/surveys.h"
#include "engine/calibration/order_statistics.h"

namespace wam::engine {
namespace {

// If the beacon's other paths are long too, it is the beacon that is misplaced, or well sited.
constexpr double kTimesTheUsualPath = 3;

constexpr int kFewestToOutvote = 2;

void mark_out_of_range(const Records& records, std::vector<bool>& contradicted) {
  for (const BeaconRecord& beacon : records.beacons) {
    const std::vector<Path>& paths = beacon.cell.paths();
    if (std::ranges::none_of(paths, &Path::beyond_horizon)) {
      continue;
    }
    std::vector<double> flights_ns(paths.size());
    std::ranges::transform(paths, flights_ns.begin(), &Path::flight_ns);
    const double longest_ns = kTimesTheUsualPath * median(flights_ns);
    for (const Path& path : paths) {
      if (path.locked && path.beyond_horizon && path.flight_ns > longest_ns) {
        contradicted[path.index] = true;
      }
    }
  }
}

// The stations whose beacons disagree, where most other hearers of each find that they agree.
std::vector<bool> outvoted_stations(const Records& records) {
  std::vector<bool> in_conflict(records.stations.size());
  for (const BeaconRecord& beacon : records.beacons) {
    for (const Path& path : beacon.cell.paths()) {
      if (path.locked && path.bias.is_in_conflict()) {
        in_conflict[path.index] = true;
      }
    }
  }
  std::vector<bool> outvoted = in_conflict;
  for (const BeaconRecord& beacon : records.beacons) {
    int conflicts = 0;
    int agreements = 0;
    for (const Path& path : beacon.cell.paths()) {
      if (in_conflict[path.index]) {
        ++conflicts;
      } else if (path.bias.misfit_ns2 > 0) {  // A station with no other beacon has none.
        ++agreements;
      }
    }
    if (conflicts > 0 && agreements < kFewestToOutvote * conflicts) {
      for (const Path& path : beacon.cell.paths()) {
        outvoted[path.index] = false;
      }
    }
  }
  return outvoted;
}

// For each station. A beacon is disputed if over a third of its witnesses, the stations which also
// hear another, find it far off. It is no majority, because the fit places the cell to suit some of
// them. Two beacons that are upheld vouch for a station, whatever a third says or has said.
std::vector<Beacons> accord_of_beacons(const Records& records, WallTime now) {
  std::vector<Beacons> accord(records.stations.size(), Beacons::kAgree);
  std::vector<int> vouchers(records.stations.size());
  for (const BeaconRecord& beacon : records.beacons) {
    int witnesses = 0;
    int against = 0;
    for (const Path& path : beacon.cell.paths()) {
      if (path.locked && path.bias.misfit_ns2 > 0) {
        ++witnesses;
        against += path.bias.is_gross(path.filter.noise_ns2) ? 1 : 0;
      }
    }
    const bool in_dispute =
        !beacon.shift_m && against >= kFewestToOutvote && 3 * against > witnesses;
    const std::optional<WallTime> agreed_at = beacon.cell.agreed_at();
    const bool upheld = against < kFewestToOutvote && witnesses >= kFewestToOutvote && agreed_at &&
                        now - *agreed_at < kMaxCalibrationAge;
    for (const Path& path : beacon.cell.paths()) {
      if (in_dispute) {
        accord[path.index] = Beacons::kDisagree;
      } else if (!upheld && path.bias.misfit_ns2 > 0 && accord[path.index] == Beacons::kAgree) {
        accord[path.index] = Beacons::kUnknown;
      } else if (upheld && is_fresh(path, now) && !path.bias.is_gross(path.filter.noise_ns2)) {
        ++vouchers[path.index];
      }
    }
  }
  for (std::size_t index = 0; index < accord.size(); ++index) {
    accord[index] = vouchers[index] >= kFewestToOutvote ? Beacons::kAgree : accord[index];
  }
  return accord;
}

}  // namespace

void check_places(Records& records, WallTime now) {
  std::vector<bool> contradicted = outvoted_stations(records);
  mark_out_of_range(records, contradicted);
  const std::vector<Beacons> accord = accord_of_beacons(records, now);
  for (std::size_t index = 0; index < records.stations.size(); ++index) {
    StationRecord& station = records.stations[index];
    const auto& shift_m = station.errors.shift_m;
    station.integrity.note_beacons(accord[index], now);
    station.integrity.note_place(contradicted[index], shift_m && shift_m->norm() > kFarAwayM, now);
  }
}

bool restart_unsound_areas(Records& records, WallTime now) {
  const auto is_due = [&](const StationRecord& station) {
    return station.integrity.wants_restart(now);
  };
  if (std::ranges::none_of(records.stations, is_due)) {
    return false;
  }
  std::vector<bool> restarted(records.stations.size());
  for (BeaconRecord& beacon : records.beacons) {
    std::vector<Path>& paths = beacon.cell.paths();
    if (std::ranges::any_of(
            paths, [&](const Path& path) { return is_due(records.stations[path.index]); })) {
      beacon.shift_m.reset();
      beacon.findings = 0;
      for (Path& path : paths) {
        path.bias = {};
        restarted[path.index] = true;
      }
    }
  }
  for (std::size_t index = 0; index < restarted.size(); ++index) {
    StationRecord& station = records.stations[index];
    if (restarted[index] || is_due(station)) {
      station.errors = {};
      station.integrity.note_restart(now);
    }
  }
  return true;
}

}  // namespace wam::engine
