#include <fmt/core.h>

#include "base/serial.h"
#include "console/documents.h"
#include "console/json_values.h"
#include "feed/report_json.h"

namespace wam::console {
namespace {

template <class Place>
json::object place_of(const Place& place) {
  return {{"name", place.name},
          {"lat", place.position.lat_deg},
          {"lon", place.position.lon_deg},
          {"height_m", place.position.height_m}};
}

json::value survey_error_of(const std::optional<engine::SurveyError>& error) {
  if (!error) {
    return nullptr;
  }
  return json::object{{"east_m", number(error->east_m)},
                      {"north_m", number(error->north_m)},
                      {"up_m", number(error->up_m)}};
}

// Calibration gives 0 for what it has not measured.
json::value deviation(float value) { return value > 0 ? number(value) : json::value(); }

template <class Clock>
json::value drift_of(const Clock& clock) {
  return clock.clock_offset ? number(clock.drift_ns_per_s) : json::value();
}

json::object health_of(const engine::StationHealth& station) {
  return {{"id", station.id},
          {"verdict", engine::name(station.verdict)},
          {"usable", station.usable},
          {"since_ms", epoch_ms(station.since)},
          {"heard_ms", station.last_heard ? json::value(epoch_ms(*station.last_heard)) : nullptr},
          {"link_delay_ms", milliseconds(station.link_delay)},
          {"calibration_age_ms", milliseconds(station.calibration_age)},
          {"clock_offset_ms", milliseconds(station.clock_offset)},
          {"drift_ns_per_s", drift_of(station)},
          {"island", station.island},
          {"noise_ns", deviation(station.noise_ns)},
          {"residual_ns", deviation(station.residual_ns)},
          {"bias_ns", number(station.bias_ns)},
          {"clock_jumps", station.clock_jumps},
          {"survey_error", survey_error_of(station.survey_error)}};
}

json::object health_of(const engine::BeaconHealth& beacon) {
  return {{"address", feed::target_name({.id = beacon.address})},
          {"verdict", engine::name(beacon.verdict)},
          {"since_ms", epoch_ms(beacon.since)},
          {"heard_by", json::value_from(beacon.heard_by)},
          {"survey_error", survey_error_of(beacon.survey_error)}};
}

template <class Item, class Describe>
json::array list_of(const Item& items, Describe describe) {
  json::array list;
  for (const auto& item : items) {
    list.push_back(describe(item));
  }
  return list;
}

json::object with(json::object object, std::string_view key, json::value value) {
  object[key] = std::move(value);
  return object;
}

}  // namespace

std::string key_of(const Network& network) {
  return fmt::format("{:x}", digest(serial::encode(network)));
}

json::object network_document(const Network& network) {
  const auto station = [](const Station& it) { return with(place_of(it), "id", it.id); };
  const auto beacon = [](const Beacon& it) {
    return with(place_of(it), "address", json::string(feed::target_name({.id = it.address})));
  };
  const auto airport = [](const Airport& it) {
    return with(place_of(it), "radius_km", it.enabled ? it.radius_km : 0);
  };
  return {{"key", key_of(network)},
          {"stations", list_of(network.stations, station)},
          {"beacons", list_of(network.beacons, beacon)},
          {"airports", list_of(network.airports, airport)}};
}

json::object health_document(const Picture& picture) {
  const engine::Context& context = *picture.context();
  const std::vector<std::uint32_t> harm = picture.harm();
  const engine::NetworkHealth& health = context.health();
  const auto describe = [](const auto& it) { return health_of(it); };
  json::array stations = list_of(health.stations, describe);
  for (std::size_t i = 0; i < std::min(stations.size(), harm.size()); ++i) {
    stations[i].as_object()["harm"] = harm[i];
  }
  return {{"network_key", key_of(context.network())},
          {"islands", health.islands},
          {"tied_to_utc", health.tied_to_utc},
          {"stations", std::move(stations)},
          {"beacons", list_of(health.beacons, describe)}};
}

json::array history_document(const std::deque<StationSample>& history) {
  return list_of(history, [](const StationSample& sample) {
    return json::object{{"time_ms", epoch_ms(sample.time)},
                        {"link_delay_ms", milliseconds(sample.link_delay)},
                        {"calibration_age_ms", milliseconds(sample.calibration_age)},
                        {"clock_offset_ms", milliseconds(sample.clock_offset)},
                        {"drift_ns_per_s", drift_of(sample)},
                        {"residual_ns", deviation(sample.residual_ns)}};
  });
}

}  // namespace wam::console
