#include "cluster/compute/placement.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <tuple>

#include "base/contains.h"
#include "engine/routing.h"

namespace wam::cluster {
namespace {

// Publishing and etcd cost a voter about as much as 32 lanes at the loads that call for a large
// cluster. A small one has too few other nodes to take so many off its voters.
constexpr std::size_t kSmallCluster = 6;
int voter_load(std::size_t nodes) { return nodes <= kSmallCluster ? 6 : 32; }

// Lanes go to seats, and the first three seats bear a voter's load. So that a vote can pass on
// without moving every lane, the new voter changes seats with the old in a large cluster, and in a
// small one nobody does.
std::vector<Candidate> seated(std::span<const Candidate> candidates) {
  std::vector<Candidate> seats(candidates.begin(), candidates.end());
  if (seats.size() <= kSmallCluster) {
    return seats;
  }
  const auto others = seats.begin() + recording::kVoters;
  for (Candidate& seat : std::span(seats.begin(), others)) {
    const auto voter = std::find_if(others, seats.end(), is_voter);
    if (!is_voter(seat) && voter != seats.end()) {
      std::swap(seat, *voter);
    }
  }
  return seats;
}

// Aircraft with no code of their own share these: for visual flight in Europe and in America, for
// those that were given none, and for those that Mode S identifies. Their lanes cost about so many
// more of the others where such aircraft crowd (journal/lanes-by-hash-or-geography.md).
constexpr std::array<std::pair<Code, int>, 4> kSharedCodes{
    {{07000, 5}, {01200, 5}, {02000, 1}, {01000, 1}}};

using Chosen = std::vector<std::size_t>;  // Indexes of candidates.

// The node to add to `chosen`: one of a new zone, then the least loaded, then the next from
// `start`.
std::optional<std::size_t> pick(std::span<const Candidate> candidates, const Chosen& chosen,
                                const std::vector<int>& load, std::size_t start) {
  std::optional<std::size_t> best;
  std::tuple<bool, bool, int> best_cost;
  for (std::size_t step = 0; step < candidates.size(); ++step) {
    const std::size_t index = (start + step) % candidates.size();
    if (!candidates[index].available || contains(chosen, index)) {
      continue;
    }
    const recording::Member& member = *candidates[index].member;
    const bool zone_used = std::ranges::any_of(
        chosen, [&](std::size_t other) { return same_zone(*candidates[other].member, member); });
    const std::tuple cost(member.leaving, zone_used, load[index]);
    if (!best || cost < best_cost) {
      best = index;
      best_cost = cost;
    }
  }
  return best;
}

void fill(std::span<const Candidate> candidates, std::size_t copies, std::size_t lane,
          Chosen& chosen, std::vector<int>& load) {
  while (chosen.size() < copies) {
    // Turning the start from round to round pairs each node with many others.
    const std::size_t start = lane + chosen.size() * (1 + lane / candidates.size());
    const auto next = pick(candidates, chosen, load, start);
    if (!next) {
      return;
    }
    chosen.push_back(*next);
    load[*next] += weight_of_lane(static_cast<engine::LaneId>(lane));
  }
}

}  // namespace

int weight_of_lane(engine::LaneId lane) {
  int weight = 1;
  for (const auto& [code, extra] : kSharedCodes) {
    weight += engine::lane_of_code(code) == lane ? extra : 0;
  }
  return weight;
}

bool same_zone(const recording::Member& a, const recording::Member& b) {
  return a.id == b.id || (!a.zone.empty() && a.zone == b.zone);
}

LanePlacement place_lanes(std::span<const Candidate> nodes, std::size_t copies,
                          const LaneSet& disputed) {
  const std::vector<Candidate> candidates = seated(nodes);
  std::vector<Candidate> everyone;
  std::vector<int> load;
  for (const Candidate& candidate : candidates) {
    everyone.push_back({candidate.member, true});
    load.push_back(load.size() < recording::kVoters ? voter_load(candidates.size()) : 0);
  }
  std::array<Chosen, engine::kLaneCount> chosen;
  // The heavy lanes go first, so that the light ones can even out the load.
  std::array<engine::LaneId, engine::kLaneCount> lanes{};
  std::iota(lanes.begin(), lanes.end(), 0);
  const auto light = std::ranges::stable_partition(
      lanes, [](engine::LaneId lane) { return weight_of_lane(lane) > 1; });
  for (const engine::LaneId lane : std::span(lanes.begin(), light.begin())) {
    fill(everyone, copies, lane, chosen[lane], load);
  }
  for (std::size_t copy = 1; copy <= copies; ++copy) {
    for (const engine::LaneId lane : light) {
      fill(everyone, copy, lane, chosen[lane], load);
    }
  }
  for (const engine::LaneId lane : lanes) {
    std::erase_if(chosen[lane], [&](std::size_t index) { return !candidates[index].available; });
    fill(candidates, copies, lane, chosen[lane], load);
  }
  LanePlacement placement;
  for (std::size_t lane = 0; lane < chosen.size(); ++lane) {
    fill(candidates, disputed[lane] ? copies + 1 : copies, lane, chosen[lane], load);
    for (const std::size_t index : chosen[lane]) {
      placement[lane].push_back(candidates[index].member->id);
    }
  }
  return placement;
}

std::vector<NodeId> rank_stores(std::span<const Candidate> candidates, NodeId gateway) {
  const auto own =
      std::ranges::find(candidates, gateway, [](const Candidate& each) { return each.member->id; });
  const auto start = static_cast<std::size_t>(own - candidates.begin());
  const std::vector<int> no_load(candidates.size());
  Chosen chosen;
  std::vector<NodeId> ranked;
  while (const auto next = pick(candidates, chosen, no_load, start)) {
    chosen.push_back(*next);
    ranked.push_back(candidates[*next].member->id);
  }
  return ranked;
}

}  // namespace wam::cluster
