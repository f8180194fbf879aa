#include "console/aircraft_table.h"

#include <algorithm>

#include "engine/cadence.h"
#include "feed/report_json.h"
#include "geo/geodesy.h"

namespace wam::console {
namespace {

constexpr std::size_t kMostAircraft = 200'000;  // About 100 MB.
// The end of a track may fall in ticks that this node did not publish live.
constexpr Duration kUnreportedTrackLasts = 60s;

using Presence = Aircraft::Presence;

std::uint64_t key_of(const engine::Target& target) {
  return std::uint64_t{target.id} << 16 | std::uint64_t{target.twin} << 8 |
         static_cast<std::uint64_t>(target.kind);
}

template <class Few, class Item>
void add_newest(Few& few, const Item& item) {
  if (few.size() == Few::static_capacity) {
    few.erase(few.begin());
  }
  few.push_back(item);
}

void add_miss(Aircraft& aircraft, WallTime due, Reason reason) {
  auto& misses = aircraft.misses;
  if (aircraft.withheld() && misses.back().reason == reason) {
    misses.back().due = std::max(misses.back().due, due);
    ++misses.back().count;
  } else {
    if (misses.size() == decltype(Aircraft::misses)::static_capacity) {
      misses.erase(std::ranges::min_element(misses, {}, [&](const Misses& run) {
        return due - run.due > AircraftTable::kRemembered ? 0 : run.count;
      }));
    }
    misses.push_back({due, due, reason});
  }
  ++aircraft.missed;
  aircraft.accounted = std::max(aircraft.accounted, due);
}

// While the network is mostly blind, the end of a track says nothing about the aircraft.
Presence presence_of(const Aircraft& aircraft, WallTime now, bool mostly_blind, Presence unheard) {
  if (aircraft.tracked() && now - aircraft.last->time < kUnreportedTrackLasts) {
    return Presence::kTracked;
  }
  const bool heard = aircraft.why && now - aircraft.heard < AircraftTable::kHeardWithin;
  if (!aircraft.last) {
    return heard ? Presence::kUnplaced : Presence::kGone;
  }
  return heard || (mostly_blind && aircraft.presence != unheard) ? Presence::kLost : unheard;
}

}  // namespace

std::string_view reason_name(Reason reason) {
  return reason ? engine::name_of(*reason) : "no_mode_ac_plot";
}

std::string_view reason_meaning(Reason reason) {
  return reason ? engine::meaning_of(*reason) : "no Mode A/C reply could be placed on this track";
}

bool Aircraft::withheld() const {
  return !misses.empty() && (!last || misses.back().due > last->time);
}

bool Aircraft::in_emergency() const { return last && !feed::emergency_name(*last).empty(); }

bool Aircraft::false_adsb() const { return last && last->adsb == engine::AdsbVerdict::kFalse; }

Aircraft* AircraftTable::entry(const engine::Target& target) {
  const std::uint64_t key = key_of(target);
  if (table_.size() >= kMostAircraft && !table_.contains(key)) {
    return nullptr;
  }
  Aircraft& aircraft = table_[key];
  aircraft.target = target;
  return &aircraft;
}

void AircraftTable::on_report(const engine::Report& report) {
  Aircraft* aircraft = entry(report.target);
  if (aircraft == nullptr) {
    return;
  }
  auto& former = aircraft->former_squawks;
  const auto again =
      std::ranges::find_if(former, [&](const auto& it) { return it.code == report.squawk; });
  if (again != former.end()) {
    former.erase(again);
  }
  if (const auto& last = aircraft->last; last && last->squawk && last->squawk != report.squawk) {
    add_newest(former, Aircraft::FormerSquawk{*last->squawk, last->time});
  }
  if (const auto& last = aircraft->last;
      last && !last->callsign.empty() && last->callsign != report.callsign) {
    aircraft->former_callsign = last->callsign;
  }
  aircraft->last = report;
  aircraft->presence = Presence::kTracked;
  aircraft->heard = aircraft->accounted = report.time;
  aircraft->why.reset();
  ++aircraft->made;
}

bool AircraftTable::on_withheld(const engine::Withheld& withheld) {
  Aircraft* aircraft = entry(withheld.target);
  if (aircraft == nullptr) {
    return false;
  }
  if (!aircraft->last && !withheld.callsign.empty()) {
    aircraft->former_callsign = withheld.callsign;
  }
  if (withheld.reason != engine::Refusal::kNotHeard) {
    aircraft->heard = std::max(aircraft->heard, withheld.due);
    aircraft->why = withheld.reason;
  }
  if (aircraft->tracked()) {
    add_miss(*aircraft, withheld.due, withheld.reason);
  }
  return aircraft->tracked();
}

// The next sweep decides whether it has gone.
void AircraftTable::on_ended(const engine::Target& target) {
  if (const auto found = table_.find(key_of(target)); found != table_.end() && found->second.last) {
    found->second.presence = Presence::kLost;
  }
}

// A report may fall anywhere in its slot, so only a gap of two slots must hold an empty one.
bool AircraftTable::note_miss(Aircraft& aircraft, WallTime now, const engine::Sites& sites) const {
  using engine::Airspace;
  const WallTime since = std::max(aircraft.accounted, resumed_);
  const Duration gap = now - since - engine::kOldestReport;
  if (gap < 2 * slot_length(Airspace::kTerminal)) {
    return false;
  }
  const auto& last = aircraft.last;
  const bool terminal =
      last && sites.near_airport(to_ecef({last->lat_e6 * 1e-6, last->lon_e6 * 1e-6, 0}));
  const Duration slot = slot_length(terminal ? Airspace::kTerminal : Airspace::kEnRoute);
  if (gap < 2 * slot) {
    return false;
  }
  Reason reason;
  if (knows_ == Knows::kAll && aircraft.target.kind == engine::TargetKind::kModeS) {
    const bool heard = aircraft.why && now - aircraft.heard < kHeardWithin;
    reason = heard ? aircraft.why : engine::Refusal::kNotHeard;
  }
  add_miss(aircraft, since + slot, reason);
  return true;
}

std::vector<Reason> AircraftTable::sweep(WallTime now, const engine::Sites& sites,
                                         const engine::Verdict& verdict) {
  const bool mostly_blind = verdict.has(engine::Cause::kMostlyBlind);
  const Presence unheard = knows_ == Knows::kAll ? Presence::kGone : Presence::kLostOrGone;
  std::vector<Reason> missed;
  for (auto at = table_.begin(); at != table_.end();) {
    Aircraft& aircraft = at->second;
    aircraft.presence = presence_of(aircraft, now, mostly_blind, unheard);
    // In a network that sees, one that has never been placed is probably far outside it.
    const bool due = aircraft.presence >= (mostly_blind ? Presence::kUnplaced : Presence::kLost);
    const bool engine_tells = knows_ == Knows::kAll && aircraft.tracked() &&
                              aircraft.target.kind == engine::TargetKind::kModeS;
    if (!due) {
      aircraft.accounted = now;
    } else if (!engine_tells && note_miss(aircraft, now, sites)) {
      missed.push_back(aircraft.misses.back().reason);
    }
    const Duration kept = aircraft.in_emergency() ? kEmergencyRemembered : kRemembered;
    at = now - aircraft.heard > kept ? table_.erase(at) : std::next(at);
  }
  return missed;
}

std::vector<Unreported> AircraftTable::unreported() const {
  std::vector<Unreported> all;
  for (const auto& [key, aircraft] : table_) {
    if (aircraft.tracked() ? aircraft.withheld() : aircraft.presence != Presence::kGone) {
      all.push_back({aircraft.target,
                     aircraft.withheld() ? aircraft.misses.back().reason : aircraft.why,
                     aircraft.last ? "" : aircraft.former_callsign});
    }
  }
  return all;
}

void AircraftTable::recall_emergencies(const AircraftTable& earlier) {
  for (const auto& [key, old] : earlier.table_) {
    Aircraft* aircraft = old.in_emergency() ? entry(old.target) : nullptr;
    if (aircraft != nullptr && !aircraft->last) {
      aircraft->last = old.last;
      aircraft->former_squawks = old.former_squawks;
      aircraft->heard = std::max(aircraft->heard, old.heard);
      aircraft->accounted = std::max(aircraft->accounted, resumed_);
    }
  }
}

void AircraftTable::learn(const std::vector<Unreported>& unreported, WallTime now) {
  for (auto& [key, aircraft] : table_) {
    if (aircraft.presence == Presence::kLostOrGone) {
      aircraft.presence = Presence::kGone;
    }
  }
  for (const auto& [target, reason, callsign] : unreported) {
    Aircraft* aircraft = entry(target);
    if (aircraft != nullptr && aircraft->last) {
      aircraft->presence = std::max(aircraft->presence, Presence::kLost);
      if (!aircraft->tracked() || now > aircraft->last->published) {
        add_miss(*aircraft, now, reason);
      }
    } else if (aircraft != nullptr) {
      aircraft->presence = Presence::kUnplaced;
      aircraft->why = reason;
      aircraft->former_callsign = callsign;
    }
  }
}

}  // namespace wam::console
