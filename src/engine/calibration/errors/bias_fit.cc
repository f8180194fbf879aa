#include "engine/calibration/errors/bias_fit.h"

#include <Eigen/IterativeLinearSolvers>
#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <numeric>
#include <ranges>

#include "engine/calibration/order_statistics.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// No reply tells the bias that all stations share. This only makes the equations definite.
constexpr double kRidgeInformation = 1 / square(1000);

// Early replies were solved with the air and the echoes unknown, so memory grows with age. It ends
// short enough to follow a region whose beacon fails.
constexpr int kLongestMemoryS = 30;
constexpr int kAgePerMemory = 2;
constexpr float kForgottenInformation = 1e-8F;

// The share of the forgetting that goes into the biases' stated errors. A step carries on from the
// last, so the fit remembers for longer than its equations do.
constexpr double kDoubtShare = 0.15;

// A reply's weight is that of Student's distribution with this many degrees of freedom.
constexpr double kTailFreedom = 4;
// A reply that fits worse has a faulty station, which is for regional_bias.h and station_errors.h.
constexpr double kLeastTrust = 0.1;

// What the iteration leaves undone shows again in the next second's replies.
constexpr int kMostIterations = 24;
constexpr double kTolerance = 1e-3;

// The gradient of the prior, for the stations and then the beacons. A path's error is what its
// station's two biases leave of it, against the beacon's other paths. Most are small, and a wrong
// survey makes a few of any size: Student's distribution again.
Eigen::VectorXd pull_of_beacons(const Records& records) {
  Eigen::VectorXd pull =
      Eigen::VectorXd::Zero(std::ssize(records.stations) + std::ssize(records.beacons));
  Eigen::Index row = std::ssize(records.stations);
  std::vector<double> errors_ns;
  for (const BeaconRecord& beacon : records.beacons) {
    const auto error_ns = [&](const Path& path) {
      return path.bias.total_ns() - records.stations[path.index].errors.bias_ns;
    };
    auto locked = beacon.cell.paths() | std::views::filter(&Path::locked);
    errors_ns.clear();
    std::ranges::transform(locked, std::back_inserter(errors_ns), error_ns);
    const double common_ns = errors_ns.empty() ? 0 : median(errors_ns);
    for (const Path& path : locked) {
      const double ns = error_ns(path) - common_ns;
      const double own = ns / (PathBias::kNewPathNs2 + square(ns) / kTailFreedom);
      pull[path.index] += own;
      pull[row] -= own;
    }
    ++row;
  }
  return pull;
}

}  // namespace

std::size_t BiasFit::Node::tie(StationIndex other, double information, std::size_t from) {
  while (from < ties.size() && ties[from].other < other) {
    ++from;
  }
  if (from == ties.size() || ties[from].other != other) {
    ties.insert(ties.begin() + static_cast<std::ptrdiff_t>(from), {other});
  }
  ties[from].information += static_cast<float>(information);
  return from + 1;
}

void BiasFit::prefetch_rows(std::span<const StationIndex> stations) const {
  for (const StationIndex station : stations) {
    if (station < nodes_.size()) {
      prefetch(std::span(nodes_[station].ties));
    }
  }
}

void BiasFit::add(std::span<const StationIndex> stations, const CrossCheck& check) {
  const double trust = (check.spare + kTailFreedom) / (check.chi_square + kTailFreedom);
  const bool telling = check.spare > 0 && trust > kLeastTrust && check.covariance.allFinite();
  if (!telling || std::ranges::max(stations) >= nodes_.size()) {
    return;
  }
  boost::container::static_vector<std::size_t, kMostArrivals> rising(stations.size());
  std::iota(rising.begin(), rising.end(), 0);
  std::ranges::sort(rising, {}, [&](std::size_t i) { return stations[i]; });
  for (std::size_t rank = 0; rank < rising.size(); ++rank) {
    const std::size_t i = rising[rank];
    const CrossCheck::Row& row = check.rows[i];
    const double weight = trust * row.weight * kLightMetresPerNs;
    const Eigen::Vector4d gain = check.covariance * row.slope;
    Node& node = nodes_[stations[i]];
    node.gradient += weight * (row.residual_m - row.slope.dot(check.step));
    std::size_t next_tie = 0;
    for (const std::size_t j : std::span(rising.data(), rank + 1)) {
      const CrossCheck::Row& other = check.rows[j];
      if (weight * other.weight > 0) {
        const double unabsorbed = (i == j ? 1 : 0) - gain.dot(other.slope) * other.weight;
        next_tie = node.tie(stations[j], weight * kLightMetresPerNs * unabsorbed, next_tie);
      }
    }
  }
}

Eigen::SparseMatrix<double> BiasFit::information(const Records& records) const {
  std::vector<Eigen::Triplet<double>> entries;
  int row = 0;
  for (const Node& node : nodes_) {
    entries.emplace_back(row, row, kRidgeInformation);
    for (const Tie& tie : node.ties) {
      entries.emplace_back(row, tie.other, tie.information);
    }
    ++row;
  }
  for (const BeaconRecord& beacon : records.beacons) {
    entries.emplace_back(row, row, kRidgeInformation);
    for (const Path& path : beacon.cell.paths()) {
      const double weight = path.locked ? 1 / PathBias::kNewPathNs2 : 0;
      entries.emplace_back(row, row, weight);
      entries.emplace_back(path.index, path.index, weight);
      entries.emplace_back(row, path.index, -weight);
    }
    ++row;
  }
  Eigen::SparseMatrix<double> matrix(row, row);
  matrix.setFromTriplets(entries.begin(), entries.end());
  return matrix;
}

double BiasFit::fade(int seconds) {
  age_s_ = std::min(age_s_ + seconds, kAgePerMemory * kLongestMemoryS);
  const auto kept =
      static_cast<float>(maths::exp(-std::min(1.0, 1.0 * seconds * kAgePerMemory / age_s_)));
  for (Node& node : nodes_) {
    node.gradient = 0;
    for (Tie& tie : node.ties) {
      tie.information *= kept;
    }
    std::erase_if(node.ties,
                  [](const Tie& tie) { return std::abs(tie.information) < kForgottenInformation; });
  }
  return kept;
}

void BiasFit::apply(Records& records, int seconds) {
  if (!std::ranges::equal(nodes_, records.stations, {}, &Node::id, &StationRecord::id)) {
    restart(records);
    return;
  }
  const Eigen::SparseMatrix<double> matrix = information(records);
  Eigen::VectorXd gradient = Eigen::VectorXd::Zero(matrix.rows());
  std::ranges::transform(nodes_, gradient.begin(), &Node::gradient);
  // The replies that are forgotten no longer hold the biases against the prior. Without this, what
  // few replies hardly show would add up their noise for ever.
  const double forgotten = 1 - fade(seconds);
  gradient += forgotten * pull_of_beacons(records);
  for (StationRecord& station : records.stations) {
    station.errors.fade_certainty(1 - kDoubtShare * forgotten);
  }
  Eigen::ConjugateGradient<Eigen::SparseMatrix<double>> solver(matrix);
  const Eigen::VectorXd late_ns =
      solver.setMaxIterations(kMostIterations).setTolerance(kTolerance).solve(gradient);
  if (late_ns.allFinite()) {
    auto late = late_ns.begin();
    for (StationRecord& station : records.stations) {
      station.errors.bias_ns += station.adjusted ? *late : 0;
      ++late;
    }
  }
}

void BiasFit::restart(const Records& records) {
  *this = {};
  for (const StationRecord& station : records.stations) {
    nodes_.push_back({station.id});
  }
}

}  // namespace wam::engine
