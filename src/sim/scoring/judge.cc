#include "sim/scoring/judge.h"

#include <fmt/format.h>
#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <map>
#include <set>

#include "sim/scoring/claims.h"
#include "sim/scoring/matching.h"
#include "sim/world/map.h"

namespace wam::sim {
namespace {

// A target is still on an aircraft between two reports that are no further apart than this. Near an
// airport too, an aircraft may reply only as a radar's beam passes.
constexpr Duration kLongestLiveGap = 11s;

using Tallies = boost::container::static_vector<Tally*, 5>;

Tallies tallies_for(Score& score, bool mode_s, Zone zone) {
  Tallies tallies{&score.classes[kOverall], &score.classes[mode_s ? kModeS : kModeAc],
                  &score.classes[zone.terminal ? kTerminal : kEnRoute]};
  if (zone.corridor) {
    tallies.push_back(&score.classes[kCorridor]);
  }
  if (zone.interfered) {
    tallies.push_back(&score.classes[kInterfered]);
  }
  return tallies;
}

enum class Falsehood : std::uint8_t { kNone, kFarOff, kNoAircraft, kSecondTarget };

void count_report(Tally& tally, const SeenReport& report, Falsehood falsehood) {
  tally.age_ms.add(1000 * to_seconds(report.age));
  tally.late.add(report.age > kDeadline);
  tally.false_reports.add(falsehood != Falsehood::kNone);
  tally.far_off.add(falsehood == Falsehood::kFarOff);
  tally.of_no_aircraft.add(falsehood == Falsehood::kNoAircraft);
  tally.second_targets.add(falsehood == Falsehood::kSecondTarget);
  tally.with_height.add(report.has_height);
  tally.with_altitude.add(report.pressure_alt_ft.has_value());
  tally.with_squawk.add(report.squawk.has_value());
}

void count_claims(Tally& tally, const ClaimFindings& claims) {
  tally.wrong_altitudes.add_if_known(claims.wrong_altitude);
  tally.repeated_altitudes.add_if_known(claims.repeated_altitude);
  tally.wrong_squawks.add_if_known(claims.wrong_squawk);
  tally.outdated_squawks.add_if_known(claims.outdated_squawk);
  tally.emergencies_shown.add_if_known(claims.emergency_shown);
  tally.idents_shown.add_if_known(claims.ident_shown);
  tally.on_ground_shown.add_if_known(claims.on_ground_shown);
  tally.wrong_flags.add_if_known(claims.wrong_flag);
  tally.withdrawn_callsigns.add_if_known(claims.withdrawn_callsign);
  tally.deaf_stations.add_if_known(claims.deaf_station);
}

bool holds(const Ellipse& ellipse, const Eigen::Vector2d& east_north_m) {
  const Point major = heading(kPi / 2 - ellipse.bearing_deg * kRadiansPerDegree);
  return std::hypot(east_north_m.dot(major) / ellipse.major_m,
                    east_north_m.dot(left_of(major)) / ellipse.minor_m) <= 1;
}

std::string describe(const Trial& trial, const SeenReport& report) {
  return fmt::format("seq={} target={}", report.seq, trial.feed.targets()[report.target].name);
}

class FlightJudge {
 public:
  FlightJudge(const Trial& trial, const TrueFlight& flight, Score& score)
      : trial_(trial),
        flight_(flight),
        score_(score),
        zones_(trial.airspace.zones_of(flight)),
        scored_{std::max(trial.scored.from, flight.first_seen + trial.aircraft_warm_up),
                trial.scored.to} {}

  // `reports` is by time.
  void judge(const std::vector<const SeenReport*>& reports) {
    for (const SeenReport* report : reports) {
      const Geodetic truth = flight_.position_at(report->time);
      const Eigen::Vector2d error_m = offset_m(truth, report->position);
      cases_.push_back({report, flight_.nearest_sample(report->time), error_m,
                        report->position.height_m - truth.height_m,
                        error_m.norm() > kFalseBeyondM ? Falsehood::kFarOff : Falsehood::kNone});
    }
    find_second_targets();
    for (const Case& each : cases_) {
      if (scored_.holds(each.report->time)) {
        const ClaimFindings claims = judge_claims(*each.report, flight_);
        count(each, claims);
        check(each);
        note_claims(each, claims);
      }
    }
    count_inaccurate();
    count_running_second_targets();
    count_continuity();
    count_intervals();
    count_presence();
  }

 private:
  struct Case {
    const SeenReport* report = nullptr;
    std::size_t sample = 0;
    Eigen::Vector2d error_m;
    double height_error_m = 0;
    Falsehood falsehood = Falsehood::kNone;
  };

  [[nodiscard]] Tallies tallies(Zone zone) const {
    return tallies_for(score_, flight_.address.has_value(), zone);
  }

  void note(WallTime time, std::string_view what, std::size_t sample, const std::string& detail) {
    if (trial_.list_incidents) {
      const Sample& truth = flight_.samples[sample];
      const Geodetic at = truth.position();
      score_.incidents.push_back(
          {time, fmt::format("{} {} aircraft={} address={} squawk={:04o} lat={:.5f} lon={:.5f} "
                             "height_m={:.0f} {}",
                             what, detail, flight_.name,
                             flight_.address ? fmt::format("{:06X}", *flight_.address) : "none",
                             truth.squawk, at.lat_deg, at.lon_deg, at.height_m,
                             zones_[sample].terminal ? "terminal" : "en_route")});
    }
  }

  void note(const Case& each, std::string_view what) {
    note(each.report->time, what, each.sample,
         fmt::format("{} off_m={:.0f}", describe(trial_, *each.report), each.error_m.norm()));
  }

  // An address outranks a Mode A/C track, and an older target a newer one. A report is a second
  // target's if it falls between two close reports of one that outranks it.
  void find_second_targets() {
    const auto rank = [&](const Case& each) {
      return std::pair(!trial_.feed.targets()[each.report->target].address, each.report->target);
    };
    std::map<std::size_t, std::size_t> last_of_target;
    for (std::size_t i = 0; i < cases_.size(); ++i) {
      const Case& now = cases_[i];
      const std::size_t last =
          std::exchange(last_of_target.try_emplace(now.report->target, i).first->second, i);
      if (now.report->time - cases_[last].report->time > kLongestLiveGap) {
        continue;
      }
      for (std::size_t between = last + 1; between < i; ++between) {
        if (rank(now) < rank(cases_[between])) {
          cases_[between].falsehood = Falsehood::kSecondTarget;
        }
      }
    }
  }

  void count(const Case& each, const ClaimFindings& claims) {
    const SeenReport& report = *each.report;
    for (Tally* tally : tallies(zones_[each.sample])) {
      count_report(*tally, report, each.falsehood);
      tally->horizontal_m.add(each.error_m.norm());
      if (report.has_height) {
        tally->spatial_m.add(std::hypot(each.error_m.norm(), each.height_error_m));
      }
      if (report.ellipse) {
        tally->in_ellipse.add(holds(*report.ellipse, each.error_m));
      }
      if (report.height_bound_m) {
        tally->in_height_bound.add(std::abs(each.height_error_m) <= *report.height_bound_m);
      }
      count_claims(*tally, claims);
    }
  }

  void check(const Case& each) {
    const SeenReport& report = *each.report;
    if (each.falsehood == Falsehood::kSecondTarget) {
      score_.breaches.add(Promise::kOneTarget, describe(trial_, report));
      note(each, "second_target");
    } else if (each.error_m.norm() > kErrorBudgetM) {
      note(each, each.falsehood == Falsehood::kFarOff ? "far_off" : "inaccurate");
    }
    if (report.age > kDeadline) {
      note(each, "late");
      if (flight_.samples[each.sample].heard_by >= 4) {
        score_.breaches.add(Promise::kAge, describe(trial_, report));
      }
    }
    if (report.height_bound_m &&
        std::abs(each.height_error_m) > std::max(kErrorBudgetM, 2 * *report.height_bound_m)) {
      note(each, "wrong_height");
    }
  }

  void note_claims(const Case& each, const ClaimFindings& claims) {
    for (const auto& [found, what] :
         {std::pair{claims.wrong_altitude == true, "wrong_altitude"},
          std::pair{claims.repeated_altitude == true, "repeated_false_altitude"},
          std::pair{claims.wrong_squawk == true, "wrong_squawk"},
          std::pair{claims.emergency_shown == false, "emergency_not_shown"},
          std::pair{claims.ident_shown == false, "ident_not_shown"},
          std::pair{claims.on_ground_shown == false, "on_ground_not_shown"},
          std::pair{claims.wrong_flag == true, "wrong_flag"},
          std::pair{claims.withdrawn_callsign == true, "withdrawn_callsign"},
          std::pair{claims.deaf_station == true, "deaf_station"}}) {
      if (found) {
        note(each, what);
      }
    }
  }

  void count_inaccurate() {
    int run = 0;
    for (const Case& each : cases_) {
      if (!scored_.holds(each.report->time)) {
        continue;
      }
      run = each.error_m.norm() > kErrorBudgetM ? run + 1 : 0;
      for (Tally* tally : tallies(zones_[each.sample])) {
        tally->inaccurate.add(run > 0);
        if (run > 0) {
          tally->inaccurate_run.add(run);
        }
      }
    }
  }

  void count_running_second_targets() {
    std::set<std::size_t> second_last_time;
    for (const Case& each : cases_) {
      if (each.falsehood != Falsehood::kSecondTarget) {
        second_last_time.erase(each.report->target);
      } else if (!second_last_time.insert(each.report->target).second &&
                 scored_.holds(each.report->time)) {
        for (Tally* tally : tallies(zones_[each.sample])) {
          ++tally->second_targets_running;
        }
      }
    }
  }

  void count_continuity() {
    const Case* before = nullptr;
    for (const Case& each : cases_) {
      if (each.falsehood != Falsehood::kNone) {
        continue;
      }
      if (before != nullptr && scored_.holds(each.report->time)) {
        const bool changed = !flight_.address && each.report->target != before->report->target &&
                             !flight_.switched_off_between(before->report->time, each.report->time);
        for (Tally* tally : tallies(zones_[before->sample])) {
          tally->gap_s.add(to_seconds(each.report->time - before->report->time));
          tally->id_changes += changed ? 1 : 0;
        }
        if (changed) {
          note(each, "id_change");
        }
      }
      before = &each;
    }
  }

  void count_intervals() {
    std::vector<Sighting> sightings;
    sightings.reserve(cases_.size());
    for (const Case& each : cases_) {
      sightings.push_back({each.report->time,
                           each.report->age <= kDeadline && each.error_m.norm() <= kErrorBudgetM});
    }
    const Span flown{scored_.from, std::min(scored_.to, flight_.samples.back().time)};
    for (const Interval& interval : due_intervals(flight_, zones_, sightings, flown)) {
      const WallTime middle = interval.start + interval.zone.interval() / 2;
      for (Tally* tally : tallies(interval.zone)) {
        tally->four_stations.add(middle, interval.delivered);
        if (interval.most_heard >= 5) {
          tally->five_stations.add(middle, interval.delivered);
        }
      }
      if (!interval.delivered) {
        note(interval.start, "missed", flight_.nearest_sample(middle),
             fmt::format("heard_by={} reports={}", interval.most_heard, interval.reports));
      }
    }
    for (const Interval& interval :
         due_intervals(flight_, zones_, sightings, flown, Ties::kToFewestRepeats)) {
      if (interval.most_heard >= 5) {
        for (Tally* tally : tallies(interval.zone)) {
          tally->reports_per_interval.merge({static_cast<std::uint64_t>(interval.reports), 1});
        }
      }
    }
  }

  // Mode A/C flying hours, and how long a newcomer waited once five stations had heard it.
  void count_presence() {
    const std::vector<Sample>& samples = flight_.samples;
    for (std::size_t i = 1; i < samples.size() && !flight_.address; ++i) {
      if (scored_.holds(samples[i].time)) {
        for (Tally* tally : tallies(zones_[i])) {
          tally->mode_ac_hours += to_seconds(samples[i].time - samples[i - 1].time) / 3600;
        }
      }
    }
    const auto heard =
        std::ranges::find_if(samples, [](const Sample& s) { return s.heard_by >= 5; });
    const auto first = std::ranges::find(cases_, Falsehood::kNone, &Case::falsehood);
    const WallTime reported = first != cases_.end() ? first->report->time : samples.back().time;
    if (!trial_.scored.holds(flight_.first_seen) || heard == samples.end() ||
        (first == cases_.end() && reported - heard->time < kAircraftWarmUp)) {
      return;
    }
    for (Tally* tally : tallies(zones_[heard - samples.begin()])) {
      tally->first_report_s.add(std::max(0.0, to_seconds(reported - heard->time)));
    }
  }

  const Trial& trial_;
  const TrueFlight& flight_;
  Score& score_;
  std::vector<Zone> zones_;
  Span scored_;
  std::vector<Case> cases_;
};

}  // namespace

void judge_flight(const Trial& trial, const TrueFlight& flight,
                  std::vector<const SeenReport*> reports, Score& score) {
  std::ranges::stable_sort(reports, {}, &SeenReport::time);
  FlightJudge(trial, flight, score).judge(reports);
}

void judge_ghost(const Trial& trial, const SeenReport& report, Score& score) {
  if (!trial.scored.holds(report.time)) {
    return;
  }
  const bool mode_s = trial.feed.targets()[report.target].address.has_value();
  for (Tally* tally : tallies_for(score, mode_s, trial.airspace.zone_at(report.position))) {
    count_report(*tally, report, Falsehood::kNoAircraft);
    tally->inaccurate.add(true);
  }
  if (!mode_s && at_beacon(trial.feed.network(), report.position)) {
    score.breaches.add(Promise::kNoBeacons, describe(trial, report));
  }
  if (trial.list_incidents) {
    score.incidents.push_back(
        {report.time, fmt::format("no_aircraft {} lat={:.5f} lon={:.5f}", describe(trial, report),
                                  report.position.lat_deg, report.position.lon_deg)});
  }
}

}  // namespace wam::sim
