#include "engine/verdict/judge.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/contains.h"
#include "engine/calibration/context.h"
#include "engine/verdict/blind_areas.h"
#include "engine/verdict/service_area.h"

namespace wam::engine {
namespace {

using Reason = Verdict::Reason;

// Looks are a second apart. A reason counts from the second look that finds it, and until the third
// that does not, so that a link's ordinary stall changes nothing and a flapping fault reads as one.
constexpr Duration kConfirmedAfter = 500ms;
constexpr Duration kClearedAfter = 2500ms;
// Consumers take this long without a tick for a stop, and say unfit themselves.
constexpr Duration kStop = 1s;
// A few ticks may be proposed amid a stop, and published only after it.
constexpr Duration kResumedAfter = 500ms;

// One or two aircraft, alone in the sky at night, say nothing about the service.
constexpr std::size_t kFewestWitnesses = 3;

// Of eight stations in earshot, that leaves fewer than the six that it takes to exclude a bad one.
bool are_many(const Reason& lost) { return 4 * lost.count > lost.of; }

constexpr Duration kLongSilence = 6s;  // Every aircraft in view is due a report in it.
// Sound networks stay below this once they are calibrated.
constexpr std::uint32_t kOneUnreportedIn = 20;

// The network was not built to place an aircraft from there.
bool is_out_of_view(Refusal reason) {
  using enum Refusal;
  return contains(
      std::array{kNotHeard, kTooFewStations, kPoorGeometry, kAmbiguous, kUncertain, kUnconfirmed},
      reason);
}

// Whether the evidence has raised the odds of the fault that it was withheld for, and that fault
// would strike nearer aircraft too. An echo belongs to one path, and a glitch to one reply.
bool shows_a_fault(const Withheld& withheld) {
  using enum FaultKind;
  if (!withheld.doubted || withheld.doubted->is_of_an_aircraft() ||
      contains(std::array{kPathEcho, kSectorEcho, kScatter}, withheld.doubted->kind)) {
    return false;
  }
  double prior = 0;
  for (const FaultSize& size : sizes_of(withheld.doubted->kind)) {
    prior += size.chance;
  }
  return withheld.doubted_chance > prior;
}

// Out there, fixes are too coarse for the watches, and a fault that is merely possible is enough
// for the gate. But a real fault also shows there first.
bool is_too_far_out(const Withheld& withheld, const Sites& sites) {
  const bool may_be_geometry =
      withheld.reason == Refusal::kOffTrack ||
      (withheld.reason == Refusal::kSiteInDoubt && !shows_a_fault(withheld));
  return may_be_geometry && withheld.position_ecef_m &&
         !is_in_service_area(Eigen::Vector3f(withheld.position_ecef_m->data()).cast<double>(),
                             sites);
}

Reason& find_or_add(Cause cause, std::vector<Reason>& seen) {
  const auto found = std::ranges::find(seen, cause, &Reason::cause);
  return found != seen.end() ? *found : seen.emplace_back(Reason{cause});
}

void name_in(Reason& reason, std::uint32_t id) {
  if (!contains(reason.ids, id)) {
    reason.ids.insert(std::ranges::lower_bound(reason.ids, id), id);
  }
}

void add_faults_of_nodes(const Tick& tick, std::vector<Reason>& seen) {
  for (const ClusterFault& fault : tick.faults) {
    Reason& reason = find_or_add(fault.cause, seen);
    if (fault.node != 0) {
      name_in(reason, fault.node);
    }
  }
}

// A strained cluster limits the age of reports, and lanes then drop what slower links bring.
std::vector<StationHealth> within_limit_on_age(const Context& context) {
  std::vector<StationHealth> stations = context.health().stations;
  for (StationHealth& station : stations) {
    station.usable &= station.link_delay <= context.oldest_report();
  }
  return stations;
}

// A link near the limit on age still brings some receptions in time. So an area that only the limit
// blinds is not called blind, which could make the service unfit.
void add_network_faults(const Context& context, const Neighbourhoods& neighbourhoods,
                        std::uint32_t blind_stations, std::vector<Reason>& seen) {
  const NetworkHealth& health = context.health();
  const std::vector<StationHealth> in_time = within_limit_on_age(context);
  Reason stations{Cause::kStationsLost};
  Reason unheard{};
  for (const StationHealth& station : in_time) {
    if (station.verdict != StationVerdict::kDisabled) {
      unheard.of = ++stations.of;
      stations.count += station.usable ? 0 : 1;
      unheard.count += station.verdict == StationVerdict::kSilent ? 1 : 0;
    }
  }
  Reason beacons{Cause::kBeaconsLost};
  for (const BeaconHealth& beacon : health.beacons) {
    beacons.of += beacon.verdict == BeaconVerdict::kDisabled ? 0 : 1;
    beacons.count += beacon.verdict == BeaconVerdict::kSilent ? 1 : 0;
  }
  if (are_many(stations) ||
      (in_time != health.stations && neighbourhoods.blind_areas(in_time).count > blind_stations)) {
    seen.push_back(stations);
  }
  // A beacon that nobody listens to is not known to be silent.
  if (are_many(beacons) && !are_many(unheard)) {
    seen.push_back(beacons);
  }
  if (!health.tied_to_utc && stations.count < stations.of) {
    seen.push_back({Cause::kNotTiedToUtc});
  }
}

// Calibration keeps the sites that agree best, and corrects the rest. Where those are many, it may
// have kept the wrong ones, and the whole picture is then shifted.
template <class Health, class Id>
void name_if_many_are_misplaced(const std::vector<Health>& sites, Id Health::*id, Cause cause,
                                std::vector<Reason>& seen) {
  Reason misplaced{cause};
  for (const Health& site : sites) {
    if (site.verdict != decltype(site.verdict)::kDisabled) {
      ++misplaced.of;
      if (site.survey_error) {
        ++misplaced.count;
        misplaced.ids.push_back(site.*id);
      }
    }
  }
  if (misplaced.count < 2 || !are_many(misplaced)) {
    return;
  }
  for (const std::uint32_t site : misplaced.ids) {
    name_in(find_or_add(cause, seen), site);
  }
}

}  // namespace

void Judge::step(const Context& context, std::span<const LaneOutput> lanes,
                 Publication& publication) {
  const Tick& tick = context.tick();
  const WallTime last = std::exchange(last_tick_, tick.time);
  if (last == WallTime{}) {
    verdict_.since = tick.time;
  } else if (tick.time - last >= kStop) {
    resumed_ = tick.time;
    if (verdict_.fitness != Fitness::kUnfit) {
      verdict_ = verdict_on_silence(last);
    }
  }
  // A large cold start sheds whole ticks until its clocks are ready.
  has_shed_ |= tick.shedding == Shedding::kSurplus ||
               (tick.shedding == Shedding::kReports && publication.first_seq > 1);
  has_heard_ |= publication.first_seq > 1;  // This outlives a reset or an upgrade of the engine.
  adsb_.add(publication, context.network().revision);
  interference_.add(publication, adsb_);
  tally_updates(context.sites(), lanes, publication);
  mode_ac_.add(lanes, publication);
  misfits_.add(lanes, tick.time);
  if (publication.condition) {
    decide(look(context), tick.time);
    publication.verdict = verdict_;
    publication.verdict->interference = interference_.look(context);
  } else {
    interference_.look_ahead(context);
  }
}

void Judge::tally_updates(const Sites& sites, std::span<const LaneOutput> lanes,
                          const Publication& publication) {
  const WallTime now = publication.tick.time;
  if (!publication.reports.empty() || last_report_ == WallTime{}) {
    last_report_ = now;
  }
  const auto note = [&](const Target& target, bool is_owed, std::optional<Fault> doubted = {}) {
    in_view_.find_or_add(target) = {target, now, is_owed, doubted};
  };
  for (const LaneOutput& lane : lanes) {
    if (now - last_report_ > kStop) {
      for (const Report& refused : lane.mode_s.reports) {
        note(refused.target, true);
      }
    }
    for (const Withheld& withheld : lane.mode_s.withheld) {
      if (!is_out_of_view(withheld.reason) && !is_too_far_out(withheld, sites)) {
        note(withheld.target, true, withheld.doubted);
      } else if (InView* gone = in_view_.find(withheld.target)) {
        gone->is_owed = false;
        gone->doubted.reset();
      }
    }
  }
  for (const Report& report : publication.reports) {
    if (report.target.kind != TargetKind::kModeAc) {
      note(report.target, false);
    }
  }
}

Reason Judge::count_unreported(WallTime now) {
  in_view_.erase_if(
      [now](const InView& each) { return std::chrono::abs(now - each.time) > kLongSilence; });
  const auto owed = std::ranges::count_if(in_view_.rows(), &InView::is_owed);
  return {.cause = Cause::kAircraftUnreported,
          .count = static_cast<std::uint32_t>(owed),
          .of = static_cast<std::uint32_t>(in_view_.rows().size())};
}

void Judge::name_sites_in_doubt(std::vector<Reason>& seen) const {
  const auto in_view = static_cast<std::uint32_t>(in_view_.rows().size());
  Reason stations{.cause = Cause::kStationInDoubt, .of = in_view};
  Reason beacons{.cause = Cause::kBeaconInDoubt, .of = in_view};
  for (const InView& each : in_view_.rows()) {
    if (each.doubted && !each.doubted->is_of_an_aircraft()) {
      Reason& reason = each.doubted->is_of_a_station() ? stations : beacons;
      ++reason.count;
      name_in(reason, each.doubted->subject);
    }
  }
  for (Reason* reason : {&stations, &beacons}) {
    if (reason->count > 0 && kOneUnreportedIn * (stations.count + beacons.count) > in_view) {
      seen.push_back(*reason);
    }
  }
}

// An overloaded cluster is late to read sound stations, so it cannot tell that any are newly lost.
// Blind areas stay, since they speak of the service.
void Judge::excuse_stations_in_overload(std::vector<Reason>& seen, WallTime now) const {
  constexpr Duration kLateBeforeShedding = 5s;
  if (!watched_.contains(Cause::kOverloaded) &&
      std::ranges::count(seen, Cause::kOverloaded, &Reason::cause) == 0) {
    return;
  }
  const Reason* overload = verdict_.find(Cause::kOverloaded);
  const WallTime began = overload != nullptr ? overload->since : now;
  std::erase_if(seen, [&](const Reason& reason) {
    const Reason* stated = verdict_.find(reason.cause);
    return (reason.cause == Cause::kStationsLost || reason.cause == Cause::kBeaconsLost) &&
           (stated == nullptr || began - stated->since < kLateBeforeShedding);
  });
}

void Judge::note_misstamping(std::span<const StationId> stations, WallTime now) {
  for (const StationId station : stations) {
    misstamping_[station] = now;
  }
}

// A station that is disabled, misplaced or faulty has a verdict of its own.
Reason Judge::name_misstamping(const NetworkHealth& health, WallTime now) {
  std::erase_if(misstamping_, [now](const auto& entry) {
    return std::chrono::abs(now - entry.second) > kClearedAfter;
  });
  Reason reason{Cause::kStationMisstamps};
  for (const StationHealth& station : health.stations) {
    if (misstamping_.contains(station.id) && station.verdict != StationVerdict::kDisabled &&
        station.verdict < StationVerdict::kMisplaced) {
      reason.ids.push_back(station.id);
    }
  }
  std::ranges::sort(reason.ids);
  if (const std::uint32_t aircraft = misfits_.look(now); aircraft >= kFewestWitnesses) {
    reason.count = reason.of = aircraft;
  }
  return reason;
}

std::vector<Reason> Judge::look(const Context& context) {
  std::vector<Reason> seen;
  add_faults_of_nodes(context.tick(), seen);
  if (std::exchange(has_shed_, false)) {
    seen.push_back({Cause::kOverloaded});
  }
  const Reason unreported = count_unreported(context.tick().time);
  const auto [unshown, shown] = mode_ac_.look(context.tick().time, context.network());
  const NetworkHealth& health = context.health();
  has_heard_ |= std::ranges::any_of(health.stations, [](const StationHealth& station) {
    return station.verdict != StationVerdict::kSilent &&
           station.verdict != StationVerdict::kDisabled;
  });
  if (!has_heard_) {
    // No report can have been missed yet, so the publishers' start need not linger as a reason.
    std::erase_if(seen, [](const Reason& reason) { return reason.cause == Cause::kNoReports; });
    seen.push_back({Cause::kNoStationYet});
    return seen;
  }
  watched_.erase(Cause::kNoStationYet);
  const auto is_seen = [&](Cause cause) {
    return std::ranges::count(seen, cause, &Reason::cause) > 0;
  };
  const bool are_owed = unreported.count >= kFewestWitnesses;
  if (context.tick().time - last_report_ > kLongSilence) {
    if (!is_seen(Cause::kNoReports) && (are_owed || is_seen(Cause::kTickTimeWrong))) {
      seen.push_back({Cause::kNoReports});
    }
  } else if (are_owed && kOneUnreportedIn * unreported.count > unreported.of) {
    seen.push_back(unreported);
  }
  if (const Reason mode_ac{
          .cause = Cause::kAircraftUnreported, .count = unshown, .of = unshown + shown};
      unshown >= kFewestWitnesses && are_many(mode_ac) && !is_seen(mode_ac.cause)) {
    seen.push_back(mode_ac);
    seen.back().of += unreported.of;
  }

  if (!neighbourhoods_ || neighbourhoods_->revision() != context.network().revision) {
    neighbourhoods_ = std::make_shared<const Neighbourhoods>(context.network());
  }
  const Reason blind = neighbourhoods_->blind_areas(health.stations);
  if (is_mostly_blind(blind.count, blind.of)) {
    seen.push_back({.cause = Cause::kMostlyBlind, .count = blind.count, .of = blind.of});
  }
  if (blind.count > 0) {
    seen.push_back(blind);
  }
  add_network_faults(context, *neighbourhoods_, blind.count, seen);
  excuse_stations_in_overload(seen, context.tick().time);
  name_sites_in_doubt(seen);
  name_if_many_are_misplaced(health.stations, &StationHealth::id, Cause::kStationInDoubt, seen);
  name_if_many_are_misplaced(health.beacons, &BeaconHealth::address, Cause::kBeaconInDoubt, seen);
  if (Reason named = name_misstamping(health, context.tick().time);
      !named.ids.empty() || named.count > 0) {
    seen.push_back(std::move(named));
  }
  adsb_.note_health(health);
  if (const std::optional<Reason>& finding = adsb_.finding()) {
    seen.push_back(*finding);
  }
  return seen;
}

void Judge::decide(std::vector<Reason> seen, WallTime now) {
  // A service that is unfit gets no benefit of the doubt.
  const bool doubt_is_allowed = verdict_.fitness != Fitness::kUnfit;
  for (Reason& reason : seen) {
    const auto [entry, is_new] = watched_.try_emplace(reason.cause);
    Watched& watched = entry->second;
    const Reason* stated = verdict_.find(reason.cause);
    reason.since = !is_new ? watched.reason.since : stated != nullptr ? stated->since : now;
    watched.counts |= !doubt_is_allowed || now - reason.since >= kConfirmedAfter;
    watched.reason = std::move(reason);
    watched.seen = now;
  }
  std::erase_if(watched_, [&](const auto& entry) {
    return now - entry.second.seen > (entry.second.counts ? kClearedAfter : 0s);
  });

  std::erase_if(verdict_.reasons, [&](const Reason& reason) {
    return reason.cause != Cause::kNoReports || watched_.contains(reason.cause) ||
           std::chrono::abs(now - resumed_) >= kResumedAfter;
  });
  Fitness fitness = verdict_.reasons.empty() ? Fitness::kFit : Fitness::kUnfit;
  for (const auto& [cause, watched] : watched_) {
    if (watched.counts) {
      fitness = std::max(fitness, fitness_with(cause));
      verdict_.reasons.push_back(watched.reason);
    }
  }
  if (std::exchange(verdict_.fitness, fitness) != fitness) {
    verdict_.since = now;
  }
}

}  // namespace wam::engine
