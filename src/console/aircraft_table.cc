#include "console/aircraft_table.h"

#include <algorithm>

#include "engine/cadence.h"
#include "geo/geodesy.h"

namespace wam::console {
namespace {

constexpr std::size_t kMostAircraft = 200'000;  // About 100 MB.
// The end of a track may fall in ticks that this node did not publish live.
constexpr Duration kUnreportedTrackLasts = 60s;
// Long enough for a controller's call about a lost aircraft to reach the operator.
constexpr Duration kRemembered = 10min;

std::uint64_t key_of(const engine::Target& target) {
  return std::uint64_t{target.id} << 16 | std::uint64_t{target.twin} << 8 |
         static_cast<std::uint64_t>(target.kind);
}

void add_miss(Aircraft& aircraft, const Miss& miss) {
  if (aircraft.misses.size() == decltype(Aircraft::misses)::static_capacity) {
    aircraft.misses.erase(aircraft.misses.begin());
  }
  aircraft.misses.push_back(miss);
  aircraft.missed += aircraft.tracked ? 1 : 0;
  aircraft.accounted = std::max(aircraft.accounted, miss.due);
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

bool Aircraft::in_emergency() const {
  // Unlawful interference, radio failure and emergency.
  return last && (last->squawk == 07500 || last->squawk == 07600 || last->squawk == 07700);
}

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
  if (Aircraft* aircraft = entry(report.target)) {
    aircraft->last = report;
    aircraft->tracked = true;
    aircraft->accounted = report.time;
    ++aircraft->made;
  }
}

bool AircraftTable::on_withheld(const engine::Withheld& withheld) {
  Aircraft* aircraft = entry(withheld.target);
  if (aircraft != nullptr) {
    add_miss(*aircraft, {withheld.due, withheld.reason});
  }
  return aircraft != nullptr && aircraft->tracked;
}

void AircraftTable::on_ended(const engine::Target& target) {
  if (const auto found = table_.find(key_of(target)); found != table_.end()) {
    found->second.tracked = false;
  }
}

// A report may fall anywhere in its slot, so only a gap of two slots must hold an empty one.
bool AircraftTable::note_mode_ac_miss(Aircraft& aircraft, WallTime now,
                                      const engine::Sites& sites) const {
  using engine::Airspace;
  const WallTime since = std::max(aircraft.accounted, resumed_);
  const Duration gap = now - since - engine::kOldestReport;
  if (gap < 2 * slot_length(Airspace::kTerminal)) {
    return false;
  }
  const Geodetic position{aircraft.last->lat_e6 * 1e-6, aircraft.last->lon_e6 * 1e-6, 0};
  const Duration slot =
      slot_length(sites.near_airport(to_ecef(position)) ? Airspace::kTerminal : Airspace::kEnRoute);
  if (gap < 2 * slot) {
    return false;
  }
  add_miss(aircraft, {since + slot, std::nullopt});
  return true;
}

std::uint32_t AircraftTable::sweep(WallTime now, const engine::Sites& sites) {
  std::uint32_t missed = 0;
  for (auto at = table_.begin(); at != table_.end();) {
    Aircraft& aircraft = at->second;
    aircraft.tracked = aircraft.tracked && now - aircraft.last->time < kUnreportedTrackLasts;
    if (aircraft.tracked && aircraft.target.kind == engine::TargetKind::kModeAc) {
      missed += note_mode_ac_miss(aircraft, now, sites) ? 1 : 0;
    }
    at = now - aircraft.accounted > kRemembered ? table_.erase(at) : std::next(at);
  }
  return missed;
}

}  // namespace wam::console
