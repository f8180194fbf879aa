#include "assess/flight.h"

#include <algorithm>

#include "feed/area.h"
#include "geo/geodesy.h"

namespace wam::assess {
namespace {

// In a standard turn at 200 m/s, a chord of this length is 5 m from its arc.
constexpr Duration kLongestReferenceGap = 2s;
constexpr Duration kLongestUsualGap = 11s;  // Two slots en route.
// A false position fits the timing now and then, from where few stations hear it.
constexpr Duration kRefutationLasts = 10s;

std::optional<double> level_ft_of(const sim::SeenReport& report) {
  if (report.on_ground) {
    return 0;
  }
  return report.has_height && !report.pressure_alt_ft ? report.position.height_m / kMetresPerFoot
                                                      : report.pressure_alt_ft;
}

}  // namespace

bool brackets(const sim::TrueFlight& path, WallTime time, Duration gap) {
  const auto later = std::ranges::lower_bound(path.samples, time, {}, &sim::Sample::time);
  return later != path.samples.end() &&
         (later->time == time ||
          (later != path.samples.begin() && later->time - std::prev(later)->time <= gap));
}

const sim::Sample* sample_near(const sim::TrueFlight& path, WallTime time, Duration reach) {
  if (path.samples.empty()) {
    return nullptr;
  }
  const sim::Sample& nearest = path.samples[path.nearest_sample(time)];
  return std::chrono::abs(nearest.time - time) <= reach ? &nearest : nullptr;
}

void Flight::add(const engine::Report& report) {
  Geodetic place = feed::position_of(report);
  if (!report.height_dm && report.pressure_alt_ft) {
    place.height_m = *report.pressure_alt_ft * kMetresPerFoot;
  } else if (!report.height_dm && !reports.empty()) {
    place.height_m = reports.back().position.height_m;
  }
  reports.push_back({.time = report.time,
                     .age = report.published - report.time,
                     .position = place,
                     .has_height = report.height_dm.has_value(),
                     .pressure_alt_ft = report.pressure_alt_ft,
                     .squawk = report.squawk,
                     .on_ground = report.on_ground,
                     .stations = report.stations});
  track.samples.push_back({report.time});
  track.samples.back().set_position(place);
  first_seen = std::min(first_seen, report.time);
  shared_address = shared_address || report.shared_address;
}

void Flight::forget_before(WallTime time) {
  const auto is_old = [time](const auto& one) { return one.time < time; };
  std::erase_if(reports, is_old);
  std::erase_if(replies, is_old);
  std::erase_if(refuted, [time](WallTime one) { return one < time; });
  for (sim::TrueFlight* path : {&track, &adsb, &sound_adsb, &levels, &altitudes, &squawks}) {
    std::erase_if(path->samples, is_old);
  }
}

bool Flight::has_left_by(WallTime time) const {
  return reports.empty() && replies.empty() && (log == nullptr || log->samples.back().time < time);
}

std::optional<Geodetic> Flight::place_at(WallTime time) const {
  if (log != nullptr && brackets(*log, time, kLongestUsualGap)) {
    return log->position_at(time);
  }
  if (!brackets(track, time, kLongestUsualGap) && brackets(adsb, time, kLongestUsualGap) &&
      !is_refuted_at(time)) {
    return adsb.position_at(time);
  }
  return brackets(track, time, kLongestBridge) ? std::optional(track.position_at(time))
                                               : std::nullopt;
}

Geodetic Flight::rough_place(const Reply& reply) const {
  if (const std::optional<Geodetic> known = place_at(reply.time)) {
    return *known;
  }
  return track.samples.empty() ? to_geodetic(reply.amid_ecef_m.cast<double>())
                               : track.position_at(reply.time);
}

std::optional<double> Flight::level_ft_at(WallTime time) const {
  if (const sim::Sample* sent = sample_near(levels, time, kLongestBridge / 2)) {
    return sent->pressure_alt_ft;
  }
  if (log != nullptr && brackets(*log, time, kLongestUsualGap)) {
    return log->position_at(time).height_m / kMetresPerFoot;
  }
  if (reports.empty()) {
    return std::nullopt;
  }
  const std::size_t nearest = track.nearest_sample(time);
  for (std::size_t away = 0; away < reports.size(); ++away) {
    for (const std::size_t i :
         {nearest - std::min(away, nearest), std::min(nearest + away, reports.size() - 1)}) {
      if (const std::optional<double> level_ft = level_ft_of(reports[i])) {
        return level_ft;
      }
    }
  }
  return std::nullopt;
}

std::optional<Geodetic> Flight::reference_at(WallTime time) const {
  if (is_logged_at(time)) {
    return log->position_at(time);
  }
  if (shared_address || !brackets(sound_adsb, time, kLongestReferenceGap) || is_refuted_at(time)) {
    return std::nullopt;
  }
  return sound_adsb.position_at(time);
}

bool Flight::is_logged_at(WallTime time) const {
  return log != nullptr && brackets(*log, time, kLongestReferenceGap);
}

bool Flight::is_refuted_at(WallTime time) const {
  const auto next = std::ranges::lower_bound(refuted, time - kRefutationLasts);
  return next != refuted.end() && *next <= time + kRefutationLasts;
}

}  // namespace wam::assess
