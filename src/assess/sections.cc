#include "assess/sections.h"

#include <fmt/format.h>
#include <algorithm>
#include <boost/json.hpp>

#include "base/table_text.h"

namespace wam::assess {
namespace {

namespace json = boost::json;
using Rows = std::vector<std::vector<std::string>>;

struct Column {
  std::string_view heading;
  std::string_view key;
};

Section listing(std::string title, std::string note, const json::value& items,
                std::initializer_list<Column> columns) {
  if (items.as_array().empty()) {
    return {std::move(title), "None."};
  }
  Rows rows(items.as_array().size() + 1);
  for (const Column& column : columns) {
    rows.front().emplace_back(column.heading);
    for (std::size_t i = 1; i < rows.size(); ++i) {
      rows[i].push_back(text_of(items.at(i - 1).at(column.key)));
    }
  }
  return {std::move(title), std::move(note), std::move(rows)};
}

Section misses(std::string title, std::string_view unit, const json::value& items) {
  return listing(std::move(title), "", items,
                 {{"reason", "reason"},
                  {unit, "count"},
                  {"meaning", "meaning"},
                  {"first target", "first_target"},
                  {"at", "first_at"}});
}

Section summary(const json::value& figures) {
  const auto text = [&](std::string_view key) { return text_of(figures.at(key)); };
  Section section{"Summary",
                  fmt::format("From {} to {}.", text("from"), text("to")),
                  {{"figure", "value"},
                   {"Availability, %", text("availability_pct")},
                   {"Outages", std::to_string(figures.at("outages").as_array().size())},
                   {"Time with a degraded verdict, %", text("degraded_pct")},
                   {"Due intervals", text("due_intervals")},
                   {"Delivered, %", text("delivered_pct")},
                   {"Delivered of Mode S, %", text("delivered_mode_s_pct")},
                   {"Delivered of Mode A/C that had a track, %", text("delivered_mode_ac_pct")}}};
  for (const json::value& span : figures.at("unrecorded").as_array()) {
    section.note += fmt::format(" NOT RECORDED, and so not judged: {} to {}.",
                                text_of(span.at("from")), text_of(span.at("to")));
  }
  for (const json::value& volume : figures.at("volumes").as_array()) {
    const auto count = [&](std::string_view result) {
      return std::ranges::count_if(volume.at("measures").as_object(), [&](const auto& measure) {
        return text_of(measure.value().at("result")) == result;
      });
    };
    section.rows.push_back({"Measures of " + text_of(volume.at("name")),
                            fmt::format("{} within their limits, {} beyond, {} not shown",
                                        count("within"), count("beyond"), count("not_shown"))});
  }
  return section;
}

Section measures(const json::value& volume) {
  const auto text = [&](std::string_view key) { return text_of(volume.at(key)); };
  Section section{
      "Volume: " + text("name"),
      fmt::format("{} airspace{}{}. Of {} reports, {} are held against ADS-B and {} against the "
                  "flight log; {} had ADS-B that the timing refuted.",
                  volume.at("airspace") == "terminal" ? "Terminal" : "En-route",
                  volume.at("floor_ft").is_null() ? "" : ", from " + text("floor_ft") + " ft",
                  volume.at("ceiling_ft").is_null() ? "" : ", under " + text("ceiling_ft") + " ft",
                  text("reports"), text("reports_against_adsb"), text("reports_against_flight_log"),
                  text("reports_with_refuted_adsb")),
      {{"measure", "value", "limit", "set by", "samples", "result"}}};
  if (volume.at("dark_s").as_double() > 0) {
    section.note +=
        fmt::format(" For {} s all or part of it was dark, and aircraft there are in no figure.",
                    text("dark_s"));
  }
  if (volume.at("unreported_anywhere_s") != 0) {
    section.note +=
        fmt::format(" By the verdict, aircraft that may have been in it went unreported for {} s.",
                    text("unreported_anywhere_s"));
  }
  if (volume.at("missed_at_unknown_level_s") != 0) {
    section.note += fmt::format(
        " Targets of unknown level, which may have been in it, missed updates for {} s.",
        text("missed_at_unknown_level_s"));
  }
  for (const auto& [name, measure] : volume.at("measures").as_object()) {
    const json::value* least = measure.as_object().if_contains("at_least");
    section.rows.push_back({text_of(measure.at("meaning")), text_of(measure.at("value")),
                            least != nullptr ? "at least " + text_of(*least)
                                             : "at most " + text_of(measure.at("at_most")),
                            text_of(measure.at("limit_of")), text_of(measure.at("samples")),
                            text_of(measure.at("result"))});
  }
  return section;
}

Section stations(json::value list) {
  std::ranges::stable_sort(list.as_array(), {}, [](const json::value& station) {
    const double* pct = station.at("availability_pct").if_double();
    return pct != nullptr ? *pct : INFINITY;
  });
  return listing("Stations", "The least available first.", list,
                 {{"id", "id"},
                  {"name", "name"},
                  {"available, %", "availability_pct"},
                  {"silent, s", "silent_s"},
                  {"unusable, s", "unusable_s"},
                  {"losses", "losses"},
                  {"receptions", "receptions"},
                  {"late", "late_receptions"},
                  {"in reports", "reports"}});
}

}  // namespace

std::string text_of(const json::value& figure) {
  constexpr std::size_t kMostListed = 12;

  const auto plain = [](const json::value& one) {
    if (one.is_string() || one.is_null()) {
      return one.is_null() ? std::string("-") : std::string(one.get_string());
    }
    return one.is_double() ? fmt::format("{}", one.get_double()) : json::serialize(one);
  };
  const json::array* list = figure.if_array();
  if (list == nullptr) {
    return plain(figure);
  }
  std::string text;
  for (std::size_t i = 0; i < std::min(list->size(), kMostListed); ++i) {
    text += (i == 0 ? "" : ", ") + plain(list->at(i));
  }
  return list->size() > kMostListed
             ? fmt::format("{} and {} more", text, list->size() - kMostListed)
             : text;
}

std::vector<Section> sections_of(const json::value& figures) {
  std::vector sections{summary(figures)};
  for (const json::value& volume : figures.at("volumes").as_array()) {
    sections.push_back(measures(volume));
    sections.push_back(misses("Missed updates", "aircraft-seconds", volume.at("missed_updates")));
    sections.back().is_part = true;
  }
  sections.push_back(
      listing("Outages", "Each time of 2 s or more with no ticks, or an unfit verdict.",
              figures.at("outages"),
              {{"from", "from"}, {"to", "to"}, {"seconds", "seconds"}, {"causes", "causes"}}));
  sections.push_back(listing("Holes", "Squares of the map with too few updates, outages apart.",
                             figures.at("holes"),
                             {{"latitude", "lat"},
                              {"longitude", "lon"},
                              {"updated, %", "update_pct"},
                              {"aircraft-seconds missed", "missed_s"},
                              {"chief reason", "reason"}}));
  sections.push_back(
      misses("Due intervals that were missed", "intervals", figures.at("missed_intervals")));
  sections.push_back(listing("Interference", "Each attack on GNSS or ADS-B that was seen.",
                             figures.at("interference"),
                             {{"from", "from"},
                              {"seconds", "seconds"},
                              {"kind", "kind"},
                              {"latitude", "lat"},
                              {"longitude", "lon"},
                              {"radius, km", "radius_km"},
                              {"stations", "stations"},
                              {"aircraft", "aircraft"}}));
  const json::value& left_out = figures.at("events_left_out");
  sections.push_back(
      listing("Events",
              "Each reason that the verdict gave." +
                  (left_out == 0 ? "" : " The last " + text_of(left_out) + " are left out."),
              figures.at("events"),
              {{"from", "from"}, {"seconds", "seconds"}, {"cause", "cause"}, {"of", "ids"}}));
  sections.push_back(stations(figures.at("stations")));
  sections.push_back(
      {"What this does not show",
       "This is evidence, and no certificate. The limits are those of OpenATS COMPASS's profile "
       "for "
       "ED-142, not of the standard's text. Addresses and callsigns are not judged, nor are the "
       "codes of Mode A/C targets, nor their positions without a flight log. A Mode A/C aircraft "
       "that was never reported, and any aircraft that no station heard, is unknown to it. Errors "
       "include those of the reference. Delay ends at the tick, before the way to a display. A "
       "measure is not_shown if it has too few samples, if what could not be seen might break its "
       "limit, or if over a fifth of its ADS-B was "
       "refuted."});
  return sections;
}

std::string tables_of(const json::value& figures) {
  constexpr std::size_t kMostRows = 20;

  std::string text;
  for (Section& section : sections_of(figures)) {
    const std::size_t more = section.rows.size() - std::min(section.rows.size(), kMostRows + 1);
    section.rows.resize(section.rows.size() - more);
    text += fmt::format("{}{}\n", text.empty() ? "" : "\n", section.title);
    text += section.note.empty() ? "" : section.note + "\n";
    text += section.rows.empty() ? "" : table_text(section.rows);
    text += more == 0 ? "" : fmt::format("and {} more, which --json and --html give\n", more);
  }
  return text;
}

}  // namespace wam::assess
