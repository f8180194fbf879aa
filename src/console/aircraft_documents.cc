#include <fmt/format.h>
#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <tuple>

#include "console/documents.h"
#include "console/json_values.h"
#include "feed/report_json.h"
#include "radio/frame_text.h"

namespace wam::console {
namespace {

constexpr std::size_t kMostFound = 100;

using Presence = Aircraft::Presence;

// In rising order of urgency.
enum class Condition : std::uint8_t {
  kEnded,
  kNormal,
  kLostOrGone,
  kUnplaced,
  kWithheld,
  kLost,
  kIdent,
  kFalseAdsb,
  kEmergency,
  kLostEmergency
};

Condition condition_of(const Aircraft& aircraft) {
  if (aircraft.in_emergency()) {
    return aircraft.tracked() ? Condition::kEmergency : Condition::kLostEmergency;
  }
  switch (aircraft.presence) {
    case Presence::kGone:
      return Condition::kEnded;
    case Presence::kLostOrGone:
      return Condition::kLostOrGone;
    case Presence::kUnplaced:
      return Condition::kUnplaced;
    case Presence::kLost:
      return Condition::kLost;
    case Presence::kTracked:
      break;
  }
  if (aircraft.false_adsb()) {
    return Condition::kFalseAdsb;
  }
  if (aircraft.withheld()) {
    return Condition::kWithheld;
  }
  return aircraft.last->ident ? Condition::kIdent : Condition::kNormal;
}

std::string_view condition_name(const Aircraft& aircraft) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"ended", "normal", "lost_or_gone", "unplaced", "withheld", "lost", "ident", "false_adsb",
       "emergency", "lost_emergency"});
  return kNames.at(static_cast<std::size_t>(condition_of(aircraft)));
}

std::string_view why_unreported(const Aircraft& aircraft) {
  if (aircraft.presence == Presence::kUnplaced) {
    return reason_meaning(aircraft.why);
  }
  if (aircraft.presence < Presence::kLost || !aircraft.withheld()) {
    return "";
  }
  const Reason reason = aircraft.misses.back().reason;
  return reason || aircraft.target.kind == engine::TargetKind::kModeAc
             ? reason_meaning(reason)
             : "the recording does not say why";
}

// What the transponder says besides its code.
std::string status_of(const Aircraft& aircraft) {
  if (!aircraft.last) {
    return "";
  }
  const engine::Report& report = *aircraft.last;
  std::string emergency =
      aircraft.in_emergency() ? fmt::format("emergency: {}", feed::emergency_name(report)) : "";
  std::ranges::replace(emergency, '_', ' ');
  std::vector<std::string_view> words{emergency, report.ident ? "ident" : "",
                                      report.alert ? "alert" : "",
                                      report.on_ground ? "on ground" : ""};
  std::erase(words, "");
  return fmt::format("{}", fmt::join(words, ", "));
}

std::string squawk_of(const Aircraft& aircraft) {
  return aircraft.last && aircraft.last->squawk ? code_text(*aircraft.last->squawk) : "";
}

std::string_view callsign_of(const Aircraft& aircraft) {
  return aircraft.last ? aircraft.last->callsign : aircraft.former_callsign;
}

json::object summary_of(const Aircraft& aircraft) {
  json::array former;
  for (const auto& [code, until] : aircraft.former_squawks) {
    former.push_back(json::object{{"squawk", code_text(code)}, {"until_ms", epoch_ms(until)}});
  }
  return {{"name", feed::target_name(aircraft.target)},
          {"callsign", callsign_of(aircraft)},
          {"squawk", squawk_of(aircraft)},
          {"condition", condition_name(aircraft)},
          {"status", status_of(aircraft)},
          {"reason", why_unreported(aircraft)},
          {"reported_ms", aircraft.last ? json::value(epoch_ms(aircraft.last->time)) : nullptr},
          {"former_squawks", std::move(former)}};
}

bool matches(const Aircraft& aircraft, std::string_view query) {
  if (query.empty()) {
    return condition_of(aircraft) > Condition::kNormal;
  }
  return boost::istarts_with(feed::target_name(aircraft.target), query) ||
         boost::istarts_with(callsign_of(aircraft), query) ||
         boost::istarts_with(aircraft.former_callsign, query) ||
         squawk_of(aircraft).starts_with(query) ||
         std::ranges::any_of(aircraft.former_squawks, [&](const Aircraft::FormerSquawk& former) {
           return code_text(former.code).starts_with(query);
         });
}

// As the feed's consumers get it.
json::value report_of(const Aircraft& aircraft) {
  if (!aircraft.last) {
    return nullptr;
  }
  std::string line;
  feed::append_json(*aircraft.last, line);
  return json::parse(line);
}

}  // namespace

json::array plots_document(const AircraftTable& table, WallTime now) {
  json::array rows;
  for (const auto& [key, aircraft] : table.all()) {
    if (!aircraft.last || condition_of(aircraft) == Condition::kEnded) {
      continue;
    }
    const engine::Report& report = *aircraft.last;
    const engine::Velocity velocity = report.velocity.value_or(engine::Velocity{});
    rows.push_back(
        json::array{feed::target_name(report.target), report.callsign, squawk_of(aircraft),
                    condition_name(aircraft), to_ms(now - report.time), report.lat_e6,
                    report.lon_e6, or_null(report.pressure_alt_ft), velocity.east_cm_per_s / 100,
                    velocity.north_cm_per_s / 100, feed::ellipse_95_dm(report.accuracy.major_cm),
                    feed::ellipse_95_dm(report.accuracy.minor_cm), report.accuracy.bearing_deg,
                    report.on_ground});
  }
  return rows;
}

std::optional<json::object> aircraft_document(const AircraftTable& table, std::string_view name) {
  for (const auto& [key, aircraft] : table.all()) {
    if (!boost::iequals(feed::target_name(aircraft.target), name)) {
      continue;
    }
    json::array misses;
    for (const Misses& miss : aircraft.misses) {
      misses.push_back(json::object{{"first_due_ms", epoch_ms(miss.first_due)},
                                    {"count", miss.count},
                                    {"due_ms", epoch_ms(miss.due)},
                                    {"reason", reason_meaning(miss.reason)}});
    }
    json::object document = summary_of(aircraft);
    document["report"] = report_of(aircraft);
    document["made"] = aircraft.made;
    document["missed"] = aircraft.missed;
    document["misses"] = std::move(misses);
    return document;
  }
  return std::nullopt;
}

json::object search_document(const AircraftTable& table, std::string_view query) {
  std::vector<const Aircraft*> found;
  for (const auto& [key, aircraft] : table.all()) {
    if (matches(aircraft, query)) {
      found.push_back(&aircraft);
    }
  }
  const std::size_t total = found.size();
  const auto shown = static_cast<std::ptrdiff_t>(std::min(total, kMostFound));
  std::ranges::partial_sort(found, found.begin() + shown, [](const auto* a, const auto* b) {
    return std::tuple(condition_of(*b), a->target) < std::tuple(condition_of(*a), b->target);
  });
  json::array rows;
  for (const Aircraft* aircraft : std::span(found.begin(), found.begin() + shown)) {
    rows.push_back(summary_of(*aircraft));
  }
  return {{"total", total}, {"aircraft", std::move(rows)}};
}

}  // namespace wam::console
