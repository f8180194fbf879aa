#include "engine/calibration/fit/tally.h"

#include <algorithm>

namespace wam::engine {

Tally::Tally(const Eigen::MatrixXd& covariance)
    : covariance_(covariance),
      cross_(covariance.rows()),
      is_touched_(cross_.size()),
      columns_(cross_.size() + 3),
      packed_(columns_.size()) {}

void Tally::clear() {
  for (const int column : columns()) {
    cross_[column] = {};
    is_touched_[column] = 0;
  }
  count_ = 0;
  own_ = {};
}

WAM_WIDE_LOOP void Tally::add(const Block& block, int row, const Four& slopes) {
  const Four trusted = block.trust * slopes;
  const double* const weights = &block.weights(0, row);
  own_.gradient += block.pulls[row] * trusted;
  add_product(slopes, weights[row] * trusted, own_.information);
  block.each_unknown([=](int other) { return weights[other]; },
                     [&](int column, double factor) { add_term(column, factor * trusted); });
}

void Tally::add(const Parabolas& own) {
  own_.gradient += own.gradient;
  std::ranges::transform(own_.information, own.information, own_.information.begin(), std::plus{});
}

// Goes through one triangle of the covariance, four columns at a time.
WAM_WIDE_LOOP Parabolas Tally::parabolas() {
  int* next = columns_.data();
  for (int column = 0; const std::uint16_t is_touched : is_touched_) {
    *next = column++;
    next += is_touched;
  }
  count_ = next - columns_.data();
  for (std::size_t i = 0; i < count_; ++i) {
    packed_[i] = cross_[columns_[i]];
  }
  std::fill_n(&packed_[count_], 3, Four{});
  FourByFour half{};
  for (std::size_t first = 0; first < count_; first += 4) {
    const auto column = [&](std::size_t i) { return &covariance_(0, columns_[first + i]); };
    const std::array of{column(0), column(1), column(2), column(3)};
    FourByFour moved{};
    const auto add_row = [&](std::size_t i, const Four& cross) {
      moved[0] += of[0][columns_[i]] * cross;
      moved[1] += of[1][columns_[i]] * cross;
      moved[2] += of[2][columns_[i]] * cross;
      moved[3] += of[3][columns_[i]] * cross;
    };
    for (std::size_t i = 0; i < first; ++i) {
      add_row(i, packed_[i]);
    }
    for (std::size_t i = first; i < first + 4; ++i) {
      add_row(i, 0.5 * packed_[i]);
    }
    add_product(packed_[first], moved[0], half);
    add_product(packed_[first + 1], moved[1], half);
    add_product(packed_[first + 2], moved[2], half);
    add_product(packed_[first + 3], moved[3], half);
  }
  Parabolas left = own_;
  for (std::size_t i = 0; i < 4; ++i) {
    left.information[i] += -1 * (half[i] + Four{half[0][i], half[1][i], half[2][i], half[3][i]});
  }
  return left;
}

Four Tally::moved(int column) const {
  Four sum;
  for (std::size_t i = 0; i < count_; ++i) {
    sum += covariance_(columns_[i], column) * packed_[i];
  }
  return sum;
}

}  // namespace wam::engine
