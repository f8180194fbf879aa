#include "cluster/ticks/agents_time.h"

#include <algorithm>
#include <utility>

namespace wam::cluster {
namespace {

constexpr std::size_t kMostVotes = 128;

// A large network votes by a sample, which is the same at every gateway.
std::uint32_t lot_of(const AgentClock& clock) { return clock.station * 0x9E3779B1U; }

// Delay only makes a clock seem slow, so a station's latest reading is its best.
void keep_one_vote_each(std::vector<AgentClock>& clocks) {
  std::ranges::sort(clocks, {},
                    [](const AgentClock& it) { return std::pair(lot_of(it), -it.reading.ns); });
  clocks.erase(std::ranges::unique(clocks, {}, &AgentClock::station).begin(), clocks.end());
  clocks.resize(std::min(clocks.size(), kMostVotes));
}

}  // namespace

AgentClocks summary_of(std::vector<AgentClock> clocks) {
  keep_one_vote_each(clocks);
  AgentClocks summary;
  for (const AgentClock& clock : clocks) {
    summary.latest = std::max(summary.latest, clock.reading);
  }
  for (const auto& [station, reading] : clocks) {
    summary.stations.push_back({station, (summary.latest - reading) / 1ms});
  }
  return summary;
}

std::optional<WallTime> agents_time(const View& view, double quantile) {
  std::vector<AgentClock> votes;
  for (const Peer& peer : view.peers()) {
    if (peer.responsive) {
      for (const auto& [station, behind_ms] : peer.news.agents.stations) {
        votes.push_back({station, peer.news.agents.latest - 1ms * behind_ms});
      }
    }
  }
  if (votes.empty()) {
    return std::nullopt;
  }
  keep_one_vote_each(votes);
  const auto chosen =
      votes.begin() + static_cast<std::ptrdiff_t>(quantile * static_cast<double>(votes.size()));
  std::ranges::nth_element(votes, chosen, {}, &AgentClock::reading);
  return chosen->reading;
}

}  // namespace wam::cluster
