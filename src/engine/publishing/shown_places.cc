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

std::int32_t band_of(const Report& report) { return (report.lat_e6 + 90'000'000) / kBandE6; }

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
  const std::int32_t band = band_of(report);
  TargetTable<Place>& places = bands_[band];
  if (places.find(report.target) == nullptr) {
    for (const std::int32_t next : {band - 1, band + 1}) {
      if (const auto left = bands_.find(next);
          left != bands_.end() && left->second.find(report.target) != nullptr) {
        left->second.erase_if([&](const Place& place) { return place.target == report.target; });
      }
    }
  }
  places.find_or_add(report.target) = {report.target, report.time,     report.lat_e6,
                                       report.lon_e6, report.velocity, codes};
}

void ShownPlaces::forget(const Target& target) {
  for (auto& [band, places] : bands_) {
    places.erase_if([&](const Place& place) { return place.target == target; });
  }
}

void ShownPlaces::rename(const Target& from, const Target& to) {
  for (auto& [band, places] : bands_) {
    places.rename(from, to);
  }
}

bool ShownPlaces::has_swerved(const Report& report) const {
  // Without its new velocity, which would account for the turn.
  const TrackState now =
      state_of({.time = report.time, .lat_e6 = report.lat_e6, .lon_e6 = report.lon_e6});
  const auto is_off_its_line = [&](const auto& band) {
    const Place* const shown = band.second.find(report.target);
    return shown != nullptr && distance_m(shown->state(), now) > kSwerveM;
  };
  return std::any_of(bands_.lower_bound(band_of(report) - 1),
                     bands_.upper_bound(band_of(report) + 1), is_off_its_line);
}

template <class Test>
bool ShownPlaces::any_around(const Report& report, Test test) const {
  constexpr std::int32_t kCircleE6 = 360'000'000;
  const TrackState own = state_of(report);
  const double widest_e6 = kBandE6 * own.ground().norm() / (1 + own.ground().head<2>().norm());
  const auto passes = [&](const Place& other) {
    const std::int32_t east_e6 = std::abs(report.lon_e6 - other.lon_e6);
    return std::min(east_e6, kCircleE6 - east_e6) < widest_e6 && other.target != report.target &&
           report.time - other.time < kShownFor && test(other.state(), own);
  };
  return std::any_of(
      bands_.lower_bound(band_of(report) - 1), bands_.upper_bound(band_of(report) + 1),
      [&](const auto& band) { return std::ranges::any_of(band.second.rows(), passes); });
}

bool ShownPlaces::has_neighbour(const Report& report, std::optional<float> solved_at_m) const {
  return any_around(report, [&](const TrackState& other, const TrackState& own) {
    return least_distance_m(other, own) < phantom_reach_m(other, own, solved_at_m);
  });
}

bool ShownPlaces::has_close_neighbour(const Report& report) const {
  return any_around(report, [](const TrackState& other, const TrackState& own) {
    return least_distance_m(other, own) < kMixedM;
  });
}

bool ShownPlaces::has_lost_neighbour(const Report& report, WallTime since) const {
  return any_around(report, [since](const TrackState& other, const TrackState& own) {
    return other.time < since && !are_told_apart(other, own) &&
           least_distance_m(other, own) < kMixedM;
  });
}

bool ShownPlaces::is_taken(const Report& report) const { return has_alike(report, kOnePlaceM); }

bool ShownPlaces::may_be_taken(const Report& report) const { return has_alike(report, kHopM); }

bool ShownPlaces::has_alike(const Report& report, double within_m) const {
  return any_around(report, [within_m](const TrackState& other, const TrackState& own) {
    const double drift = other.has_velocity ? kDriftMPerS
                         : own.has_velocity ? kHoppedDriftMPerS
                                            : kUnknownDriftMPerS;
    return !are_told_apart(other, own) &&
           least_distance_m(other, own) <
               within_m + drift * std::abs(to_seconds(own.time - other.time));
  });
}

void ShownPlaces::sweep(WallTime now) {
  for (auto& [band, places] : bands_) {
    places.erase_if([now](const Place& place) {
      return std::chrono::abs(now - place.time) > kShownFor + kOldestReport;
    });
  }
  std::erase_if(bands_, [](const auto& band) { return band.second.rows().empty(); });
}

}  // namespace wam::engine
