#include "engine/calibration/fit/path_means.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <ranges>

#include "engine/calibration/order_statistics.h"

namespace wam::engine {
namespace {

// Beyond its noise. After the first, older replies are of no use. After the second, neither is the
// correction in force.
constexpr double kChangeNs = 60;
constexpr double kGrossNs = 150;
constexpr double kNoiseSigmas = 3;
constexpr std::uint8_t kMissesToChange = 2;
constexpr double kDriftGain = 0.1;  // Two seconds of readings.

constexpr Duration kRemembered = 10min;
// A beacon that is off the air for this long may have been moved.
constexpr Duration kTimeToMove = 5s;
// The hearers of a beacon that has moved at a stroke find their clocks anew within this.
constexpr Duration kTogether = 3s;

struct Reading {
  const Path* path = nullptr;
  PathMean* mean = nullptr;
};

template <class T>
using ByPath = boost::container::small_vector<T, 32>;

// Paths and means both rise by station.
ByPath<Reading> fresh_readings(BeaconRecord& beacon, const Records& records, WallTime now) {
  auto& means = beacon.means;
  const auto is_old = [&](const auto& each) { return now - each.second.seen > kRemembered; };
  means.erase(std::remove_if(means.begin(), means.end(), is_old), means.end());
  ByPath<std::pair<const Path*, std::size_t>> places;
  auto mean = means.begin();
  for (const Path& path : beacon.cell.paths()) {
    mean = std::find_if(mean, means.end(),
                        [&](const auto& each) { return each.first >= path.station; });
    const bool is_kept = mean != means.end() && mean->first == path.station;
    const StationRecord& station = records.stations[path.index];
    if (station.contradicted_since) {
      mean = is_kept ? means.erase(mean) : mean;
    } else if (station.source != TimeSource::kBeacon && now - path.heard_at < kMaxCalibrationAge) {
      // Its path lags behind an attack or a jump, and times nothing meanwhile.
      if (is_kept) {
        mean->second.seen = mean->second.since = now;
      }
    } else if (path.locked && path.accepted_at && now - *path.accepted_at < kMaxCalibrationAge &&
               station.adjusted) {
      mean = is_kept ? mean : means.emplace_hint(mean, path.station, PathMean{});
      places.emplace_back(&path, means.index_of(mean));
    }
  }
  ByPath<Reading> readings;
  for (const auto& [path, place] : places) {
    readings.push_back({path, &means.nth(place)->second});
  }
  return readings;
}

// When several senders fall silent together and no station delivers anything, it is the service
// that is deaf. For a short while that says nothing against any beacon.
void excuse_a_stop(Records& records, WallTime now) {
  constexpr Duration kLongestStop = 1min;
  WallTime last;
  for (const StationRecord& station : records.stations) {
    last = std::max(last, station.delivery.heard_at.value_or(last));
    if (now - last < kMaxCalibrationAge) {
      return;
    }
  }
  const auto was_recent = [&](WallTime time) { return last - time < kMaxCalibrationAge; };
  const auto was_read = [&](const auto& each) { return was_recent(each.second.seen); };
  const auto beacons = std::ranges::count_if(records.beacons, [&](const BeaconRecord& beacon) {
    return std::ranges::any_of(beacon.means, was_read);
  });
  const bool had_aircraft =
      std::ranges::any_of(records.stations, was_recent, &StationRecord::sampled_at);
  if (now - last > kLongestStop || (beacons < 2 && !had_aircraft)) {
    return;
  }
  for (BeaconRecord& beacon : records.beacons) {
    for (auto& [station, mean] : beacon.means | std::views::filter(was_read)) {
      mean.seen = now + kTimeToMove;  // Its path may first have to find the clock again.
    }
  }
}

// Its hearers' clocks have moved with it, which only aircraft or another beacon can show.
bool may_have_moved(std::span<const Reading> readings, WallTime now) {
  const auto is_anew = [&](const Reading& each) {
    return each.mean->count > 0 &&
           (now - each.mean->seen > kTimeToMove ||
            (now - each.path->locked_at < kTogether && each.mean->since < each.path->locked_at));
  };
  const auto anew = std::ranges::count_if(readings, is_anew);
  return anew > 1 && 3 * anew > std::ssize(readings);
}

void follow_cell(std::span<const Reading> readings, Records& records, WallTime now) {
  ByPath<double> all_ns;
  ByPath<double> moves_ns;
  for (const auto& [path, mean] : readings) {
    all_ns.push_back(path->bias.total_ns());
    if (mean->count > 0) {
      moves_ns.push_back(path->bias.total_ns() - mean->ns);
    }
  }
  const double usual_ns = median(all_ns);
  const double cell_ns = moves_ns.empty() ? usual_ns : median(moves_ns);
  int gross = 0;
  for (const auto& [path, mean] : readings) {
    StationRecord& station = records.stations[path->index];
    const double ns = path->bias.total_ns() - cell_ns;
    const double variance_ns2 = path->filter.variance_ns2(station.adjusted->map.from);
    const double off_ns =
        std::abs(mean->count > 0 ? ns - mean->ns : path->bias.total_ns() - usual_ns) -
        kNoiseSigmas * std::sqrt(variance_ns2);
    if (off_ns > kGrossNs) {
      station.unsettled_at = now;
      ++gross;
    }
    mean->misses = mean->count > 0 && off_ns > kChangeNs ? mean->misses + 1 : 0;
    if (mean->misses == kMissesToChange) {
      *mean = {};
      station.steady_since = now;
    }
    mean->since = mean->count == 0 ? now : mean->since;
    if (mean->misses == 0) {
      // The later count for more, since the clock code takes some seconds to close the loops.
      const double gain = 3.0 / (++mean->count + 2);
      mean->ns += gain * (ns - mean->ns);
      mean->drift_ns += static_cast<float>(kDriftGain * (ns - mean->ns - mean->drift_ns));
      mean->variance_ns2 += static_cast<float>(gain * (variance_ns2 - mean->variance_ns2));
    }
    mean->seen = now;
    mean->signal_centi_dbfs = path->signal_centi_dbfs;
  }
  // It may be the beacon, which a station that hears no other cannot show.
  for (const Reading& reading : readings.first(gross > 1 ? readings.size() : 0)) {
    records.stations[reading.path->index].unsettled_at = now;
  }
}

// What a silent path once said is of the clock before its change.
void drop_silent_paths(Records& records, WallTime now) {
  if (std::ranges::count(records.stations, now, &StationRecord::steady_since) == 0) {
    return;
  }
  for (BeaconRecord& beacon : records.beacons) {
    for (const Path& path : beacon.cell.paths()) {
      if (records.stations[path.index].steady_since == now) {
        if (const auto mean = beacon.means.find(path.station);
            mean != beacon.means.end() && mean->second.seen != now) {
          beacon.means.erase(mean);
        }
      }
    }
  }
}

}  // namespace

bool drifts(const PathMean& mean) {
  constexpr std::uint32_t kReadingsToSettle = 50;
  constexpr double kLeastNs = 10;
  constexpr double kSigmas = 2;
  return mean.count > kReadingsToSettle &&
         std::abs(mean.drift_ns) > kLeastNs + kSigmas * std::sqrt(mean.variance_ns2);
}

void follow_paths(Records& records, WallTime now) {
  struct Beacons {
    bool may_have_moved = false;
    bool has_two_senders = false;
    bool is_beyond_doubt = false;
  };
  excuse_a_stop(records, now);
  std::vector<Beacons> heard(records.stations.size());
  for (BeaconRecord& beacon : records.beacons) {
    const ByPath<Reading> fresh = fresh_readings(beacon, records, now);
    const std::span<const Reading> readings(fresh.data(), fresh.size());
    if (readings.empty()) {
      continue;
    }
    const bool moved = may_have_moved(readings, now);
    // Among four, clocks that have jumped split replies just as a second sender does.
    const bool is_double = beacon.cell.has_second_sender(now) && readings.size() > 4;
    for (const Reading& reading : readings) {
      Beacons& own = heard[reading.path->index];
      own = {own.may_have_moved || moved, own.has_two_senders || is_double,
             own.is_beyond_doubt || (!moved && !is_double)};
    }
    follow_cell(readings, records, now);
  }
  for (std::size_t index = 0; index < heard.size(); ++index) {
    StationRecord& station = records.stations[index];
    const Beacons& own = heard[index];
    station.steady_since = own.may_have_moved && !own.is_beyond_doubt ? now : station.steady_since;
    station.doubts_sender =
        own.has_two_senders && !own.is_beyond_doubt && !station.correction.noise_ns2;
  }
  drop_silent_paths(records, now);
}

}  // namespace wam::engine
