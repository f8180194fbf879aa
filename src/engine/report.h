// The engine's output. These structs are stored and sent to consumers, so their layout is a format.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/edition.h"
#include "engine/tick.h"
#include "engine/time_source.h"
#include "radio/register_bits.h"

namespace wam::engine {

enum class TargetKind : std::uint8_t { kModeS, kModeAc };

struct Target {
  TargetKind kind = TargetKind::kModeS;
  std::uint32_t id = 0;  // The address, or a lasting number for a Mode A/C track.
  // 0, or which further aircraft this is among several that send the same address.
  std::uint8_t twin = 0;

  auto operator<=>(const Target&) const = default;
};

constexpr double kCmPerSPerKnot = 185'200.0 / 3600;

struct Velocity {
  std::int32_t east_cm_per_s = 0;
  std::int32_t north_cm_per_s = 0;
  std::optional<std::int32_t> up_cm_per_s;

  bool operator==(const Velocity&) const = default;
};

// One standard deviation. The 95% ellipse is 2.448 times as large.
struct Accuracy {
  std::uint32_t major_cm = 0;
  std::uint32_t minor_cm = 0;
  std::uint8_t bearing_deg = 0;  // Of the major axis from north, 0 to 179.
  std::optional<std::uint32_t> height_cm;

  bool operator==(const Accuracy&) const = default;
};

enum class AdsbVerdict : std::uint8_t { kNotHeard, kSound, kFalse };

// As ADS-B (DO-260B) numbers them.
enum class Emergency : std::uint8_t {
  kNone,
  kGeneral,
  kMedical,
  kMinimumFuel,
  kNoCommunications,
  kUnlawfulInterference,
  kDownedAircraft,
};

// A Mode S target's address is ICAO's, or one that DF18 says was chosen freely.
enum class AddressType : std::uint8_t { kIcao, kNonIcao, kIcaoNonTransponder };

// One of a transponder's registers, as it was sent.
struct Register {
  RegisterBits bits{};
  std::uint8_t age_ds = 0;  // At its report's time. 255 is that or more.

  bool operator==(const Register&) const = default;
};

// Those that were heard since the report before, and could be told apart.
struct Registers {
  std::optional<Register> advisory;            // 3,0
  std::optional<Register> vertical_intention;  // 4,0
  std::optional<Register> track_and_turn;      // 5,0
  std::optional<Register> heading_and_speed;   // 6,0

  bool operator==(const Registers&) const = default;
};

struct Report {
  std::uint64_t seq = 0;  // The first is 1.
  Target target;
  WallTime time;            // When the reply was sent. At least 16 ms after the target's last.
  WallTime published;       // The time of the tick.
  std::int32_t lat_e6 = 0;  // Millionths of a degree.
  std::int32_t lon_e6 = 0;
  std::optional<std::int32_t> height_dm;
  std::optional<std::int32_t> pressure_alt_ft;
  std::optional<std::uint16_t> squawk;  // 12 bits: the octal digits ABCD.
  std::vector<StationId> stations;      // Rising.
  std::uint16_t calibration_age_ms = 0;
  // Unique among live tracks, at least 1, as low as can be, and rested before it is used again.
  std::uint32_t track = 0;
  std::string callsign;  // Empty when not known.
  std::optional<Velocity> velocity;
  Accuracy accuracy;
  bool shared_address = false;
  AdsbVerdict adsb = AdsbVerdict::kNotHeard;
  std::optional<std::uint32_t> adsb_distance_dm;  // From our position to the aircraft's own claim.
  serial::Edition<2> edition_2;
  bool ident = false;
  bool on_ground = false;
  bool alert = false;
  bool squawk_stale = false;  // No reply has carried it since the report before.
  Emergency emergency = Emergency::kNone;
  AddressType address_type = AddressType::kIcao;
  // In place of `squawk`: the last one heard, if an alert has since said that it has changed.
  std::optional<std::uint16_t> former_squawk;
  serial::Edition<4> edition_4;
  bool adsb_lost = false;  // It broadcast a position, and has stopped.
  // The height rests on the aircraft's altitude, and the timing could not show a false one.
  bool height_unchecked = false;
  bool fine_altitude = false;        // Its encoder counts in 25 ft, not 100 ft.
  std::uint8_t emergency_state = 0;  // As ADS-B sent it. Its meaning hangs on `adsb_version`.
  std::optional<std::uint8_t> adsb_version;
  TimeSource timing = TimeSource::kBeacon;
  // `time` rests on the agents' hand-overs, and no stamps could show a lasting delay before them.
  bool time_unchecked = false;
  bool altitude_stale = false;  // It was last sent so long ago that a manoeuvre may have outrun it.
  std::optional<Registers> registers;
  serial::Edition<6> edition_6;
  // Of a Mode S target: its squawk is an emergency code that only Mode A replies have carried.
  bool squawk_from_mode_a = false;

  bool operator==(const Report&) const = default;
};

// What an aircraft broadcasts of itself. One station's word is enough, and no promise covers it.
struct AdsbReport {
  Address address = 0;
  AddressType address_type = AddressType::kIcao;
  WallTime time;  // When the position was heard.
  std::int32_t lat_e6 = 0;
  std::int32_t lon_e6 = 0;
  AdsbVerdict check = AdsbVerdict::kNotHeard;  // Against our own position.
  bool shared_address = false;
  bool time_unchecked = false;
  RegisterBits position{};
  std::optional<Register> velocity;
  std::optional<Register> identification;
  std::optional<Register> status;  // Squawk and emergency.
  std::optional<Register> advisory;
  std::optional<Register> target_state;
  std::optional<Register> operational_status;

  bool operator==(const AdsbReport&) const = default;
};

struct TrackEnd {
  Target target;
  std::uint32_t track = 0;

  bool operator==(const TrackEnd&) const = default;
};

// Which parts of the network cannot be used at present. All others can.
struct NetworkCondition {
  std::vector<StationId> silent_stations;
  std::vector<StationId> unusable_stations;
  std::vector<Address> unusable_beacons;
  bool tied_to_utc = false;

  bool operator==(const NetworkCondition&) const = default;
};

// A station of which no later reply can have been used, although nothing speaks against it.
struct Lack {
  StationId station = 0;
  WallTime heard_through;  // Zero if it is unusable: late, or with no clock yet.

  bool operator==(const Lack&) const = default;
};

// All that one tick yields.
struct Publication {
  Tick tick;
  std::uint64_t first_seq = 1;  // Of the first report here, or of the next if there is none.
  std::vector<Report> reports;
  std::vector<TrackEnd> ended;
  std::optional<NetworkCondition> condition;  // In the first tick of each second.
  serial::Edition<2> edition_2;
  std::optional<Verdict> verdict;  // With each condition.
  serial::Edition<4> edition_4;
  std::vector<Lack> lacks;  // By rising station. Another centre may fill in for these.
  std::vector<AdsbReport> adsb;

  bool operator==(const Publication&) const = default;
};

}  // namespace wam::engine
