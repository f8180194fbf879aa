#include "cluster/ticks/agents_time.h"

#include <algorithm>
#include <utility>

namespace wam::cluster {
namespace {

constexpr std::size_t kMostQuantiles = 31;

}  // namespace

AgentClocks summary_of(std::vector<WallTime> readings) {
  std::ranges::sort(readings);
  AgentClocks clocks{static_cast<std::uint32_t>(readings.size())};
  const std::size_t parts = std::min(readings.size(), kMostQuantiles);
  for (std::size_t part = 0; part < parts; ++part) {
    clocks.quantiles.push_back(readings[(2 * part + 1) * readings.size() / (2 * parts)]);
  }
  return clocks;
}

std::optional<WallTime> agents_time(const View& view) {
  std::vector<std::pair<WallTime, double>> votes;
  double stations = 0;
  for (const Peer& peer : view.peers()) {
    const AgentClocks& clocks = peer.news.agents;
    if (!peer.responsive) {
      continue;
    }
    for (const WallTime reading : clocks.quantiles) {
      votes.emplace_back(reading, clocks.stations / static_cast<double>(clocks.quantiles.size()));
      stations += votes.back().second;
    }
  }
  std::ranges::sort(votes);
  double below = 0;
  for (const auto& [reading, weight] : votes) {
    below += weight;
    if (2 * below > stations) {
      return reading;
    }
  }
  return std::nullopt;
}

}  // namespace wam::cluster
