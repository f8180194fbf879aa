#include "cluster/ingest/admission.h"

#include <algorithm>
#include <limits>
#include <vector>

namespace wam::cluster {
namespace {

constexpr double kBurstSeconds = 2;  // A link that stalled may flush this much at once.
constexpr Duration kAgentClockKept = 5s;

bool in_range(std::int64_t ns) { return ns >= 0 && ns < kLatestTimeNs; }

bool step_within_range(std::int64_t& ns, std::int64_t step_ns) {
  return !__builtin_add_overflow(ns, step_ns, &ns) && in_range(ns);
}

bool is_sensible(const UploadedRun& run) {
  const std::size_t count = run.receptions.size();
  if (count == 0 || count > kMaxRunReceptions ||
      run.first_number > std::numeric_limits<std::uint64_t>::max() - count) {
    return false;
  }
  std::int64_t arrival_ns = 0;
  std::int64_t delivered_ns = 0;
  return std::ranges::all_of(run.receptions, [&](const UploadedReception& reception) {
    return step_within_range(arrival_ns, reception.arrival_step_ns) &&
           step_within_range(delivered_ns, reception.delivered_step_ns);
  });
}

}  // namespace

Admission::StationRecord* Admission::record_of(const Network& network, StationId station) {
  const auto holds_it = [&](std::size_t place) {
    return place < network.stations.size() && network.stations[place].id == station;
  };
  const auto known = stations_.find(station);
  if (known != stations_.end() && holds_it(known->second.place)) {
    return &known->second;
  }
  const auto found = std::ranges::lower_bound(network.stations, station, {}, &Station::id);
  const auto place = static_cast<std::size_t>(found - network.stations.begin());
  if (!holds_it(place)) {
    return nullptr;
  }
  StationRecord& record = stations_[station];
  record.place = place;
  return &record;
}

std::optional<Refusal> Admission::check(const Network& network, const Identity& sender,
                                        const Upload& upload, const UploadedRun& run,
                                        SteadyTime now) {
  if (sender.station && *sender.station != run.station) {
    return Refusal::kNotYourStation;
  }
  StationRecord* const record = record_of(network, run.station);
  if (record == nullptr) {
    return Refusal::kUnknownStation;
  }
  if (!is_sensible(run) || !in_range(upload.sent.ns)) {
    return Refusal::kAbsurd;
  }
  if (upload.backlog) {
    return std::nullopt;
  }
  StationRecord& station = *record;
  const double paid =
      to_seconds(now - station.heard.value_or(now)) * kMaxStationReceptionsPerSecond;
  station = {std::max(0.0, station.charged - paid), now, upload.sent, station.place};
  if (station.charged > kBurstSeconds * kMaxStationReceptionsPerSecond) {
    return Refusal::kTooFast;
  }
  station.charged += static_cast<double>(run.receptions.size());
  return std::nullopt;
}

std::vector<AgentClock> Admission::agent_clocks(SteadyTime now) const {
  std::vector<AgentClock> readings;
  for (const auto& [id, station] : stations_) {
    if (station.heard && now - *station.heard < kAgentClockKept) {
      readings.push_back({id, station.sent + (now - *station.heard)});
    }
  }
  return readings;
}

}  // namespace wam::cluster
