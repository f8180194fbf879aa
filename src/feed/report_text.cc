#include "feed/report_text.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <cmath>
#include <numbers>

#include "engine/unconditional.h"
#include "feed/decimal.h"
#include "feed/report_json.h"
#include "geo/csv_reader.h"
#include "geo/geodesy.h"

namespace wam::feed {
namespace {

// A comma, and the number if it is known.
void put(std::string& out, std::optional<std::int64_t> units, std::size_t places = 0) {
  out += ',';
  if (units) {
    append_decimal({*units, places}, out);
  }
}

void put_squawk(std::string& out, std::optional<std::uint16_t> squawk) {
  out += squawk ? fmt::format(",{:04o}", *squawk) : ",";
}

// Readers keep a flag until they are told that it is clear.
void put_flag(std::string& out, bool set, bool known) {
  out += ',';
  if (set || known) {
    out += set ? "-1" : "0";
  }
}

// SBS has room for six hex digits, and many readers drop a line with anything else there. So a
// target with no ICAO address of its own gets one from a block that Annex 10 gives to no state.
std::string sbs_address(const engine::Report& report) {
  constexpr std::uint32_t kBlockSize = 0x100000;
  constexpr std::uint32_t kModeAcBlock = 0xD00000;
  constexpr std::uint32_t kModeSBlock = 0xB00000;
  if (report.target.kind == engine::TargetKind::kModeAc) {
    return fmt::format("{:06X}", kModeAcBlock + report.target.id % kBlockSize);
  }
  if (report.target.twin != 0 || report.address_type == engine::AddressType::kNonIcao) {
    return fmt::format("{:06X}", kModeSBlock + report.track % kBlockSize);
  }
  return target_name(report.target);
}

std::string sbs_time(WallTime time) {
  const std::int64_t ms = to_ms(time - WallTime{});
  return fmt::format("{:%Y/%m/%d,%H:%M:%S}.{:03}", fmt::gmtime(ms / 1000), ms % 1000);
}

void put_speed_and_track(std::string& out, const std::optional<engine::Velocity>& velocity) {
  if (!velocity) {
    out += ",,";
    return;
  }
  const double east = velocity->east_cm_per_s;
  const double north = velocity->north_cm_per_s;
  put(out, std::lround(std::hypot(east, north) / engine::kCmPerSPerKnot));
  put(out, std::lround(360 + std::atan2(east, north) * 180 / std::numbers::pi) % 360);
}

std::string_view adsb_name(const engine::Report& report) {
  if (report.adsb == engine::AdsbVerdict::kNotHeard) {
    return report.adsb_lost ? "lost" : "";
  }
  return report.adsb == engine::AdsbVerdict::kSound ? "sound" : "false";
}

}  // namespace

// New columns go last, so that readers who count them need not change.
std::string csv_header(bool live, bool joined) {
  return fmt::format(
      "seq,target,time_ns,published_ns,lat,lon,height_m,pressure_alt_ft,squawk,stations,"
      "calibration_age_ms,track,callsign,east_m_per_s,north_m_per_s,up_m_per_s,error_major_m,"
      "error_minor_m,error_bearing_deg,{}ident,on_ground,alert,emergency,non_icao_address,"
      "adsb,time_unchecked,altitude_stale,height_unchecked,codes_unchecked{}\n",
      live ? "received_ns," : "", joined ? ",centre,centre_target,centre_track" : "");
}

void append_csv(const engine::Report& report, std::string& out, std::optional<WallTime> received,
                const Origin* origin) {
  out += fmt::format("{},{},{},{}", report.seq, target_name(report.target), report.time.ns,
                     report.published.ns);
  put(out, report.lat_e6, 6);
  put(out, report.lon_e6, 6);
  put(out, report.height_dm, 1);
  put(out, report.pressure_alt_ft);
  put_squawk(out, report.squawk);
  out += fmt::format(",{},{},{},{}", fmt::join(report.stations, " "), report.calibration_age_ms,
                     report.track, csv_field(report.callsign));
  if (report.velocity) {
    put(out, report.velocity->east_cm_per_s, 2);
    put(out, report.velocity->north_cm_per_s, 2);
    put(out, report.velocity->up_cm_per_s, 2);
  } else {
    out += ",,,";
  }
  put(out, ellipse_95_dm(report.accuracy.major_cm), 1);
  put(out, ellipse_95_dm(report.accuracy.minor_cm), 1);
  put(out, report.accuracy.bearing_deg);
  if (received) {
    put(out, received->ns);
  }
  out += fmt::format(",{:d},{:d},{:d},{},{:d},{},{:d},{:d},{:d},{:d}", report.ident,
                     report.on_ground, report.alert, emergency_name(report),
                     report.address_type == engine::AddressType::kNonIcao, adsb_name(report),
                     report.time_unchecked, report.altitude_stale, report.height_unchecked,
                     engine::are_codes_unchecked(report));
  if (origin != nullptr) {
    out += fmt::format(",{},{},{}", origin->centre, target_name(origin->target), origin->track);
  }
  out += '\n';
}

void append_sbs(const engine::Report& report, std::string& out, std::optional<WallTime> received,
                const Origin* /*origin*/) {
  // SBS has neither flags nor errors. So it is not given a time that is unchecked, nor a report
  // whose 95% bound passes 150 m for that reason.
  constexpr std::uint32_t kWorstSigmaCm = 7500;
  if (report.time_unchecked && report.accuracy.major_cm > kWorstSigmaCm) {
    return;
  }
  out += fmt::format("MSG,3,1,1,{},1,{},{},{}", sbs_address(report),
                     report.time_unchecked ? "," : sbs_time(report.time),
                     sbs_time(received.value_or(report.published)), csv_field(report.callsign));
  put(out, engine::unconditional_altitude_ft(report));
  put_speed_and_track(out, report.velocity);
  put(out, report.lat_e6, 6);
  put(out, report.lon_e6, 6);
  out += ',';
  if (report.velocity && report.velocity->up_cm_per_s) {
    append_decimal({std::lround(*report.velocity->up_cm_per_s * 0.6 / kMetresPerFoot)}, out);
  }
  // Even an unchecked one, since common readers raise an emergency by the code and not the flag.
  put_squawk(out, report.squawk);
  const bool is_mode_s = report.target.kind == engine::TargetKind::kModeS;
  put_flag(out, report.alert, is_mode_s);
  put_flag(out, !emergency_name(report).empty(), report.squawk.has_value());
  put_flag(out, report.ident, true);
  put_flag(out, report.on_ground, is_mode_s);
  out += "\r\n";
}

}  // namespace wam::feed
