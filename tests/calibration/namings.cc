#include "namings.h"

#include <fmt/core.h>
#include <algorithm>
#include <boost/json.hpp>
#include <fstream>
#include <set>
#include <sstream>

namespace wam::bench {
namespace {

constexpr Duration kNamingLimit = 10s;
// A clock that changes before it is first calibrated has no past to differ from.
constexpr Duration kFirstCalibration = 3s;
constexpr Duration kCounterSpan{(std::int64_t{1} << 48) * 250 / 3};  // 48 bits at 12 MHz.

bool is_to_be_named(const std::string& kind) {
  static const std::set<std::string> kinds = {
      "clock_step",        "reboot",          "drift_jump",       "wrong_rate",
      "misplaced_station", "station_in_feet", "misplaced_beacon", "beacon_in_feet",
      "shared_stream",     "moved_station",   "swapped_stations", "frame_stamp",
      "level_stamp"};
  return kinds.contains(kind);
}

}  // namespace

Namings::Namings(const std::filesystem::path& scenario_json) {
  std::stringstream text;
  text << std::ifstream(scenario_json).rdbuf();
  const boost::json::value scenario = boost::json::parse(text.str());
  start_ = {scenario.at("start_ns").as_int64()};
  for (const boost::json::value& entry : scenario.at("faults").as_array()) {
    const boost::json::object& fault = entry.as_object();
    const std::string kind(fault.at("kind").as_string());
    const auto* start = fault.if_contains("start_ns");
    const WallTime begins{start != nullptr ? start->as_int64() : start_.ns};
    if (is_to_be_named(kind)) {
      const std::string who =
          fault.contains("station")
              ? fmt::format("station {}", fault.at("station").as_int64())
              : fmt::format("beacon {}", fault.at("beacon").as_string().c_str());
      faults_.push_back({kind, who, fault.at("size").to_number<double>(), begins});
    }
  }
}

void Namings::note(const std::string& who, std::string_view verdict,
                   const std::optional<engine::SurveyError>& error, WallTime now) {
  std::string text(verdict);
  if (error) {
    text +=
        fmt::format(" by {:.0f} E {:.0f} N {:.0f} up", error->east_m, error->north_m, error->up_m);
  }
  bool faulty = false;
  for (Fault& fault : faults_) {
    if (fault.who == who && fault.start <= now) {
      faulty = true;
      fault.named = fault.named.value_or(now);
      fault.named_as = text;
    }
  }
  if (!faulty) {
    wrongly_named_.try_emplace(who, fmt::format("{} at {:.0f} s", text, to_seconds(now - start_)));
  }
}

void Namings::note_silence(const std::string& who, WallTime now) {
  for (Fault& fault : faults_) {
    if (fault.who == who && fault.kind == "reboot" && fault.start <= now && !fault.named) {
      fault.named = now;
      fault.named_as = "silent";
    }
  }
}

void Namings::note_no_beacon(const std::string& who, WallTime now) {
  for (Fault& fault : faults_) {
    if (fault.who == who && fault.start <= now && now - fault.start <= kNamingLimit) {
      ++fault.seconds_without_beacon;
    }
  }
}

void Namings::find_wraps(std::span<const engine::Batch> batches, WallTime now) {
  for (const engine::Batch& batch : batches) {
    StationTime& last = last_stamps_[batch.station];
    if (std::chrono::abs(last - batch.last_arrival - kCounterSpan) < 10s) {
      faults_.push_back(
          {"wrap", fmt::format("station {}", batch.station), -to_seconds(kCounterSpan), now});
    }
    last = batch.last_arrival;
  }
}

void Namings::add(const engine::NetworkHealth& health) {
  end_ = health.time;
  for (const engine::StationHealth& station : health.stations) {
    if (is_fault(station.verdict)) {
      note(fmt::format("station {}", station.id), name(station.verdict), station.survey_error,
           health.time);
    } else if (station.verdict == engine::StationVerdict::kSilent) {
      note_silence(fmt::format("station {}", station.id), health.time);
    } else if (station.verdict == engine::StationVerdict::kNoBeacon) {
      note_no_beacon(fmt::format("station {}", station.id), health.time);
    }
  }
  for (const engine::BeaconHealth& beacon : health.beacons) {
    if (beacon.verdict == engine::BeaconVerdict::kMisplaced) {
      note(fmt::format("beacon {:06X}", beacon.address), name(beacon.verdict), beacon.survey_error,
           health.time);
    }
  }
}

void Namings::print() const {
  int due = 0;
  int in_time = 0;
  for (const Fault& fault : faults_) {
    const bool unseen = fault.start > start_ && fault.start - start_ < kFirstCalibration;
    if (!fault.named && (unseen || end_ - fault.start < kNamingLimit)) {
      continue;
    }
    ++due;
    const Duration taken = fault.named.value_or(end_) - fault.start;
    in_time += fault.named && taken <= kNamingLimit ? 1 : 0;
    fmt::print("  {} {}: {} of {:.3g} at {:.1f} s, {} after {:.1f} s ({} s without a beacon)\n",
               fault.named && taken <= kNamingLimit ? "named" : "MISSED", fault.who, fault.kind,
               fault.size, to_seconds(fault.start - start_),
               fault.named ? fault.named_as : "nothing", to_seconds(taken),
               fault.seconds_without_beacon);
  }
  for (const auto& [who, text] : wrongly_named_) {
    fmt::print("  WRONG {}: {}\n", who, text);
  }
  fmt::print("named within 10 s: {} of {}; sound ones named: {}\n", in_time, due,
             wrongly_named_.size());
}

}  // namespace wam::bench
