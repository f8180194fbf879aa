#include "engine/calibration/network_time/graph_fit.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <functional>
#include <queue>

namespace wam::engine {
namespace {

GraphFit::Edge ordered(GraphFit::Edge edge) {
  return {std::min(edge.first, edge.second), std::max(edge.first, edge.second)};
}

}  // namespace

std::uint32_t GraphFit::join(std::vector<std::vector<Arm>>& arms, Node a, Node b) {
  const auto at = std::ranges::lower_bound(arms[a], b, {}, &Arm::to);
  if (at != arms[a].end() && at->to == b) {
    return at->slot;
  }
  const auto slot = static_cast<std::uint32_t>(sums_.size());
  sums_.emplace_back();
  arms[a].insert(at, {b, slot});
  arms[b].insert(std::ranges::lower_bound(arms[b], a, {}, &Arm::to), {a, slot});
  return slot;
}

void GraphFit::plan(std::size_t node_count, std::span<const Edge> edges) {
  if (node_count == roots_.size() && std::ranges::equal(edges, edges_)) {
    return;
  }
  edges_.assign(edges.begin(), edges.end());
  std::vector<Edge> distinct(edges.size());
  std::ranges::transform(edges, distinct.begin(), ordered);
  std::ranges::sort(distinct);
  distinct.erase(std::unique(distinct.begin(), distinct.end()), distinct.end());

  if (node_count != roots_.size() || distinct != planned_) {
    planned_ = std::move(distinct);
    sums_.clear();
    std::vector<std::vector<Arm>> arms(node_count);
    for (const auto& [a, b] : planned_) {
      join(arms, a, b);
    }
    plan_removals(std::move(arms));
  }
  slot_of_edge_.clear();
  for (const Edge& edge : edges) {
    slot_of_edge_.push_back(static_cast<std::uint32_t>(
        std::ranges::lower_bound(planned_, ordered(edge)) - planned_.begin()));
  }
}

void GraphFit::plan_removals(std::vector<std::vector<Arm>> arms) {
  using Entry = std::pair<std::size_t, Node>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> by_degree;
  for (Node node = 0; node < arms.size(); ++node) {
    by_degree.emplace(arms[node].size(), node);
  }
  std::vector<bool> removed(arms.size());
  removals_.clear();
  while (!by_degree.empty()) {
    const auto [degree, node] = by_degree.top();
    by_degree.pop();
    if (removed[node] || degree != arms[node].size()) {
      continue;
    }
    removed[node] = true;
    Removal& removal = removals_.emplace_back(Removal{node, std::move(arms[node])});
    for (std::size_t i = 0; i < degree; ++i) {
      const Node neighbour = removal.arms[i].to;
      std::erase_if(arms[neighbour], [&](const Arm& arm) { return arm.to == removal.node; });
      for (std::size_t j = i + 1; j < degree; ++j) {
        removal.joins.push_back(join(arms, neighbour, removal.arms[j].to));
      }
      by_degree.emplace(arms[neighbour].size(), neighbour);
    }
  }

  roots_.resize(arms.size());
  for (const Removal& removal : removals_ | boost::adaptors::reversed) {
    roots_[removal.node] = removal.arms.empty() ? removal.node : roots_[removal.arms.front().to];
  }
}

const std::vector<double>& GraphFit::solve(std::span<const Difference> differences) {
  std::ranges::fill(sums_, Sums{});
  for (std::size_t i = 0; i < edges_.size(); ++i) {
    const auto [value, weight] = differences[i];
    Sums& sums = sums_[slot_of_edge_[i]];
    sums.weight += weight;
    sums.moment += edges_[i].first < edges_[i].second ? weight * value : -weight * value;
  }
  // The sums for the arm's far end less the removed node.
  const auto outward = [&](const Removal& removal, const Arm& arm) {
    const Sums& sums = sums_[arm.slot];
    return Sums{sums.weight, removal.node < arm.to ? sums.moment : -sums.moment};
  };

  for (const Removal& removal : removals_) {
    double total = 0;
    for (const Arm& arm : removal.arms) {
      total += sums_[arm.slot].weight;
    }
    auto slot = removal.joins.begin();
    for (std::size_t i = 0; i + 1 < removal.arms.size(); ++i) {
      const Sums lower = outward(removal, removal.arms[i]);
      const Sums share{lower.weight / total, lower.moment / total};
      for (std::size_t j = i + 1; j < removal.arms.size(); ++j, ++slot) {
        const Sums higher = outward(removal, removal.arms[j]);
        sums_[*slot].weight += share.weight * higher.weight;
        sums_[*slot].moment += share.weight * higher.moment - share.moment * higher.weight;
      }
    }
  }

  values_.resize(roots_.size());
  for (const Removal& removal : removals_ | boost::adaptors::reversed) {
    Sums all;
    for (const Arm& arm : removal.arms) {
      const Sums sums = outward(removal, arm);
      all.weight += sums.weight;
      all.moment += sums.weight * values_[arm.to] - sums.moment;
    }
    values_[removal.node] = removal.arms.empty() ? 0 : all.moment / all.weight;
  }
  return values_;
}

}  // namespace wam::engine
