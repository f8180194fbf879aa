#include "engine/calibration/fit/arithmetic.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <utility>
#include <vector>

#include "geo/maths.h"

namespace wam::engine {
namespace {

constexpr int kMantissaBits = 52;

// A Four in one register of AVX2, with the same roundings. GCC makes slow code of it without that.
struct WideFour {
  using Vector [[gnu::vector_size(sizeof(Four)), gnu::aligned(sizeof(double)), gnu::may_alias]] =
      double;
  Vector all{};
};

void add_times(double factor, const double* from, Four& sum) { sum += factor * four_at(from); }
void add_times(double factor, const double* from, WideFour& sum) {
  sum.all += factor * *reinterpret_cast<const WideFour::Vector*>(from);
}

void store(const Four& sum, double* to) {
  put_two(to, sum.low);
  put_two(to + 2, sum.high);
}
void store(const WideFour& sum, double* to) { *reinterpret_cast<WideFour::Vector*>(to) = sum.all; }

#ifdef __x86_64__
template <class Loop>
[[gnu::target("avx2"), gnu::flatten]] void run_wide(Loop loop) {
  loop(std::type_identity<WideFour>());
}
#endif

// The two loops that take half of a large fit. `loop` is given the type for its sums.
template <class Loop>
[[gnu::flatten]] void run_widest(Loop loop) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) {
    run_wide(loop);
    return;
  }
#endif
  loop(std::type_identity<Four>());
}

// Keeps its sums in registers.
template <class Sum, std::size_t... Part>
void sum_rows(const Eigen::MatrixXd& matrix, std::span<const ScaledColumn> columns,
              Eigen::Index row, double* sum, std::index_sequence<Part...> /*parts*/) {
  std::array<Sum, sizeof...(Part)> sums{};
  for (const auto& [column, factor] : columns) {
    const double* const from = &matrix(row, column);
    (add_times(factor, from + 4 * Part, sums[Part]), ...);
  }
  (store(sums[Part], sum + row + 4 * Part), ...);
}

}  // namespace

void sum_columns(const Eigen::MatrixXd& matrix, std::span<const ScaledColumn> columns,
                 Eigen::Ref<Eigen::VectorXd> sum, Eigen::Index first_row) {
  Eigen::Index end = matrix.rows();
  run_widest([&]<class Sum>(std::type_identity<Sum> /*type*/) {
    for (; end > first_row && end >= 24; end -= 24) {
      sum_rows<Sum>(matrix, columns, end - 24, sum.data(), std::make_index_sequence<6>());
    }
    for (; end > first_row && matrix.rows() >= 8; end -= 8) {
      sum_rows<Sum>(matrix, columns, std::max<Eigen::Index>(end - 8, 0), sum.data(),
                    std::make_index_sequence<2>());
    }
  });
  while (end-- > first_row) {
    sum[end] = 0;
    for (const auto& [column, factor] : columns) {
      sum[end] += factor * matrix(end, column);
    }
  }
}

// Goes through one triangle, four columns at a time.
FourByFour half_quadratic_form(const Eigen::MatrixXd& matrix, std::span<const int> rows,
                               std::span<const Four> values) {
  FourByFour half{};
  run_widest([&]<class Sum>(std::type_identity<Sum> /*type*/) {
    for (std::size_t first = 0; first < rows.size(); first += 4) {
      const auto column = [&](std::size_t i) { return &matrix(0, rows[first + i]); };
      const std::array of{column(0), column(1), column(2), column(3)};
      std::array<Sum, 4> sums{};
      const auto add_row = [&](int row, const Four& value) {
        const auto* const from = reinterpret_cast<const double*>(&value);
        add_times(of[0][row], from, sums[0]);
        add_times(of[1][row], from, sums[1]);
        add_times(of[2][row], from, sums[2]);
        add_times(of[3][row], from, sums[3]);
      };
      for (std::size_t i = 0; i < first; ++i) {
        add_row(rows[i], values[i]);
      }
      for (std::size_t i = first; i < first + 4; ++i) {
        add_row(rows[i], 0.5 * values[i]);
      }
      const auto add_column = [&](std::size_t i) {
        std::array<double, 4> sum;
        store(sums[i], sum.data());
        add_product(values[first + i], four_at(sum.data()), half);
      };
      add_column(0);
      add_column(1);
      add_column(2);
      add_column(3);
    }
  });
  return half;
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
  constexpr std::size_t kFewestSampled = 24;
  const std::size_t stride = std::max<std::size_t>(values.size() / kFewestSampled, 1);
  const std::size_t size = values.size() / stride;
  std::array<double, 8 * kFewestSampled> room;
  for (std::size_t i = 0; i < size; ++i) {
    room[2 * size + i] = values[static_cast<Eigen::Index>(i * stride)];
  }
  std::span<const double> left(&room[2 * size], size);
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

double quick_exp(double x) {
  if (!(x > -700)) {
    return 0;
  }
  const auto biased = static_cast<std::int64_t>(x * std::numbers::log2e + 1023.5);
  const double t = x - static_cast<double>(biased - 1023) * std::numbers::ln2;
  return std::bit_cast<double>(biased << kMantissaBits) *
         (1 + t * (1 + t * (1.0 / 2 +
                            t * (1.0 / 6 + t * (1.0 / 24 + t * (1.0 / 120 + t * (1.0 / 720)))))));
}

}  // namespace wam::engine
