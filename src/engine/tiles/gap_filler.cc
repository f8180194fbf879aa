#include "engine/tiles/gap_filler.h"

#include <Eigen/LU>
#include <algorithm>

#include "engine/cadence.h"
#include "engine/claim_lifetimes.h"
#include "engine/estimation/describe.h"
#include "engine/mode_ac/grouping/plotting.h"
#include "engine/report_place.h"
#include "engine/tiles/mode_a_emergencies.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// At five Mode S replies a second, one slot in forty has had none by now.
constexpr Duration kOverdueAfter = 750ms;
// No reply is held for longer than the links take and this, half the mean gap between Mode S
// replies. With usual links that leaves room for a failover within the 400 ms that reports aim for.
constexpr Duration kLongestHeld = 100ms;
constexpr Duration kOldestHeld = kOldestReport - 2 * kTickLength;
// But one that would otherwise be dropped waits so long for a sign of life.
constexpr Duration kLongestUnproved = 700ms;
// A slot en route, and the wait in the next. An aircraft with no report for longer is not trusted.
constexpr Duration kReportLasts = 11s;

// The fix must be within four standard deviations of the track, and so near it that the promise
// would hold even if the reply were a neighbour's, or the track had strayed.
constexpr double kFarthestDistance2 = 16;
constexpr double kHarmlessMissM = 100;
constexpr std::int32_t kSameLevelFt = 150;

// How much a rate of climb may have changed since the last report.
constexpr double kClimbSigmaMPerS = 3;
constexpr double kUnknownClimbSigmaMPerS = 10;

// How a height and a pressure altitude part: with a climb through air that is not standard, and
// with time, as the aircraft flies into other weather.
constexpr double kPartingPerMetre = 0.06;
constexpr double kPartingMPerS = 0.2;
constexpr Duration kVelocityLasts = 3s;

// By whichever is newer.
std::optional<Velocity> velocity_of(const Sighting& sighting, const Report& last) {
  if (sighting.time <= last.time || !sighting.velocity_ecef_m_per_s) {
    return last.velocity;
  }
  const Eigen::Vector3i cm_per_s = (100 * east_north_up(vector_of(sighting.position_ecef_m)) *
                                    vector_of(*sighting.velocity_ecef_m_per_s))
                                       .cast<int>();
  const bool knows_climb = sighting.pressure_alt_ft && last.velocity && last.velocity->up_cm_per_s;
  return Velocity{cm_per_s.x(), cm_per_s.y(),
                  knows_climb ? std::optional(cm_per_s.z()) : std::nullopt};
}

std::optional<std::int32_t> climb_cm_per_s(const Sighting& sighting, const Report& last) {
  return velocity_of(sighting, last).value_or(Velocity{}).up_cm_per_s;
}

// It follows the altitudes that were sent since the last report, and coasts only after those.
std::optional<Height> height_at(WallTime time, const Sighting& sighting, const Report& last) {
  if (!last.height_dm) {
    return std::nullopt;
  }
  const bool is_followed =
      sighting.time > last.time && sighting.pressure_alt_ft && last.pressure_alt_ft;
  const double climbed_m =
      is_followed ? (*sighting.pressure_alt_ft - *last.pressure_alt_ft) * kMetresPerFoot : 0;
  const double coasted_s = to_seconds(time - (is_followed ? sighting.time : last.time));
  const auto up_cm_per_s = climb_cm_per_s(sighting, last);
  const double coasted_m = coasted_s * (up_cm_per_s ? kClimbSigmaMPerS : kUnknownClimbSigmaMPerS);
  const double parted_m =
      kPartingPerMetre * std::abs(climbed_m) + kPartingMPerS * to_seconds(time - last.time);
  return Height{
      0.1 * *last.height_dm + climbed_m + 0.01 * up_cm_per_s.value_or(0) * coasted_s,
      maths::hypot(0.01 * last.accuracy.height_cm.value_or(0), maths::hypot(coasted_m, parted_m))};
}

// No lane can check the altitudes that it follows, and an encoder may have stuck.
bool is_borne_out(Height height, Duration since_report, const Fix& fix) {
  constexpr Duration kCheckLasts = 3s;
  constexpr double kPromisedM = 150;
  const std::optional<Height>& timed = fix.timed_height;
  return since_report < kCheckLasts ||
         (timed && std::abs(timed->value_m - height.value_m) + 2 * timed->sigma_m < kPromisedM);
}

// To the nearest 25 ft. Empty if the rate of climb is not known.
std::optional<std::int32_t> altitude_at(WallTime time, const Sighting& sighting,
                                        const Report& last) {
  const auto up_cm_per_s = climb_cm_per_s(sighting, last);
  if (!sighting.pressure_alt_ft || !up_cm_per_s) {
    return std::nullopt;
  }
  const double climbed_ft = 0.01 * *up_cm_per_s * to_seconds(time - sighting.time) / kMetresPerFoot;
  return *sighting.pressure_alt_ft + 25 * static_cast<std::int32_t>(std::round(climbed_ft / 25));
}

// A sighting's altitude is smoothed, and has itself been brought forward by some seconds. From
// steps of 100 ft, that leaves it 200 ft behind a descent that turns into a climb.
bool may_lag(WallTime time, const Sighting& sighting, const Report& last) {
  constexpr Duration kAltitudeLasts = 3s;
  constexpr std::int32_t kLevelFlightCmPerS = 200;

  return time - sighting.time > kAltitudeLasts ||
         (!last.fine_altitude &&
          std::abs(climb_cm_per_s(sighting, last).value_or(0)) > kLevelFlightCmPerS);
}

// What only Mode S replies say, for as long as it lasts. The last of them was `age` ago.
void pass_on_claims(const Report& last, Duration age, Report& report) {
  const bool flags_last = age < kFlagLasts;
  report.callsign = age < kIdentityLasts ? last.callsign : "";
  report.ident = flags_last && (last.ident || report.ident);
  report.alert = flags_last && last.alert;
  report.on_ground = flags_last && last.on_ground;
  report.emergency = flags_last ? last.emergency : Emergency::kNone;
  report.emergency_state = flags_last ? last.emergency_state : 0;
  report.adsb_version = last.adsb_version;
  report.adsb_lost = flags_last && last.adsb_lost;
  if (!flags_last) {
    report.adsb = AdsbVerdict::kNotHeard;
    report.adsb_distance_dm.reset();
  }
  report.fine_altitude = last.fine_altitude;
  report.address_type = last.address_type;
  report.registers.reset();
  report.former_squawk = flags_last && !report.squawk ? last.former_squawk : std::nullopt;
}

std::optional<TrackEstimate> combine(const TrackEstimate& expected, const Fix& fix) {
  const Eigen::Matrix<double, 2, 3> level = east_north_up(fix.position_ecef_m).topRows<2>();
  const Eigen::Vector2d miss_m = level * (expected.position_ecef_m - fix.position_ecef_m);
  const Eigen::Matrix2d sharpness = (expected.covariance_m2 + fix.covariance_m2).inverse();
  const Eigen::Matrix2d gain = fix.covariance_m2 * sharpness;
  const Eigen::Vector2d pull_m = gain * miss_m;
  if (miss_m.dot(sharpness * miss_m) > kFarthestDistance2 ||
      std::max(pull_m.norm(), (miss_m - pull_m).norm()) > kHarmlessMissM) {
    return std::nullopt;
  }
  return TrackEstimate{fix.position_ecef_m + level.transpose() * pull_m,
                       fix.covariance_m2 - gain * fix.covariance_m2};
}

// A track may have slipped onto a neighbour, and only a recent sighting can show that it has not.
// One that has been seen to stray gets no benefit from a vague sighting.
bool is_near(const Report& report, const Sighting& sighting, bool has_strayed) {
  const TrackEstimate expected = ModeSNeighbour{.last = sighting}.predict(report.time);
  const Vertical vertical = vertical_at(expected.position_ecef_m);
  const double miss_m2 =
      (expected.position_ecef_m - vertical.height_m * vertical.up - ground_of(report))
          .squaredNorm();
  return report.time - sighting.time < kReportLasts &&
         miss_m2 < square(kHarmlessMissM) + (has_strayed ? 0 : expected.covariance_m2.trace());
}

}  // namespace

std::optional<Report> GapFiller::on_report(const Report& report, const ModeAcStamps& stamps,
                                           const Context& context) {
  std::optional<Report> earlier;
  if (const auto waiting = waiting_.find(report.target); waiting != waiting_.end()) {
    const Waiting& held = waiting->second;
    if (report.time >= held.slot.to) {
      earlier = release(report.target, held, stamps, context);
    }
    // A report from before the plot's slot may come after it, by a slower link.
    if (report.time >= held.slot.from) {
      waiting_.erase(waiting);
    }
  }
  Last& last = last_.find_or_add(report.target);
  last.mode_s = std::max(last.mode_s, report.time);
  last.reported = std::max(last.reported, report.time);
  if (report.time > last.report.time) {
    last.report = report;
    last.report.stations.clear();
  }
  return earlier;
}

void GapFiller::on_sign_of_life(const SignOfLife& sign) {
  WallTime& heard = heard_[sign.target];
  heard = std::max(heard, sign.time);
}

void GapFiller::on_plot(const Plot& plot, const Sighting& sighting, const Context& context) {
  const Last* known = last_.find(sighting.target);
  if (known == nullptr || known->report.shared_address || !sighting.velocity_ecef_m_per_s ||
      sighting.is_in_doubt || plot.time - known->reported > kReportLasts) {
    return;
  }
  if (const std::optional<Slot> slot = empty_slot(*known, plot.time, plot.position(), context)) {
    hold(sighting.target, {*slot, plot.time, sighting.time, plot.hearings.size(),
                           UnsolvedPlot{plot, sighting, context.network().revision}});
  }
}

void GapFiller::on_follower(Report report, const Sighting& sighting, const Context& context) {
  const Last never{.target = report.target};
  Last* const known = last_.find(report.target);
  const Last& latest = known != nullptr ? *known : never;
  const Report& last = latest.report;
  const bool near = is_near(report, sighting, latest.follower_has_strayed);
  if (known != nullptr) {
    known->follower_has_strayed = !near;
  }
  if (const auto slot = empty_slot(latest, report.time, ground_of(report), context);
      slot && !last.shared_address && near) {
    // Its lane may doubt the transponder's altitude, or the track may have taken a wingman's.
    const auto own_ft = altitude_at(report.time, sighting, last);
    const std::int32_t feet = report.pressure_alt_ft.value_or(0);
    if ((last.time.ns != 0 && !last.pressure_alt_ft) ||
        std::abs(feet - own_ft.value_or(sighting.pressure_alt_ft.value_or(feet))) > kSameLevelFt) {
      report.pressure_alt_ft.reset();
    }
    put_on_address(sighting, report);
    if (last.time.ns != 0 && !(last.pressure_alt_ft && last.height_dm)) {
      drop_height(report);
    }
    const Target target = report.target;
    const WallTime time = report.time;
    // It has the whole track behind it, which no one plot has.
    hold(target, {*slot, time, sighting.time, kMostHearings, std::move(report)});
  }
}

std::optional<GapFiller::Slot> GapFiller::empty_slot(const Last& last, WallTime time,
                                                     const Ecef& position, const Context& context) {
  Cadence cadence(last.target.id);
  cadence.reported(last.reported);
  if (!cadence.due(time, Airspace::kTerminal)) {
    return std::nullopt;
  }
  const Airspace airspace = airspace_at(position, context.sites(), speed_m_per_s(last.report));
  if (!cadence.due(time, airspace)) {
    return std::nullopt;
  }
  cadence.reported(time);
  const WallTime to = cadence.next_due(airspace);
  const WallTime from = to - slot_length(airspace);
  return Slot{from, to,
              std::min(std::min(from + kOverdueAfter, time + kLongestHeld) + context.prompt_delay(),
                       time + kOldestHeld)};
}

bool GapFiller::is_alive(const Target& target, const Waiting& waiting) const {
  const auto heard = heard_.find(target);
  return waiting.time - waiting.sighted < kSquitterEvery ||
         (heard != heard_.end() && waiting.time - heard->second < kSquitterEvery);
}

void GapFiller::hold(const Target& target, Waiting offered) {
  const auto held = waiting_.find(target);
  if (held == waiting_.end()) {
    waiting_.emplace(target, std::move(offered));
  } else if (offered.slot.from < held->second.slot.to &&
             offered.stations >= held->second.stations &&
             (is_alive(target, offered) || !is_alive(target, held->second))) {
    held->second = std::move(offered);
  }
}

std::vector<Report> GapFiller::overdue(const ModeAcStamps& stamps, const Context& context) {
  std::vector<Report> reports;
  std::erase_if(waiting_, [&](const auto& entry) {
    if (context.tick().time < entry.second.slot.overdue) {
      return false;
    }
    if (!is_alive(entry.first, entry.second)) {
      return context.tick().time - entry.second.time >= kLongestUnproved;
    }
    if (std::optional<Report> report = release(entry.first, entry.second, stamps, context)) {
      reports.push_back(std::move(*report));
    }
    return true;
  });
  return reports;
}

std::optional<Report> GapFiller::release(const Target& target, const Waiting& waiting,
                                         const ModeAcStamps& stamps, const Context& context) {
  Last& known = last_.find_or_add(target);
  Report& last = known.report;
  const auto* unsolved = std::get_if<UnsolvedPlot>(&waiting.offer);
  std::optional<Report> report = unsolved != nullptr ? solve(*unsolved, known, stamps, context)
                                                     : std::get<Report>(waiting.offer);
  if (report) {
    pass_on_claims(last, report->time - known.mode_s, *report);
    known.reported = report->time;
    if (unsolved == nullptr) {
      last = *report;
      last.stations.clear();
    }
  }
  return report;
}

std::optional<Report> GapFiller::solve(const UnsolvedPlot& offer, const Last& known,
                                       const ModeAcStamps& stamps, const Context& context) {
  const auto& [plot, sighting, revision] = offer;
  if (revision != context.network().revision) {
    return std::nullopt;
  }
  const Report& last = known.report;
  const TrackEstimate expected = ModeSNeighbour{.last = sighting}.predict(plot.time);
  const std::optional<Height> height = height_at(plot.time, sighting, last);
  const Group group = group_of(plot, context);
  const NetworkTime sent = context.to_network(plot.time);
  std::optional<Fix> fix = solve_group(group, sent, expected.position_ecef_m, height, context);
  if (fix) {
    weigh(group, sent, context, *fix, &stamps);
  }
  const auto estimate = fix && !fix->doubt() ? combine(expected, *fix) : std::nullopt;
  Report report = last;
  if (!estimate || !describe_place(*estimate, height, report)) {
    return std::nullopt;
  }
  report.time = plot.time;
  report.height_unchecked |=
      height && report.height_dm && !is_borne_out(*height, plot.time - last.time, *fix);
  report.velocity = plot.time - std::max(sighting.time, last.time) > kVelocityLasts
                        ? std::nullopt
                        : velocity_of(sighting, last);
  report.pressure_alt_ft =
      may_lag(plot.time, sighting, last) ? std::nullopt : altitude_at(plot.time, sighting, last);
  report.squawk = sighting.squawk;
  report.squawk_from_mode_a = false;
  report.squawk_stale =
      report.squawk && plot.code != report.squawk && sighting.squawk_time <= known.reported;
  report.calibration_age_ms = plot.calibration_age_ms;
  report.stations = stations_used(plot, *fix, context.sites());
  return report;
}

// A plot that waits is made into a report from the last one.
void GapFiller::sweep(WallTime now) {
  last_.erase_if([&](const Last& last) {
    return std::chrono::abs(now - last.reported) > kReportLasts && !waiting_.contains(last.target);
  });
  std::erase_if(heard_, [now](const auto& entry) {
    return std::chrono::abs(now - entry.second) > kSquitterEvery + kOldestReport;
  });
}

}  // namespace wam::engine
