#include "feed/registers_json.h"

#include <fmt/format.h>
#include <cmath>

#include "feed/decimal.h"
#include "radio/registers.h"

namespace wam::feed {
namespace {

void put(std::string& out, std::string_view key, std::optional<double> value,
         std::size_t places = 0) {
  out.append(",\"").append(key).append("\":");
  if (value) {
    append_decimal({std::llround(*value * std::pow(10, places)), places}, out);
  } else {
    out += "null";
  }
}

void put(std::string& out, const Advisory& values) {
  out += fmt::format(R"(,"ara":{},"rac":{},"terminated":{},"several_threats":{},"threat":{})",
                     values.active, values.complements, values.terminated, values.several_threats,
                     values.threat ? fmt::format("\"{:06X}\"", *values.threat) : "null");
}

void put(std::string& out, const VerticalIntention& values) {
  put(out, "selected_alt_ft", values.selected_alt_ft);
  put(out, "fms_alt_ft", values.fms_alt_ft);
  put(out, "pressure_setting_hpa", values.pressure_setting_hpa, 1);
}

void put(std::string& out, const TrackAndTurn& values) {
  put(out, "roll_deg", values.roll_deg, 1);
  put(out, "track_deg", values.track_deg, 1);
  put(out, "ground_speed_kt", values.ground_speed_kt);
  put(out, "turn_deg_per_s", values.turn_deg_per_s, 2);
  put(out, "true_airspeed_kt", values.true_airspeed_kt);
}

void put(std::string& out, const HeadingAndSpeed& values) {
  put(out, "magnetic_heading_deg", values.magnetic_heading_deg, 1);
  put(out, "indicated_airspeed_kt", values.indicated_airspeed_kt);
  put(out, "mach", values.mach, 3);
  put(out, "pressure_climb_ft_per_min", values.pressure_climb_ft_per_min);
  put(out, "inertial_climb_ft_per_min", values.inertial_climb_ft_per_min);
}

}  // namespace

std::string registers_json(const engine::Registers& registers) {
  std::string out;
  const auto add = [&](std::string_view key, const std::optional<engine::Register>& heard,
                       const auto& read) {
    if (const auto values = heard ? read(heard->bits) : std::nullopt) {
      out.append(",\"").append(key).append(R"(":{"age_s":)");
      append_decimal({heard->age_ds, 1}, out);
      put(out, *values);
      out += '}';
    }
  };
  add("advisory", registers.advisory, advisory);
  add("vertical_intention", registers.vertical_intention, vertical_intention);
  add("track_and_turn", registers.track_and_turn, track_and_turn);
  add("heading_and_speed", registers.heading_and_speed, heading_and_speed);
  return out;
}

}  // namespace wam::feed
