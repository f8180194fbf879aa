#include "engine/calibration/clocks/timekeeper.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "engine/calibration/health/jump_search.h"
#include "engine/calibration/network_time/traffic_ties.h"
#include "engine/calibration/order_statistics.h"
#include "engine/calibration/sources/other_sources.h"
#include "engine/solving/solver.h"

namespace wam::engine {
namespace {

using Kind = ClockEvent::Kind;

// An update is brought forward for more stations than one in so many.
constexpr std::size_t kOneWaitingIn = 200;
constexpr Duration kNearlyStale = 1400ms;

// If all clocks step together, UTC has followed them by then.
constexpr Duration kOthersHaveStepped = 1s;

// A clock that is found this far from where it was coasting has jumped meanwhile.
constexpr double kSameClockNs = 1e5;
// An echo among the first measurements gives a wrong rate, and putting that right is no jump.
constexpr std::uint64_t kFewestForAPast = 5;

void note_measured(const ClockEvent& event, StationRecord& station) {
  station.measured.note(event.arrival);
  station.delivery.note(event.hand_over);
}

void forget_clock(StationRecord& station) {
  station.watch.doubts = 0;
  station.delivery.forget_stamps();
  station.adjusted.reset();
  station.measured = {};
}

// One of the station's paths has found its clock anew. If no other path has vouched for the old
// clock meanwhile, then it was the clock that changed, and they are all out of date.
void on_found(const ClockEvent& event, Records& records, WallTime now) {
  StationRecord& station = records.stations[event.station];
  std::vector<Path*> outdated;
  for (BeaconRecord& beacon : records.beacons) {
    Path* path = beacon.cell.find_path(station.id);
    if (path == nullptr || !path->locked || path->locked_at == now) {
      continue;
    }
    // Stations that have jumped together go on bearing each other out.
    if (path->accepted_order > event.order && path->in_minority.empty()) {
      note_measured(event, station);
      return;
    }
    outdated.push_back(path);
  }

  const bool far_off = std::abs(event.late_ns) > kSameClockNs;
  const bool lost = far_off && station.watch.doubts > 1;
  if (event.kind != Kind::kFound || lost) {
    if (station.watch.counts.accepted >= kFewestForAPast &&
        (event.kind == Kind::kJumped || (lost && event.kind == Kind::kFound))) {
      name_jump(records, event.station, now);
    }
    // So short a step may be an echo that began or ended over all of its beacons. The clock has
    // then taken it up, and is wrong for the aircraft that are heard by another way.
    if (event.kind == Kind::kJumped && std::abs(event.late_ns) < kLongestEchoNs) {
      station.steady_since = now;
    }
    for (Path* path : outdated) {
      path->locked = false;
      path->has_news = true;
    }
  } else if (station.adjusted && !far_off && event.arrival >= station.measured.times[0]) {
    note_measured(event, station);
    return;
  }
  forget_clock(station);
  note_measured(event, station);
}

// For a clock that is whole periods of its beacons off, which they fit as well as ever.
// Returns whether it hears such a beacon.
bool seek_anew(Records& records, StationIndex index) {
  StationRecord& station = records.stations[index];
  const auto path_of = [&](BeaconRecord& beacon) { return beacon.cell.find_path(station.id); };
  if (std::ranges::none_of(records.beacons, [&](BeaconRecord& beacon) {
        return path_of(beacon) != nullptr && beacon.cell.keeps_a_period();
      })) {
    return false;
  }
  for (BeaconRecord& beacon : records.beacons) {
    if (Path* path = path_of(beacon)) {
      path->locked = false;
      path->unexplained.clear();
    }
  }
  forget_clock(station);
  return true;
}

// Deliveries chose the fit of a clock that does not keep UTC, and a backlog then misled them.
void drop_clocks_found_amid_a_backlog(Records& records) {
  for (StationIndex index = 0; index < records.stations.size(); ++index) {
    std::optional<HandOvers>& hand_overs = records.stations[index].delivery.hand_overs;
    if (hand_overs && hand_overs->has_caught_up()) {
      hand_overs->first = hand_overs->recent;
      if (std::chrono::abs(hand_overs->recent.lead()) > kLeap) {
        seek_anew(records, index);
      }
    }
  }
}

// One that is ahead has heard a beacon before it was sent, by its agent and by the ticks alike. One
// that is behind looks like a late link, but for the moment of its step.
void drop_slipped_clocks(Records& records, const Island& island, const UtcTie& tie, WallTime now) {
  std::vector<StationIndex> ahead;
  std::vector<StationIndex> behind;
  for (const StationIndex index : island.stations) {
    StationRecord& station = records.stations[index];
    Delivery& delivery = station.delivery;
    if (!delivery.hand_overs) {
      continue;
    }
    const HandOver& recent = delivery.hand_overs->recent;
    const WallTime heard = tie.to_utc(station.adjusted->map(recent.heard));
    if (heard - (recent.at + std::max(recent.transit, Duration{})) > 2 * kLeap) {
      ahead.push_back(index);
    }
    if (delivery.stepped_at && now - *delivery.stepped_at > kOthersHaveStepped) {
      delivery.stepped_at.reset();
      if (recent.at - heard > 2 * kLeap) {
        behind.push_back(index);
      }
    }
  }
  for (const std::vector<StationIndex>* slipped : {&ahead, &behind}) {
    // Else it is the island that has yet to be put on UTC.
    if (2 * slipped->size() <= island.stations.size() &&
        island.stations.size() >= kFewestArrivals) {
      for (const StationIndex index : *slipped) {
        if (seek_anew(records, index)) {
          name_jump(records, index, now);
        }
      }
    }
  }
}

// A station that was found on two beacons at once, amid a backlog, may be a period off on one of
// them. The two then disagree for good, and keep all of their hearers out of use.
void drop_clocks_slipped_on_one_beacon(Records& records, WallTime now) {
  constexpr double kShortestPeriodNs = 20e6;
  // Of its mean square, which takes a rest some sixteen rounds of being the same.
  constexpr double kSteadyShare = 0.99;
  const auto is_witness = [](const Path& path) { return path.locked && path.bias.misfit_ns2 > 0; };
  for (BeaconRecord& beacon : records.beacons) {
    std::vector<double> rests_ns;
    for (const Path& path : beacon.cell.paths() | std::views::filter(is_witness)) {
      rests_ns.push_back(path.bias.rest_ns);
    }
    if (rests_ns.empty()) {
      continue;
    }
    const double usual_ns = median(rests_ns);
    bool dropped = false;
    for (const Path& path : beacon.cell.paths()) {
      const double rest_ns = path.bias.rest_ns;
      if (is_witness(path) && std::abs(rest_ns - usual_ns) > kShortestPeriodNs &&
          rest_ns * rest_ns > kSteadyShare * path.bias.misfit_ns2) {
        if (seek_anew(records, path.index)) {
          name_jump(records, path.index, now);
          dropped = true;
        }
      }
    }
    if (dropped) {
      for (Path& path : beacon.cell.paths()) {
        path.bias = {.ns = path.bias.ns};
      }
    }
  }
}

// Marks the stations that hear a working beacon and yet cannot be calibrated.
void note_lost(Records& records, WallTime now) {
  std::vector<bool> lost(records.stations.size());
  for (const BeaconRecord& beacon : records.beacons) {
    const bool works =
        beacon.cell.agreed_at() && now - *beacon.cell.agreed_at() < kMaxCalibrationAge;
    for (const Path& path : beacon.cell.paths()) {
      if (works && path.unexplained.size() >= kFewestToAcquire &&
          now - path.heard_at < kMaxCalibrationAge) {
        lost[path.index] = true;
      }
    }
  }
  for (std::size_t index = 0; index < lost.size(); ++index) {
    ClockWatch& watch = records.stations[index].watch;
    if (!lost[index]) {
      watch.lost_since.reset();
    } else if (!watch.lost_since) {
      watch.lost_since = now;
    }
  }
}

// From every beacon to the station that `own` leads to.
std::vector<Path*> locked_paths(Records& records, const Path& own) {
  std::vector<Path*> paths;
  for (BeaconRecord& beacon : records.beacons) {
    if (Path* path = beacon.cell.find_path(own.station); path != nullptr && path->locked) {
      paths.push_back(path);
    }
  }
  return paths;
}

bool disagrees(const Path* path) { return path->bias.is_gross(path->filter.noise_ns2); }

// A cell cannot tell which of two senders on one address is the beacon. If it has taken the wrong
// one, most of its hearers find that their beacons disagree, and have learned only that error.
void choose_senders(Records& records, WallTime now, ClockEvents& events) {
  for (BeaconRecord& beacon : records.beacons) {
    if (!beacon.cell.has_second_sender(now)) {
      beacon.sender_is_refuted = false;
      continue;
    }
    std::vector<Path*> hearers_paths;
    int against_less_for = 0;
    for (const Path& own : beacon.cell.paths()) {
      const std::vector<Path*> paths = locked_paths(records, own);
      hearers_paths.insert(hearers_paths.end(), paths.begin(), paths.end());
      if (own.locked && paths.size() > 1) {
        against_less_for += std::ranges::any_of(paths, disagrees) ? 1 : -1;
      }
    }
    if ((against_less_for > 0 || beacon.sender_is_refuted) &&
        beacon.cell.follow_second_sender(now, events)) {
      for (Path* path : hearers_paths) {
        path->bias = {};
        records.stations[path->index].steady_since = now;
        records.stations[path->index].unsettled_at = now;
      }
      beacon.sender_is_refuted = false;
      beacon.sender_since = now;
      beacon.shift.reset();
    }
  }
}

// Deliveries choose among the fits of a periodic beacon, and a backlog would mislead them. So if
// another beacon vouches for the clock, this is when a prompt link would have delivered.
WallTime without_backlog(const Reception& reception, const StationClock& clock, const UtcTie& tie) {
  constexpr Duration kUsualLink = 50ms;
  if (clock.refusal || clock.measured_count == 0 ||
      std::chrono::abs(reception.arrival - clock.measured[0]) > kMaxCalibrationAge) {
    return reception.delivered;
  }
  return std::min(reception.delivered,
                  tie.to_utc(clock.to_network(reception.arrival)) + kUsualLink);
}

// Whether the table in force leaves out a station that a measurement would let in, or soon will.
bool is_waiting(const StationRecord& station, StationTime measured, WallTime now) {
  return station.clock.refusal ? !station.watch.is_mixed(now)
                               : measured - station.clock.measured[0] > kNearlyStale;
}

// A table of hobby receivers' clocks goes out of date sooner than one of disciplined clocks.
bool most_clocks_wander(const Records& records) {
  constexpr float kFastGrowthNs2PerS2 = 10 * 10;
  return 2 * std::ranges::count_if(records.stations,
                                   [](const StationRecord& station) {
                                     return station.clock.growth_ns2_per_s2 > kFastGrowthNs2PerS2;
                                   }) >
         std::ssize(records.stations);
}

bool is_faulty(const StationRecord& station, WallTime now) {
  return (station.source == TimeSource::kBeacon && station.watch.in_doubt()) ||
         station.watch.is_mixed(now);
}

void write_clock(StationRecord& station, WallTime now) {
  StationClock& clock = station.clock;
  const Measurements& measured =
      station.source == TimeSource::kBeacon ? station.measured : station.measured_otherwise;
  clock.measured_count = measured.count;
  clock.measured = measured.times;
  if (clock.refusal == NoArrival::kDisabledStation) {
    return;
  }
  if (!station.adjusted) {
    clock.refusal = clock.is_known() ? NoArrival::kStaleCalibration : NoArrival::kNotCalibrated;
    return;
  }
  const AdjustedClock& adjusted = *station.adjusted;
  clock.station_at = adjusted.map.from;
  clock.network_at =
      adjusted.map.to + round_ns(adjusted.map.fraction_ns - station.correction.bias_ns);
  clock.rate = adjusted.map.rate;
  station.beacon_noise_ns2 = adjusted.noise_ns2;
  clock.noise_ns2 = station.correction.noise_ns2.value_or(adjusted.noise_ns2);
  // A report may have been timed by an earlier table.
  if (station.source >= clock.source || now - station.named_at > kMaxCalibrationAge) {
    clock.source = station.source;
    station.named_at = now;
  }
  const bool by_beacon = station.source == TimeSource::kBeacon;
  clock.steady_ns2 = station.correction.bias_ns2 + adjusted.offset_ns2 +
                     (by_beacon ? station.watch.doubt_ns2() : 0) + station.discord_ns2;
  clock.growth_ns2_per_s2 = adjusted.growth_ns2_per_s2;
  clock.island = adjusted.island;
  clock.refusal = is_faulty(station, now) ? std::optional(NoArrival::kFaultyStation) : std::nullopt;
}

}  // namespace

void Timekeeper::hear(std::span<const Reception> receptions, Records& records, const Sites& sites,
                      WallTime now) {
  // In a large network the lanes have emptied the cache since the last tick, so the records are
  // fetched some receptions ahead, in two steps because the second depends on the first.
  constexpr std::size_t kAhead = 4;
  const std::vector<Hearing> all = beacon_hearings(receptions, sites);
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (i + 2 * kAhead < all.size()) {
      const Hearing& later = all[i + 2 * kAhead];
      records.beacons[later.beacon].cell.prefetch_for_hearing();
      prefetch_value(records.stations[later.station].watch);
      prefetch_value(records.stations[later.station].clock);
    }
    if (i + kAhead < all.size()) {
      const Hearing& next = all[i + kAhead];
      if (const Path* path = records.beacons[next.beacon].cell.find_path(next.reception->station)) {
        prefetch_value(*path);
      }
    }
    hear(all[i], records, sites, now);
  }
}

void Timekeeper::hear(const Hearing& hearing, Records& records, const Sites& sites, WallTime now) {
  const Reception& reception = *hearing.reception;
  BeaconCell& cell = records.beacons[hearing.beacon].cell;
  Path* path = cell.find_path(reception.station);
  if (path == nullptr) {
    path = &cell.add_path(reception.station);
    survey(*path, sites.network().beacons[hearing.beacon], hearing.station, sites);
  }
  path->heard_at = now;
  path->signal_centi_dbfs +=
      (static_cast<float>(reception.signal_centi_dbfs) - path->signal_centi_dbfs) /
      (path->locked ? 16.0F : 1.0F);
  records.beacons[hearing.beacon].kind = kind_of(reception.frame);
  StampStep& step = records.stations[hearing.station].watch.step;
  step.note(reception.arrival);
  path->filter.allow_for_rounding(step.ns());
  const WallTime delivered =
      path->locked ? reception.delivered
                   : without_backlog(reception, records.stations[hearing.station].clock, tie_);
  const HandOver hand_over{reception.arrival, reception.delivered, now - reception.delivered};
  Delivery& delivery = records.stations[hearing.station].delivery;
  const BeaconSighting sighting{reception.arrival, delivered, reception.frame,
                                ++sightings_,      hand_over, delivery.stamp_is_behind(hand_over)};
  const auto is_nearly = [&](StationTime earlier) {
    return reception.arrival != earlier &&
           std::chrono::abs(reception.arrival - earlier) < kSameTransmission;
  };
  if (is_nearly(path->accepted_arrival) ||
      std::ranges::any_of(records.stations[hearing.station].measured.times, is_nearly)) {
    delivery.note_heard_again(hand_over);
  }
  if (auto& known = delivery.hand_overs; known && known->is_stray(hand_over)) {
    path->set_aside(sighting, events_);
  } else {
    cell.hear(*path, sighting, now, events_);
  }
  apply_events(records, now);
}

std::vector<Timekeeper::Hearing> Timekeeper::beacon_hearings(std::span<const Reception> receptions,
                                                             const Sites& sites) {
  const Network& network = sites.network();
  std::vector<Hearing> hearings;
  for (const Reception& reception : receptions) {
    const auto address = reception.from_beacon ? beacon_address(reception.frame) : std::nullopt;
    const auto beacon = address ? sites.beacon_index_of(*address) : std::nullopt;
    const auto station = beacon ? sites.index_of(reception.station) : std::nullopt;
    if (station && network.beacons[*beacon].enabled && network.stations[*station].enabled) {
      hearings.push_back({&reception, *beacon, *station});
    }
  }
  return hearings;
}

void Timekeeper::apply_events(Records& records, WallTime now) {
  for (const ClockEvent& event : events_) {
    StationRecord& station = records.stations[event.station];
    station.watch.note(event, now);
    urgent_ = urgent_ || (!is_large(records) && !station.clock.refusal && station.watch.in_doubt());
    if (event.kind == Kind::kAccepted) {
      waiting_ += is_waiting(station, event.arrival, now) ? 1 : 0;
      station.watch.lost_since.reset();
      note_measured(event, station);
    } else if (event.is_finding()) {
      ++waiting_;
      on_found(event, records, now);
    }
  }
  events_.clear();
}

bool Timekeeper::listen(Records& records, WallTime now, const ForEach& for_each) {
  constexpr std::size_t kCellsInAJob = 128;
  std::vector<ClockEvents> events((records.beacons.size() + kCellsInAJob - 1) / kCellsInAJob);
  for_each(events.size(), [&](std::size_t job) {
    for (BeaconRecord& beacon :
         std::span(records.beacons).subspan(job * kCellsInAJob) | std::views::take(kCellsInAJob)) {
      beacon.cell.settle(now, events[job]);
    }
  });
  for (const ClockEvents& some : events) {
    events_.insert(events_.end(), some.begin(), some.end());
  }
  choose_senders(records, now, events_);
  apply_events(records, now);
  if (!is_large(records)) {
    return urgent_ || waiting_ > records.stations.size() / kOneWaitingIn;
  }
  for (StationRecord& station : records.stations) {
    if (!station.clock.refusal && (!station.adjusted || is_faulty(station, now))) {
      station.clock.refusal = NoArrival::kFaultyStation;
    }
  }
  return urgent_;
}

void Timekeeper::update(Records& records, OtherSources& others, const Sites& sites, WallTime now,
                        const ForEach& for_each) {
  waiting_ = 0;
  note_lost(records, now);
  drop_clocks_found_amid_a_backlog(records);
  drop_clocks_slipped_on_one_beacon(records, now);
  const NetworkTime present = tie_.to_network(now);
  others.remember(records);
  const std::vector<Island> islands = others.join(
      tie_by_traffic(adjustment_.adjust(records, now, present), crossings_, records, present),
      records, sites, now, present, for_each);
  in_parts_ = adjustment_.part_count() != 1;
  urgent_ = (!is_large(records) && (in_parts_ || adjustment_.is_learning())) ||
            most_clocks_wander(records);
  steer(records, islands, present);
  tie_.update(records, islands, now);
  if (tie_.is_settled(now)) {
    for (const Island& island : islands) {
      drop_slipped_clocks(records, island, tie_, now);
    }
  }
  for (StationRecord& station : records.stations) {
    write_clock(station, now);
  }
}

}  // namespace wam::engine
