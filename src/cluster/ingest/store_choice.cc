#include "cluster/ingest/store_choice.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/contains.h"
#include "cluster/upkeep/duties.h"

namespace wam::cluster {
namespace {

// A voter's work and reports grow with all the traffic, and the others' with their share. So in a
// cluster of this size or more, a voter stores only its own blocks.
constexpr std::size_t kSpareVotersFrom = 9;
constexpr std::uint64_t kPlannedTurns = 256;

// Gateways choose one after another, each the stores that have been chosen least. All of them work
// out the same sequence, so the load is even within a turn too.
class Dealing {
 public:
  Dealing(std::span<const Candidate> candidates, std::uint64_t turn) {
    for (const Candidate& each : candidates) {
      stores_.push_back({.node = each,
                         .is_spared = is_voter(each) && candidates.size() >= kSpareVotersFrom,
                         .lot = digest(serial::encode(std::tie(turn, each.member->id)))});
    }
    std::ranges::sort(stores_, {}, &Store::lot);
    for (const Store& each : stores_) {
      if (each.node.available) {
        gateways_.push_back(each.node.member->id);
      }
    }
  }

  [[nodiscard]] const std::vector<NodeId>& gateways() const { return gateways_; }

  std::vector<NodeId> choose(NodeId gateway, std::size_t count) {
    std::ranges::sort(stores_, {}, [&](const Store& each) {
      return std::tuple(each.node.member->id != gateway, each.is_spared, each.guests, each.lot);
    });
    std::vector<Candidate> ranked(stores_.size());
    std::ranges::transform(stores_, ranked.begin(), &Store::node);
    std::vector<NodeId> chosen = spread_over_zones(ranked, count);
    for (Store& each : stores_) {
      each.guests +=
          each.node.member->id != gateway && contains(chosen, each.node.member->id) ? 1 : 0;
    }
    return chosen;
  }

 private:
  struct Store {
    Candidate node;
    bool is_spared = false;
    int guests = 0;  // The other gateways that have chosen it.
    Digest lot{};
  };
  std::vector<Store> stores_;
  std::vector<NodeId> gateways_;  // In the order in which they choose.
};

double fullest_share_without(std::span<const recording::Member> members, NodeId lost) {
  std::vector<Candidate> candidates;
  for (const recording::Member& member : members) {
    candidates.push_back({&member, member.id != lost});
  }
  std::map<NodeId, double> blocks;
  double most = 0;
  for (std::uint64_t turn = 0; turn < kPlannedTurns; ++turn) {
    Dealing dealing(candidates, turn);
    for (const NodeId gateway : dealing.gateways()) {
      for (const NodeId store : dealing.choose(gateway, upkeep::kCopies)) {
        most = std::max(most, ++blocks[store]);
      }
    }
  }
  return most / static_cast<double>(kPlannedTurns * (members.size() - 1));
}

}  // namespace

std::vector<NodeId> choose_stores(std::span<const Candidate> candidates, NodeId gateway,
                                  std::uint64_t turn, std::size_t count) {
  Dealing dealing(candidates, turn);
  for (const NodeId earlier : dealing.gateways()) {
    if (earlier == gateway) {
      break;
    }
    dealing.choose(earlier, upkeep::kCopies);
  }
  return dealing.choose(gateway, count);
}

double fullest_store_share(std::span<const recording::Member> members) {
  if (members.size() <= upkeep::kCopies + 1) {
    return 1;
  }
  // Losses differ only by the size of the node's zone, and by its vote.
  std::set<std::pair<std::ptrdiff_t, bool>> kinds_lost;
  double most = 0;
  for (const recording::Member& member : members) {
    const std::ptrdiff_t beside = std::ranges::count_if(
        members, [&](const auto& other) { return !other.voter && same_zone(other, member); });
    if (kinds_lost.emplace(beside, member.voter).second) {
      most = std::max(most, fullest_share_without(members, member.id));
    }
  }
  return most;
}

}  // namespace wam::cluster
