#include "feed/report_json.h"

#include <fmt/compile.h>
#include <fmt/format.h>
#include <array>
#include <boost/json/serialize.hpp>
#include <cmath>
#include <string_view>

#include "engine/unconditional.h"
#include "feed/decimal.h"
#include "feed/registers_json.h"

namespace wam::feed {
namespace {

// Writes into room that is made once for a whole line, and cut to size at the end.
class Line {
 public:
  Line(std::string& out, std::size_t room) : out_(out) {
    out.resize(out.size() + room);
    next_ = &out[out.size() - room];
  }
  Line(const Line&) = delete;
  Line& operator=(const Line&) = delete;
  ~Line() { out_.resize(static_cast<std::size_t>(next_ - out_.data())); }

  void operator+=(std::string_view text) { next_ = std::ranges::copy(text, next_).out; }
  void operator+=(Decimal number) { next_ = write_decimal(number, next_); }

 private:
  std::string& out_;
  char* next_ = nullptr;
};

// For 44 fields, whose keys with their punctuation are no longer than this.
constexpr std::size_t kLongestKey = 24;
constexpr std::size_t kRoomForFields = 44 * (kLongestKey + kLongestDecimal);

// `key` comes with its punctuation. Inline, so that its length and the places are constants.
[[gnu::always_inline]] inline void put(Line& out, std::string_view key,
                                       std::optional<std::int64_t> units, std::size_t places = 0) {
  out += key;
  if (units) {
    out += Decimal{*units, places};
  } else {
    out += "null";
  }
}

std::int64_t scaled_dm(std::uint32_t cm, double factor) { return std::llround(cm * factor / 10); }

void put_contract_fields(const engine::Report& report, Line& out) {
  put(out, R"({"seq":)", static_cast<std::int64_t>(report.seq));
  out += R"(,"target":")";
  out += target_name(report.target);
  put(out, R"(","time_ns":)", report.time.ns);
  put(out, R"(,"published_ns":)", report.published.ns);
  put(out, R"(,"lat":)", report.lat_e6, 6);
  put(out, R"(,"lon":)", report.lon_e6, 6);
  put(out, R"(,"height_m":)", report.height_dm, 1);
  put(out, R"(,"pressure_alt_ft":)", report.pressure_alt_ft);
  out += R"(,"squawk":)";
  out += report.squawk ? fmt::format(FMT_COMPILE("\"{:04o}\""), *report.squawk) : "null";
  out += R"(,"stations":[)";
  std::string_view separator;
  for (const StationId station : report.stations) {
    put(out, std::exchange(separator, ","), station);
  }
  put(out, R"(],"calibration_age_ms":)", report.calibration_age_ms);
}

void put_motion(const std::optional<engine::Velocity>& velocity, Line& out) {
  if (!velocity) {
    out += R"(,"east_m_per_s":null,"north_m_per_s":null,"up_m_per_s":null)";
    return;
  }
  put(out, R"(,"east_m_per_s":)", velocity->east_cm_per_s, 2);
  put(out, R"(,"north_m_per_s":)", velocity->north_cm_per_s, 2);
  put(out, R"(,"up_m_per_s":)", velocity->up_cm_per_s, 2);
}

void put_accuracy(const engine::Accuracy& accuracy, Line& out) {
  put(out, R"(,"error_major_m":)", ellipse_95_dm(accuracy.major_cm), 1);
  put(out, R"(,"error_minor_m":)", ellipse_95_dm(accuracy.minor_cm), 1);
  put(out, R"(,"error_bearing_deg":)", accuracy.bearing_deg);
  if (accuracy.height_cm) {
    put(out, R"(,"error_height_m":)", scaled_dm(*accuracy.height_cm, kInterval95), 1);
  } else {
    out += R"(,"error_height_m":null)";
  }
}

// These appear only when they say something.
void put_flags(const engine::Report& report, Line& out) {
  if (report.height_unchecked) {
    out += R"(,"height_unchecked":true)";
  }
  if (report.time_unchecked) {
    out += R"(,"time_unchecked":true)";
  }
  if (report.altitude_stale) {
    out += R"(,"altitude_stale":true)";
  }
  if (engine::are_codes_unchecked(report)) {
    out += R"(,"codes_unchecked":true)";
  }
  if (report.squawk_stale) {
    out += R"(,"squawk_stale":true)";
  }
  if (report.ident) {
    out += R"(,"ident":true)";
  }
  if (report.on_ground) {
    out += R"(,"on_ground":true)";
  }
  if (report.alert) {
    out += R"(,"alert":true)";
  }
  if (const std::string_view emergency = emergency_name(report); !emergency.empty()) {
    out += R"(,"emergency":")";
    out += emergency;
    out += "\"";
  }
  if (report.address_type == engine::AddressType::kNonIcao) {
    out += R"(,"non_icao_address":true)";
  }
  if (report.shared_address) {
    out += R"(,"shared_address":true)";
  }
  if (report.adsb != engine::AdsbVerdict::kNotHeard) {
    out += report.adsb == engine::AdsbVerdict::kSound ? R"(,"adsb":"sound")" : R"(,"adsb":"false")";
  }
  if (report.timing != engine::TimeSource::kBeacon) {
    out += report.timing == engine::TimeSource::kGnss ? R"(,"timing":"gnss")"
                                                      : R"(,"timing":"aircraft")";
  }
  if (report.adsb_lost) {
    out += R"(,"adsb_lost":true)";
  }
  if (report.adsb_distance_dm) {
    put(out, R"(,"adsb_distance_m":)", report.adsb_distance_dm, 1);
  }
}

}  // namespace

std::int64_t ellipse_95_dm(std::uint32_t deviation_cm) {
  return scaled_dm(deviation_cm, kEllipse95);
}

std::string target_name(const engine::Target& target) {
  std::string name = fmt::format(FMT_COMPILE("{:06X}"), target.id);
  if (target.kind == engine::TargetKind::kModeAc) {
    name.insert(name.begin(), '~');
  }
  if (target.twin != 0) {
    name += fmt::format("-{}", target.twin + 1);
  }
  return name;
}

std::string_view emergency_name(engine::Emergency state) {
  constexpr std::array<std::string_view, 7> kNames{"",
                                                   "general",
                                                   "medical",
                                                   "minimum_fuel",
                                                   "no_communications",
                                                   "unlawful_interference",
                                                   "downed_aircraft"};
  const auto index = static_cast<std::size_t>(state);
  return kNames[index < kNames.size() ? index : 1];
}

std::string_view emergency_name(const engine::Report& report) {
  using enum engine::Emergency;
  engine::Emergency state = report.emergency;
  if (report.squawk == 07500) {
    state = kUnlawfulInterference;
  } else if (state != kUnlawfulInterference && state != kDownedAircraft) {
    state = report.squawk == 07700 ? kGeneral : report.squawk == 07600 ? kNoCommunications : state;
  }
  return emergency_name(state);
}

void append_json(const engine::Report& report, std::string& out, std::optional<WallTime> received,
                 const Origin* origin) {
  const std::string callsign =
      report.callsign.empty() ? "null"
                              : boost::json::serialize(boost::json::string_view(report.callsign));
  const std::string registers = report.registers ? registers_json(*report.registers) : "";
  Line line(out, kRoomForFields + callsign.size() + registers.size() +
                     report.stations.size() * kLongestDecimal);
  put_contract_fields(report, line);
  put(line, R"(,"track":)", report.track);
  line += R"(,"callsign":)";
  line += callsign;
  put_motion(report.velocity, line);
  put_accuracy(report.accuracy, line);
  put_flags(report, line);
  line += registers;
  if (origin != nullptr) {
    put(line, R"(,"centre":)", origin->centre);
    line += R"(,"centre_target":")";
    line += target_name(origin->target);
    put(line, R"(","centre_track":)", origin->track);
  }
  if (received) {
    put(line, R"(,"received_ns":)", received->ns);
  }
  line += "}\n";
}

}  // namespace wam::feed
