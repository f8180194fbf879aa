#include "engine/calibration/health/diagnosis.h"

#include <algorithm>
#include <cmath>

namespace wam::engine {
namespace {

constexpr Duration kSilence = 3s;
constexpr Duration kJumpShownFor = 10s;
constexpr Duration kLostTooLong = 4s;
constexpr Duration kContradictedTooLong = 8s;

bool within(std::optional<WallTime> then, WallTime now, Duration span) {
  return then && now - *then < span;
}

std::optional<SurveyError> survey_error(const Geodetic& surveyed,
                                        const std::optional<Shift>& shift) {
  if (!shift || !shift->is_certain) {
    return std::nullopt;
  }
  const Eigen::Vector3f local = (east_north_up(to_ecef(surveyed)) * shift->ecef_m).cast<float>();
  return SurveyError{local.x(), local.y(), local.z()};
}

bool is_faulty(const StationRecord& station, WallTime now) {
  return station.correction.is_faulty ||
         (station.contradicted_since && now - *station.contradicted_since >= kContradictedTooLong);
}

StationVerdict verdict_of(const StationRecord& station, const StationHealth& health, WallTime now) {
  const ClockWatch& watch = station.watch;
  if (station.clock.refusal == NoArrival::kDisabledStation) {
    return StationVerdict::kDisabled;
  }
  if (!within(station.delivery.heard_at, now, kSilence)) {
    return StationVerdict::kSilent;
  }
  if (watch.is_mixed(now) || (watch.lost_since && now - *watch.lost_since > kLostTooLong)) {
    return StationVerdict::kClockUnstable;
  }
  if (within(watch.jumped_at, now, kJumpShownFor)) {
    return StationVerdict::kClockJumped;
  }
  if (health.survey_error) {
    return StationVerdict::kMisplaced;
  }
  if (is_faulty(station, now)) {
    return StationVerdict::kTimingFault;
  }
  if (health.link_delay > kLongestUsableDelay) {
    return StationVerdict::kLate;
  }
  if (health.usable || health.calibration_age.value_or(kMaxCalibrationAge) < kMaxCalibrationAge) {
    return station.is_barred() ? StationVerdict::kRecalibrating : StationVerdict::kSound;
  }
  return watch.lost_since ? StationVerdict::kSettling : StationVerdict::kNoBeacon;
}

StationHealth diagnose(const StationRecord& station, const UtcTie& tie, WallTime now) {
  StationHealth health{.id = station.id,
                       .link_delay = station.delivery.usual_delay,
                       .clock_jumps = station.watch.jumps,
                       .beacon_receptions = station.watch.counts,
                       .last_heard = station.delivery.heard_at,
                       .gnss = station.gnss.shown()};
  const StationClock& clock = station.clock;
  if (clock.measured_count > 0) {
    const NetworkTime present = tie.to_network(now);
    health.calibration_age = std::max(present - clock.to_network(clock.measured[0]), Duration{0});
    health.clock_offset =
        Duration{clock.station_at.ns - clock.network_at.ns} - tie.utc_less_network;
    health.drift_ns_per_s = -clock.rate / (1 + clock.rate) * 1e9;
    health.island = clock.island;
    const Duration delay = health.link_delay.value_or(0ns);
    health.usable = !clock.refusal && !station.is_barred() && delay <= kLongestUsableDelay &&
                    *health.calibration_age - delay < kMaxCalibrationAge;
  }
  if (station.adjusted) {
    health.noise_ns = std::sqrt(station.adjusted->noise_ns2);
  }
  health.residual_ns = std::sqrt(station.correction.noise_ns2.value_or(0));
  health.bias_ns = static_cast<float>(station.correction.bias_ns);
  health.survey_error = survey_error(station.position, station.correction.shift);
  if (health.survey_error || is_faulty(station, now)) {
    health.misfit_since = now;
  }
  health.verdict = verdict_of(station, health, now);
  return health;
}

BeaconHealth diagnose(const BeaconRecord& beacon, bool enabled, WallTime now) {
  BeaconHealth health{.address = beacon.address,
                      .survey_error = survey_error(beacon.position, beacon.shift)};
  for (const Path& path : beacon.cell.paths()) {
    if (within(path.accepted_at, now, kMaxCalibrationAge)) {
      health.heard_by.push_back(path.station);
    }
  }
  if (!enabled) {
    health.verdict = BeaconVerdict::kDisabled;
  } else if (health.heard_by.size() >= 2) {
    health.verdict = health.survey_error ? BeaconVerdict::kMisplaced : BeaconVerdict::kSound;
  }
  if (health.survey_error) {
    health.misfit_since = now;
  }
  return health;
}

bool names_misfit(StationVerdict verdict) {
  return is_fault(verdict) && verdict != StationVerdict::kClockJumped;
}

bool names_misfit(BeaconVerdict verdict) { return verdict == BeaconVerdict::kMisplaced; }

// After a dropout or a jump, a standing fault takes some seconds to show again.
template <class Health>
bool is_mended(const Health& health, WallTime now) {
  return health.verdict == decltype(health.verdict)::kSound && now - health.since >= 30s;
}

// Both lists rise by `key`.
template <class Health, class Key>
void date_verdicts(std::vector<Health>& all, const std::vector<Health>& before, Key Health::*key,
                   WallTime now) {
  for (Health& health : all) {
    const auto old = std::ranges::lower_bound(before, health.*key, {}, key);
    const bool known = old != before.end() && (*old).*key == health.*key;
    if (known && old->misfit_since && !is_mended(*old, now)) {
      health.misfit_since = old->misfit_since;
    }
    health.since = known && old->verdict == health.verdict ? old->since : now;
    if (names_misfit(health.verdict)) {
      health.misfit_since = health.since = health.misfit_since.value_or(now);
    }
  }
}

}  // namespace

NetworkHealth diagnose(const Records& records, const Sites& sites, const UtcTie& tie,
                       const NetworkHealth& before, WallTime now) {
  NetworkHealth health{.time = now, .tied_to_utc = tie.is_tied(now) && !tie.in_doubt};
  health.stations.reserve(records.stations.size());
  for (const StationRecord& station : records.stations) {
    health.stations.push_back(diagnose(station, tie, now));
    if (station.adjusted) {
      health.islands = std::max(health.islands, station.adjusted->island + 1);
    }
  }
  for (std::size_t i = 0; i < records.beacons.size(); ++i) {
    health.beacons.push_back(diagnose(records.beacons[i], sites.network().beacons[i].enabled, now));
  }
  date_verdicts(health.stations, before.stations, &StationHealth::id, now);
  date_verdicts(health.beacons, before.beacons, &BeaconHealth::address, now);
  return health;
}

}  // namespace wam::engine
