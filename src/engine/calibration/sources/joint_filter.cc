#include "engine/calibration/sources/joint_filter.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <numeric>

// ThreadSanitizer cannot start a program that chooses its functions while it is loaded.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
#define WAM_ALSO_FOR_AVX2 [[gnu::target_clones("default", "avx2")]]
#else
#define WAM_ALSO_FOR_AVX2
#endif

namespace wam::engine {
namespace {

// A row that nothing else predicts has no weight, but for rounding.
constexpr double kLeastWeight = 1e-12;
// The weather is wholly new after about six hours.
constexpr double kWeatherMemoryS = 20'000;

// The two loops below are most of a region's work. Each number has its own sum, in a fixed order,
// so the width of the processor's registers changes no bit.
constexpr int kLanes = 8;
using Four = double __attribute__((vector_size(4 * sizeof(double))));

// Sets kLanes numbers to the sum of as many from each column, times its factor.
[[gnu::always_inline]] inline void sum_lanes(const double* from, Eigen::Index stride,
                                             std::span<const double> factors, Four& low,
                                             Four& high) {
  low = high = Four{};
  for (const double factor : factors) {
    Four own;
    std::memcpy(&own, from, sizeof own);
    low += factor * own;
    std::memcpy(&own, from + 4, sizeof own);
    high += factor * own;
    from += stride;
  }
}

[[gnu::always_inline]] inline void subtract(const Four& amounts, double* from) {
  Four own;
  std::memcpy(&own, from, sizeof own);
  own -= amounts;
  std::memcpy(from, &own, sizeof own);
}

// The columns have a multiple of kLanes rows.
WAM_ALSO_FOR_AVX2 void mix_columns(const Eigen::MatrixXd& columns, std::span<const double> factors,
                                   double* mixed) {
  for (Eigen::Index row = 0; row < columns.rows(); row += kLanes) {
    Four low;
    Four high;
    sum_lanes(columns.data() + row, columns.rows(), factors, low, high);
    std::memcpy(mixed + row, &low, sizeof low);
    std::memcpy(mixed + row + 4, &high, sizeof high);
  }
}

// Takes the products of the first `parts` columns with themselves from a lower triangle.
WAM_ALSO_FOR_AVX2 void subtract_squares(const Eigen::MatrixXd& columns, int parts, int size,
                                        double* triangle) {
  const Eigen::Index stride = columns.rows();
  const double* const all = columns.data();
  std::array<double, kMostRows> factors{};
  for (Eigen::Index row = 0; row < size; triangle += ++row) {
    for (int part = 0; part < parts; ++part) {
      factors[part] = all[part * stride + row];
    }
    for (Eigen::Index first = 0; first <= row; first += kLanes) {
      Four low;
      Four high;
      sum_lanes(all + first, stride, std::span(factors).first(parts), low, high);
      if (first + kLanes > row + 1) {  // The rest is of the next row.
        const auto last = static_cast<double>(row - first);
        low = Four{0, 1, 2, 3} <= last ? low : Four{};
        high = Four{4, 5, 6, 7} <= last ? high : Four{};
      }
      subtract(low, triangle + first);
      subtract(high, triangle + first + 4);
    }
  }
}

}  // namespace

double Innovation::variance(int row) const {
  return 1 / std::max(weights_(row, row), kLeastWeight);
}

double Innovation::sigmas(int row) const {
  return weights_(row, row) > kLeastWeight ? pull(row) * std::sqrt(variance(row)) : 0;
}

double Innovation::mean_square() const {
  return residuals_.dot(weights_.lazyProduct(residuals_)) / std::max(spare_, 1);
}

// For an error along `direction`, of which `information` is known.
void Innovation::eliminate(const Rows<1>& direction, double information) {
  const Rows<1> along = weights_.lazyProduct(direction);
  weights_ -= along.lazyProduct(along.transpose()) /
              std::max(information + along.dot(direction), kLeastWeight);
}

void Innovation::widen(int row, double variance) {
  eliminate(Rows<1>::Unit(residuals_.size(), row), 1 / variance);
}

void Innovation::leave_out(int row) {
  eliminate(Rows<1>::Unit(residuals_.size(), row), 0);
  weights_.row(row).setZero();
  weights_.col(row).setZero();
  --spare_;
}

JointFilter::JointFilter(std::size_t clocks)
    : size_(offset_of(clocks)), covariance_(start_of(size_) + kLanes) {
  for (int term = 0; term < kWeatherTerms; ++term) {
    at(term, term) = usual_height_variances_m2()[term];
  }
}

JointFilter JointFilter::rearranged(std::span<const std::optional<std::size_t>> from) const {
  std::vector<int> old(kWeatherTerms);
  std::iota(old.begin(), old.end(), 0);
  std::vector<int> anew = old;
  for (std::size_t clock = 0; clock < from.size(); ++clock) {
    if (const std::optional<std::size_t> was = from[clock]) {
      old.insert(old.end(), {offset_of(*was), rate_of(*was)});
      anew.insert(anew.end(), {offset_of(clock), rate_of(clock)});
    }
  }
  JointFilter filter(from.size());
  for (std::size_t row = 0; row < old.size(); ++row) {
    for (std::size_t column = 0; column <= row; ++column) {
      filter.at(anew[row], anew[column]) = between(old[row], old[column]);
    }
  }
  return filter;
}

void JointFilter::loosen_weather(double share) {
  for (int term = 0; term < kWeatherTerms; ++term) {
    at(term, term) += usual_height_variances_m2()[term] * share;
  }
}

void JointFilter::advance(double seconds, std::span<const Spread> wander) {
  loosen_weather(seconds / kWeatherMemoryS);
  for (std::size_t clock = 0; clock < wander.size(); ++clock) {
    const int own = offset_of(clock);
    double* const offset = &at(own, 0);
    double* const rate = &at(own + 1, 0);
    for (int term = 0; term < kWeatherTerms; ++term) {
      offset[term] += seconds * rate[term];
    }
    for (int other = kWeatherTerms; other < own; other += 2) {
      offset[other + 1] += seconds * rate[other + 1];
      offset[other] += seconds * (rate[other] + offset[other + 1]);
      rate[other] += seconds * rate[other + 1];
    }
    const auto [of_offset, of_rate] = wander[clock];
    offset[own] +=
        seconds * (of_offset + 2 * rate[own] + seconds * (rate[own + 1] + of_rate * seconds / 3));
    rate[own] += seconds * (rate[own + 1] + of_rate * seconds / 2);
    rate[own + 1] += seconds * of_rate;
  }
}

void JointFilter::loosen(std::size_t clock, const Spread& by) {
  at(offset_of(clock), offset_of(clock)) += by.offset_ns2;
  at(rate_of(clock), rate_of(clock)) += by.rate_ns2_per_s2;
}

void JointFilter::reset(std::size_t clock, const Spread& to) {
  for (const int own : {offset_of(clock), rate_of(clock)}) {
    for (int other = 0; other < size_; ++other) {
      at(std::max(own, other), std::min(own, other)) = 0;
    }
  }
  loosen(clock, to);
}

void JointFilter::add_column(int state, double factor, std::span<double> sum) const {
  std::size_t place = start_of(state);
  for (int other = 0; other < state; ++other) {
    sum[other] += factor * covariance_[place++];
  }
  for (int other = state; other < size_; place += ++other) {
    sum[other] += factor * covariance_[place];
  }
}

// With d the column of the clock's offset, less half of what it has of itself, every offset's row
// and column lose d. The same goes for rates.
void JointFilter::refer_to(std::size_t clock) {
  std::array<std::vector<double>, 2> losses;
  for (int derivative = 0; derivative < 2; ++derivative) {
    std::vector<double>& loss = losses.at(derivative);
    loss.resize(size_);
    add_column(offset_of(clock) + derivative, 1, loss);
    for (int state = kWeatherTerms; state < size_; ++state) {
      loss[state] -=
          between(offset_of(clock) + derivative, offset_of(clock) + (state - kWeatherTerms) % 2) /
          2;
    }
  }
  for (int row = kWeatherTerms; row < size_; ++row) {
    const std::vector<double>& loss = losses.at((row - kWeatherTerms) % 2);
    for (int column = 0; column <= row; ++column) {
      at(row, column) -= loss[column];
    }
    for (int column = kWeatherTerms; column <= row; ++column) {
      at(row, column) -= losses[(column - kWeatherTerms) % 2][row];
    }
  }
}

double JointFilter::variance_against(int derivative, std::size_t clock,
                                     std::span<const std::size_t> others) const {
  const int own = offset_of(clock) + derivative;
  double with_own = 0;
  double among = 0;
  for (std::size_t i = 0; i < others.size(); ++i) {
    const int one = offset_of(others[i]) + derivative;
    with_own += between(one, own);
    double with_earlier = 0;
    for (const std::size_t other : others.first(i)) {
      with_earlier += between(one, offset_of(other) + derivative);
    }
    among += between(one, one) + 2 * with_earlier;
  }
  const double share = 1 / static_cast<double>(others.size());
  return std::max(between(own, own) + share * (share * among - 2 * with_own), 0.0);
}

Innovation JointFilter::compare(const Equations& equations) const {
  const Eigen::Index rows = equations.residuals.size();
  Rows<Eigen::Dynamic> expected = equations.variances.asDiagonal();
  for (const auto& one : equations.terms) {
    for (const auto& other : equations.terms) {
      expected(other.row, one.row) += one.factor * other.factor * between(other.state, one.state);
    }
  }
  Innovation innovation;
  innovation.residuals_ = equations.residuals;
  innovation.spare_ = static_cast<int>(rows - equations.own.cols());
  // The sweep operator inverts a positive definite matrix in place, but for its sign.
  for (Eigen::Index pivot = 0; pivot < rows; ++pivot) {
    const Rows<1> column = expected.col(pivot);
    const double inverse = 1 / std::max(column[pivot], equations.variances[pivot]);
    for (Eigen::Index other = 0; other < rows; ++other) {
      expected.col(other) -= column * column[other] * inverse;
    }
    expected.row(pivot) = expected.col(pivot) = column * inverse;
    expected(pivot, pivot) = -inverse;
  }
  innovation.weights_ = -expected;
  for (const auto& direction : equations.own.colwise()) {
    innovation.eliminate(direction, 0);
  }
  return innovation;
}

Eigen::MatrixXd JointFilter::crossed_with(const Equations& equations) const {
  const int padded = (size_ + kLanes - 1) / kLanes * kLanes;
  Eigen::MatrixXd crossed = Eigen::MatrixXd::Zero(padded, equations.residuals.size());
  for (const auto& [row, state, factor] : equations.terms) {
    add_column(state, factor, {&crossed(0, row), static_cast<std::size_t>(size_)});
  }
  return crossed;
}

// The weights are split into one independent measurement for each spare row, by Cholesky's method
// with pivoting. Eigen's large products work in blocks that depend on the processor.
Eigen::VectorXd JointFilter::update(const Equations& equations, const Innovation& innovation) {
  const Eigen::MatrixXd crossed = crossed_with(equations);
  const Eigen::Index padded = crossed.rows();
  const Eigen::Index count = crossed.cols();
  Rows<Eigen::Dynamic> left = innovation.weights_;
  Eigen::MatrixXd gains(padded, innovation.spare());
  Rows<1> measured(innovation.spare());
  int parts = 0;
  for (int pivot = 0; parts < innovation.spare() && left.diagonal().maxCoeff(&pivot) > kLeastWeight;
       ++parts) {
    const Rows<1> mix = left.col(pivot) / std::sqrt(left(pivot, pivot));
    left -= mix.lazyProduct(mix.transpose());
    mix_columns(crossed, {mix.data(), static_cast<std::size_t>(count)}, &gains(0, parts));
    measured[parts] = mix.dot(innovation.residuals_);
  }
  subtract_squares(gains, parts, size_, covariance_.data());
  Eigen::VectorXd errors(padded);
  mix_columns(gains, {measured.data(), static_cast<std::size_t>(parts)}, errors.data());
  return errors;
}

}  // namespace wam::engine
