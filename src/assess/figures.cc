#include "assess/figures.h"

#include <fmt/core.h>
#include <algorithm>
#include <boost/json.hpp>
#include <cmath>
#include <numeric>

#include "feed/report_json.h"
#include "recording/history/time_text.h"
#include "sim/scoring/score.h"

namespace wam::assess {
namespace {

namespace json = boost::json;
using recording::time_text;

constexpr int kJsonVersion = 1;

json::value number(std::optional<double> value) {
  return value ? json::value(std::round(*value * 1e4) / 1e4) : json::value();
}

std::optional<double> percent(const Ratio& ratio) {
  const std::optional<double> share = ratio.value();
  return share ? std::optional(100 * *share) : std::nullopt;
}

json::value percent_of(Duration part, Duration whole) {
  return number(percent(
      {static_cast<std::uint64_t>(part.count()), static_cast<std::uint64_t>(whole.count())}));
}

json::object span_of(Span span) {
  return {{"from", time_text(span.from)},
          {"to", time_text(span.to)},
          {"from_ns", span.from.ns},
          {"to_ns", span.to.ns},
          {"seconds", number(to_seconds(span.to - span.from))}};
}

enum class Bound : bool { kAtLeast, kAtMost };

struct Measure {
  std::string_view name;
  std::string meaning;
  std::optional<double> value;
  Bound bound = Bound::kAtMost;
  double limit = 0;
  std::uint64_t samples = 0;
  double needed = 0;  // With fewer samples, a value within the limit shows nothing.
  std::string_view source = "ED-142";

  [[nodiscard]] std::string_view result() const {
    if (value && (bound == Bound::kAtLeast ? *value < limit : *value > limit)) {
      return "beyond";
    }
    return value && static_cast<double>(samples) >= needed ? "within" : "not_shown";
  }
};

// By the rule of three, fewer could all be good by chance at the limit. `alike` samples count as
// one.
Measure share(std::string_view name, std::string meaning, const Ratio& ratio, Bound bound,
              double limit_pct, double alike = 1) {
  const double allowed_pct = bound == Bound::kAtLeast ? 100 - limit_pct : limit_pct;
  return {name,      std::move(meaning), percent(ratio),           bound,
          limit_pct, ratio.whole,        alike * 300 / allowed_pct};
}

std::optional<double> age_ms(const VolumeTally& tally, double quantile) {
  std::uint64_t seen = 0;
  for (const auto& [age, reports] : tally.by_age_ms) {
    seen += reports;
    if (static_cast<double>(seen) >= quantile * static_cast<double>(tally.referenced.whole)) {
      return static_cast<double>(age);
    }
  }
  return std::nullopt;
}

// Of the period. A spell costs no update unless it outlasts the interval.
double dark_share(const VolumeTally& tally, Duration interval, Span period) {
  Duration dark{};
  for (const Duration spell : tally.dark_spells) {
    dark += spell > interval ? spell : 0s;
  }
  return to_seconds(dark) / to_seconds(period.to - period.from);
}

// The share of failures, with the `perhaps` among them, and as much traffic in the dark as outside.
double worst_pct(const Ratio& failed, std::uint64_t perhaps, double dark) {
  const Ratio seen{failed.part + perhaps, failed.whole + perhaps};
  return 100 * (dark + (1 - dark) * seen.value().value_or(0));
}

std::vector<Measure> measures_of(const VolumeTally& tally, const Limits& limits, Span period) {
  constexpr double kRarePct = 0.1;
  constexpr double kFewestSamples = 100;
  using enum Bound;

  const double interval_s = to_seconds(limits.interval);
  const Ratio squares{tally.squared_errors_dm2,
                      tally.false_positions.whole - tally.false_positions.part};
  const std::optional<double> mean_dm2 = squares.value();
  Measure rms{"rms_error_m",
              "Horizontal RMS error, m",
              mean_dm2 ? std::optional(std::sqrt(*mean_dm2) / 10) : std::nullopt,
              kAtMost,
              limits.rms_m,
              squares.whole,
              kFewestSamples};
  Measure far_off =
      share("false_pct", fmt::format("Positions over {} m off, %", limits.false_beyond_m),
            tally.false_positions, kAtMost, kRarePct);
  // If the timing refutes much of the ADS-B, it may be our picture that is shifted.
  if (4 * tally.refuted > tally.referenced.part) {
    rms.needed = far_off.needed = INFINITY;
  }
  Measure update =
      share("update_pct", fmt::format("Probability of update in {:.0f} s, %", interval_s),
            tally.updated, kAtLeast, kLeastUpdatePct, interval_s);
  Measure poor_targets{"targets_under_update_limit",
                       fmt::format("Targets with under {}% by themselves", kLeastUpdatePct),
                       tally.poor_targets.part,
                       kAtMost,
                       0,
                       tally.poor_targets.whole,
                       1};
  Measure long_gaps = share(
      "long_gaps_pct", fmt::format("Time in gaps over {:.1f} s, %", to_seconds(limits.long_gap)),
      tally.in_long_gaps, kAtMost, kRarePct, interval_s);
  // These must hold even if all that could not be seen was missed.
  const double unseen = dark_share(tally, limits.interval, period);
  if (worst_pct({tally.updated.whole - tally.updated.part, tally.updated.whole},
                tally.perhaps_missed + tally.unreported, unseen) > 100 - kLeastUpdatePct) {
    update.needed = INFINITY;
  }
  if (worst_pct(tally.in_long_gaps, tally.perhaps_in_long_gaps + tally.unreported, unseen) >
      kRarePct) {
    long_gaps.needed = INFINITY;
  }
  if (unseen > 0 || tally.perhaps_missed + tally.unreported > 0) {
    poor_targets.needed = INFINITY;
  }
  return {
      update,
      poor_targets,
      long_gaps,
      rms,
      far_off,
      share("correct_squawk_pct", "Correct squawk, %", tally.squawks.correct, kAtLeast, 98),
      share("false_squawk_pct", "False squawk, %", tally.squawks.wrong, kAtMost, kRarePct),
      share("correct_altitude_pct", "Correct altitude, %", tally.altitudes.correct, kAtLeast, 96),
      share("false_altitude_pct", "False altitude, %", tally.altitudes.wrong, kAtMost, kRarePct),
      share("timely_squawk_change_pct",
            fmt::format("New squawks shown within {:.0f} s, %", to_seconds(limits.code_change)),
            tally.timely_changes, kAtLeast, 95),
      {"delay_max_ms", "Longest delay from reply to tick, ms", age_ms(tally, 1), kAtMost,
       1000 * to_seconds(sim::kDeadline), tally.referenced.whole, kFewestSamples, "wam"},
  };
}

json::array misses_of(const Misses& misses) {
  json::array list;
  for (std::size_t i = 0; i < kMisses.size(); ++i) {
    if (misses.counts.at(i) > 0) {
      list.push_back({{"reason", kMisses.at(i).name},
                      {"meaning", kMisses.at(i).meaning},
                      {"count", misses.counts.at(i)},
                      {"first_target", feed::target_name(misses.first.at(i).target)},
                      {"first_at", time_text(misses.first.at(i).time)}});
    }
  }
  return list;
}

json::object volume_of(const Volume& volume, const VolumeTally& tally, Span period) {
  json::object measures;
  for (const Measure& one : measures_of(tally, volume.limits(), period)) {
    measures[one.name] = {{"meaning", one.meaning},
                          {"value", number(one.value)},
                          {one.bound == Bound::kAtLeast ? "at_least" : "at_most", one.limit},
                          {"limit_of", one.source},
                          {"samples", one.samples},
                          {"result", one.result()}};
  }
  json::array rings;
  for (const std::vector<Geodetic>& ring : volume.rings) {
    json::array& places = rings.emplace_back(json::array()).as_array();
    for (const Geodetic& place : ring) {
      places.push_back({place.lon_deg, place.lat_deg});
    }
  }
  return {{"name", volume.name},
          {"airspace", volume.terminal ? "terminal" : "en_route"},
          {"floor_ft", number(volume.floor_ft)},
          {"ceiling_ft", number(volume.ceiling_ft)},
          {"measures", std::move(measures)},
          {"dark_s",
           number(to_seconds(std::reduce(tally.dark_spells.begin(), tally.dark_spells.end())))},
          {"missed_at_unknown_level_s", tally.perhaps_missed},
          {"unreported_anywhere_s", tally.unreported},
          {"due_intervals", tally.delivered.whole},
          {"delivered_pct", number(percent(tally.delivered))},
          {"reports", tally.referenced.whole},
          {"reports_against_adsb", tally.referenced.part - tally.by_flight_log},
          {"reports_against_flight_log", tally.by_flight_log},
          {"reports_with_refuted_adsb", tally.refuted},
          {"delay_p50_ms", number(age_ms(tally, 0.5))},
          {"delay_p99_ms", number(age_ms(tally, 0.99))},
          {"missed_intervals", misses_of(tally.undelivered)},
          {"missed_updates", misses_of(tally.not_updated)},
          {"rings", std::move(rings)}};
}

void add_availability(const Assessment& assessment, json::object& figures) {
  const auto& [from, to] = assessment.period;
  Duration down{};
  json::array outages;
  for (const Outage& outage : assessment.service.outages()) {
    down += outage.span.to - outage.span.from;
    outages.emplace_back(span_of(outage.span)).as_object()["causes"] =
        json::array(outage.causes.begin(), outage.causes.end());
  }
  json::array unrecorded;
  std::vector<Span> lacking{{assessment.asked.from, from}};
  Duration recorded = to - from;
  for (const Span gap : assessment.gaps) {
    lacking.push_back(gap);
    recorded -= gap.to - gap.from;
  }
  lacking.push_back({to, assessment.asked.to});
  for (const Span span : lacking) {
    if (span.from < span.to) {
      unrecorded.push_back(span_of(span));
    }
  }
  figures["availability_pct"] = percent_of(recorded - down, recorded);
  figures["degraded_pct"] = percent_of(assessment.service.degraded(), recorded);
  figures["outages"] = std::move(outages);
  figures["unrecorded"] = std::move(unrecorded);
}

json::object event_of(const Event& event) {
  using enum engine::Cause;
  const bool of_addresses = event.cause == kBeaconsLost || event.cause == kBeaconInDoubt;
  json::object figures = span_of(event.span);
  figures["cause"] = name(event.cause);
  json::array& ids = figures["ids"].emplace_array();
  for (const std::uint32_t id : event.ids) {
    ids.push_back(of_addresses ? json::value(fmt::format("{:06X}", id)) : json::value(id));
  }
  json::array& areas = figures["areas"].emplace_array();
  for (const engine::BlindArea& area : event.areas) {
    areas.push_back(
        {{"lat", area.lat_e6 / 1e6}, {"lon", area.lon_e6 / 1e6}, {"radius_km", area.radius_km}});
  }
  return figures;
}

json::object interference_of(const engine::Interference& event) {
  json::object figures = span_of({event.since, event.seen});
  figures["kind"] = name(event.kind);
  figures["lat"] = event.area.lat_e6 / 1e6;
  figures["lon"] = event.area.lon_e6 / 1e6;
  figures["radius_km"] = event.area.radius_km;
  figures["stations"] = json::array(event.stations.begin(), event.stations.end());
  json::array& aircraft = figures["aircraft"].emplace_array();
  for (const Address address : event.aircraft) {
    aircraft.emplace_back(feed::target_name({.id = address}));
  }
  return figures;
}

json::object station_of(const StationRecord& station) {
  return {{"id", station.site.id},
          {"name", station.site.name},
          {"lat", station.site.position.lat_deg},
          {"lon", station.site.position.lon_deg},
          {"availability_pct",
           percent_of(station.enabled - station.silent - station.unusable, station.enabled)},
          {"silent_s", std::lround(to_seconds(station.silent))},
          {"unusable_s", std::lround(to_seconds(station.unusable))},
          {"losses", station.losses},
          {"receptions", station.receptions.all},
          {"late_receptions", station.receptions.late},
          {"reports", station.reports}};
}

json::object airport_of(const Airport& airport) {
  return {{"name", airport.name},
          {"lat", airport.position.lat_deg},
          {"lon", airport.position.lon_deg},
          {"radius_km", airport.radius_km}};
}

void add_cells(const Findings& findings, json::object& figures) {
  constexpr std::uint64_t kLeastMissedS = 10;  // Less is one aircraft's mishap.

  json::array cells;
  json::array holes;
  for (const auto& [key, cell] : findings.cells) {
    const std::uint64_t missed_s = cell.updated.whole - cell.updated.part;
    json::object one{{"lat", number((key.first + 0.5) / Cell::kPerDegree)},
                     {"lon", number((key.second + 0.5) / Cell::kPerDegree)},
                     {"aircraft_s", cell.updated.whole},
                     {"missed_s", missed_s},
                     {"update_pct", number(percent(cell.updated))},
                     {"lowest_ft", number(cell.lowest_ft)}};
    if (missed_s >= kLeastMissedS && percent(cell.updated) < kLeastUpdatePct) {
      one["reason"] = kMisses.at(std::ranges::max_element(cell.misses) - cell.misses.begin()).name;
      holes.push_back(one);
    }
    cells.push_back(std::move(one));
  }
  std::ranges::stable_sort(holes, std::greater{},
                           [](const json::value& hole) { return hole.at("missed_s").as_uint64(); });
  figures["holes"] = std::move(holes);
  figures["cell_deg"] = 1.0 / Cell::kPerDegree;
  figures["cells"] = std::move(cells);
}

template <class Items, class Describe>
json::array list_of(const Items& items, Describe describe) {
  json::array list;
  std::ranges::transform(items, std::back_inserter(list), describe);
  return list;
}

}  // namespace

json::object figures_of(const Assessment& assessment) {
  const Findings& findings = assessment.findings;
  const auto& [mode_s, mode_ac] = findings.delivered;
  Ratio delivered = mode_s;
  delivered.merge(mode_ac);

  json::object figures = span_of(assessment.period);
  figures["version"] = kJsonVersion;
  figures["due_intervals"] = delivered.whole;
  figures["delivered_pct"] = number(percent(delivered));
  figures["delivered_mode_s_pct"] = number(percent(mode_s));
  figures["delivered_mode_ac_pct"] = number(percent(mode_ac));
  figures["missed_intervals"] = misses_of(findings.undelivered);
  add_availability(assessment, figures);
  json::array& volumes = figures["volumes"].emplace_array();
  for (std::size_t i = 0; i < assessment.volumes.size(); ++i) {
    volumes.push_back(volume_of(assessment.volumes[i], findings.volumes[i], assessment.period));
  }
  figures["interference"] = list_of(assessment.service.interference(), interference_of);
  figures["events"] = list_of(assessment.service.events(), event_of);
  figures["events_left_out"] = assessment.service.events_left_out();
  figures["stations"] = list_of(assessment.stations, station_of);
  figures["airports"] = list_of(assessment.network.airports, airport_of);
  add_cells(findings, figures);
  return figures;
}

}  // namespace wam::assess
