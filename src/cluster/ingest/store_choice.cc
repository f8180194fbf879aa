#include "cluster/ingest/store_choice.h"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>
#include <tuple>

#include "cluster/upkeep/duties.h"

namespace wam::cluster {
namespace {

// A voter's work and reports grow with all the traffic, and the others' with their share. So in a
// cluster of this size or more, a voter stores only its own blocks.
constexpr std::size_t kSpareVotersFrom = 9;

// Spaces the nodes of each zone evenly round a ring, so that each is as often the next of its zone.
void interleave_zones(std::span<Candidate> ring) {
  std::map<std::string_view, std::pair<double, double>> seen_and_size;
  for (const Candidate& each : ring) {
    ++seen_and_size[each.member->zone].second;
  }
  std::map<NodeId, double> places;
  for (const Candidate& each : ring) {
    auto& [seen, size] = seen_and_size[each.member->zone];
    places[each.member->id] = (seen++ + 0.5) / size;
  }
  std::ranges::sort(ring, {}, [&](const Candidate& each) {
    return std::tie(places[each.member->id], each.member->zone);
  });
}

double fullest_share_without(std::span<const recording::Member> members, NodeId lost) {
  std::vector<Candidate> candidates;
  for (const recording::Member& member : members) {
    candidates.push_back({&member, member.id != lost});
  }
  // Enough for the last, unfinished lap of the ring not to matter.
  const std::uint64_t turns = 4 * members.size();
  std::map<NodeId, double> blocks;
  double most = 0;
  for (const Candidate& gateway : candidates) {
    for (std::uint64_t turn = 0; gateway.available && turn < turns; ++turn) {
      for (const NodeId store :
           choose_stores(candidates, gateway.member->id, turn, upkeep::kCopies)) {
        most = std::max(most, ++blocks[store]);
      }
    }
  }
  return most / static_cast<double>(turns * (members.size() - 1));
}

}  // namespace

std::vector<NodeId> choose_stores(std::span<const Candidate> candidates, NodeId gateway,
                                  std::uint64_t turn, std::size_t count) {
  const auto id_of = [](const Candidate& each) { return each.member->id; };
  std::vector<Candidate> ring;
  std::vector<Candidate> last_resorts;
  for (const Candidate& each : candidates) {
    const bool is_spared = is_voter(each) && candidates.size() >= kSpareVotersFrom;
    (each.available && !each.member->leaving && !is_spared ? ring : last_resorts).push_back(each);
  }
  interleave_zones(ring);

  // Each gateway starts at another place, so the load is even at each moment too.
  auto start = static_cast<std::size_t>(std::ranges::find(ring, gateway, id_of) - ring.begin());
  if (const auto own = std::ranges::find(last_resorts, gateway, id_of); own != last_resorts.end()) {
    start = static_cast<std::size_t>(own - last_resorts.begin()) * start / last_resorts.size();
  }
  if (!ring.empty()) {
    std::ranges::rotate(ring,
                        ring.begin() + static_cast<std::ptrdiff_t>((start + turn) % ring.size()));
  }
  ring.insert(ring.end(), last_resorts.begin(), last_resorts.end());
  std::ranges::stable_partition(ring,
                                [&](const Candidate& each) { return id_of(each) == gateway; });
  return spread_over_zones(ring, count);
}

double fullest_store_share(std::span<const recording::Member> members) {
  if (members.size() <= upkeep::kCopies + 1) {
    return 1;
  }
  std::set<std::pair<std::string_view, bool>> kinds_lost;
  double most = 0;
  for (const recording::Member& member : members) {
    if (kinds_lost.emplace(member.zone, member.voter).second) {
      most = std::max(most, fullest_share_without(members, member.id));
    }
  }
  return most;
}

}  // namespace wam::cluster
