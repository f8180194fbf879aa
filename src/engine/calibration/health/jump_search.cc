#include "engine/calibration/health/jump_search.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

#include "engine/calibration/order_statistics.h"

namespace wam::engine {
namespace {

// The logarithm of the odds that it takes to name a clock. journal/clock-jumps.md has the trials.
constexpr double kEvidenceToName = 13;
// A log's pairs have the noise of the other hearers too.
constexpr double kLogNoiseFactor = 1.1;
// A jump must be named within 10 s, and takes one or two to surprise the filters.
constexpr Duration kSuspectFor = 8s;

// Two beacons see a step in time through noise of their own, so their evidence adds up. They see a
// step in rate through the same wander, so it does so only in part.
constexpr double kSecondBeaconOnRate = 0.5;

struct BestTwo {
  double first = 0;
  double second = 0;

  void add(double value) {
    second = std::max(second, std::min(first, value));
    first = std::max(first, value);
  }
};

struct Suspect {
  BestTwo in_time;
  BestTwo of_any_kind;
  // A clock jumps against all its beacons. What only some show is an echo, or a beacon's doing.
  int showing_less_denying = 0;

  void add(const JumpEvidence& found, bool has_watched) {
    const double best = std::max(found.in_time, found.in_rate);
    in_time.add(found.in_time);
    of_any_kind.add(best);
    if (best > 0) {
      ++showing_less_denying;
    } else if (has_watched) {
      --showing_less_denying;
    }
  }

  [[nodiscard]] double evidence() const {
    return std::max(in_time.first + in_time.second,
                    of_any_kind.first + kSecondBeaconOnRate * of_any_kind.second);
  }
};

// A steady clock that stamps in ticks of 83 ns rounds a periodic beacon the same way for seconds,
// and then by a whole tick more. That is no jump.
double rounding_ns2(const StationRecord& station) {
  constexpr double kSteadyRate = 100e-9;
  const double step_ns = station.watch.step.ns();
  return std::abs(station.clock.rate) < kSteadyRate ? step_ns * step_ns / 2 : 0;
}

// That three quarters of the network's clocks keep within.
double usual_wander_ns2_per_s3(const Records& records) {
  std::vector<float> wanders;
  for (const BeaconRecord& beacon : records.beacons) {
    for (const Path& path : beacon.cell.paths()) {
      wanders.push_back(path.filter.wander_ns2_per_s3);
    }
  }
  return wanders.empty() ? 0 : ranked(wanders, wanders.size() * 3 / 4);
}

}  // namespace

void name_jump(Records& records, StationIndex station, WallTime now) {
  StationRecord& record = records.stations[station];
  record.watch.note_jump(now);
  for (BeaconRecord& beacon : records.beacons) {
    if (Path* own = beacon.cell.find_path(record.id)) {
      own->log = {};
      // The jump has pulled the cell's scale a little, which is not the other hearers' fault.
      for (Path& path : beacon.cell.paths()) {
        path.log.excuse();
      }
    }
  }
}

void search_for_jumps(Records& records, WallTime now) {
  const double usual_wander = usual_wander_ns2_per_s3(records);
  std::map<StationIndex, Suspect> suspects;
  for (const BeaconRecord& beacon : records.beacons) {
    for (const Path& path : beacon.cell.paths()) {
      const StationRecord& station = records.stations[path.index];
      const std::optional<WallTime> surprised_at = station.watch.surprised_at;
      if (surprised_at && now - *surprised_at < kSuspectFor) {
        suspects[path.index].add(
            path.log.jump_evidence(kLogNoiseFactor * path.filter.noise_ns2 + rounding_ns2(station),
                                   usual_wander),
            path.log.has_watched(station.measured.times[0]));
      }
    }
  }
  for (const auto& [station, suspect] : suspects) {
    if (suspect.evidence() > kEvidenceToName && suspect.showing_less_denying > 0) {
      name_jump(records, station, now);
    }
  }
}

}  // namespace wam::engine
