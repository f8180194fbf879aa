// Least squares on a graph: a value for each node, from measured differences along its edges.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace wam::engine {

// Gaussian elimination on the graph itself: a node is removed by joining its neighbours to each
// other (the star-mesh transform), fewest neighbours first. On a map-like graph that is nearly
// linear in the number of nodes. Unlike a Cholesky factorisation it never subtracts weights, so an
// edge a trillion times weaker than the rest still joins its two sides exactly.
class GraphFit {
 public:
  using Node = std::uint32_t;
  using Edge = std::pair<Node, Node>;

  // value[edge.second] - value[edge.first], and the inverse of its variance, which is positive.
  struct Difference {
    double value = 0;
    double weight = 0;
  };

  // Plans the elimination. Edges may repeat. Costs little if the graph is the one planned last.
  void plan(std::size_t node_count, std::span<const Edge> edges);

  // The same for all nodes that edges connect, and itself one of them.
  [[nodiscard]] Node root_of(Node node) const { return roots_[node]; }

  // Numbers the distinct pairs of nodes that edges join.
  [[nodiscard]] std::size_t pair_count() const { return planned_.size(); }
  [[nodiscard]] std::size_t pair_of(std::size_t edge) const { return slot_of_edge_[edge]; }

  // `differences` has one entry for each planned edge. Each root gets the value 0.
  [[nodiscard]] const std::vector<double>& solve(std::span<const Difference> differences);

 private:
  // An edge as seen from one end. `slot` holds the sums for the higher node less the lower.
  struct Arm {
    Node to = 0;
    std::uint32_t slot = 0;
  };
  struct Sums {
    double weight = 0;
    double moment = 0;
  };
  struct Removal {
    Node node = 0;
    std::vector<Arm> arms;             // By rising node.
    std::vector<std::uint32_t> joins;  // The slot for each pair of arms.
  };

  std::uint32_t join(std::vector<std::vector<Arm>>& arms, Node a, Node b);
  void plan_removals(std::vector<std::vector<Arm>> arms);

  std::vector<Edge> planned_;  // Distinct and sorted, each with its lower node first.
  std::vector<Edge> edges_;
  std::vector<std::uint32_t> slot_of_edge_;
  std::vector<Removal> removals_;
  std::vector<Node> roots_;
  std::vector<Sums> sums_;
  std::vector<double> values_;
};

}  // namespace wam::engine
