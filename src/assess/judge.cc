#include "assess/judge.h"

#include <algorithm>
#include <cmath>

#include "sim/scoring/claims.h"
#include "sim/scoring/score.h"

namespace wam::assess {
namespace {

using sim::SeenReport;

constexpr int kFewestToPlace = 4;
constexpr int kFewestToBeDue = 5;

template <class Item>
std::span<const Item> during(const std::vector<Item>& items, Span span) {
  const auto first = std::ranges::lower_bound(items, span.from, {}, &Item::time);
  return {first, std::ranges::lower_bound(first, items.end(), span.to, {}, &Item::time)};
}

class FlightJudge {
 public:
  FlightJudge(const Trial& trial, Flight& flight, Findings& findings)
      : trial_(trial),
        flight_(flight),
        findings_(findings),
        window_{std::max(trial.window.from, flight.first_seen + sim::kAircraftWarmUp),
                trial.window.to} {
    flight.updates.resize(trial.volumes.size());
  }

  void judge() {
    count_due_intervals();
    const WallTime first{std::chrono::ceil<std::chrono::seconds>(window_.from - WallTime{}) / 1ns};
    for (WallTime time = first; time < window_.to; time = time + 1s) {
      count_second(time);
    }
    for (const SeenReport& report : during(flight_.reports, window_)) {
      count_report(report);
    }
    count_squawk_changes();
  }

 private:
  template <class Visit>
  void each_volume(WallTime time, const Geodetic& place, bool near_airport, Visit visit) const {
    const std::optional<double> level_ft = flight_.level_ft_at(time);
    for (std::size_t i = 0; i < trial_.volumes.size(); ++i) {
      if ((level_ft || !trial_.volumes[i].has_levels()) &&
          trial_.volumes[i].holds(place, level_ft, near_airport)) {
        visit(i, trial_.volumes[i].limits(), findings_.volumes[i]);
      }
    }
  }

  template <class Visit>
  void each_volume(WallTime time, const Geodetic& place, Visit visit) const {
    each_volume(time, place, trial_.airspace.zone_at(place).terminal, visit);
  }

  [[nodiscard]] std::optional<double> error_m(const SeenReport& report) const {
    const std::optional<Geodetic> reference = flight_.reference_at(report.time);
    return reference ? std::optional(sim::offset_m(*reference, report.position).norm())
                     : std::nullopt;
  }

  [[nodiscard]] Miss reason_for(Span interval) const {
    if (const auto reports = during(flight_.reports, interval); !reports.empty()) {
      return reports.front().age > sim::kDeadline ? Miss::kLate : Miss::kInaccurate;
    }
    if (trial_.service.is_down_in({interval.from, interval.to + sim::kDeadline})) {
      return Miss::kOutage;
    }
    for (WallTime time = interval.from; time <= interval.to; time = time + 1s) {
      if (trial_.service.second_at(time).overloaded) {
        return Miss::kOverload;
      }
    }
    const std::span replies = during(flight_.replies, interval);
    if (replies.empty()) {
      return Miss::kNotHeard;
    }
    for (const auto& [count, miss] : {std::pair{&Reply::heard, Miss::kTooFewStations},
                                      {&Reply::usable, Miss::kStationsUnusable},
                                      {&Reply::fresh, Miss::kBacklog},
                                      {&Reply::accepted, Miss::kLeftOut}}) {
      if (std::ranges::max(replies, {}, count).*count < kFewestToPlace) {
        return miss;
      }
    }
    return Miss::kWithheld;
  }

  void count_due_intervals() {
    constexpr Duration kLongestInterval = 5s;

    const Span around{window_.from - kLongestInterval, window_.to + kLongestInterval};
    sim::TrueFlight heard;
    for (const Reply& reply : during(flight_.replies, around)) {
      heard.samples.push_back({.time = reply.time, .heard_by = reply.usable});
      heard.samples.back().set_position(flight_.rough_place(reply));
    }
    if (heard.samples.empty()) {
      return;
    }
    std::vector<sim::Sighting> sightings;
    for (const SeenReport& report : during(flight_.reports, around)) {
      sightings.push_back({report.time, report.age <= sim::kDeadline &&
                                            error_m(report).value_or(0) <= sim::kErrorBudgetM});
    }
    const Span scored{window_.from, std::min({around.to, trial_.end, flight_.replies.back().time})};
    for (const sim::Interval& interval :
         sim::due_intervals(heard, trial_.airspace.zones_of(heard), sightings, scored)) {
      if (interval.most_heard >= kFewestToBeDue && interval.start < window_.to) {
        count_due(interval, heard);
      }
    }
  }

  void count_due(const sim::Interval& interval, const sim::TrueFlight& heard) {
    const Span span{interval.start, interval.start + interval.zone.interval()};
    const WallTime middle = span.from + interval.zone.interval() / 2;
    const auto count = [&](Ratio& delivered, Misses& undelivered) {
      delivered.add(interval.delivered);
      if (!interval.delivered) {
        undelivered.add(reason_for(span), {middle, flight_.target});
      }
    };
    count(findings_.delivered.at(static_cast<std::size_t>(flight_.target.kind)),
          findings_.undelivered);
    each_volume(middle, heard.position_at(middle), interval.zone.terminal,
                [&](std::size_t, const Limits&, VolumeTally& tally) {
                  count(tally.delivered, tally.undelivered);
                });
  }

  // An aircraft that has no place yet is there too, while four stations hear it.
  [[nodiscard]] std::optional<Geodetic> presence_at(WallTime time) const {
    if (const std::optional<Geodetic> place = flight_.place_at(time)) {
      return place;
    }
    for (const Reply& reply : during(flight_.replies, {time - 1s, time + 1s})) {
      if (reply.heard >= kFewestToPlace) {
        return flight_.rough_place(reply);
      }
    }
    return std::nullopt;
  }

  // From the timely report before to the next, or for as long as it is known to have been there.
  [[nodiscard]] Duration gap_around(WallTime time) const {
    Span gap{flight_.first_seen, flight_.replies.empty() ? time : flight_.replies.back().time};
    gap.to = flight_.log != nullptr ? std::max(gap.to, flight_.log->samples.back().time) : gap.to;
    for (const SeenReport& report : flight_.reports) {
      if (report.age <= sim::kDeadline && report.time > time) {
        return report.time - gap.from;
      }
      gap.from = report.age <= sim::kDeadline ? report.time : gap.from;
    }
    return gap.to - gap.from;
  }

  [[nodiscard]] bool is_updated(Span interval) const {
    return std::ranges::any_of(during(flight_.reports, interval),
                               [](const SeenReport& one) { return one.age <= sim::kDeadline; });
  }

  void count_second_at_no_level(WallTime time, const Geodetic& place) {
    for (std::size_t i = 0; i < trial_.volumes.size(); ++i) {
      const Volume& volume = trial_.volumes[i];
      if (volume.has_levels() && !is_updated({time - volume.limits().interval, time}) &&
          volume.holds(place, std::nullopt, trial_.airspace.zone_at(place).terminal)) {
        ++findings_.volumes[i].perhaps_missed;
        findings_.volumes[i].perhaps_in_long_gaps +=
            gap_around(time) > volume.limits().long_gap ? 1 : 0;
      }
    }
  }

  // Every second is the end of an interval, so no choice of a grid's phase flatters the figure.
  void count_second(WallTime time) {
    const std::optional<Geodetic> place = presence_at(time);
    if (!place) {
      return;
    }
    if (!flight_.level_ft_at(time)) {
      count_second_at_no_level(time, *place);
    }
    bool counted = false;
    std::optional<Miss> worst;
    each_volume(time, *place, [&](std::size_t index, const Limits& limits, VolumeTally& tally) {
      const Span interval{time - limits.interval, time};
      const bool updated = is_updated(interval);
      counted = true;
      tally.updated.add(updated);
      tally.in_long_gaps.add(!updated && gap_around(time) > limits.long_gap);
      flight_.updates[index].add(updated);
      if (!updated) {
        worst = reason_for(interval);
        tally.not_updated.add(*worst, {time - limits.interval / 2, flight_.target});
      }
    });
    if (counted && worst != Miss::kOutage && worst != Miss::kOverload) {
      Cell& cell = findings_.cells[Cell::key_of(*place)];
      cell.updated.add(!worst);
      if (worst) {
        ++cell.misses.at(static_cast<std::size_t>(*worst));
      }
    }
  }

  // Empty unless the aircraft's own Mode S replies gave that code in the `past` before the report.
  [[nodiscard]] std::optional<sim::ClaimFindings> judge_code(const SeenReport& report,
                                                             const sim::TrueFlight& sent,
                                                             Duration past) const {
    if (flight_.shared_address || during(sent.samples, {report.time - past, report.time}).empty()) {
      return std::nullopt;
    }
    return sim::judge_claims(report, sent);
  }

  void count_report(const SeenReport& report) {
    const std::optional<double> off_m = error_m(report);
    const auto altitude = judge_code(report, flight_.altitudes, 500ms);
    const auto squawk = judge_code(report, flight_.squawks, 10s);
    each_volume(
        report.time, report.position, [&](std::size_t, const Limits& limits, VolumeTally& tally) {
          ++tally.by_age_ms[std::chrono::ceil<std::chrono::milliseconds>(report.age).count()];
          count_error(report, off_m, limits, tally);
          if (altitude && !report.on_ground) {
            tally.altitudes.add(altitude->wrong_altitude);
          }
          if (squawk) {
            tally.squawks.add(squawk->wrong_squawk);
          }
          if (report.pressure_alt_ft) {
            findings_.cells[Cell::key_of(report.position)].note_level(
                static_cast<std::int32_t>(*report.pressure_alt_ft));
          }
        });
  }

  void count_error(const SeenReport& report, std::optional<double> off_m, const Limits& limits,
                   VolumeTally& tally) const {
    tally.referenced.add(off_m.has_value());
    if (!off_m) {
      tally.refuted += flight_.is_refuted_at(report.time) ? 1 : 0;
      return;
    }
    tally.by_flight_log += flight_.is_logged_at(report.time) ? 1 : 0;
    tally.false_positions.add(*off_m > limits.false_beyond_m);
    if (*off_m <= limits.false_beyond_m) {
      tally.squared_errors_dm2 += std::llround(100 * *off_m * *off_m);
    }
  }

  // A change counts if the aircraft kept the new squawk for as long as it may take to show.
  void count_squawk_changes() {
    const std::vector<sim::Sample>& sent = flight_.squawks.samples;
    for (std::size_t i = 1; i < sent.size() && !flight_.shared_address; ++i) {
      const sim::Sample& change = sent[i];
      const bool counts = change.squawk != sent[i - 1].squawk && window_.holds(change.time);
      if (const auto place = counts ? flight_.place_at(change.time) : std::nullopt) {
        each_volume(change.time, *place, [&](std::size_t, const Limits& limits, auto& tally) {
          const Span allowed{change.time, change.time + limits.code_change};
          const auto is_new = [&](const auto& one) { return one.squawk == change.squawk; };
          if (sent.back().time >= allowed.to &&
              std::ranges::all_of(during(sent, allowed), is_new)) {
            tally.timely_changes.add(std::ranges::any_of(during(flight_.reports, allowed), is_new));
          }
        });
      }
    }
  }

  const Trial& trial_;
  Flight& flight_;
  Findings& findings_;
  Span window_;
};

}  // namespace

void judge_flight(const Trial& trial, Flight& flight, Findings& findings) {
  FlightJudge(trial, flight, findings).judge();
}

void judge_whole_flight(const Flight& flight, std::span<const Volume> volumes, Findings& findings) {
  for (std::size_t i = 0; i < flight.updates.size(); ++i) {
    if (std::chrono::seconds(flight.updates[i].whole) >= volumes[i].limits().interval) {
      findings.volumes[i].poor_targets.add(flight.updates[i].value() < kLeastUpdatePct / 100);
    }
  }
}

}  // namespace wam::assess
