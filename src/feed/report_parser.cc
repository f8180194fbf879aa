#include "feed/report_parser.h"

#include <boost/endian/conversion.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/value_to.hpp>
#include <cmath>
#include <stdexcept>

#include "base/error.h"
#include "feed/report_json.h"
#include "radio/registers.h"

namespace wam::feed {
namespace {

class Fields {
 public:
  explicit Fields(const boost::json::value& object) : object_(object.as_object()) {}

  [[nodiscard]] std::optional<Fields> part(std::string_view key) const {
    const boost::json::value* value = object_.if_contains(key);
    return value == nullptr ? std::nullopt : std::optional(Fields(*value));
  }

  template <class T>
  [[nodiscard]] std::optional<T> get(std::string_view key) const {
    const boost::json::value* value = object_.if_contains(key);
    return value == nullptr || value->is_null() ? std::nullopt
                                                : std::optional(boost::json::value_to<T>(*value));
  }

  template <class T = std::int32_t>
  [[nodiscard]] std::optional<T> scaled(std::string_view key, double factor) const {
    const auto number = get<double>(key);
    return number ? std::optional(static_cast<T>(std::llround(*number * factor))) : std::nullopt;
  }

 private:
  const boost::json::object& object_;
};

engine::Target target_named(const std::string& name) {
  const bool mode_ac = name.starts_with('~');
  const std::size_t dash = name.find('-');
  return {mode_ac ? engine::TargetKind::kModeAc : engine::TargetKind::kModeS,
          static_cast<std::uint32_t>(std::stoul(name.substr(mode_ac ? 1 : 0), nullptr, 16)),
          static_cast<std::uint8_t>(
              dash == std::string::npos ? 0 : std::stoi(name.substr(dash + 1)) - 1)};
}

void read_flags(const Fields& fields, engine::Report& report) {
  report.ident = fields.get<bool>("ident").value_or(false);
  report.on_ground = fields.get<bool>("on_ground").value_or(false);
  report.alert = fields.get<bool>("alert").value_or(false);
  report.adsb_lost = fields.get<bool>("adsb_lost").value_or(false);
  report.height_unchecked = fields.get<bool>("height_unchecked").value_or(false);
  report.time_unchecked = fields.get<bool>("time_unchecked").value_or(false);
  report.altitude_stale = fields.get<bool>("altitude_stale").value_or(false);
  report.squawk_stale = fields.get<bool>("squawk_stale").value_or(false);
  report.squawk_from_mode_a = report.target.kind == engine::TargetKind::kModeS &&
                              fields.get<bool>("codes_unchecked").value_or(false);
  report.shared_address = fields.get<bool>("shared_address").value_or(false);
  if (fields.get<bool>("non_icao_address").value_or(false)) {
    report.address_type = engine::AddressType::kNonIcao;
  }
  if (const auto adsb = fields.get<std::string>("adsb")) {
    report.adsb = *adsb == "sound" ? engine::AdsbVerdict::kSound : engine::AdsbVerdict::kFalse;
  }
  if (const auto timing = fields.get<std::string>("timing")) {
    report.timing = *timing == "gnss" ? engine::TimeSource::kGnss : engine::TimeSource::kAircraft;
  }
  report.adsb_distance_dm = fields.scaled<std::uint32_t>("adsb_distance_m", 10);
  const auto emergency = fields.get<std::string>("emergency");
  while (emergency && emergency_name(report) != *emergency &&
         emergency_name(report.emergency) != *emergency) {
    if (report.emergency == engine::Emergency::kDownedAircraft) {
      throw std::invalid_argument("no such emergency");
    }
    report.emergency = static_cast<engine::Emergency>(static_cast<int>(report.emergency) + 1);
  }
}

// A value in a register, which follows its status bit.
struct RegisterField {
  const char* key;
  int bits;
  double step;
  double zero = 0;
};

engine::Register register_with(const Fields& values, std::uint64_t message) {
  engine::Register heard{.age_ds = values.scaled<std::uint8_t>("age_s", 10).value()};
  boost::endian::store_big_u56(heard.bits.data(), message);
  return heard;
}

std::optional<engine::Register> register_in(const std::optional<Fields>& values,
                                            std::initializer_list<RegisterField> layout) {
  if (!values) {
    return std::nullopt;
  }
  std::uint64_t message = 0;
  int left = 56;
  for (const RegisterField& field : layout) {
    left -= 1 + field.bits;
    if (const auto value = values->get<double>(field.key)) {
      const std::uint64_t status = 1ULL << field.bits;
      message |= (status | (std::llround((*value - field.zero) / field.step) & (status - 1)))
                 << left;
    }
  }
  return register_with(*values, message);
}

std::optional<engine::Register> advisory_in(const std::optional<Fields>& values) {
  if (!values) {
    return std::nullopt;
  }
  const auto threat = values->get<std::string>("threat");
  return register_with(*values,
                       std::uint64_t{kAdvisoryRegister} << 48 |
                           values->get<std::uint64_t>("ara").value() << 34 |
                           values->get<std::uint64_t>("rac").value() << 30 |
                           (values->get<bool>("terminated").value() ? 1U << 29 : 0) |
                           (values->get<bool>("several_threats").value() ? 1U << 28 : 0) |
                           (threat ? 1U << 26 | std::stoul(*threat, nullptr, 16) << 2 : 0));
}

std::optional<engine::Registers> registers_in(const Fields& fields) {
  constexpr double kAngleDeg = 90.0 / 512;
  const engine::Registers found{
      advisory_in(fields.part("advisory")),
      register_in(fields.part("vertical_intention"), {{"selected_alt_ft", 12, 16},
                                                      {"fms_alt_ft", 12, 16},
                                                      {"pressure_setting_hpa", 12, 0.1, 800}}),
      register_in(fields.part("track_and_turn"), {{"roll_deg", 10, kAngleDeg},
                                                  {"track_deg", 11, kAngleDeg},
                                                  {"ground_speed_kt", 10, 2},
                                                  {"turn_deg_per_s", 10, 1.0 / 32},
                                                  {"true_airspeed_kt", 10, 2}}),
      register_in(fields.part("heading_and_speed"), {{"magnetic_heading_deg", 11, kAngleDeg},
                                                     {"indicated_airspeed_kt", 10, 1},
                                                     {"mach", 10, 0.004},
                                                     {"pressure_climb_ft_per_min", 10, 32},
                                                     {"inertial_climb_ft_per_min", 10, 32}})};
  return found == engine::Registers{} ? std::nullopt : std::optional(found);
}

engine::Report report_of(const Fields& fields) {
  engine::Report report{
      .seq = fields.get<std::uint64_t>("seq").value(),
      .target = target_named(fields.get<std::string>("target").value()),
      .time = {fields.get<std::int64_t>("time_ns").value()},
      .published = {fields.get<std::int64_t>("published_ns").value()},
      .lat_e6 = fields.scaled("lat", 1e6).value(),
      .lon_e6 = fields.scaled("lon", 1e6).value(),
      .height_dm = fields.scaled("height_m", 10),
      .pressure_alt_ft = fields.get<std::int32_t>("pressure_alt_ft"),
      .stations = fields.get<std::vector<StationId>>("stations").value(),
      .calibration_age_ms = fields.get<std::uint16_t>("calibration_age_ms").value(),
      .track = fields.get<std::uint32_t>("track").value(),
      .callsign = fields.get<std::string>("callsign").value_or(""),
      .accuracy = {fields.scaled<std::uint32_t>("error_major_m", 100 / kEllipse95).value(),
                   fields.scaled<std::uint32_t>("error_minor_m", 100 / kEllipse95).value(),
                   fields.get<std::uint8_t>("error_bearing_deg").value(),
                   fields.scaled<std::uint32_t>("error_height_m", 100 / kInterval95)}};
  if (const auto squawk = fields.get<std::string>("squawk")) {
    report.squawk = static_cast<std::uint16_t>(std::stoul(*squawk, nullptr, 8));
  }
  if (const auto east = fields.scaled("east_m_per_s", 100)) {
    report.velocity = {*east, fields.scaled("north_m_per_s", 100).value(),
                       fields.scaled("up_m_per_s", 100)};
  }
  read_flags(fields, report);
  report.registers = registers_in(fields);
  return report;
}

}  // namespace

engine::Report parse_report(std::string_view line) {
  try {
    return report_of(Fields(boost::json::parse(line)));
  } catch (const std::exception& error) {
    throw Error("not a report ({}): {}", error.what(), line.substr(0, 80));
  }
}

}  // namespace wam::feed
