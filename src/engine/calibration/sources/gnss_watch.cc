#include "engine/calibration/sources/gnss_watch.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "engine/calibration/order_statistics.h"

namespace wam::engine {
namespace {

// Sound stamps keep within 25 ns or so. These are on top of the clock's own error.
constexpr double kAstrayNs = 150;
constexpr double kBackNs = 100;
constexpr double kClockSigmas = 3;
constexpr Duration kBackAfter = 2500ms;
constexpr Duration kVerdictLasts = 60s;
// A change that lasts this long is taken for a new cable.
constexpr Duration kLongestAstray = 24h;
constexpr Duration kCableMemory = 300s;
// The clocks still settle for this long after they are first of use.
constexpr Duration kLearningFor = 3s;
constexpr std::size_t kFewestVotes = 3;
// A step of some clocks unsettles the estimates of the others for up to this long.
constexpr Duration kClocksSettleIn = 1s;

// Oscillators that hold over part from each other, and a spoofer keeps its stations together.
constexpr double kTogetherNs = 100;
constexpr double kLeastSpoofedNs = 300;
constexpr double kOneSpooferM = 150e3;
constexpr int kFewestSpoofed = 2;

bool is_spoofed(StationIndex index, std::span<const StationIndex> strays, const Sites& sites,
                const Records& records) {
  const GnssStatus& own = records.stations[index].gnss;
  int near = 0;
  int alike = 0;
  for (const StationIndex other : strays) {
    if ((sites[other].position_ecef_m - sites[index].position_ecef_m).norm() < kOneSpooferM) {
      ++near;
      alike += std::abs(records.stations[other].gnss.off_ns - own.off_ns) < kTogetherNs ? 1 : 0;
    }
  }
  if (own.state == GnssState::kSpoofed) {
    return alike >= kFewestSpoofed || std::abs(own.off_ns) < kLeastSpoofedNs;
  }
  return alike >= kFewestSpoofed && 4 * alike > 3 * near && std::abs(own.off_ns) > kLeastSpoofedNs;
}

}  // namespace

void GnssWatch::adopt(const Sites& sites, Records& records) {
  std::map<StationId, Watched> old = std::exchange(stations_, {});
  for (StationIndex index = 0; index < sites.size(); ++index) {
    const Station& station = sites.network().stations[index];
    if (station.enabled && station.clock == ClockSource::kGnss) {
      stations_[station.id] = old[station.id];
    } else {
      records.stations[index].gnss = {};
    }
  }
}

void GnssWatch::note_lost_lock(StationId station, WallTime now) {
  if (const auto watched = stations_.find(station); watched != stations_.end()) {
    watched->second.unlocked_at = now;
  }
}

void GnssWatch::forget_cable(StationId station, WallTime revised_at) {
  if (const auto watched = stations_.find(station);
      watched != stations_.end() && watched->second.learned_at < revised_at) {
    watched->second = {.unlocked_at = watched->second.unlocked_at};
  }
}

bool GnssWatch::Watched::was_astray(WallTime now) const {
  return now - std::max(outvoted_at, unlocked_at) < kVerdictLasts;
}

bool GnssWatch::Watched::strays(WallTime now) const {
  return now - compared_at < kVerdictLasts && compared_at - strayed_at < kBackAfter;
}

void GnssWatch::Watched::compare(double ahead_ns, StationId against, WallTime now,
                                 StationRecord& station) {
  const bool strayed = origin && compared_at - strayed_at < kBackAfter;
  if (strayed ? now - agreed_at > kLongestAstray : origin != against) {
    cable_ns = ahead_ns;
    origin = against;
    learned_at = now;
  }
  const double off_ns = ahead_ns - cable_ns;
  const bool is_learning = now - learned_at < kLearningFor;
  const Duration elapsed = std::min<Duration>(now - std::exchange(compared_at, now), 1s);
  const double clock_ns = kClockSigmas * std::sqrt(station.adjusted.value().offset_ns2);
  if (!is_learning && std::abs(off_ns) > (strayed ? kBackNs : kAstrayNs) + clock_ns) {
    strayed_at = now;
  } else {
    agreed_at = now;
    cable_ns += off_ns * to_seconds(elapsed) / to_seconds(is_learning ? 1s : kCableMemory);
  }
  station.gnss.off_ns = static_cast<float>(off_ns);
}

void GnssWatch::compare(const Island& island, WallTime tick_time, NetworkTime now,
                        Records& records) {
  std::vector<std::pair<StationRecord*, double>> aheads_ns;
  std::map<StationId, std::vector<double>> sound_ns;  // By origin.
  std::map<StationId, std::vector<double>> back_ns;
  bool are_all_new = true;
  for (const StationIndex index : island.stations) {
    StationRecord& station = records.stations[index];
    const auto found = stations_.find(station.id);
    if (found == stations_.end() || station.is_barred()) {
      continue;
    }
    const double ahead_ns = station.correction.bias_ns -
                            station.adjusted.value().map.ns_after(now, StationTime{now.ns});
    aheads_ns.emplace_back(&station, ahead_ns);
    const Watched& watched = found->second;
    are_all_new = are_all_new && !watched.origin;
    // A spoofer jams first, so a station that has come back may be on its signal.
    if (watched.origin && !watched.was_astray(tick_time)) {
      sound_ns[*watched.origin].push_back(ahead_ns - watched.cable_ns);
    } else if (watched.origin && !station.gnss.is_astray()) {
      back_ns[*watched.origin].push_back(ahead_ns - watched.cable_ns);
    }
  }
  if (sound_ns.empty()) {
    sound_ns = std::move(back_ns);
  }
  if (aheads_ns.size() < kFewestVotes || (sound_ns.empty() && !are_all_new)) {
    return;
  }
  if (are_all_new) {
    sound_ns[aheads_ns.front().first->id] = {aheads_ns.front().second};
  }
  auto& [origin, votes_ns] =
      *std::ranges::max_element(sound_ns, {}, [](const auto& each) { return each.second.size(); });
  const double usual_ns = median(votes_ns);
  std::vector<const StationRecord*> compared;
  for (const auto& [station, ahead_ns] : aheads_ns) {
    stations_.at(station->id).compare(ahead_ns - usual_ns, origin, tick_time, *station);
    compared.push_back(station);
  }
  vote(compared, tick_time);
}

// Stamps show only that two groups have parted, so it takes three stations in five to say which has
// moved. One that was found astray before speaks against whichever group it is in now.
void GnssWatch::vote(std::span<const StationRecord* const> compared, WallTime now) {
  std::vector<std::pair<double, bool>> voters;  // How far off each is, and whether it was astray.
  for (const StationRecord* const station : compared) {
    const Watched& watched = stations_.at(station->id);
    voters.emplace_back(std::abs(station->gnss.off_ns), watched.was_astray(now));
  }
  for (const StationRecord* const station : compared) {
    Watched& watched = stations_.at(station->id);
    const double off_ns = std::abs(station->gnss.off_ns);
    if (now - watched.agreed_at < kClocksSettleIn || off_ns < kAstrayNs + station->gnss.misled_ns) {
      continue;
    }
    const auto against = std::ranges::count_if(
        voters, [&](const auto& voter) { return (voter.first < off_ns / 2) != voter.second; });
    if (5 * against >= 3 * std::ssize(voters)) {
      watched.outvoted_at = now;
    }
  }
}

void GnssWatch::judge(std::span<const Island> islands, const Sites& sites, WallTime tick_time,
                      NetworkTime now, Records& records) {
  for (const Island& island : islands) {
    compare(island, tick_time, now, records);
  }
  std::vector<StationIndex> strays;  // Though they claim a lock.
  for (const auto& [id, watched] : stations_) {
    if (watched.strays(tick_time) && tick_time - watched.unlocked_at >= kBackAfter) {
      strays.push_back(sites.index_of(id).value());
    }
  }
  for (const auto& [id, watched] : stations_) {
    using enum GnssState;
    const StationIndex index = sites.index_of(id).value();
    GnssState state = tick_time - watched.compared_at < kVerdictLasts ? kSound : kUnknown;
    if (tick_time - watched.unlocked_at < kBackAfter) {
      state = kJammed;
    } else if (watched.strays(tick_time)) {
      state = is_spoofed(index, strays, sites, records) ? kSpoofed : kJammed;
    }
    GnssStatus& status = records.stations[index].gnss;
    status.since = std::exchange(status.state, state) == state ? status.since : tick_time;
    // The stamps of stations that come back from spoofing scatter for a moment, as if jammed.
    const bool is_outvoted = watched.outvoted_at >= status.since &&
                             watched.compared_at - watched.outvoted_at < kBackAfter;
    status.is_certain =
        !status.is_astray() || tick_time - watched.unlocked_at < kBackAfter || is_outvoted;
  }
}

}  // namespace wam::engine
