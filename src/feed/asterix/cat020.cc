#include "feed/asterix/cat020.h"

#include <array>
#include <numbers>

#include "engine/unconditional.h"
#include "geo/geodesy.h"
#include "radio/mode_s.h"
#include "radio/registers.h"

namespace wam::feed::asterix {
namespace {

// Field reference numbers.
enum Item : std::size_t {
  kSource = 1,           // I020/010
  kDescriptor = 2,       // I020/020
  kTimeOfDay = 3,        // I020/140
  kLatLon = 4,           // I020/041
  kPlanePosition = 5,    // I020/042
  kTrackNumber = 6,      // I020/161
  kTrackStatus = 7,      // I020/170
  kModeA = 8,            // I020/070
  kVelocity = 9,         // I020/202
  kFlightLevel = 10,     // I020/090
  kAddress = 12,         // I020/220
  kIdentification = 13,  // I020/245
  kHeight = 15,          // I020/105
  kAccuracy = 19,        // I020/500
  kStations = 20,        // I020/400
  kRegisters = 21,       // I020/250
  kFlightStatus = 22,    // I020/230
  kAdvisory = 23,        // I020/260
  kWarnings = 24,        // I020/030
  kExpansion = 27,
  kSpecialPurpose = 28,
};

constexpr int kNotValidated = 0x8000;  // Of a code or a flight level.
constexpr int kTrackEnds = 0x40;
constexpr int kSmoothed = 0x02;
constexpr int kClimbUnknown = 0x18;
constexpr int kLevelWithinCmPerS = 152;  // 300 ft/min.

bool is_mode_s(const engine::Target& target) { return target.kind == engine::TargetKind::kModeS; }

void put_descriptor(Record& record, const engine::Report& report) {
  constexpr int kIdent = 0x40;
  constexpr int kOnGround = 0x10;
  constexpr int kMore = 0x01;
  constexpr int kNonIcaoAddress = 0x40;
  // The third octet tells of DF18, and older decoders do not know it, so others go without.
  const bool is_df18 = report.address_type != engine::AddressType::kIcao;
  // As working systems set them. Some decoders label these bits the other way round.
  record.item(kDescriptor).put((is_mode_s(report.target) ? 0x40 : 0x80) | kMore);
  record.put((report.ident ? kIdent : 0) | (report.on_ground ? kOnGround : 0) |
             (is_df18 ? kMore : 0));
  if (is_df18) {
    record.put(report.address_type == engine::AddressType::kNonIcao ? kNonIcaoAddress : 0);
  }
}

Record begin(SourceId source, const engine::Report& report, Step time) {
  Record record;
  record.item(kSource).put(source.sac).put(source.sic);
  put_descriptor(record, report);
  record.item(kTimeOfDay).put(time_of_day(time), 3);
  return record;
}

void put_squawk(Record& record, const engine::Report& report) {
  constexpr int kNotHeardLately = 0x2000;
  if (report.squawk) {
    record.item(kModeA).put((report.squawk_stale ? kNotHeardLately : 0) | (*report.squawk & 07777),
                            2);
  } else if (report.former_squawk) {
    record.item(kModeA).put(kNotValidated | kNotHeardLately | (*report.former_squawk & 07777), 2);
  }
}

// No item holds an emergency state, so it goes in the register that the aircraft broadcasts it
// from, as it was sent. Older recordings have only what it was taken to mean.
std::optional<engine::Register> emergency_register(const engine::Report& report) {
  const int state =
      report.emergency_state != 0 ? report.emergency_state : static_cast<int>(report.emergency);
  const engine::Register status{{kAdsbEmergencyStatus, static_cast<std::uint8_t>(state << 5)}};
  return state != 0 ? std::optional(status) : std::nullopt;
}

void put_registers(Record& record, const engine::Report& report) {
  const engine::Registers heard = report.registers.value_or(engine::Registers{});
  Record all;
  int count = 0;
  for (const auto& [number, held] :
       {std::pair(0x40, heard.vertical_intention), std::pair(0x50, heard.track_and_turn),
        std::pair(0x60, heard.heading_and_speed), std::pair(0x61, emergency_register(report))}) {
    if (held) {
      all.put_all(held->bits).put(number);
      ++count;
    }
  }
  if (count > 0) {
    record.item(kRegisters).put(count).put_all(all.bytes());
  }
}

void put_advisory(Record& record, const engine::Report& report) {
  const auto heard = report.registers ? report.registers->advisory : std::nullopt;
  if (const auto values = heard ? advisory(heard->bits) : std::nullopt;
      values && !values->terminated) {
    record.item(kAdvisory).put_all(heard->bits);
  }
}

// As a transponder codes it. A sender of DF18 has none, and says no more than its flags.
int flight_status(const engine::Report& report) {
  constexpr int kNotKnown = 7;
  if (report.ident) {
    return report.alert ? 4 : 5;
  }
  const int status = (report.alert ? 2 : 0) | (report.on_ground ? 1 : 0);
  return status == 0 && report.address_type != engine::AddressType::kIcao ? kNotKnown : status;
}

int climb_bits(const std::optional<engine::Velocity>& velocity) {
  if (!velocity || !velocity->up_cm_per_s) {
    return kClimbUnknown;
  }
  if (*velocity->up_cm_per_s > kLevelWithinCmPerS) {
    return 0x08;
  }
  return *velocity->up_cm_per_s < -kLevelWithinCmPerS ? 0x10 : 0;
}

void put_lat_lon(Record& record, const Geodetic& position) {
  constexpr std::int64_t kHalfTurn = 1 << 25;
  const std::int64_t lon = to_signed(position.lon_deg, 180.0 / kHalfTurn, 32);
  record.item(kLatLon).put(to_signed(position.lat_deg, 180.0 / kHalfTurn, 32), 4);
  record.put(lon == kHalfTurn ? -kHalfTurn : lon, 4);
}

// The ICAO alphabet is the low six bits of ASCII.
void put_callsign(Record& record, std::string_view callsign) {
  constexpr int kFromTransponder = 0x80;
  std::int64_t packed = 0;
  for (std::size_t i = 0; i < 8; ++i) {
    packed = packed << 6 | ((i < callsign.size() ? callsign[i] : ' ') & 0x3F);
  }
  record.item(kIdentification).put(kFromTransponder).put(packed, 6);
}

Eigen::Matrix2d covariance_m2(const engine::Accuracy& accuracy, const Eigen::Matrix2d& to_plane) {
  const double bearing = accuracy.bearing_deg * std::numbers::pi / 180;
  const Eigen::Vector2d major = to_plane * Eigen::Vector2d(std::sin(bearing), std::cos(bearing)) *
                                (accuracy.major_cm / 100.0);
  const Eigen::Vector2d minor = to_plane * Eigen::Vector2d(std::cos(bearing), -std::sin(bearing)) *
                                (accuracy.minor_cm / 100.0);
  return major * major.transpose() + minor * minor.transpose();
}

Record& put_deviations(Record& record, const Eigen::Matrix2d& covariance) {
  return record.put(to_signed(std::sqrt(covariance(0, 0)), 0.25, 16), 2)
      .put(to_signed(std::sqrt(covariance(1, 1)), 0.25, 16), 2);
}

void put_accuracy(Record& record, const Eigen::Matrix2d& covariance,
                  std::optional<std::uint32_t> height_cm) {
  const double product = std::sqrt(covariance(0, 0) * covariance(1, 1));
  record.item(kAccuracy).put(height_cm ? 0x60 : 0x40);
  put_deviations(record, covariance)
      .put(product > 0 ? to_signed(covariance(0, 1) / product, 0.25, 16) : 0, 2);
  if (height_cm) {
    record.put(to_signed(*height_cm / 100.0, 0.5, 16), 2);
  }
}

// I020/500 gives the correlation only in quarters, so the expansion field has the covariance.
void put_covariance(Record& record, const Eigen::Matrix2d& covariance) {
  constexpr int kLength = 9;
  constexpr int kPositionAccuracy = 0x80;
  constexpr int kCartesian = 0x40;
  const double root = std::copysign(std::sqrt(std::abs(covariance(0, 1))), covariance(0, 1));
  record.item(kExpansion).put(kLength).put(kPositionAccuracy).put(kCartesian);
  put_deviations(record, covariance).put(to_signed(root, 0.25, 16), 2);
}

// Station 1 is the lowest bit of the last octet.
void put_stations(Record& record, const Site& site, const std::vector<StationId>& stations) {
  std::array<std::uint8_t, 32> octets{};
  std::size_t count = 0;
  for (const StationId station : stations) {
    if (const auto number = site.number_of(station)) {
      const std::size_t bit = *number - 1U;
      octets[bit / 8] |= 1U << bit % 8;
      count = std::max(count, bit / 8 + 1);
    }
  }
  if (count > 0) {
    record.item(kStations).put(static_cast<std::int64_t>(count));
    while (count-- > 0) {
      record.put(octets[count]);
    }
  }
}

}  // namespace

void put_special_purpose(Record& record, std::size_t item, const engine::Report& report) {
  constexpr int kLength = 2;
  constexpr int kAdsbLost = 3;
  constexpr int kTimeUnchecked = 0x20;
  constexpr int kAltitudeStale = 0x10;
  constexpr int kCodesUnchecked = 0x08;
  const int bits = (report.adsb_lost ? kAdsbLost : static_cast<int>(report.adsb)) << 6 |
                   (report.time_unchecked ? kTimeUnchecked : 0) |
                   (report.altitude_stale ? kAltitudeStale : 0) |
                   (engine::are_codes_unchecked(report) ? kCodesUnchecked : 0);
  if (bits != 0) {
    record.item(item).put(kLength).put(bits);
  }
}

Record target_report(const Site& site, const engine::Report& report, TrackNumber track,
                     bool is_last) {
  const Site::InPlane plane = site.project(position_of(report));
  Record record = begin(site.source().id, report, step_of(report.time));
  put_lat_lon(record, position_of(report));
  if (site.reference()) {
    record.item(kPlanePosition).put(to_signed(plane.position_m.x(), 0.5, 24), 3);
    record.put(to_signed(plane.position_m.y(), 0.5, 24), 3);
  }
  record.item(kTrackNumber).put(track, 2);
  record.item(kTrackStatus)
      .put((is_last ? kTrackEnds : 0) | climb_bits(report.velocity) | kSmoothed);
  put_squawk(record, report);
  if (report.velocity) {
    const Eigen::Vector2d cm_per_s =
        plane.from_east_north *
        Eigen::Vector2d(report.velocity->east_cm_per_s, report.velocity->north_cm_per_s);
    record.item(kVelocity).put(to_signed(cm_per_s.x(), 25, 16), 2);
    record.put(to_signed(cm_per_s.y(), 25, 16), 2);
  }
  if (report.pressure_alt_ft) {
    const std::int64_t level = to_signed(*report.pressure_alt_ft, 25, 14) & 0x3FFF;
    record.item(kFlightLevel).put((report.altitude_stale ? kNotValidated : 0) | level, 2);
  }
  if (is_mode_s(report.target)) {
    record.item(kAddress).put(report.target.id, 3);
  }
  if (!report.callsign.empty()) {
    put_callsign(record, report.callsign);
  }
  if (report.height_dm) {
    record.item(kHeight).put(to_signed(*report.height_dm / 10.0, 6.25 * kMetresPerFoot, 16), 2);
  }
  const engine::Accuracy accuracy = engine::unconditional_accuracy(report);
  const Eigen::Matrix2d covariance = covariance_m2(accuracy, plane.from_east_north);
  put_accuracy(record, covariance, accuracy.height_cm);
  put_stations(record, site, report.stations);
  put_registers(record, report);
  if (is_mode_s(report.target)) {
    constexpr int kStepsOf25Ft = 0x40;
    record.item(kFlightStatus).put(flight_status(report) << 2);
    record.put(report.fine_altitude ? kStepsOf25Ft : 0);
  }
  put_advisory(record, report);
  if (report.shared_address) {
    constexpr int kDuplicateAddress = 16;
    record.item(kWarnings).put(kDuplicateAddress << 1);
  }
  put_covariance(record, covariance);
  put_special_purpose(record, kSpecialPurpose, report);
  return record;
}

Record end_of_track(SourceId source, const engine::Target& target, TrackNumber track, Step time) {
  Record record = begin(source, {.target = target}, time);
  record.item(kTrackNumber).put(track, 2);
  record.item(kTrackStatus).put(kTrackEnds | kClimbUnknown);
  if (is_mode_s(target)) {
    record.item(kAddress).put(target.id, 3);
  }
  return record;
}

}  // namespace wam::feed::asterix
