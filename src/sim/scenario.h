// What to simulate. The defaults are the customer's peak; a scenario file changes some of them.
// docs/simulator.md describes each setting.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace wam::sim {

enum class FaultKind : std::uint8_t {
  // Episodes. A scenario gives how many start each minute, over the whole network.
  kLinkStall,
  kBackhaulStall,
  kDropout,
  kClockStep,
  kReboot,
  kDriftJump,
  kWrongRate,
  kBeaconOutage,
  kIsland,
  kLateLink,
  kLateBackhaul,
  kLinkCut,
  kMassStall,
  // Standing faults. A scenario gives how many there are.
  kMisplacedStation,
  kStationInFeet,
  kMisplacedBeacon,
  kBeaconInFeet,
  kSharedStream,
  kTwinSite,
  kDuplicates,
  kOutOfOrder,
  kFedBack,
  kMovedStation,
  kSwappedStations,
  kFrameStamp,
  kLevelStamp,
  kJabber,
  kUntimedFrames,
  // More episodes. A kind's number chooses its random stream, so new kinds go last.
  kBiasStep,
  kAreaScatter,
  // Faults that begin in mid-run, and last. A scenario gives how many there are.
  kMovingStation,
  kMovingBeacon,
  kCableStep,
  kSectorEcho,
  kPathEcho,
  kLowEcho,
  // Another standing fault.
  kModeAcStamp,
};

constexpr auto kFaultNames = std::to_array<std::string_view>(
    {"link_stall",     "backhaul_stall",    "dropout",         "clock_step",
     "reboot",         "drift_jump",        "wrong_rate",      "beacon_outage",
     "island",         "late_link",         "late_backhaul",   "link_cut",
     "mass_stall",     "misplaced_station", "station_in_feet", "misplaced_beacon",
     "beacon_in_feet", "shared_stream",     "twin_site",       "duplicates",
     "out_of_order",   "fed_back",          "moved_station",   "swapped_stations",
     "frame_stamp",    "level_stamp",       "jabber",          "untimed_frames",
     "bias_step",      "area_scatter",      "moving_station",  "moving_beacon",
     "cable_step",     "sector_echo",       "path_echo",       "low_echo",
     "mode_ac_stamp"});

constexpr bool is_episode(FaultKind kind) {
  return kind < FaultKind::kMisplacedStation || kind == FaultKind::kBiasStep ||
         kind == FaultKind::kAreaScatter;
}

constexpr bool begins_mid_run(FaultKind kind) {
  return kind >= FaultKind::kMovingStation && kind <= FaultKind::kLowEcho;
}

// Traffic that random routes lack. A scenario gives how many aircraft there are of each.
enum class Special : std::uint8_t {
  kStacked,
  kGlider,
  kInFormation,
  kInCircuit,
  kHovering,
  kTaxiing,
  kStanding,
  kVehicle,
  kSiteMonitor,
  kFarAway,
  kBalloon,
  kImpostor,
  kNewcomer,
  kUnderOneRadar,
  kStranger,
};

constexpr auto kSpecialNames = std::to_array<std::string_view>(
    {"stacked", "gliders", "in_formation", "in_circuits", "hovering", "taxiing", "standing",
     "vehicles", "site_monitors", "far_away", "balloons", "impostors", "newcomers",
     "under_one_radar", "strangers"});

// What a transponder or its crew does now and then. A scenario gives the share of flights with
// each.
enum class Quirk : std::uint8_t {
  kSwitchedOff,
  kOverInterrogated,
  kEmergency,
  kIdent,
  kWrongAltitude,
  kStuckAltitude,
  kWildAltitude,
  kWithdrawnAltitude,
  // These need Mode S.
  kAdsbEmergency,
  kWithdrawnCallsign,
  kLostPosition,
  kAnonymous,
};

constexpr auto kQuirkNames = std::to_array<std::string_view>(
    {"switched_off", "over_interrogated", "emergency", "ident", "wrong_altitude", "stuck_altitude",
     "wild_altitude", "withdrawn_altitude", "adsb_emergency", "withdrawn_callsign", "lost_position",
     "anonymous"});

constexpr double kForever = 1e18;

// An attack on satellite navigation in one area. It strikes stations' clocks and aircraft's ADS-B.
struct Interference {
  double station_share = 0;  // Those that lie in the area.
  double jam_from_s = 0;
  double jam_until_s = 0;
  double spoof_from_s = 0;
  double spoof_until_s = 0;
  double step_ns = 0;  // Spoofed clocks jump by this, and then run on at that.
  double drag_ns_per_s = 0;
  double release_within_s = 0;  // After the end, each keeps the false time for up to this long.
  double slew_ns_per_s = 0;     // It then returns at this rate, or with none in one step.
  double adsb_step_m = 0;       // The same for spoofed positions.
  double adsb_drag_m_per_s = 0;

  [[nodiscard]] bool spoofs(double time_s) const {
    return spoof_from_s <= time_s && time_s < spoof_until_s;
  }
  [[nodiscard]] bool jams(double time_s) const {
    return jam_from_s <= time_s && time_s < jam_until_s && !spoofs(time_s);
  }
};

struct Scenario {
  std::string name;

  double area_km2 = 400'000;
  int stations = 220;
  int airports = 12;
  int hubs = 1;               // Of each dozen airports, those that are as busy as the largest.
  double survey_error_m = 1;  // One standard deviation along each axis.
  // Receivers that are added to `stations`.
  double shared_site_share = 0;  // Of the sites: those with from two to that many.
  int most_at_a_site = 3;
  int airfield_sensors = 0;
  int town_receivers = 0;

  int aircraft = 3000;    // The corridor's included.
  double outside_km = 0;  // How far the traffic reaches beyond the stations' map.
  double mode_ac_share = 0.1;
  double false_adsb_share = 0.005;
  double adsb_share = 0.75;    // Of Mode S aircraft.
  double most_adsb_lag_s = 0;  // Each aircraft's positions are older still, by up to this.
  double register_share = 0;   // Of Mode S aircraft: those with registers 4,0, 5,0 and 6,0.
  int shared_address_aircraft = 0;
  double separated_share = 0;                       // Of airway, arriving and departing flights.
  std::array<int, kSpecialNames.size()> special{};  // By Special.
  std::array<double, kQuirkNames.size()> quirks{};  // By Quirk.
  int corridors = 1;
  int corridor_aircraft = 0;  // Of all the corridors.
  double corridor_taper = 1;  // Each has this times the aircraft of the one before.
  double corridor_mode_ac_share = 0.5;

  double mode_s_per_s = 4.9;          // From a Mode S aircraft, all-call bursts aside.
  double mode_ac_per_s = 6;           // From an aircraft that answers every radar.
  double classic_radar_share = 0.15;  // Radars that Mode S aircraft answer in Mode A/C.
  int fewest_hearing = 6;
  int most_hearing = 12;
  int most_reached = 0;         // Stations that a reply can garble others at, if more than hear it.
  double median_detection = 1;  // The share of an aircraft's replies that a station in view hears.
  double bit_error_share = 0.0001;

  double multipath_share = 0.01;  // Of receptions.
  double multipath_mean_ns = 80;
  double standing_multipath_share = 0.15;  // Of stations.
  double standing_multipath_ns = 60;       // The most; the least is a quarter of it.
  double storm = 0;                        // 1 is a cold, deep low in the middle of the map.

  double crystal_share = 0;  // Stations on a hobby receiver's crystal, set to UTC at start.
  double counter_share = 0;  // Stations on such a crystal, with a free-running 12 MHz counter.
  double gnss_share = 0;     // Stations whose stamps follow satellite time.
  double poor_holdover_share = 0.5;  // Of those, the ones with no oven for their oscillator.
  int declare_clocks = 0;  // 1 if stations.csv is to call those `gnss`, and the others `free`.
  Interference interference;
  // Each station draws its own factor on the usual figure, from 1 to this.
  double most_noise_factor = 1;
  double most_wander_factor = 1;
  double coarse_share = 0;  // Stations that stamp in ticks of 83 ns, whatever their clock.

  int beacons_per_station = 2;  // With 1, neighbouring beacons share a single station.
  double beacon_share = 1;      // Of those, the ones that are built.
  double fewest_beacon_per_s = 2;
  double most_beacon_per_s = 5;
  double beacon_loss_share = 0.04;
  double beacon_mode_ac_share = 0;  // Beacons that are transponders, and so answer radars too.

  int list_stations = 0;  // 1 if the truth is to list the stations that heard each reply.

  std::array<double, kFaultNames.size()> faults{100, 4, 4, 0.5, 0.5};  // By FaultKind.
  double earliest_onset_s = 20;  // Of the faults that begin in mid-run.
  double latest_onset_s = 40;

  // Whether transponders have more to say than a true altitude and a squawk.
  [[nodiscard]] bool eventful() const {
    const auto some = [](auto amount) { return amount > 0; };
    return std::ranges::any_of(special, some) || std::ranges::any_of(quirks, some);
  }

  [[nodiscard]] double amount(FaultKind kind) const {
    return faults.at(static_cast<std::size_t>(kind));
  }
};

// The files in scenarios/, built into the program.
struct BuiltInScenario {
  std::string_view name;
  std::string_view text;
};
[[nodiscard]] std::vector<BuiltInScenario> built_in_scenarios();

// Both throw Error, naming the line, on an unknown setting or a value out of range.
[[nodiscard]] Scenario parse_scenario(std::string_view text, const std::string& name);
[[nodiscard]] Scenario load_scenario(const std::string& file_or_name);

}  // namespace wam::sim
