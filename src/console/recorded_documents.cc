#include "base/contains.h"
#include "console/documents.h"
#include "console/json_values.h"
#include "feed/report_json.h"
#include "protocol/reason_text.h"

namespace wam::console {
namespace {

std::string_view state_of(bool enabled, bool silent, bool unusable) {
  if (!enabled || silent) {
    return enabled ? "silent" : "disabled";
  }
  return unusable ? "unusable" : "usable";
}

json::object health_of(const Network& network, const engine::NetworkCondition& condition) {
  json::array stations;
  for (const Station& station : network.stations) {
    const std::string_view state =
        state_of(station.enabled, contains(condition.silent_stations, station.id),
                 contains(condition.unusable_stations, station.id));
    stations.push_back({{"id", station.id}, {"verdict", state}, {"usable", state == "usable"}});
  }
  json::array beacons;
  for (const Beacon& beacon : network.beacons) {
    const std::string_view state =
        state_of(beacon.enabled, false, contains(condition.unusable_beacons, beacon.address));
    beacons.push_back({{"address", feed::target_name({.id = beacon.address})},
                       {"verdict", state},
                       {"usable", state == "usable"},
                       {"heard_by", json::array()}});
  }
  return {{"network_key", key_of(network)},
          {"stations", std::move(stations)},
          {"beacons", std::move(beacons)}};
}

}  // namespace

json::object recorded_overview(const RecordedMoment& moment, const std::optional<PastView>& view) {
  cluster::NodeStatus status{.tick_time = moment.time, .serving = true};
  if (const recording::Settings none; moment.verdict) {
    status.service =
        cluster::in_words(*moment.verdict, moment.settings ? *moment.settings : none, moment.time);
  }
  json::object cluster = cluster_document(status);
  json::object document =
      view
          ? json::parse(view->overview).as_object()
          : json::object{{"cluster", cluster},
                         {"picture",
                          json::object{{"health", health_of(moment.network(), moment.condition)}}}};
  for (const std::string_view key : {"time_ms", "verdict"}) {
    document["cluster"].as_object()[key] = cluster[key];
  }
  document["recorded"] = json::object{{"why_empty", moment.why_empty}};
  json::object& picture = document["picture"].as_object();
  picture["time_ms"] = epoch_ms(moment.time);
  picture["age_ms"] = 0;
  picture["memory_ms"] = to_ms(std::min(moment.seen, AircraftTable::kRemembered));
  picture["seen_ms"] = to_ms(moment.seen);
  picture["plots"] = plots_document(moment.aircraft, moment.time);
  picture["only_reports"] = !view || !view->unreported;
  return document;
}

}  // namespace wam::console
