#include "feed/geojson.h"

#include <fmt/format.h>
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
  std::string& out = piece.coordinates;
  out += out.empty() ? "[" : ",[";
  append_decimal({report.lon_e6, 6}, out);
  out += ',';
  append_decimal({report.lat_e6, 6}, out);
  if (report.height_dm) {
    out += ',';
    append_decimal({*report.height_dm, 1}, out);
  }
  out += ']';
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
  const std::string geometry =
      piece.times_ms.size() == 1
          ? fmt::format(R"({{"type":"Point","coordinates":{}}})", piece.coordinates)
          : fmt::format(R"({{"type":"LineString","coordinates":[{}]}})", piece.coordinates);
  sink_(fmt::format(R"({}{{"type":"Feature","properties":{},"geometry":{}}})",
                    std::exchange(first_feature_, false) ? "\n" : ",\n",
                    boost::json::serialize(properties), geometry));
}

void GeoJsonTracks::finish() {
  while (!pieces_.empty()) {
    end(engine::Target(pieces_.begin()->first));
  }
  sink_("\n]}\n");
}

}  // namespace wam::feed
