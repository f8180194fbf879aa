// The covariance of a Kalman filter over many clocks at once, and its update by measurements that
// have unknowns of their own. The caller keeps the estimates, and applies the steps to them.
#pragma once

#include <Eigen/Core>
#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/atmosphere/height_map.h"

namespace wam::engine {

// Some of a filter's clocks, with a bit for each.
using ClockSet = std::uint64_t;
constexpr std::size_t kMostClocks = 64;
[[nodiscard]] constexpr ClockSet only(std::size_t clock) { return ClockSet{1} << clock; }

constexpr int kMostRows = 13;
template <int Columns>
using Rows = Eigen::Matrix<double, Eigen::Dynamic, Columns, Eigen::ColMajor, kMostRows,
                           Columns == Eigen::Dynamic ? kMostRows : Columns>;

// residual = sum of the terms * each state's error + own * unknowns + noise
struct Equations {
  struct Term {
    int row = 0;
    int state = 0;
    double factor = 0;
  };

  boost::container::static_vector<Term, 2 * kMostRows + HeightEvidence::kTerms> terms;
  Rows<1> residuals;
  Rows<1> variances;
  Rows<Eigen::Dynamic> own;
};

// What the equations say once their own unknowns are eliminated.
class Innovation {
 public:
  [[nodiscard]] int spare() const { return spare_; }
  // Of one row against what the filter and the other rows predict. This is Baarda's test.
  [[nodiscard]] double misfit(int row) const { return pull(row) * variance(row); }
  [[nodiscard]] double variance(int row) const;
  [[nodiscard]] double sigmas(int row) const;
  // Chi-square for each spare row.
  [[nodiscard]] double mean_square() const;

  void widen(int row, double variance);
  void leave_out(int row);

 private:
  friend class JointFilter;
  [[nodiscard]] double pull(int row) const { return weights_.col(row).dot(residuals_); }
  void eliminate(const Rows<1>& direction, double information);

  Rows<Eigen::Dynamic> weights_;
  Rows<1> residuals_;
  int spare_ = 0;
};

// An update, split into independent parts of unit variance.
struct FilterUpdate {
  Rows<Eigen::Dynamic> mixes;  // Of the rows, for each part.
  // The covariance of each state with each part. Further rows of zeros may follow the states'.
  Eigen::MatrixXd gains;
  Eigen::VectorXd errors;  // Each state's, as far as the update shows it.
};

// The states are the weather's terms in metres, and each clock's offset in ns and rate in ns/s.
class JointFilter {
 public:
  static constexpr int kWeatherTerms = HeightEvidence::kTerms;
  [[nodiscard]] static constexpr int offset_of(std::size_t clock) {
    return kWeatherTerms + 2 * static_cast<int>(clock);
  }
  [[nodiscard]] static constexpr int rate_of(std::size_t clock) { return offset_of(clock) + 1; }

  // Variances, or how fast they grow each second.
  struct Spread {
    double offset_ns2 = 0;
    double rate_ns2_per_s2 = 0;
  };

  explicit JointFilter(std::size_t clocks = 0);
  // For other clocks. `from` gives the present place of each that is here already.
  [[nodiscard]] JointFilter rearranged(std::span<const std::optional<std::size_t>> from) const;

  void advance(double seconds, std::span<const Spread> wander);
  void loosen(std::size_t clock, const Spread& by);
  // By that share of what is usual.
  void loosen_weather(double share);
  // Forgets all that is known of it.
  void reset(std::size_t clock, const Spread& to);
  // Only differences are measured, so what all clocks share would grow without bound.
  void refer_to(std::size_t clock);

  // Of the difference between two clocks' offsets.
  [[nodiscard]] double apart_ns2(std::size_t one, std::size_t other) const {
    const int a = offset_of(one);
    const int b = offset_of(other);
    return std::max(between(a, a) - 2 * between(a, b) + between(b, b), 0.0);
  }
  // The lower clocks for which that is under `ns2`.
  [[nodiscard]] ClockSet lower_within(std::size_t clock, double ns2) const;
  // Of that clock less the mean of the others.
  [[nodiscard]] Spread spread_against(std::size_t clock, ClockSet others) const;
  [[nodiscard]] Spread spread_of(std::size_t clock) const {
    return {between(offset_of(clock), offset_of(clock)), between(rate_of(clock), rate_of(clock))};
  }

  [[nodiscard]] Innovation compare(const Equations& equations) const;
  [[nodiscard]] FilterUpdate update(const Equations& equations, const Innovation& innovation);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.size_, self.covariance_);
  }

 private:
  // Only the lower triangle is kept, row by row.
  [[nodiscard]] static std::size_t start_of(int row) {
    return static_cast<std::size_t>(row) * (row + 1) / 2;
  }
  [[nodiscard]] double& at(int row, int column) { return covariance_[start_of(row) + column]; }
  [[nodiscard]] double between(int one, int other) const {
    return covariance_[start_of(std::max(one, other)) + std::min(one, other)];
  }
  [[nodiscard]] Eigen::MatrixXd crossed_with(const Equations& equations) const;
  void add_column(int state, double factor, std::span<double> sum) const;

  int size_;
  std::vector<double> covariance_;
};

}  // namespace wam::engine
