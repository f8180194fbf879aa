#include "engine/verdict/interference_watch.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/calibration/context.h"
#include "engine/verdict/adsb_tally.h"
#include "engine/verdict/interference.h"
#include "engine/verdict/outbreaks.h"
#include "engine/verdict/spoofed_side.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using enum InterferenceKind;

// It takes three neighbouring stations, four aircraft that were sound a moment ago, some of each,
// or twelve that never were, of which one in eight may be so anywhere. journal/interference.md has
// the trials.
constexpr double kStationAstray = 0.34;
constexpr double kJustTurned = 0.26;
constexpr double kAlwaysSo = 0.085;
constexpr double kUnharmed = -0.17;
constexpr Duration kAMomentAgo = 30s;
// About how far a jammer on the ground reaches aircraft at 1,500 m.
constexpr double kReachM = 150'000;

// A target that moves slower than this, while its claim moves faster than that, does not fly.
constexpr double kStillMPerS = 15;
constexpr double kFlyingMPerS = 30;
constexpr Duration kStillFor = 4s;
constexpr double kOneTransmitterM = 1000;

constexpr Duration kAircraftLasts = 11s;  // Two reports en route.
constexpr Duration kEventLasts = 10s;

StationId nearest_station(const Context& context, const BlindArea& area) {
  const Ecef centre_m = centre_of(area);
  const auto& sites = context.sites().all();
  const auto nearest = std::ranges::min_element(
      sites, {}, [&](const Site& site) { return (site.position_ecef_m - centre_m).squaredNorm(); });
  return nearest == sites.end() ? 0 : nearest->id;
}

}  // namespace

struct InterferenceWatch::Witness {
  Testimony testimony;
  StationId station = 0;
  Aircraft* aircraft = nullptr;
};

bool InterferenceWatch::Aircraft::has_just_turned() const { return time - sound_at < kAMomentAgo; }

// A spoofed aircraft that is parked or hovers says that it is on the ground, or
// has an altitude that is believed.
void InterferenceWatch::Aircraft::note_false_claim(const Report& report) {
  if (!report.velocity && sign == kFalseTransmitter) {
    return;  // Nothing says that it has begun to move.
  }
  const bool is_still =
      report.velocity && maths::hypot(0.01 * report.velocity->east_cm_per_s,
                                      0.01 * report.velocity->north_cm_per_s) < kStillMPerS;
  const std::uint32_t distance_dm = report.adsb_distance_dm.value_or(0);
  if (!is_still || report.on_ground || (report.pressure_alt_ft && report.height_dm)) {
    still_since = {};
    sign = kSpoofing;
    return;
  }
  if (still_since.ns == 0) {
    still_since = time;
    distance_then_dm = distance_dm;
  }
  const double claim_moved_m = std::abs(0.1 * distance_dm - 0.1 * distance_then_dm);
  const bool claim_flies = time - still_since >= kStillFor &&
                           claim_moved_m > kFlyingMPerS * to_seconds(time - still_since);
  sign = claim_flies || sign == kFalseTransmitter ? kFalseTransmitter : kSpoofing;
}

void InterferenceWatch::add(const Publication& publication, const AdsbTally& tally) {
  for (const Report& report : publication.reports) {
    const bool is_false = report.adsb == AdsbVerdict::kFalse && tally.vouches_for(report);
    if (!is_false && !report.adsb_lost && report.adsb != AdsbVerdict::kSound) {
      continue;
    }
    Aircraft& aircraft = aircraft_.find_or_add(report.target);
    aircraft.time = publication.tick.time;
    aircraft.lat_e6 = report.lat_e6;
    aircraft.lon_e6 = report.lon_e6;
    if (is_false) {
      aircraft.note_false_claim(report);
    } else if (report.adsb_lost) {
      aircraft.sign = kJamming;
    } else {
      aircraft.sign.reset();
      aircraft.sound_at = aircraft.time;
      aircraft.still_since = {};
    }
  }
}

auto InterferenceWatch::aircraft_on(InterferenceKind kind) -> std::vector<Witness> {
  if (std::ranges::count(aircraft_.rows(), std::optional(kind), &Aircraft::sign) == 0) {
    return {};
  }
  const bool is_transmitter = kind == kFalseTransmitter;
  std::vector<Witness> all;
  for (Aircraft& each : aircraft_.rows()) {
    if (each.sign == kind || (!each.sign && !is_transmitter)) {
      const double struck = each.has_just_turned() ? kJustTurned : kAlwaysSo;
      const double weight = each.sign ? struck : kUnharmed;
      all.push_back(
          {.testimony = {centre_of({each.lat_e6, each.lon_e6}), is_transmitter ? 1 : weight},
           .aircraft = &each});
    }
  }
  return all;
}

// Those whose ADS-B has always been false say nothing of an attack.
Sides InterferenceWatch::aircraft_by_spoofing() const {
  Sides sides;
  for (const Aircraft& each : aircraft_.rows()) {
    if (!each.sign || (each.sign == kSpoofing && each.has_just_turned())) {
      (each.sign ? sides.astray_m : sides.sound_m).push_back(centre_of({each.lat_e6, each.lon_e6}));
    }
  }
  return sides;
}

auto InterferenceWatch::stations_on(InterferenceKind kind, const Context& context) const
    -> std::vector<Witness> {
  const GnssState sign = kind == kJamming ? GnssState::kJammed : GnssState::kSpoofed;
  // A good oscillator hides jamming for minutes.
  const double unharmed = kind == kJamming ? kUnharmed / 2 : kUnharmed;
  std::vector<Witness> all;
  Sides stations;
  for (const StationHealth& station : context.health().stations) {
    const std::optional<StationIndex> index = context.sites().index_of(station.id);
    if (index && station.verdict != StationVerdict::kSilent &&
        (station.gnss == sign || station.gnss == GnssState::kSound)) {
      const Ecef& place_m = context.sites().all()[*index].position_ecef_m;
      all.push_back({{place_m, station.gnss == sign ? kStationAstray : unharmed}, station.id});
      (station.gnss == sign ? stations.astray_m : stations.sound_m).push_back(place_m);
    }
  }
  if (kind == kFalseTransmitter || stations.astray_m.empty()) {
    return {};
  }
  if (kind == kJamming) {
    return all;
  }
  const SpoofedSide side = spoofed_side(stations, aircraft_by_spoofing(), kReachM);
  if (side == SpoofedSide::kTheOthers) {
    for (Witness& witness : all) {
      witness.testimony.weight = witness.testimony.weight > 0 ? unharmed : kStationAstray;
    }
  }
  return side == SpoofedSide::kUnknown ? std::vector<Witness>{} : all;
}

void InterferenceWatch::find_events(InterferenceKind kind, std::span<const Witness> witnesses,
                                    std::vector<Interference>& found) {
  std::vector<Testimony> all;
  std::ranges::transform(witnesses, std::back_inserter(all), &Witness::testimony);
  const double reach_m = kind == kFalseTransmitter ? kOneTransmitterM : kReachM;
  for (const std::vector<std::size_t>& members : find_outbreaks(all, reach_m)) {
    Interference& event = found.emplace_back(Interference{.kind = kind});
    std::vector<Ecef> places_m;
    for (const std::size_t member : members) {
      places_m.push_back(all[member].position_m);
      if (Aircraft* each = witnesses[member].aircraft) {
        event.aircraft.push_back(each->target.id);
        each->sound_at = each->has_just_turned() ? each->time : each->sound_at;
      } else {
        event.stations.push_back(witnesses[member].station);
      }
    }
    event.area = circle_around(places_m);
  }
}

// All that overlaps an event is that event. Of two that grow together, the older goes on.
void InterferenceWatch::carry_on(std::vector<Interference> found, WallTime now) {
  std::ranges::stable_sort(found, std::greater{},
                           [](const Interference& each) { return each.area.radius_km; });
  std::vector<Interference> before = events_;
  for (Interference& part : found) {
    part.seen = now;
    std::size_t index = 0;
    while (index < before.size() && !overlap(before[index], part) &&
           !overlap(events_[index], part)) {
      ++index;
    }
    if (index == before.size()) {
      before.push_back(part);
      events_.push_back({now, ++numbered_, part.kind});
    }
    Interference& event = events_[index];
    if (event.seen != now) {
      event = {event.since, event.number, event.kind};
    }
    widen(event, part);
  }
}

void InterferenceWatch::look_for(InterferenceKind kind, const Context& context) {
  // An attack may strike only stations or only aircraft, or too few of either to count alone.
  std::vector<Interference> found;
  std::vector<Witness> aircraft = aircraft_on(kind);
  const std::vector<Witness> stations = stations_on(kind, context);
  find_events(kind, aircraft, found);
  find_events(kind, stations, found);
  std::erase_if(aircraft, [](const Witness& it) {
    return it.aircraft->sign && !it.aircraft->has_just_turned();
  });
  if (!aircraft.empty() && !stations.empty()) {
    aircraft.insert(aircraft.end(), stations.begin(), stations.end());
    find_events(kind, aircraft, found);
  }
  carry_on(std::move(found), context.tick().time);
}

void InterferenceWatch::look_ahead(const Context& context) {
  constexpr std::size_t kManyAircraft = 3000;
  if (!looked_ahead_ && aircraft_.rows().size() > kManyAircraft &&
      Duration{context.tick().time.ns} % 1s >= 900ms) {
    look_for(kJamming, context);
    looked_ahead_ = true;
  }
}

const std::vector<Interference>& InterferenceWatch::look(const Context& context) {
  const WallTime now = context.tick().time;
  aircraft_.erase_if(
      [now](const Aircraft& each) { return std::chrono::abs(now - each.time) > kAircraftLasts; });
  for (const InterferenceKind kind : kInterferenceKinds) {
    if (kind != kJamming || !std::exchange(looked_ahead_, false)) {
      look_for(kind, context);
    }
  }
  std::erase_if(events_, [now](const Interference& event) {
    return std::chrono::abs(now - event.seen) > kEventLasts;
  });
  for (Interference& event : events_) {
    event.area.near = nearest_station(context, event.area);
  }
  return events_;
}

}  // namespace wam::engine
