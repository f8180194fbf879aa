#include "explain/account.h"

#include <fmt/format.h>
#include <algorithm>

#include "base/contains.h"
#include "base/table_text.h"
#include "explain/verdict.h"
#include "feed/report_json.h"
#include "radio/frame_text.h"
#include "recording/history/time_text.h"

namespace wam::explain {
namespace {

using recording::time_text;
using Row = std::vector<std::string>;

std::string heading(const Subject& subject, WallTime at) {
  Row names{subject.target ? feed::target_name(*subject.target) : "No tracked aircraft"};
  if (!subject.callsign.empty()) {
    names.push_back(subject.callsign);
  }
  for (const Code code : subject.squawks) {
    names.push_back("squawk " + code_text(code));
  }
  return fmt::format("{}, at {}\n", fmt::join(names, ", "), time_text(at));
}

// A Mode A/C reply may fill a slot in which the aircraft's Mode S was not heard.
std::string_view kind_of_reply(const Subject& subject, const engine::Report& report) {
  constexpr Duration kLongestFlight = 5ms;
  const bool heard = std::ranges::any_of(subject.hearings, [&](const Hearing& hearing) {
    return std::chrono::abs(hearing.time - report.time) < kLongestFlight;
  });
  return subject.is_mode_s() && heard ? "Mode S" : "Mode A/C";
}

std::string report_text(const Subject& subject, const engine::Report& report, WallTime at) {
  std::string text = fmt::format(
      "REPORTED: seq {}, from a {} reply sent {}\n"
      "  At {:.6f}, {:.6f}, within {} m; {}\n"
      "  From stations {}; calibration {} ms old; published after {} ms\n",
      report.seq, kind_of_reply(subject, report), offset_text(report.time - at),
      report.lat_e6 * 1e-6, report.lon_e6 * 1e-6,
      (feed::ellipse_95_dm(report.accuracy.major_cm) + 9) / 10,
      report.pressure_alt_ft ? fmt::format("{} ft", *report.pressure_alt_ft) : "no altitude",
      fmt::join(report.stations, ", "), report.calibration_age_ms,
      to_ms(report.published - report.time));
  if (report.shared_address) {
    text += "  Another aircraft sends the same address, and the receptions below are of both\n";
  }
  if (report.adsb == engine::AdsbVerdict::kFalse) {
    text += "  Its own ADS-B position is false\n";
  }
  return text;
}

std::string verdict_text(const Subject& subject, const Evidence& evidence) {
  const Verdict verdict = verdict_on(subject, evidence);
  std::string text = verdict.report != nullptr ? report_text(subject, *verdict.report, evidence.at)
                                               : "NOT REPORTED: " + verdict.reason + '\n';
  for (const std::string& detail : verdict.details) {
    text += "  " + detail + '\n';
  }
  return text;
}

Row station_row(StationId id, const Subject& subject, const Evidence& evidence) {
  std::map<Fate, std::size_t> fates;
  std::size_t heard = 0;
  Duration delay{};
  std::optional<Duration> age;
  for (const Hearing& hearing : subject.hearings) {
    if (hearing.station == id) {
      ++heard;
      ++fates[hearing.fate];
      delay = std::max(delay, hearing.delay);
      age = std::max(age, hearing.calibration_age);
    }
  }
  const std::size_t usable = fates[Fate::kUsable];
  fates.erase(Fate::kUsable);
  Row notes;
  for (const auto& [fate, count] : fates) {
    notes.push_back(fmt::format("{} {}", count, phrase_for(fate)));
  }
  const auto used = std::ranges::count_if(subject.reports, [&](const engine::Report& report) {
    return evidence.period.contains(report.time) && contains(report.stations, id);
  });
  const auto station = std::ranges::find(evidence.network.stations, id, &Station::id);
  const auto health = std::ranges::find(evidence.health.stations, id, &engine::StationHealth::id);
  return {std::to_string(id),
          station != evidence.network.stations.end() ? station->name : "-",
          health != evidence.health.stations.end() ? std::string(name(health->verdict)) : "-",
          std::to_string(heard),
          std::to_string(usable),
          std::to_string(used),
          fmt::format("{} ms", to_ms(delay)),
          age ? fmt::format("{} ms", to_ms(*age)) : "none",
          fmt::format("{}", fmt::join(notes, "; "))};
}

std::string stations_text(const Subject& subject, const Evidence& evidence) {
  std::set<StationId> stations = tally(subject, evidence.period).stations;
  // One that served its last report and has since fallen silent is often the whole story.
  if (const engine::Report* report = subject.report_nearest(evidence.at)) {
    stations.insert(report->stations.begin(), report->stations.end());
  }
  std::vector<Row> rows{{"station", "name", "state", "heard", "usable", "reports", "worst delay",
                         "oldest calibration", "not usable"}};
  for (const StationId id : stations) {
    rows.push_back(station_row(id, subject, evidence));
  }
  const char* const counted =
      subject.squawks.empty() ? ", counting replies with any code that was placed near its track"
                              : ", counting Mode A replies with this code, whoever sent them";
  return fmt::format("\nFrom {} to {}{}\n{}", time_text(evidence.period.from),
                     time_text(evidence.period.to), subject.is_mode_s() ? "" : counted,
                     stations.empty() ? "no reception of it was found\n" : table_text(rows));
}

std::string outcome(const Subject& subject, const Evidence& evidence, const Period& second) {
  Row events;
  for (const engine::Report& report : subject.reports) {
    if (second.contains(report.time)) {
      events.push_back(fmt::format("report {} from {} at {} stations", report.seq,
                                   kind_of_reply(subject, report), report.stations.size()));
    }
  }
  for (const engine::Withheld& withheld : subject.withheld) {
    if (second.contains(withheld.due)) {
      events.push_back(fmt::format("missed: {}", name_of(withheld.reason)));
    }
  }
  for (const Period& stall : evidence.stalls) {
    if (stall.overlaps(second)) {
      events.emplace_back("the cluster was not serving");
    }
  }
  return fmt::format("{}", fmt::join(events, "; "));
}

std::string timeline_text(const Subject& subject, const Evidence& evidence) {
  std::vector<Row> rows{
      {"", "second", "receptions", "stations", "usable", "best reply", "outcome"}};
  const WallTime from = evidence.period.from;
  for (WallTime start = from - Duration{from.ns} % 1s; start < evidence.period.to;
       start = start + 1s) {
    const Period second{start, start + 1s};
    const Tally heard = tally(subject, second);
    rows.push_back({second.contains(evidence.at) ? ">" : "", time_text(start).substr(11, 8),
                    std::to_string(heard.receptions), std::to_string(heard.stations.size()),
                    std::to_string(heard.usable_stations.size()), std::to_string(heard.best_reply),
                    outcome(subject, evidence, second)});
  }
  return '\n' + table_text(rows);
}

}  // namespace

std::string account_of(const Evidence& evidence) {
  if (evidence.subjects.empty()) {
    return fmt::format(
        "NOT FOUND: no report or reply from {} to {} has that callsign\n"
        "  Many aircraft send none: try the address or the squawk\n",
        time_text(evidence.period.from), time_text(evidence.period.to));
  }
  Row parts;
  for (const Subject& subject : evidence.subjects) {
    parts.push_back(heading(subject, evidence.at) + verdict_text(subject, evidence) +
                    stations_text(subject, evidence));
    if (!subject.hearings.empty() || !subject.reports.empty()) {
      parts.back() += timeline_text(subject, evidence);
    }
  }
  if (!evidence.left_out.empty()) {
    Row names;
    std::ranges::transform(evidence.left_out, std::back_inserter(names), feed::target_name);
    parts.push_back(
        fmt::format("These also match; ask for one by name: {}\n", fmt::join(names, " ")));
  }
  return fmt::format("{}", fmt::join(parts, "\n"));
}

}  // namespace wam::explain
