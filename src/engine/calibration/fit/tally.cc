#include "engine/calibration/fit/tally.h"

#include <algorithm>

namespace wam::engine {

Tally::Tally(const Eigen::MatrixXd& covariance)
    : covariance_(covariance),
      cross_(covariance.rows()),
      is_touched_(cross_.size()),
      columns_(cross_.size() + 3),
      packed_(columns_.size()),
      moved_(cross_.size()) {}

void Tally::clear() {
  for (const int column : columns()) {
    cross_[column] = {};
    is_touched_[column] = 0;
  }
  count_ = 0;
  own_ = {};
}

[[gnu::flatten]] void Tally::add(const Block& block, int row, const Four& slopes) {
  const Four trusted = block.trust * slopes;
  const double* const weights = &block.weights(0, row);
  own_.gradient += block.pulls[row] * trusted;
  add_product(slopes, weights[row] * trusted, own_.information);
  block.each_unknown([=](int other) { return weights[other]; },
                     [&](int column, double factor) { add_term(column, factor * trusted); });
}

void Parabolas::operator+=(const Parabolas& more) {
  gradient += more.gradient;
  std::ranges::transform(information, more.information, information.begin(), std::plus{});
}

[[gnu::flatten]] Parabolas Tally::parabolas() {
  ++calls_;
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
  const std::size_t padded = (count_ + 3) / 4 * 4;
  const FourByFour half =
      half_quadratic_form(covariance_, {columns_.data(), padded}, {packed_.data(), padded});
  Parabolas left = own_;
  for (std::size_t i = 0; i < 4; ++i) {
    left.information[i] +=
        -1 * (half[i] + Four{Two{half[0][i], half[1][i]}, Two{half[2][i], half[3][i]}});
  }
  return left;
}

Four Tally::moved(int column) {
  auto& [known, call] = moved_[column];
  if (std::exchange(call, calls_) != calls_) {
    Four sum;
    for (std::size_t i = 0; i < count_; ++i) {
      sum += covariance_(columns_[i], column) * packed_[i];
    }
    known = sum;
  }
  return known;
}

}  // namespace wam::engine
