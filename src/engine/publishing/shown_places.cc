#include "engine/publishing/shown_places.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>

#include "radio/mode_ac.h"

namespace wam::engine {
namespace {

// Receptions of two aircraft that are mixed put a track up to the first from them. One that has not
// told its squawk from its altitude may be solved at a wrong height, and lie the second to one
// side.
constexpr double kMixedM = 600;
constexpr double kAsideM = 2000;
// Of latitude: kAsideM, and the fastest flight while a target is shown.
constexpr std::int32_t kBandE6 = 100'000;
constexpr std::int32_t kSectorE6 = 500'000;  // Of longitude.
constexpr std::int32_t kCircleE6 = 360'000'000;
constexpr std::int32_t kSectors = kCircleE6 / kSectorE6;
constexpr double kLeastMetresPerE6 = 0.11;  // Of latitude.

// The replies of two aircraft so close merge at most stations, and tracks pass from one to the
// other. The place grows with the time since it was shown.
constexpr double kOnePlaceM = 100;
constexpr double kHopM = 200;  // A track passes so far now and then, as in a turn.
constexpr double kSwerveM = 50;
constexpr double kDriftMPerS = 10;
constexpr double kHoppedDriftMPerS = 50;  // If only the report has a velocity, which may be false.
constexpr double kUnknownDriftMPerS = 200;  // If neither has a velocity, as in a hard turn.
constexpr double kOneLevelFt = 300;
constexpr double kSteepFtPerS = 100;

std::int32_t cell_of(std::int32_t lat_e6, std::int32_t lon_e6) {
  return (lat_e6 + kCircleE6 / 4) / kBandE6 * kSectors +
         (lon_e6 + kCircleE6) / kSectorE6 % kSectors;
}

// How much shorter a degree of longitude is than one of latitude, at most, within a band of there.
double narrowing_at(std::int32_t lat_e6) {
  const double quarters = (std::abs(lat_e6) + kBandE6) * (4.0 / kCircleE6);
  return std::max(1 - quarters, 1e-6);  // The chord under the cosine.
}

// Whether `test` holds for any of the cells that come within a band of the report.
template <class Cells, class Test>
bool any_cell(Cells& cells, const Report& report, Test test) {
  const auto wide_e6 =
      static_cast<std::int32_t>(std::min(kBandE6 / narrowing_at(report.lat_e6), kCircleE6 / 2.0));
  for (const std::int32_t north_e6 : {0, -kBandE6, kBandE6}) {
    for (std::int32_t sector = (report.lon_e6 - wide_e6 + kCircleE6) / kSectorE6;
         sector <= (report.lon_e6 + wide_e6 + kCircleE6) / kSectorE6; ++sector) {
      const auto cell = cells.find(cell_of(report.lat_e6 + north_e6, sector * kSectorE6));
      if (cell != cells.end() && test(cell->second)) {
        return true;
      }
    }
  }
  return false;
}

double most_m_per_s(const std::optional<Velocity>& velocity) {
  return velocity ? 0.01 * (std::abs(velocity->east_cm_per_s) + std::abs(velocity->north_cm_per_s))
                  : 0;
}

bool are_told_apart(const TrackState& shown, const TrackState& own) {
  if (own.squawk && own.squawk != shown.squawk && (shown.squawk || is_emergency(*own.squawk))) {
    return true;
  }
  // With no squawk, what it takes for its altitude may be its squawk.
  return own.squawk && own.pressure_alt_ft && shown.pressure_alt_ft &&
         std::abs(*own.pressure_alt_ft - *shown.pressure_alt_ft) >
             kOneLevelFt + kSteepFtPerS * std::abs(to_seconds(own.time - shown.time));
}

// How far from `shown` a phantom of it could lie. A wrong height moves a fix sideways by about as
// much at the most, so one that is at its level has not been moved far.
double phantom_reach_m(const TrackState& shown, const TrackState& own,
                       std::optional<float> solved_at_m) {
  if (own.squawk && own.pressure_alt_ft) {
    return kMixedM;
  }
  if (!solved_at_m || !shown.pressure_alt_ft) {
    return kAsideM;
  }
  return std::min(kMixedM + std::abs(*solved_at_m - *shown.pressure_alt_ft * kMetresPerFoot),
                  kAsideM);
}

// The report's velocity allows for a turn since, but may come from a hop between aircraft.
double least_distance_m(const TrackState& shown, const TrackState& own) {
  TrackState place = own;
  place.has_velocity = false;
  place.velocity_ecef_m_per_s.setZero();
  const double by_both_m = distance_m(shown, own);
  return shown.has_velocity ? std::min(by_both_m, distance_m(shown, place)) : by_both_m;
}

}  // namespace

TrackState ShownPlaces::Place::state() const {
  return state_of({.time = time,
                   .lat_e6 = lat_e6,
                   .lon_e6 = lon_e6,
                   .pressure_alt_ft = codes.pressure_alt_ft,
                   .squawk = codes.squawk,
                   .velocity = velocity});
}

void ShownPlaces::add(const Report& report, const Codes& codes) {
  const Place place{report.target, report.time,     report.lat_e6,
                    report.lon_e6, report.velocity, codes};
  std::vector<Place>& here = cells_[cell_of(report.lat_e6, report.lon_e6)];
  if (const auto last = std::ranges::find(here, report.target, &Place::target);
      last != here.end()) {
    *last = place;
    return;
  }
  any_cell(cells_, report, [&](std::vector<Place>& left) {
    return std::erase_if(left, [&](const Place& one) { return one.target == report.target; }) > 0;
  });
  here.push_back(place);
}

void ShownPlaces::forget(const Target& target) {
  for (auto& [cell, places] : cells_) {
    std::erase_if(places, [&](const Place& place) { return place.target == target; });
  }
}

void ShownPlaces::rename(const Target& from, const Target& to) {
  for (auto& [cell, places] : cells_) {
    for (Place& place : places) {
      place.target = place.target == from ? to : place.target;
    }
  }
}

bool ShownPlaces::has_swerved(const Report& report) const {
  // Without its new velocity, which would account for the turn.
  const TrackState now =
      state_of({.time = report.time, .lat_e6 = report.lat_e6, .lon_e6 = report.lon_e6});
  return any_cell(cells_, report, [&](const std::vector<Place>& places) {
    const auto shown = std::ranges::find(places, report.target, &Place::target);
    return shown != places.end() && distance_m(shown->state(), now) > kSwerveM;
  });
}

// In a crowd nearly all are ruled out by their coordinates alone.
template <class Test>
bool ShownPlaces::any_around(const Report& report, double reach_m, Test test) const {
  const double narrowing = narrowing_at(report.lat_e6);
  const double own_m_per_s = most_m_per_s(report.velocity);
  std::optional<TrackState> own;
  const auto passes = [&](const Place& other) {
    const std::int32_t east_e6 = std::abs(report.lon_e6 - other.lon_e6);
    const double apart_e6 = std::max<double>(std::abs(report.lat_e6 - other.lat_e6),
                                             narrowing * std::min(east_e6, kCircleE6 - east_e6));
    const Duration age = report.time - other.time;
    const double most_m_per_s_between = std::max(own_m_per_s, most_m_per_s(other.velocity)) +
                                        (other.velocity ? kDriftMPerS : kUnknownDriftMPerS);
    if (kLeastMetresPerE6 * apart_e6 > reach_m + most_m_per_s_between * std::abs(to_seconds(age)) ||
        other.target == report.target || age >= kShownFor) {
      return false;
    }
    return test(other.state(), own ? *own : own.emplace(state_of(report)));
  };
  return any_cell(cells_, report, [&](const std::vector<Place>& places) {
    return std::ranges::any_of(places, passes);
  });
}

bool ShownPlaces::has_neighbour(const Report& report, std::optional<float> solved_at_m) const {
  return any_around(report, kAsideM, [&](const TrackState& other, const TrackState& own) {
    return least_distance_m(other, own) < phantom_reach_m(other, own, solved_at_m);
  });
}

bool ShownPlaces::has_close_neighbour(const Report& report) const {
  return any_around(report, kMixedM, [](const TrackState& other, const TrackState& own) {
    return least_distance_m(other, own) < kMixedM;
  });
}

bool ShownPlaces::has_lost_neighbour(const Report& report, WallTime since) const {
  return any_around(report, kMixedM, [since](const TrackState& other, const TrackState& own) {
    return other.time < since && !are_told_apart(other, own) &&
           least_distance_m(other, own) < kMixedM;
  });
}

bool ShownPlaces::is_taken(const Report& report) const { return has_alike(report, kOnePlaceM); }

bool ShownPlaces::may_be_taken(const Report& report) const { return has_alike(report, kHopM); }

bool ShownPlaces::has_alike(const Report& report, double within_m) const {
  return any_around(report, within_m, [within_m](const TrackState& other, const TrackState& own) {
    const double drift = other.has_velocity ? kDriftMPerS
                         : own.has_velocity ? kHoppedDriftMPerS
                                            : kUnknownDriftMPerS;
    return !are_told_apart(other, own) &&
           least_distance_m(other, own) <
               within_m + drift * std::abs(to_seconds(own.time - other.time));
  });
}

void ShownPlaces::sweep(WallTime now) {
  boost::unordered::erase_if(cells_, [now](auto& cell) {
    std::erase_if(cell.second, [now](const Place& place) {
      return std::chrono::abs(now - place.time) > kShownFor + kOldestReport;
    });
    return cell.second.empty();
  });
}

void ShownPlaces::write(serial::Writer& writer) const {
  std::vector<Place> all;
  for (const auto& [cell, places] : cells_) {
    all.insert(all.end(), places.begin(), places.end());
  }
  std::ranges::stable_sort(all, {},
                           [](const Place& one) { return cell_of(one.lat_e6, one.lon_e6); });
  writer.put(all);
}

void ShownPlaces::read(serial::Reader& reader) {
  cells_.clear();
  for (const Place& place : reader.next<std::vector<Place>>()) {
    if (std::max(std::abs(std::int64_t{place.lat_e6}), std::abs(std::int64_t{place.lon_e6})) >
        kCircleE6 / 2) {
      reader.fail();
      return;
    }
    cells_[cell_of(place.lat_e6, place.lon_e6)].push_back(place);
  }
}

}  // namespace wam::engine
