#include "sim/scenario.h"

#include <fmt/format.h>
#include <toml++/toml.h>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <sstream>
#include <variant>

#include "base/error.h"
#include "base/toml_depth.h"

namespace wam::sim {
namespace {

struct Setting {
  std::string key;
  std::variant<int*, double*> value;
  double least = 0;
  double most = 1;
};

std::vector<Setting> settings_of(Scenario& s) {
  std::vector<Setting> settings{
      {"network.area_km2", &s.area_km2, 10'000, 10'000'000},
      {"network.stations", &s.stations, 8, 10'000},
      {"network.airports", &s.airports, 1, 1000},
      {"network.hubs", &s.hubs, 1, 12},
      {"network.survey_error_m", &s.survey_error_m, 0, 100},
      {"network.shared_site_share", &s.shared_site_share},
      {"network.most_at_a_site", &s.most_at_a_site, 2, 8},
      {"network.airfield_sensors", &s.airfield_sensors, 0, 200},
      {"network.town_receivers", &s.town_receivers, 0, 200},
      {"traffic.outside_km", &s.outside_km, 0, 400},
      {"traffic.aircraft", &s.aircraft, 0, 200'000},
      {"traffic.mode_ac_share", &s.mode_ac_share},
      {"traffic.false_adsb_share", &s.false_adsb_share},
      {"traffic.adsb_share", &s.adsb_share},
      {"traffic.register_share", &s.register_share},
      {"traffic.most_adsb_lag_s", &s.most_adsb_lag_s, 0, 10},
      {"traffic.shared_address_aircraft", &s.shared_address_aircraft, 0, 1000},
      {"traffic.separated_share", &s.separated_share},
      {"corridor.count", &s.corridors, 1, 1000},
      {"corridor.aircraft", &s.corridor_aircraft, 0, 5000},
      {"corridor.taper", &s.corridor_taper, 0.1, 1},
      {"corridor.mode_ac_share", &s.corridor_mode_ac_share},
      {"radio.mode_s_per_s", &s.mode_s_per_s, 0.5, 100},
      {"radio.mode_ac_per_s", &s.mode_ac_per_s, 1, 100},
      {"radio.classic_radar_share", &s.classic_radar_share},
      {"radio.fewest_hearing", &s.fewest_hearing, 1, 120},
      {"radio.most_hearing", &s.most_hearing, 1, 120},
      {"radio.most_reached", &s.most_reached, 0, 120},
      {"radio.median_detection", &s.median_detection, 0.01, 1},
      {"radio.bit_error_share", &s.bit_error_share},
      {"weather.multipath_share", &s.multipath_share},
      {"weather.multipath_mean_ns", &s.multipath_mean_ns, 0, 10'000},
      {"weather.standing_multipath_share", &s.standing_multipath_share},
      {"weather.standing_multipath_ns", &s.standing_multipath_ns, 0, 10'000},
      {"weather.storm", &s.storm},
      {"clocks.crystal_share", &s.crystal_share},
      {"clocks.counter_share", &s.counter_share},
      {"clocks.gnss_share", &s.gnss_share},
      {"clocks.poor_holdover_share", &s.poor_holdover_share},
      {"clocks.declare", &s.declare_clocks},
      {"clocks.most_noise_factor", &s.most_noise_factor, 1, 100},
      {"clocks.most_wander_factor", &s.most_wander_factor, 1, 100},
      {"clocks.coarse_share", &s.coarse_share},
      {"beacons.per_station", &s.beacons_per_station, 1, 6},
      {"beacons.share", &s.beacon_share},
      {"beacons.fewest_per_s", &s.fewest_beacon_per_s, 0.5, 20},
      {"beacons.most_per_s", &s.most_beacon_per_s, 0.5, 20},
      {"beacons.loss_share", &s.beacon_loss_share},
      {"beacons.mode_ac_share", &s.beacon_mode_ac_share},
      {"mid_run_faults.earliest_s", &s.earliest_onset_s, 0, 1e6},
      {"mid_run_faults.latest_s", &s.latest_onset_s, 0, 1e6},
      {"interference.station_share", &s.interference.station_share},
      {"interference.jam_from_s", &s.interference.jam_from_s, 0, 1e6},
      {"interference.jam_until_s", &s.interference.jam_until_s, 0, 1e6},
      {"interference.spoof_from_s", &s.interference.spoof_from_s, 0, 1e6},
      {"interference.spoof_until_s", &s.interference.spoof_until_s, 0, 1e6},
      {"interference.step_ns", &s.interference.step_ns, -1e9, 1e9},
      {"interference.drag_ns_per_s", &s.interference.drag_ns_per_s, -1e5, 1e5},
      {"interference.release_within_s", &s.interference.release_within_s, 0, 1e6},
      {"interference.slew_ns_per_s", &s.interference.slew_ns_per_s, 0, 1e9},
      {"interference.adsb_step_m", &s.interference.adsb_step_m, 0, 100'000},
      {"interference.adsb_drag_m_per_s", &s.interference.adsb_drag_m_per_s, 0, 300},
      {"truth.list_stations", &s.list_stations},
  };
  for (std::size_t i = 0; i < kSpecialNames.size(); ++i) {
    settings.push_back(
        {fmt::format("special_traffic.{}", kSpecialNames.at(i)), &s.special.at(i), 0, 5000});
  }
  for (std::size_t i = 0; i < kQuirkNames.size(); ++i) {
    settings.push_back({fmt::format("transponders.{}", kQuirkNames.at(i)), &s.quirks.at(i)});
  }
  for (std::size_t i = 0; i < kFaultNames.size(); ++i) {
    const auto kind = static_cast<FaultKind>(i);
    const bool episode = is_episode(kind);
    const char* lasting = begins_mid_run(kind) ? "mid_run_faults" : "standing_faults";
    settings.push_back(
        {fmt::format("{}.{}", episode ? "faults_per_minute" : lasting, kFaultNames.at(i)),
         &s.faults.at(i), 0, episode ? 10'000.0 : 1000.0});
  }
  return settings;
}

void assign(Scenario& scenario, const std::string& key, const toml::node& node) {
  const std::string place = fmt::format("{}:{}", scenario.name, node.source().begin.line);
  for (const Setting& setting : settings_of(scenario)) {
    if (setting.key != key) {
      continue;
    }
    const double value = node.is_number() ? node.value_or(std::nan("")) : std::nan("");
    const bool whole = std::holds_alternative<int*>(setting.value);
    const bool in_range = value >= setting.least && value <= setting.most;
    if (!in_range || (whole && !node.is_integer())) {
      throw Error("{}: {} must be a {}number from {} to {}", place, key, whole ? "whole " : "",
                  setting.least, setting.most);
    }
    std::visit([&]<class T>(T* target) { *target = static_cast<T>(value); }, setting.value);
    return;
  }
  throw Error("{}: there is no setting {}", place, key);
}

void check_together(const Scenario& s) {
  if (s.fewest_hearing > s.most_hearing) {
    throw Error("{}: radio.fewest_hearing is above radio.most_hearing", s.name);
  }
  if (s.fewest_beacon_per_s > s.most_beacon_per_s) {
    throw Error("{}: beacons.fewest_per_s is above beacons.most_per_s", s.name);
  }
  if (s.gnss_share + s.crystal_share + s.counter_share > 1 + 1e-9 && s.gnss_share > 0) {
    throw Error("{}: the shares of GNSS, crystals and counters add up to more than 1", s.name);
  }
  if (s.earliest_onset_s > s.latest_onset_s) {
    throw Error("{}: mid_run_faults.earliest_s is above mid_run_faults.latest_s", s.name);
  }
  if (std::reduce(s.quirks.begin(), s.quirks.end()) > 1 + 1e-9) {
    throw Error("{}: the shares under [transponders] add up to more than 1", s.name);
  }
  const int special = std::reduce(s.special.begin(), s.special.end());
  if (s.corridor_aircraft + s.shared_address_aircraft + special > s.aircraft) {
    throw Error(
        "{}: traffic.aircraft must include corridor.aircraft, "
        "traffic.shared_address_aircraft and the special traffic",
        s.name);
  }
  if (s.corridors > s.airports) {
    throw Error("{}: corridor.count is above network.airports", s.name);
  }
  // Sparser than this, neighbours cannot see one mast, so beacons could not join them.
  constexpr double kMostKm2PerStation = 10'000;
  if (s.area_km2 > kMostKm2PerStation * s.stations) {
    throw Error("{}: the network needs a station for every {} km2", s.name, kMostKm2PerStation);
  }
}

}  // namespace

Scenario parse_scenario(std::string_view text, const std::string& name) {
  Scenario scenario{.name = name};
  refuse_deep_toml(text, name);
  toml::table file;
  try {
    file = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw Error("{}:{}: {}", name, error.source().begin.line, error.description());
  }
  for (const auto& [section, content] : file) {
    if (!content.is_table()) {
      assign(scenario, std::string(section.str()), content);
      continue;
    }
    for (const auto& [key, value] : *content.as_table()) {
      assign(scenario, fmt::format("{}.{}", section.str(), key.str()), value);
    }
  }
  check_together(scenario);
  return scenario;
}

Scenario load_scenario(const std::string& file_or_name) {
  if (std::ifstream file(file_or_name); file && !std::filesystem::is_directory(file_or_name)) {
    std::ostringstream text;
    text << file.rdbuf();
    return parse_scenario(text.str(), file_or_name);
  }
  std::vector<std::string_view> names;
  for (const BuiltInScenario& scenario : built_in_scenarios()) {
    if (scenario.name == file_or_name) {
      return parse_scenario(scenario.text, file_or_name);
    }
    names.push_back(scenario.name);
  }
  throw Error("{} is neither a readable file nor a built-in scenario ({})", file_or_name,
              fmt::join(names, ", "));
}

}  // namespace wam::sim
