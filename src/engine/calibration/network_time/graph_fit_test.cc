#include "engine/calibration/network_time/graph_fit.h"

#include <gtest/gtest.h>
#include <Eigen/Cholesky>
#include <random>

namespace wam::engine {
namespace {

TEST(GraphFit, AgreesWithDenseLeastSquares) {
  constexpr GraphFit::Node kNodes = 30;
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> draw(0.1, 10);
  std::vector<GraphFit::Edge> edges;
  std::vector<GraphFit::Difference> differences;
  Eigen::MatrixXd information = Eigen::MatrixXd::Zero(kNodes, kNodes);
  Eigen::VectorXd gradient = Eigen::VectorXd::Zero(kNodes);
  for (GraphFit::Node i = 0; i < 3 * kNodes; ++i) {
    const GraphFit::Node from = i % kNodes;
    const auto to = static_cast<GraphFit::Node>(
        (from + 1 + (i < kNodes ? 0 : random() % (kNodes - 1))) % kNodes);
    edges.emplace_back(from, to);
    const auto [value, weight] =
        differences.emplace_back(GraphFit::Difference{draw(random), draw(random)});
    const Eigen::VectorXd row =
        Eigen::VectorXd::Unit(kNodes, to) - Eigen::VectorXd::Unit(kNodes, from);
    information += weight * row * row.transpose();
    gradient += weight * value * row;
  }
  GraphFit fit;
  fit.plan(kNodes, edges);
  information(fit.root_of(0), fit.root_of(0)) += 1;
  const Eigen::VectorXd expected = information.llt().solve(gradient);
  const std::vector<double>& values = fit.solve(differences);
  for (GraphFit::Node node = 0; node < kNodes; ++node) {
    EXPECT_NEAR(values[node], expected[node], 1e-9);
  }
  for (GraphFit::Difference& difference : differences) {
    difference.value *= -2;
  }
  const std::vector<double>& others = fit.solve_again(differences);
  for (GraphFit::Node node = 0; node < kNodes; ++node) {
    EXPECT_NEAR(others[node], -2 * expected[node], 1e-9);
  }
}

TEST(GraphFit, TheFeeblestEdgeJoinsExactlyAndNoEdgeLeavesApart) {
  const std::vector<GraphFit::Edge> edges{{0, 1}, {2, 1}, {2, 3}, {4, 5}};
  const std::vector<GraphFit::Difference> differences{{1, 1}, {-1e9, 1e-20}, {3, 1}, {7, 1}};
  GraphFit fit;
  fit.plan(7, edges);
  const std::vector<double>& values = fit.solve(differences);
  EXPECT_NEAR(values[3] - values[0], 1e9 + 4, 1e-6);
  EXPECT_EQ(fit.root_of(0), fit.root_of(3));
  EXPECT_NE(fit.root_of(0), fit.root_of(4));
  EXPECT_EQ(fit.root_of(6), 6U);
}

}  // namespace
}  // namespace wam::engine
