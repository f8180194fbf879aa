#include "engine/calibration/errors/seams.h"

#include <Eigen/LU>
#include <Eigen/SparseCholesky>
#include <algorithm>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using Row = Seams::Row;
using Reply = std::vector<Row>;

// A station is at a seam if most of its replies have a chi-square of this much for each spare
// measurement. Echoes do that to a minority.
constexpr double kSeamMisfit = 6;
constexpr double kSeamShare = 0.7;
constexpr int kFewestReplies = 4;
constexpr int kFewestForOwnBias = 3;
// The first solve leaves a gentle slope that no single reply shows, so a few more follow.
constexpr std::uint8_t kMendingRounds = 4;
// A bias has cured a reply if it takes away this much of its chi-square.
constexpr double kCuredShare = 0.8;
constexpr double kLongestSeamNs = 1e5;

constexpr double kCalmWeight = 1 / maths::square(40);
// These only make the equations definite.
constexpr double kCellWeight = 1 / maths::square(3e4);
constexpr double kRidgeWeight = kCellWeight / 1000;

Eigen::Vector4d slope_of(const Row& row) {
  return {row.slope[0], row.slope[1], row.slope[2], row.station == Row::kHeight ? 0.0 : 1.0};
}

// A reply's own position and send time, fitted to all its measurements alike.
struct OwnFit {
  Eigen::Matrix4d covariance;
  Eigen::Vector4d step;
  double misfit = 0;

  explicit OwnFit(const Reply& reply) {
    Eigen::Matrix4d information = Eigen::Matrix4d::Zero();
    Eigen::Vector4d gradient = Eigen::Vector4d::Zero();
    for (const Row& row : reply) {
      const Eigen::Vector4d weighted = slope_of(row) / row.variance_ns2;
      information += weighted * slope_of(row).transpose();
      gradient += weighted * row.late_ns;
    }
    covariance = information.inverse();
    step = covariance * gradient;
    for (const Row& row : reply) {
      misfit += maths::square(residual_ns(row)) / row.variance_ns2;
    }
    misfit /= std::max(static_cast<double>(reply.size()) - 4, 1.0);
  }

  [[nodiscard]] double residual_ns(const Row& row) const {
    return row.late_ns - slope_of(row).dot(step);
  }
};

struct Tally {
  int replies = 0;
  int misfits = 0;
  bool pulls = false;

  [[nodiscard]] bool mostly_misfits() const {
    return replies >= kFewestReplies && misfits >= kSeamShare * replies;
  }
};

// The normal equations of the biases, with each reply's own unknowns eliminated.
class Equations {
 public:
  Equations(std::span<const std::uint32_t> cells, std::span<const Tally> tallies)
      : node_of_(cells.begin(), cells.end()) {
    count_ = *std::ranges::max_element(node_of_) + 1;
    for (std::size_t station = 0; station < cells.size(); ++station) {
      if (tallies[station].replies >= kFewestForOwnBias) {
        tie(node_of_[station], count_, kCellWeight);
        node_of_[station] = count_++;
      }
    }
    gradient_ = Eigen::VectorXd::Zero(count_);
  }

  void add_calm(StationIndex one, StationIndex other) {
    tie(node_of_[one], node_of_[other], kCalmWeight);
  }

  // A reply that does not `pull` only holds its stations as they are.
  void add(const Reply& reply, const OwnFit& fit, bool pull) {
    const double trust = 1 / std::max(fit.misfit, 1.0);
    for (const Row& row : reply) {
      if (row.station == Row::kHeight) {
        continue;
      }
      const int node = node_of_[row.station];
      const double weight = trust / row.variance_ns2;
      const Eigen::Vector4d gain = fit.covariance * slope_of(row);
      gradient_[node] += pull ? weight * fit.residual_ns(row) : 0;
      for (const Row& other : reply) {
        if (other.station != Row::kHeight && node_of_[other.station] <= node) {
          const double own = other.station == row.station ? 1 : 0;
          entries_.emplace_back(node, node_of_[other.station],
                                weight * (own - gain.dot(slope_of(other)) / other.variance_ns2));
        }
      }
    }
  }

  [[nodiscard]] std::optional<std::vector<double>> solve() {
    for (int node = 0; node < count_; ++node) {
      entries_.emplace_back(node, node, kRidgeWeight);
    }
    Eigen::SparseMatrix<double> information(count_, count_);
    information.setFromTriplets(entries_.begin(), entries_.end());
    const Eigen::SimplicialLLT<Eigen::SparseMatrix<double>> factors(information);
    if (factors.info() != Eigen::Success) {
      return std::nullopt;
    }
    const Eigen::VectorXd values = factors.solve(gradient_);
    std::vector<double> late_ns;
    late_ns.reserve(node_of_.size());
    for (const int node : node_of_) {
      late_ns.push_back(values[node]);
    }
    return values.allFinite() ? std::optional(late_ns) : std::nullopt;
  }

 private:
  void tie(int one, int other, double weight) {
    if (one != other) {
      entries_.emplace_back(one, one, weight);
      entries_.emplace_back(other, other, weight);
      entries_.emplace_back(std::max(one, other), std::min(one, other), -weight);
    }
  }

  std::vector<int> node_of_;
  int count_ = 0;
  std::vector<Eigen::Triplet<double>> entries_;  // The lower triangle.
  Eigen::VectorXd gradient_;
};

// One second of replies.
struct Second {
  std::vector<Reply> replies;
  std::vector<std::pair<StationIndex, StationIndex>> agreeing;
  std::vector<OwnFit> fits;
  std::vector<Tally> tallies;

  // Drops stations' rows, and the replies that then test nothing. Returns whether there were any.
  template <class Unwanted>
  bool drop(Unwanted unwanted) {
    std::size_t dropped = 0;
    for (Reply& reply : replies) {
      dropped += std::erase_if(
          reply, [&](const Row& row) { return row.station != Row::kHeight && unwanted(row); });
    }
    std::erase_if(replies, [](const Reply& reply) { return reply.size() <= 4; });
    return dropped > 0;
  }

  void assess(std::span<const std::uint8_t> mending) {
    fits.clear();
    tallies.assign(mending.size(), {});
    for (const Reply& reply : replies) {
      count(tallies, reply, fits.emplace_back(reply).misfit > kSeamMisfit);
    }
    for (const auto& [one, other] : agreeing) {
      tallies[other].replies += tallies[other].replies > 0 ? 1 : 0;
    }
    for (std::size_t station = 0; station < tallies.size(); ++station) {
      tallies[station].pulls = tallies[station].mostly_misfits() || mending[station] > 0;
    }
  }

  [[nodiscard]] std::vector<Tally> tally_after(std::span<const double> late_ns) const {
    std::vector<Tally> after(tallies.size());
    for (std::size_t i = 0; i < replies.size(); ++i) {
      Reply cured = replies[i];
      for (Row& row : cured) {
        row.late_ns -= row.station == Row::kHeight ? 0 : static_cast<float>(late_ns[row.station]);
      }
      count(after, cured,
            OwnFit(cured).misfit > std::max(kSeamMisfit / 2, (1 - kCuredShare) * fits[i].misfit));
    }
    return after;
  }

  [[nodiscard]] std::optional<std::vector<double>> solve(
      std::span<const std::uint32_t> cells) const {
    if (std::ranges::none_of(tallies, &Tally::pulls)) {
      return std::nullopt;
    }
    Equations equations(cells, tallies);
    for (const auto& [one, other] : agreeing) {
      equations.add_calm(one, other);
    }
    const auto pulls = [&](const Row& row) {
      return row.station != Row::kHeight && tallies[row.station].pulls;
    };
    for (std::size_t i = 0; i < replies.size(); ++i) {
      equations.add(replies[i], fits[i], std::ranges::any_of(replies[i], pulls));
    }
    return equations.solve();
  }

  static void count(std::vector<Tally>& tallies, const Reply& reply, bool misfits) {
    for (const Row& row : reply) {
      if (row.station != Row::kHeight) {
        ++tallies[row.station].replies;
        tallies[row.station].misfits += misfits ? 1 : 0;
      }
    }
  }
};

}  // namespace

void Seams::add_calm(std::span<const Row> reply) {
  if (troubled_.empty()) {
    return;
  }
  for (std::size_t i = 1; i < reply.size(); ++i) {
    if (reply[i].station != Row::kHeight) {
      agreeing_.emplace_back(reply[i - 1].station, reply[i].station);
    }
  }
}

void Seams::forget(StationIndex station) {
  for (Reply& reply : troubled_) {
    std::erase_if(reply, [&](const Row& row) { return row.station == station; });
  }
}

std::optional<std::vector<double>> Seams::close(std::span<const std::uint32_t> cells) {
  Second second{std::exchange(troubled_, {}), std::exchange(agreeing_, {})};
  mending_.resize(cells.size());
  for (std::uint8_t& rounds : mending_) {
    rounds -= rounds > 0 ? 1 : 0;
  }
  second.drop([&](const Row& row) {
    return row.station >= cells.size() || !(std::abs(row.late_ns) < kLongestSeamNs);
  });
  std::erase_if(second.agreeing, [&](const auto& pair) {
    return std::max(pair.first, pair.second) >= cells.size();
  });

  second.assess(mending_);
  auto late_ns = second.solve(cells);
  if (!late_ns) {
    return std::nullopt;
  }
  // No bias explains a misplaced station or a clock in trouble, and they must not pull the rest.
  const std::vector<Tally> after = second.tally_after(*late_ns);
  const auto is_incurable = [&](const Row& row) {
    return second.tallies[row.station].pulls && after[row.station].mostly_misfits();
  };
  if (second.drop(is_incurable)) {
    second.assess(mending_);
    late_ns = second.solve(cells);
  }
  for (std::size_t station = 0; station < cells.size(); ++station) {
    if (second.tallies[station].mostly_misfits()) {
      mending_[station] = kMendingRounds;
    }
  }
  return late_ns;
}

}  // namespace wam::engine
