#include "feed/geojson.h"

#include <fmt/format.h>
#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <cstdlib>
#include <utility>

#include "engine/unconditional.h"
#include "feed/decimal.h"
#include "feed/report_json.h"

namespace wam::feed {
namespace {

constexpr std::size_t kLongestPiece = 1000;

}  // namespace

GeoJsonTracks::GeoJsonTracks(const Area& area, Sink sink) : area_(area), sink_(std::move(sink)) {
  sink_(R"({"type":"FeatureCollection","features":[)");
}

void GeoJsonTracks::on_publication(const engine::Publication& publication) {
  for (const engine::Report& report : publication.reports) {
    const auto known = pieces_.find(report.target);
    const bool inside = area_.contains(position_of(report));
    if (known != pieces_.end()) {
      const engine::Report last = known->second.last;
      if (!inside || std::abs(std::int64_t{report.lon_e6} - last.lon_e6) > 180'000'000) {
        end(report.target);
      } else if (known->second.times_ms.size() == kLongestPiece) {
        end(report.target);
        add(last);
      }
    }
    if (inside) {
      add(report);
    }
  }
  for (const engine::TrackEnd& ended : publication.ended) {
    end(ended.target);
  }
}

void GeoJsonTracks::add(const engine::Report& report) {
  Piece& piece = pieces_[report.target];
  piece.positions.push_back({report.lon_e6, report.lat_e6, report.height_dm});
  piece.times_ms.push_back(to_ms(report.time - WallTime{}));
  piece.last = report;
  const std::string_view emergency = emergency_name(report);
  piece.emergency = emergency.empty() ? piece.emergency : emergency;
  for (const auto& [name, set] : {std::pair{"ident_ms", report.ident},
                                  {"on_ground_ms", report.on_ground},
                                  {"alert_ms", report.alert},
                                  {"height_unchecked_ms", report.height_unchecked},
                                  {"codes_unchecked_ms", engine::are_codes_unchecked(report)},
                                  {"time_unchecked_ms", report.time_unchecked},
                                  {"altitude_stale_ms", report.altitude_stale},
                                  {"adsb_sound_ms", report.adsb == engine::AdsbVerdict::kSound},
                                  {"adsb_false_ms", report.adsb == engine::AdsbVerdict::kFalse},
                                  {"adsb_lost_ms", report.adsb_lost},
                                  {"emergency_ms", !emergency.empty()}}) {
    if (set) {
      piece.flagged_ms[name].push_back(piece.times_ms.back());
    }
  }
}

void GeoJsonTracks::end(const engine::Target& target) {
  const auto entry = pieces_.extract(target);
  if (!entry) {
    return;
  }
  const Piece& piece = entry.mapped();
  boost::json::object properties{{"target", target_name(target)}, {"track", piece.last.track}};
  if (!piece.last.callsign.empty()) {
    properties["callsign"] = piece.last.callsign;
  }
  if (piece.last.squawk) {
    properties["squawk"] = fmt::format("{:04o}", *piece.last.squawk);
  }
  if (!piece.emergency.empty()) {
    properties["emergency"] = piece.emergency;
  }
  if (piece.last.address_type == engine::AddressType::kNonIcao) {
    properties["non_icao_address"] = true;
  }
  properties["times_ms"] = boost::json::value_from(piece.times_ms);
  for (const auto& [name, times_ms] : piece.flagged_ms) {
    properties[name] = boost::json::value_from(times_ms);
  }
  // Readers take a missing third number for 0 m, so a line has one in every position or in none.
  const auto heights = static_cast<std::size_t>(std::ranges::count_if(
      piece.positions, [](const Position& it) { return it.height_dm.has_value(); }));
  const bool has_all_heights = heights == piece.positions.size();
  std::string coordinates;
  std::string heights_m;
  for (const auto& [lon_e6, lat_e6, height_dm] : piece.positions) {
    coordinates += coordinates.empty() ? "[" : ",[";
    append_decimal({lon_e6, 6}, coordinates);
    coordinates += ',';
    append_decimal({lat_e6, 6}, coordinates);
    std::string& out = has_all_heights ? coordinates : heights_m;
    out += out.empty() ? "" : ",";
    if (height_dm) {
      append_decimal({*height_dm, 1}, out);
    } else {
      out += "null";
    }
    coordinates += ']';
  }
  std::string properties_text = boost::json::serialize(properties);
  if (heights > 0 && !has_all_heights) {
    properties_text.insert(properties_text.size() - 1, R"(,"heights_m":[)" + heights_m + ']');
  }
  const std::string geometry =
      piece.times_ms.size() == 1
          ? fmt::format(R"({{"type":"Point","coordinates":{}}})", coordinates)
          : fmt::format(R"({{"type":"LineString","coordinates":[{}]}})", coordinates);
  sink_(fmt::format(R"({}{{"type":"Feature","properties":{},"geometry":{}}})",
                    std::exchange(first_feature_, false) ? "\n" : ",\n", properties_text,
                    geometry));
}

void GeoJsonTracks::finish() {
  while (!pieces_.empty()) {
    end(engine::Target(pieces_.begin()->first));
  }
  sink_("\n]}\n");
}

}  // namespace wam::feed
