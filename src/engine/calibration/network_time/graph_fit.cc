#include "engine/calibration/network_time/graph_fit.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <queue>

namespace wam::engine {

// A counting sort by the lower node leaves only a few edges to compare at a time.
std::vector<GraphFit::Edge> GraphFit::number_pairs(std::size_t node_count) {
  std::vector<std::uint32_t> ends(node_count);
  for (const auto& [a, b] : edges_) {
    ++ends[std::min(a, b)];
  }
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
  std::vector<std::pair<Node, std::uint32_t>> sorted(edges_.size());
  for (std::uint32_t edge = 0; edge < edges_.size(); ++edge) {
    const auto [a, b] = edges_[edge];
    sorted[ends[std::min(a, b)]++] = {std::max(a, b), edge};
  }
  std::vector<Edge> distinct;
  pair_of_edge_.resize(edges_.size());
  for (Node lower = 0, begin = 0; lower < node_count; begin = ends[lower++]) {
    const std::span own = std::span(sorted).subspan(begin, ends[lower] - begin);
    std::ranges::sort(own);
    for (const auto& [higher, edge] : own) {
      if (distinct.empty() || distinct.back() != Edge{lower, higher}) {
        distinct.emplace_back(lower, higher);
      }
      pair_of_edge_[edge] = static_cast<std::uint32_t>(distinct.size() - 1);
    }
  }
  return distinct;
}

void GraphFit::plan(std::size_t node_count, std::span<const Edge> edges) {
  if (node_count == roots_.size() && std::ranges::equal(edges, edges_)) {
    return;
  }
  edges_.assign(edges.begin(), edges.end());
  if (std::vector<Edge> distinct = number_pairs(node_count);
      node_count != roots_.size() || distinct != planned_) {
    planned_ = std::move(distinct);
    order_removals(node_count);
    plan_joins();
  }
}

void GraphFit::order_removals(std::size_t node_count) {
  neighbours_.resize(node_count);
  for (std::vector<Node>& own : neighbours_) {
    own.clear();
  }
  for (const auto& [a, b] : planned_) {
    neighbours_[a].push_back(b);
    neighbours_[b].push_back(a);
  }
  // A node's entry may have too low a degree, and is put right when it comes up.
  const auto entry_of = [&](Node node) { return neighbours_[node].size() << 32 | node; };
  std::priority_queue<std::uint64_t, std::vector<std::uint64_t>, std::greater<>> by_degree;
  for (Node node = 0; node < node_count; ++node) {
    by_degree.push(entry_of(node));
  }
  constexpr std::uint32_t kNotYet = ~0U;
  turns_.assign(node_count, kNotYet);
  std::vector<Node> order;
  std::vector<std::uint32_t> joined_in(node_count,
                                       kNotYet);  // The last turn that it was a neighbour in.
  while (order.size() < node_count) {
    const std::uint64_t entry = by_degree.top();
    const auto node = static_cast<Node>(entry);
    by_degree.pop();
    if (turns_[node] != kNotYet) {
      continue;
    }
    if (entry != entry_of(node)) {
      by_degree.push(entry_of(node));
      continue;
    }
    turns_[node] = static_cast<std::uint32_t>(order.size());
    order.push_back(node);
    const std::vector<Node>& own = neighbours_[node];
    const std::uint32_t turn = joined_in[node] = turns_[node];
    for (const Node neighbour : own) {
      joined_in[neighbour] = turn;
    }
    for (std::size_t i = 0; i < own.size(); ++i) {
      const Node neighbour = own[i];
      std::vector<Node>& theirs = neighbours_[neighbour];
      const std::size_t degree = theirs.size();
      std::size_t kept = 0;
      for (const Node each : theirs) {  // With no branch, since it would be a toss-up.
        theirs[kept] = each;
        kept += static_cast<std::size_t>(joined_in[each] != turn);
      }
      theirs.resize(kept);
      theirs.insert(theirs.end(), own.begin(), own.end());
      theirs[kept + i] = theirs.back();
      theirs.pop_back();
      if (theirs.size() < degree) {
        by_degree.push(entry_of(neighbour));
      }
    }
  }

  first_arm_.assign(1, 0);
  far_ends_.clear();
  for (const Node node : order) {
    for (const Node neighbour : neighbours_[node]) {
      far_ends_.push_back(turns_[neighbour]);
    }
    std::sort(far_ends_.begin() + first_arm_.back(), far_ends_.end());
    first_arm_.push_back(static_cast<std::uint32_t>(far_ends_.size()));
  }
  roots_.resize(node_count);
  for (const Node node : std::views::reverse(order)) {
    roots_[node] = neighbours_[node].empty() ? node : roots_[neighbours_[node].front()];
  }
}

void GraphFit::plan_joins() {
  const auto seek = [&](std::uint32_t arm, std::uint32_t far_end) {
    while (far_ends_[arm] != far_end) {
      ++arm;
    }
    return arm;
  };
  arm_of_pair_.clear();
  for (const auto& [a, b] : planned_) {
    const auto [near, far] = std::minmax(turns_[a], turns_[b]);
    arm_of_pair_.push_back(seek(first_arm_[near], far));
  }
  joins_.clear();
  for (std::uint32_t turn = 0; turn < turns_.size(); ++turn) {
    for (const std::uint32_t one : arms_of(turn)) {
      std::uint32_t between = first_arm_[far_ends_[one]];
      for (std::uint32_t other = one + 1; other < first_arm_[turn + 1]; ++other) {
        between = seek(between, far_ends_[other]);
        joins_.push_back(between++);
      }
    }
  }
}

const std::vector<double>& GraphFit::by_node() {
  values_.resize(turns_.size());
  std::ranges::transform(turns_, values_.begin(),
                         [&](std::uint32_t turn) { return by_turn_[turn]; });
  return values_;
}

const std::vector<double>& GraphFit::solve(std::span<const Difference> differences) {
  sums_.assign(far_ends_.size(), {});
  for (std::size_t i = 0; i < edges_.size(); ++i) {
    const auto [value, weight] = differences[i];
    Sums& sums = sums_[arm_of_pair_[pair_of_edge_[i]]];
    sums.weight += weight;
    sums.moment += weight * (turns_[edges_[i].first] < turns_[edges_[i].second] ? value : -value);
  }
  auto join = joins_.begin();
  for (std::uint32_t turn = 0; turn < turns_.size(); ++turn) {
    double total = 0;
    for (const std::uint32_t arm : arms_of(turn)) {
      total += sums_[arm].weight;
    }
    for (const std::uint32_t one : arms_of(turn)) {
      const Sums share{sums_[one].weight / total, sums_[one].moment / total};
      for (std::uint32_t other = one + 1; other < first_arm_[turn + 1]; ++other) {
        const Sums later = sums_[other];
        Sums& between = sums_[*join++];
        between.weight += share.weight * later.weight;
        between.moment += share.weight * later.moment - share.moment * later.weight;
      }
    }
  }
  by_turn_.resize(turns_.size());
  for (auto turn = static_cast<std::uint32_t>(turns_.size()); turn-- > 0;) {
    Sums all;
    for (const std::uint32_t arm : arms_of(turn)) {
      all.weight += sums_[arm].weight;
      all.moment += sums_[arm].weight * by_turn_[far_ends_[arm]] - sums_[arm].moment;
    }
    by_turn_[turn] = arms_of(turn).empty() ? 0 : all.moment / all.weight;
  }
  return by_node();
}

// Each node hands the pull of its edges on along its arms, and later gets its value back by them.
const std::vector<double>& GraphFit::solve_again(std::span<const Difference> differences) {
  by_turn_.assign(turns_.size(), 0);
  for (std::size_t i = 0; i < edges_.size(); ++i) {
    const double pull = differences[i].weight * differences[i].value;
    by_turn_[turns_[edges_[i].first]] -= pull;
    by_turn_[turns_[edges_[i].second]] += pull;
  }
  for (std::uint32_t turn = 0; turn < turns_.size(); ++turn) {
    double total = 0;
    for (const std::uint32_t arm : arms_of(turn)) {
      total += sums_[arm].weight;
    }
    const double share = arms_of(turn).empty() ? 0 : by_turn_[turn] / total;
    for (const std::uint32_t arm : arms_of(turn)) {
      by_turn_[far_ends_[arm]] += share * sums_[arm].weight;
    }
  }
  for (auto turn = static_cast<std::uint32_t>(turns_.size()); turn-- > 0;) {
    Sums all{0, by_turn_[turn]};
    for (const std::uint32_t arm : arms_of(turn)) {
      all.weight += sums_[arm].weight;
      all.moment += sums_[arm].weight * by_turn_[far_ends_[arm]];
    }
    by_turn_[turn] = arms_of(turn).empty() ? 0 : all.moment / all.weight;
  }
  return by_node();
}

}  // namespace wam::engine
