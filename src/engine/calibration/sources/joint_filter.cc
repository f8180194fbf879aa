#include "engine/calibration/sources/joint_filter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>

#include "engine/wide.h"

namespace wam::engine {
namespace {

// A row that nothing else predicts has no weight, but for rounding.
constexpr double kLeastWeight = 1e-12;
// The weather is wholly new after about six hours.
constexpr double kWeatherMemoryS = 20'000;

// The two loops below are most of a region's work. Each number has its own sum, in a fixed order,
// so the width of the processor's registers changes no bit.
constexpr int kLanes = 8;

// Both have a multiple of kLanes rows. Each column of `mixed` is `columns` times that of `mixes`.
void mix_columns(const Eigen::MatrixXd& columns, const Rows<Eigen::Dynamic>& mixes, double* mixed) {
  run_widest([&](auto bytes) {
    using Lanes = Wide<double, bytes>;
    const Eigen::Index stride = columns.rows();
    for (const auto& factors : mixes.colwise()) {
      for (Eigen::Index row = 0; row < stride; row += Lanes::kSize, mixed += Lanes::kSize) {
        Lanes sum;
        for (Eigen::Index column = 0; column < factors.size(); ++column) {
          sum.add_times(factors[column], columns.data() + column * stride + row);
        }
        sum.store(mixed);
      }
    }
  });
}

// Takes the products of the columns with themselves from a lower triangle. A stripe of the columns
// stays in registers while it goes down the rows.
template <int Parts>
void subtract_some(const double* columns, Eigen::Index stride, int size, double* triangle) {
  run_widest([=](auto bytes) {
    using Lanes = Wide<double, bytes>;
    constexpr std::array<double, kLanes> kPlaces{0, 1, 2, 3, 4, 5, 6, 7};
    Lanes places;
    places.load(kPlaces.data());
    for (int first = 0; first < size; first += Lanes::kSize) {
      std::array<Lanes, Parts> stripe;
      unrolled<Parts>([&](int part) { stripe[part].load(columns + part * stride + first); });
      double* to = triangle + first * (first + 1) / 2 + first;
      for (int row = first; row < size; to += ++row) {
        Lanes sum;
        unrolled<Parts>(
            [&](int part) { sum.add_times(columns[part * stride + row], stripe[part]); });
        if (row - first < Lanes::kSize) {  // The rest is of the next row.
          sum.all = places.all <= static_cast<double>(row - first) ? sum.all : Lanes{}.all;
        }
        Lanes own;
        own.load(to);
        own.all -= sum.all;
        own.store(to);
      }
    }
  });
}

void subtract_squares(const Eigen::MatrixXd& columns, int size, double* triangle) {
  static constexpr std::array kByParts{subtract_some<1>, subtract_some<2>, subtract_some<3>,
                                       subtract_some<4>, subtract_some<5>};
  for (Eigen::Index part = 0; part < columns.cols(); part += kByParts.size()) {
    kByParts.at(std::min<std::size_t>(columns.cols() - part, kByParts.size()) - 1)(
        &columns(0, part), columns.rows(), size, triangle);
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

ClockSet JointFilter::lower_within(std::size_t clock, double ns2) const {
  const double* const own = &covariance_[start_of(offset_of(clock))];
  const double room_ns2 = ns2 - own[offset_of(clock)];
  ClockSet near = 0;
  for (std::size_t other = 0; other < clock; ++other) {
    const int state = offset_of(other);
    near |= ClockSet{covariance_[start_of(state) + state] - 2 * own[state] < room_ns2} << other;
  }
  return near;
}

JointFilter::Spread JointFilter::spread_against(std::size_t clock, ClockSet others) const {
  const double share = 1 / static_cast<double>(std::popcount(others));
  boost::container::static_vector<std::pair<int, double>, kMostClocks> terms;
  Spread sum;
  for (ClockSet left = others | only(clock); left != 0; left &= left - 1) {
    const std::size_t each = std::countr_zero(left);
    const int state = offset_of(each);
    const double factor = (each == clock ? 1 : 0) - ((others & only(each)) != 0 ? share : 0);
    const double* const offsets = &covariance_[start_of(state)];
    const double* const rates = &covariance_[start_of(state + 1) + 1];
    Spread with_lower;
    for (const auto& [lower, own] : terms) {
      with_lower.offset_ns2 += own * offsets[lower];
      with_lower.rate_ns2_per_s2 += own * rates[lower];
    }
    sum.offset_ns2 += factor * (2 * with_lower.offset_ns2 + factor * offsets[state]);
    sum.rate_ns2_per_s2 += factor * (2 * with_lower.rate_ns2_per_s2 + factor * rates[state]);
    terms.emplace_back(state, factor);
  }
  return {std::max(sum.offset_ns2, 0.0), std::max(sum.rate_ns2_per_s2, 0.0)};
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
FilterUpdate JointFilter::update(const Equations& equations, const Innovation& innovation) {
  const Eigen::MatrixXd crossed = crossed_with(equations);
  Rows<Eigen::Dynamic> left = innovation.weights_;
  FilterUpdate update;
  update.mixes.resize(crossed.cols(), innovation.spare());
  int parts = 0;
  for (int pivot = 0; parts < innovation.spare() && left.diagonal().maxCoeff(&pivot) > kLeastWeight;
       ++parts) {
    const Rows<1> mix = left.col(pivot) / std::sqrt(left(pivot, pivot));
    left -= mix.lazyProduct(mix.transpose());
    update.mixes.col(parts) = mix;
  }
  update.mixes.conservativeResize(Eigen::NoChange, parts);
  update.gains.resize(crossed.rows(), parts);
  mix_columns(crossed, update.mixes, update.gains.data());
  subtract_squares(update.gains, size_, covariance_.data());
  update.errors.resize(crossed.rows());
  mix_columns(update.gains, update.mixes.transpose().lazyProduct(innovation.residuals_),
              update.errors.data());
  return update;
}

}  // namespace wam::engine
