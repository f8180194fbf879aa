#include "engine/calibration/fit/arithmetic.h"

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <utility>
#include <vector>

#include "geo/maths.h"

namespace wam::engine {
namespace {

// Keeps its sums in registers.
template <std::size_t... Part>
void sum_rows(const Eigen::MatrixXd& matrix, std::span<const ScaledColumn> columns,
              Eigen::Index row, double* sum, std::index_sequence<Part...> /*parts*/) {
  std::array<Four, sizeof...(Part)> sums{};
  for (const auto& [column, factor] : columns) {
    const double* const from = &matrix(row, column);
    ((sums[Part] += factor * Four(from + 4 * Part)), ...);
  }
  (sums[Part].store(sum + row + 4 * Part), ...);
}

}  // namespace

WAM_WIDE_LOOP void sum_columns(const Eigen::MatrixXd& matrix, std::span<const ScaledColumn> columns,
                               Eigen::Ref<Eigen::VectorXd> sum, Eigen::Index first_row) {
  Eigen::Index end = matrix.rows();
  for (; end > first_row && end >= 16; end -= 16) {
    sum_rows(matrix, columns, end - 16, sum.data(), std::make_index_sequence<4>());
  }
  for (; end > first_row && matrix.rows() >= 4; end -= 4) {
    sum_rows(matrix, columns, std::max<Eigen::Index>(end - 4, 0), sum.data(),
             std::make_index_sequence<1>());
  }
  while (end-- > first_row) {
    sum[end] = 0;
    for (const auto& [column, factor] : columns) {
      sum[end] += factor * matrix(end, column);
    }
  }
}

Cholesky::Cholesky(Eigen::MatrixXd matrix) : root_(std::move(matrix)) {
  constexpr double kRounding = 1e-14;
  const auto size = static_cast<int>(root_.rows());
  std::vector<ScaledColumn> earlier(size);
  Eigen::VectorXd taken(size);
  for (int own = 0; own < size; ++own) {
    std::size_t count = 0;
    for (int other = 0; other < own; ++other) {
      earlier[count] = {other, root_(own, other)};
      count += root_(own, other) != 0 ? 1 : 0;
    }
    sum_columns(root_, {earlier.data(), count}, taken, own);
    const double pivot =
        std::sqrt(std::max(root_(own, own) - taken[own], kRounding * root_(own, own)));
    auto below = root_.col(own).tail(size - own);
    below = (below - taken.tail(size - own)) * (1 / pivot);
    root_(own, own) = pivot;
  }
}

Eigen::VectorXd Cholesky::solve(Eigen::VectorXd values) const {
  const Eigen::Index size = values.size();
  for (Eigen::Index own = 0; own < size; ++own) {
    values[own] /= root_(own, own);
    values.tail(size - own - 1) -= values[own] * root_.col(own).tail(size - own - 1);
  }
  for (Eigen::Index own = size; own-- > 0;) {
    values[own] -= root_.col(own).tail(size - own - 1).dot(values.tail(size - own - 1));
    values[own] /= root_(own, own);
  }
  return values;
}

double Cholesky::log_determinant() const {
  return 2 * root_.diagonal().unaryExpr(&quick_log).sum();
}

// By Takahashi's recurrence, from the last column to the first.
Eigen::MatrixXd Cholesky::inverse() const {
  const auto size = static_cast<int>(root_.rows());
  Eigen::MatrixXd inverse = Eigen::MatrixXd::Zero(size, size);
  std::vector<ScaledColumn> later(size);
  Eigen::VectorXd sum(size);
  for (int own = size; own-- > 0;) {
    const double scale = 1 / root_(own, own);
    const int rest = size - own - 1;
    std::size_t count = 0;
    for (int row = own + 1; row < size; ++row) {
      later[count] = {row, -scale * root_(row, own)};
      count += root_(row, own) != 0 ? 1 : 0;
    }
    sum_columns(inverse, {later.data(), count}, sum, own + 1);
    inverse.col(own).tail(rest) = sum.tail(rest);
    inverse.row(own).tail(rest) = sum.tail(rest);
    inverse(own, own) = scale * (scale - root_.col(own).tail(rest).dot(sum.tail(rest)));
  }
  return inverse;
}

// Quickselect that copies each value to both sides, since a branch on it would be a guess.
void centre_on_the_median(Eigen::Ref<Eigen::VectorXd> values) {
  const auto size = static_cast<std::size_t>(values.size());
  boost::container::small_vector<double, 1024> room(4 * size, boost::container::default_init);
  std::span<const double> left(values.data(), size);
  std::size_t rank = size / 2;
  for (std::size_t turn = 0; !left.empty(); turn ^= 2 * size) {
    const auto [low, high] = std::minmax(left.front(), left.back());
    const double pivot = std::max(low, std::min(high, left[left.size() / 2]));
    double* const lower = room.data() + turn;
    double* const higher = lower + size;
    std::size_t below = 0;
    std::size_t above = 0;
    for (const double value : left) {
      lower[below] = higher[above] = value;
      below += value < pivot ? 1 : 0;
      above += value > pivot ? 1 : 0;
    }
    if (rank < below) {
      left = {lower, below};
    } else if (rank >= left.size() - above) {
      rank -= left.size() - above;
      left = {higher, above};
    } else {
      values.array() -= pivot;
      return;
    }
  }
}

// The series for 2 artanh((m - 1) / (m + 1)), of a mantissa m within a factor of root 2 of one.
double quick_log(double x) {
  constexpr int kMantissaBits = 52;
  if (!(x > 0) || !std::isnormal(x)) {
    return maths::log(x);
  }
  const auto bits = std::bit_cast<std::int64_t>(x);
  const std::int64_t exponent =
      (bits - std::bit_cast<std::int64_t>(std::numbers::sqrt2 / 2)) >> kMantissaBits;
  const auto mantissa = std::bit_cast<double>(bits - (exponent << kMantissaBits));
  const double t = (mantissa - 1) / (mantissa + 1);
  const double t2 = t * t;
  return static_cast<double>(exponent) * std::numbers::ln2 +
         t * (2 + t2 * (2.0 / 3 + t2 * (2.0 / 5 + t2 * (2.0 / 7 + t2 * (2.0 / 9)))));
}

}  // namespace wam::engine
