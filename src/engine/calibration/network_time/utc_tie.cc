#include "engine/calibration/network_time/utc_tie.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "engine/calibration/order_statistics.h"

namespace wam::engine {
namespace {

// A stamp can be UTC if it is no later than the agents allow, and no earlier than a backlog
// explains.
constexpr double kMostAheadNs = to_ns(100ms);
constexpr double kMostBehindNs = to_ns(5s);
// Stamps are preferred while the standard error of their median is below what hand-overs add.
constexpr double kWorstStampErrorNs = to_ns(8ms);
constexpr double kMedianErrorPerDeviation = 1.86;  // For a normal spread, times 1 / sqrt(count).
constexpr std::size_t kFewestClocks = 3;

// Cells are still joining in the first seconds.
constexpr Duration kSettlingTime = 3s;
constexpr Duration kPeriod = 500ms;
constexpr Duration kFarOff = 50ms;
constexpr Duration kIslandFarOff = 10ms;
constexpr int kSlewOneIn = 1000;

// Links differ from the usual one by about this much.
constexpr Duration kLinkSpread = 50ms;

// From an agent to a tick, by their two clocks. The median of all agents.
Duration usual_transit(const Records& records) {
  std::vector<Duration> transits;
  for (const StationRecord& station : records.stations) {
    if (const Delivery& delivery = station.delivery; delivery.wall_lead) {
      transits.push_back(delivery.tick_lead - *delivery.wall_lead);
    }
  }
  return transits.empty() ? Duration{} : median(transits);
}

// The earliest agents decide, so one whose wall clock is slow must not count. Its batches seem to
// take longer than the others', and then the ticks speak for it.
Duration credible_lead(const Delivery& delivery, Duration transit) {
  const Duration by_ticks = delivery.tick_lead - transit;
  return *delivery.wall_lead + kLinkSpread < by_ticks ? by_ticks + kLinkSpread
                                                      : *delivery.wall_lead;
}

// UTC less network time, by the island's clocks and agents.
std::optional<Duration> estimate(const Records& records, const Island& island, Duration transit) {
  std::vector<double> by_stamp;
  std::vector<double> by_agent;
  for (const StationIndex index : island.stations) {
    const StationRecord& station = records.stations[index];
    if (station.delivery.wall_lead) {
      const auto& map = station.adjusted->map;
      by_stamp.push_back(-map.ns_after(NetworkTime{map.from.ns}, map.from));
      by_agent.push_back(-map.ns_after(
          NetworkTime{map.from.ns} + credible_lead(station.delivery, transit), map.from));
    }
  }
  if (by_agent.size() < kFewestClocks) {
    return std::nullopt;
  }
  const double latest_ns = ranked(by_agent, 1 + by_agent.size() / 32);
  std::erase_if(by_stamp, [&](double ns) {
    return ns > latest_ns + kMostAheadNs || ns < latest_ns - kMostBehindNs;
  });
  if (by_stamp.size() >= kFewestClocks) {
    const double middle_ns = median(by_stamp);
    for (double& ns : by_stamp) {
      ns = std::abs(ns - middle_ns);
    }
    if (kMedianErrorPerDeviation * median(by_stamp) <
        kWorstStampErrorNs * std::sqrt(static_cast<double>(by_stamp.size()))) {
      return round_ns(middle_ns);
    }
  }
  return round_ns(latest_ns);
}

}  // namespace

bool UtcTie::is_due(WallTime tick_time) const {
  return !first_estimate_at || tick_time - *first_estimate_at < kSettlingTime ||
         tick_time - estimated_at >= kPeriod;
}

void UtcTie::update(Records& records, std::span<const Island> islands, WallTime tick_time) {
  const Duration transit = usual_transit(records);
  for (const Island& island : islands) {
    const std::optional<Duration> wanted = estimate(records, island, transit);
    if (!wanted) {
      continue;
    }
    const Duration error = *wanted - utc_less_network;
    if (&island != &islands.front()) {
      if (std::chrono::abs(error) > kIslandFarOff) {
        shift(records, island, to_network(tick_time), to_ns(error), 0);
      }
      continue;
    }
    if (!is_tied(tick_time)) {
      first_estimate_at = tick_time;
    }
    const Duration most = (tick_time - estimated_at) / kSlewOneIn;
    const bool at_once =
        tick_time - *first_estimate_at < kSettlingTime || std::chrono::abs(error) > kFarOff;
    utc_less_network += at_once ? error : std::clamp(error, -most, most);
    estimated_at = tick_time;
  }
}

}  // namespace wam::engine
