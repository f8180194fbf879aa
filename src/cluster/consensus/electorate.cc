#include "cluster/consensus/electorate.h"

#include <algorithm>
#include <iterator>

#include "base/contains.h"

namespace wam::cluster {

Electorate electorate_of(const recording::Cut* cut, const recording::Settings& settings) {
  if (cut != nullptr && !cut->electorate.present.empty()) {
    return cut->electorate;
  }
  Electorate electorate;
  for (const recording::Member& member : settings.members) {
    if (member.voter) {
      electorate.present.push_back(member.id);
    }
  }
  return electorate;
}

std::vector<NodeId> all_electors(const Electorate& electorate) {
  std::vector<NodeId> all;
  std::ranges::set_union(electorate.present, electorate.next, std::back_inserter(all));
  return all;
}

const std::vector<NodeId>& electors_after(const Electorate& electorate) {
  return electorate.next.empty() ? electorate.present : electorate.next;
}

bool is_quorum(const Electorate& electorate, std::span<const NodeId> nodes) {
  const auto has_majority = [&](const std::vector<NodeId>& electors) {
    const auto among = [&](NodeId elector) { return contains(nodes, elector); };
    return 2 * std::ranges::count_if(electors, among) > std::ssize(electors);
  };
  return has_majority(electorate.present) && has_majority(electors_after(electorate));
}

}  // namespace wam::cluster
