// Least squares on a graph: a value for each node, from measured differences along its edges.
#pragma once

#include <cstddef>
#include <cstdint>
#include <ranges>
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
  [[nodiscard]] std::size_t pair_of(std::size_t edge) const { return pair_of_edge_[edge]; }

  // `differences` has one entry for each planned edge. Each root gets the value 0.
  [[nodiscard]] const std::vector<double>& solve(std::span<const Difference> differences);
  // The same, for other values with the weights of the last solve(). It is several times quicker,
  // but rounds away an edge that is a trillion times weaker than the rest.
  [[nodiscard]] const std::vector<double>& solve_again(std::span<const Difference> differences);

 private:
  // For the node that is removed later, less the other.
  struct Sums {
    double weight = 0;
    double moment = 0;
  };

  // Returns the distinct ones, and sets `pair_of_edge_`.
  [[nodiscard]] std::vector<Edge> number_pairs(std::size_t node_count);
  void order_removals(std::size_t node_count);
  void plan_joins();
  [[nodiscard]] auto arms_of(std::uint32_t turn) const {
    return std::views::iota(first_arm_[turn], first_arm_[turn + 1]);
  }
  // From the values by turn.
  [[nodiscard]] const std::vector<double>& by_node();

  std::vector<Edge> planned_;  // Distinct and sorted, each with its lower node first.
  std::vector<Edge> edges_;
  std::vector<std::uint32_t> pair_of_edge_;
  std::vector<std::uint32_t> arm_of_pair_;
  std::vector<std::uint32_t> turns_;  // By node: when it is removed.
  std::vector<Node> roots_;
  // A node's arms are the edges that it has at its turn, by the rising turn of their far ends.
  std::vector<std::uint32_t> first_arm_;  // By turn, and one more for the end.
  std::vector<std::uint32_t> far_ends_;   // By arm, as are the sums.
  std::vector<Sums> sums_;
  std::vector<std::uint32_t> joins_;  // For each two arms of each node, the arm between their ends.
  std::vector<std::vector<Node>> neighbours_;  // Kept only for their memory.
  std::vector<double> by_turn_;
  std::vector<double> values_;
};

}  // namespace wam::engine
