#include "feed/asterix/cat021.h"

#include <array>
#include <numbers>

#include "feed/asterix/cat020.h"
#include "radio/adsb.h"
#include "radio/mode_s.h"
#include "radio/registers.h"

namespace wam::feed::asterix {
namespace {

using engine::AdsbReport;

// Field reference numbers.
enum Item : std::size_t {
  kSource = 1,             // I021/010
  kDescriptor = 2,         // I021/040
  kLatLon = 6,             // I021/130
  kAddress = 11,           // I021/080
  kPositionHeard = 12,     // I021/073
  kVelocityHeard = 14,     // I021/075
  kHeight = 16,            // I021/140
  kQuality = 17,           // I021/090
  kVersion = 18,           // I021/210
  kModeA = 19,             // I021/070
  kFlightLevel = 21,       // I021/145
  kStatus = 23,            // I021/200
  kPressureClimb = 24,     // I021/155
  kGeometricClimb = 25,    // I021/157
  kGroundVector = 26,      // I021/160
  kSent = 28,              // I021/077
  kIdentification = 29,    // I021/170
  kEmitter = 30,           // I021/020
  kSelectedAltitude = 32,  // I021/146
  kAdvisory = 40,          // I021/260
  kAges = 42,              // I021/295
  kSpecialPurpose = 49,
};

constexpr int kLastKnownVersion = 2;

// Zero if there is no such message, which each field takes for "unknown".
int field(const std::optional<engine::Register>& message, int first, int count) {
  return message ? register_field(message->bits, first, count) : 0;
}

// As the standard asks, a set is of version 0 until it says otherwise.
int version_of(const AdsbReport& report) { return field(report.operational_status, 41, 3); }

struct SelectedAltitude {
  enum Source : std::uint8_t { kUnknown, kHolding, kPanel, kFms };  // As I021/146 has them.

  int ft = 0;
  Source source = kUnknown;
};

// Version 1 sends subtype 0, and later ones subtype 1.
std::optional<SelectedAltitude> selected_altitude(const AdsbReport& report) {
  using enum SelectedAltitude::Source;
  constexpr std::array kSourceOfVersion1{kUnknown, kPanel, kHolding, kFms};
  constexpr int kHighestStep = 1010;
  const auto& state = report.target_state;
  const int subtype = field(state, 6, 2);
  if (const int steps = field(state, 10, 11); subtype == 1 && steps != 0) {
    return SelectedAltitude{(steps - 1) * 32, field(state, 9, 1) != 0 ? kFms : kPanel};
  }
  if (const int steps = field(state, 16, 10); subtype == 0 && field(state, 8, 2) != 0 &&
                                              field(state, 11, 1) == 0 && steps <= kHighestStep) {
    return SelectedAltitude{steps * 100 - 1000, kSourceOfVersion1[field(state, 8, 2)]};
  }
  return std::nullopt;
}

void put_descriptor(Record& record, const AdsbReport& report,
                    const std::optional<PressureAltitude>& altitude) {
  constexpr int kMore = 0x01;
  constexpr int kDuplicate = 1 << 5;
  constexpr int kAnonymous = 3 << 5;
  constexpr int kStepsOf100Ft = 1 << 3;
  constexpr int kStepsUnknown = 2 << 3;
  constexpr int kNoSelectedAltitude = 0x08;
  constexpr int kSuspect = 0x02;
  constexpr int kConfidenceUnknown = 0x04;
  constexpr int kIndependentCheckFailed = 0x20;
  const int of_icao_address = report.shared_address ? kDuplicate : 0;
  const int of_altitude = altitude && altitude->step_ft == 100 ? kStepsOf100Ft : 0;
  record.item(kDescriptor)
      .put((report.address_type == engine::AddressType::kNonIcao ? kAnonymous : of_icao_address) |
           (altitude ? of_altitude : kStepsUnknown) | kMore);
  const int second = selected_altitude(report) ? 0 : kNoSelectedAltitude;
  if (report.check == engine::AdsbVerdict::kFalse) {
    record.put(second | kSuspect | kMore).put(kIndependentCheckFailed);
  } else {
    record.put(second | (report.time_unchecked ? kConfidenceUnknown : 0));
  }
}

// NUCp in version 0, and NIC after it. A supplement can only raise it, so one in doubt is unset.
int integrity_category(const AdsbReport& report) {
  constexpr std::array<int, 32> kNucByType{0, 0, 0, 0, 0, 0, 0, 0, 0, 9, 8,
                                           7, 6, 5, 4, 3, 2, 1, 0, 0, 9, 8};
  constexpr std::array<int, 32> kNicByType{0, 0, 0, 0, 0, 0, 0, 0, 0, 11, 10,
                                           8, 7, 6, 5, 4, 2, 1, 0, 0, 11, 10};
  const int type = register_field(report.position, 1, 5);
  const int version = version_of(report);
  const bool has_supplement =
      field(report.operational_status, 44, 1) != 0 &&
      (version == 1 || (version == 2 && register_field(report.position, 8, 1) != 0));
  const int raised = has_supplement && (type == 11 || type == 16) ? 1 : 0;
  return version == 0 ? kNucByType[type] : kNicByType[type] + raised;
}

// PIC puts the containment bounds of all versions on one scale.
int position_integrity_category(const AdsbReport& report) {
  constexpr std::array kByNuc{0, 1, 2, 5, 6, 8, 10, 11, 13, 14};
  constexpr std::array kByNic{0, 1, 3, 4, 5, 6, 7, 10, 11, 12, 13, 14};
  constexpr int kNicOfThreeBounds = 6;
  constexpr int kWithinHalfAMile = 8;
  const int version = version_of(report);
  const int category = integrity_category(report);
  if (version == 0) {
    return kByNuc[category];
  }
  if (category == kNicOfThreeBounds && field(report.operational_status, 44, 1) == 0) {
    return kWithinHalfAMile + (version == 2 ? register_field(report.position, 8, 1) : 0);
  }
  return kByNic[category];
}

void put_quality(Record& record, const AdsbReport& report) {
  constexpr int kNotSupported = 0x40;
  constexpr int kExtendedSquitter = 2;
  const auto& status = report.operational_status;
  const int version = version_of(report);
  const bool is_known = version <= kLastKnownVersion;
  std::array<int, 4> octets{field(report.velocity, 11, 3) << 5 | integrity_category(report) << 1};
  if (version > 0) {  // NICbaro, SIL and NACp.
    octets[1] = field(status, 53, 1) << 7 | field(status, 51, 2) << 5 | field(status, 45, 4) << 1;
  }
  if (version > 1) {  // SIL's supplement, SDA and GVA.
    octets[2] = field(status, 55, 1) << 5 | field(status, 31, 2) << 3 | field(status, 49, 2) << 1;
  }
  octets[3] = position_integrity_category(report) << 4;
  const int last = octets[3] != 0 ? 3 : version;
  const int extensions = is_known ? last : 0;
  record.item(kQuality);
  for (int i = 0; i <= extensions; ++i) {
    record.put(octets[i] | (i < extensions ? 1 : 0));
  }
  record.item(kVersion).put((version > kLastKnownVersion ? kNotSupported : 0) | version << 3 |
                            kExtendedSquitter);
}

std::optional<int> height_ft(const AdsbReport& report) {
  constexpr int kFirstTypeWithHeight = 20;
  constexpr int kTypeWithAltitude = 18;
  constexpr int kOrMoreFt = 3150;
  // A height is coded as the altitude whose place it takes.
  RegisterBits position = report.position;
  position[0] = kTypeWithAltitude << 3;
  const std::optional<PressureAltitude> sent = mode_s_altitude(as_squitter(position));
  if (!sent || version_of(report) > kLastKnownVersion) {
    return std::nullopt;
  }
  if (register_field(report.position, 1, 5) >= kFirstTypeWithHeight) {
    return sent->ft;
  }
  const auto above_ft = report.velocity
                            ? adsb_height_less_altitude_ft(as_squitter(report.velocity->bits))
                            : std::nullopt;
  return above_ft && std::abs(*above_ft) < kOrMoreFt ? std::optional(sent->ft + *above_ft)
                                                     : std::nullopt;
}

void put_status(Record& record, const AdsbReport& report) {
  constexpr int kNoLateralNavigation = 0x40;
  constexpr std::array kStateOfVersion3{0, 1, 4, 3, 4, 5, 1, 1};
  const int state = field(report.status, 9, 3);
  const bool is_known = version_of(report) <= kLastKnownVersion;
  const int last_state = version_of(report) == 0 ? 5 : 6;  // That has a meaning.
  const auto& modes = report.target_state;
  const bool navigates =
      field(modes, 6, 2) == 1 && (field(modes, 47, 1) & field(modes, 54, 1)) != 0;
  record.item(kStatus).put(
      (is_known ? field(report.velocity, 9, 1) << 7 : 0) |  // A change of intent.
      (navigates ? 0 : kNoLateralNavigation) |
      (is_known && state <= last_state ? state : kStateOfVersion3[state]) << 2 |
      register_field(report.position, 6, 2));
}

// In each field 0 is unknown, 1 is zero, and the highest is that or more.
void put_motion(Record& record, const std::optional<engine::Register>& velocity) {
  constexpr int kRangeExceeded = 0x8000;
  const auto value = [&](int sign, int count) {
    return (field(velocity, sign + 1, count) - 1) * (1 - 2 * field(velocity, sign, 1));
  };
  const int subtype = field(velocity, 6, 3);
  if (const int steps = field(velocity, 38, 9); subtype >= 1 && subtype <= 4 && steps != 0) {
    record.item(field(velocity, 36, 1) != 0 ? kPressureClimb : kGeometricClimb)
        .put(
            (steps == 511 ? kRangeExceeded : 0) | (to_signed(value(37, 9) * 64, 6.25, 15) & 0x7FFF),
            2);
  }
  if (velocity && has_ground_speed(as_squitter(velocity->bits))) {
    const int east = value(14, 10);
    const int north = value(25, 10);
    const double speed_kt = std::hypot(east, north) * (subtype == 2 ? 4 : 1);
    const bool exceeded = std::max(std::abs(east), std::abs(north)) == 1022;
    record.item(kGroundVector)
        .put((exceeded ? kRangeExceeded : 0) | to_signed(speed_kt, 3600.0 / (1 << 14), 16), 2)
        .put(std::lround(std::atan2(east, north) / std::numbers::pi * (1 << 15)), 2);
  }
}

void put_identification(Record& record, const RegisterBits& bits) {
  constexpr std::array<std::array<int, 8>, 4> kEmitterByTypeAndCategory{
      {{}, {0, 20, 21, 22, 23, 24}, {0, 11, 12, 16, 15, 0, 13, 14}, {0, 1, 2, 3, 4, 5, 6, 10}}};
  if (mode_s_callsign(as_squitter(bits))) {
    record.item(kIdentification).put_all(std::span(bits).subspan(1));
  }
  record.item(kEmitter).put(
      kEmitterByTypeAndCategory[(register_field(bits, 1, 5) + 3) % 4][register_field(bits, 6, 3)]);
}

std::optional<engine::Register> issued_advisory(const AdsbReport& report) {
  return report.advisory && advisory(report.advisory->bits) ? report.advisory : std::nullopt;
}

// Its subfields are flagged as a record's items are. I021/075 dates what comes with the velocity.
void put_ages(Record& record, const AdsbReport& report) {
  Record ages;
  for (const auto& [subfield, message] :
       {std::pair(3, report.status), std::pair(4, report.operational_status),
        std::pair(9, report.target_state), std::pair(18, report.identification),
        std::pair(19, report.status), std::pair(22, issued_advisory(report))}) {
    if (message) {
      ages.item(subfield).put(message->age_ds);
    }
  }
  if (!ages.bytes().empty()) {
    record.item(kAges).put_all(ages.bytes());
  }
}

}  // namespace

Record adsb_report(SourceId source, const AdsbReport& report, Step sent) {
  constexpr double kStepsPerE6 = (1 << 23) / 180e6;  // Longitude 180 wraps to -180.
  const std::optional<PressureAltitude> altitude = mode_s_altitude(as_squitter(report.position));
  Record record;
  record.item(kSource).put(source.sac).put(source.sic);
  put_descriptor(record, report, altitude);
  record.item(kLatLon).put(std::lround(report.lat_e6 * kStepsPerE6), 3);
  record.put(std::lround(report.lon_e6 * kStepsPerE6), 3);
  record.item(kAddress).put(report.address, 3);
  record.item(kPositionHeard).put(time_of_day(step_of(report.time)), 3);
  if (report.velocity) {
    record.item(kVelocityHeard)
        .put(time_of_day(step_of(report.time - report.velocity->age_ds * 100ms)), 3);
  }
  if (const std::optional<int> feet = height_ft(report)) {
    record.item(kHeight).put(to_signed(*feet, 6.25, 16), 2);
  }
  put_quality(record, report);
  if (const auto code =
          report.status ? mode_s_squawk(as_squitter(report.status->bits)) : std::nullopt) {
    record.item(kModeA).put(*code, 2);
  }
  if (altitude) {
    record.item(kFlightLevel).put(altitude->ft / 25, 2);
  }
  put_status(record, report);
  put_motion(record, report.velocity);
  record.item(kSent).put(time_of_day(sent), 3);
  if (report.identification) {
    put_identification(record, report.identification->bits);
  }
  if (const std::optional<SelectedAltitude> selected = selected_altitude(report)) {
    constexpr int kHasSource = 0x8000;
    record.item(kSelectedAltitude)
        .put(kHasSource | selected->source << 13 | to_signed(selected->ft, 25, 13), 2);
  }
  if (const std::optional<engine::Register> issued = issued_advisory(report)) {
    record.item(kAdvisory).put_all(issued->bits);
  }
  put_ages(record, report);
  put_special_purpose(record, kSpecialPurpose,
                      {.adsb = report.check, .time_unchecked = report.time_unchecked});
  return record;
}

}  // namespace wam::feed::asterix
