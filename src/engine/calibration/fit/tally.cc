#include "engine/calibration/fit/tally.h"

#include <algorithm>
#include <bit>

namespace wam::engine {
namespace {

constexpr unsigned kWordBits = 64;

void add_product(const Four& left, const Four& right, std::array<Four, 4>& sum) {
  sum[0] += left[0] * right;
  sum[1] += left[1] * right;
  sum[2] += left[2] * right;
  sum[3] += left[3] * right;
}

}  // namespace

Tally::Tally(const Eigen::MatrixXd& covariance)
    : covariance_(covariance),
      cross_(covariance.rows()),
      is_touched_(cross_.size() / kWordBits + 1),
      columns_(cross_.size() + 3),
      packed_(columns_.size()) {}

void Tally::list_columns() {
  int* next = columns_.data();
  int first = 0;
  for (std::uint64_t bits : is_touched_) {
    for (; bits != 0; bits &= bits - 1) {
      *next++ = first + std::countr_zero(bits);
    }
    first += kWordBits;
  }
  count_ = next - columns_.data();
}

void Tally::clear(bool grows) {
  list_columns();
  for (const int column : columns()) {
    cross_[column] = {};
  }
  std::ranges::fill(is_touched_, 0);
  count_ = 0;
  own_ = {};
  grows_ = grows;
}

template <bool Grows>
[[gnu::flatten]] void Tally::add_block(const Block& block, std::span<const Entry> entries,
                                       double share) {
  const auto weighted = [&](int row) {
    const double* const weights = &block.weights(0, row);
    Four sum = weights[entries.front().row] * entries.front().slopes;
    for (const Entry& entry : entries.subspan(1)) {
      sum += weights[entry.row] * entry.slopes;
    }
    return block.trust * sum;
  };
  for (const Entry& entry : entries) {
    const Four pull = block.trust * block.pulls[entry.row] * entry.slopes;
    const Four own = weighted(entry.row);
    if constexpr (Grows) {
      own_[0].gradient += share * pull;
      own_[2].gradient += pull;
      add_product(entry.slopes, share * share * own, own_[0].information);
      add_product(entry.slopes, share * own, own_[1].information);
      add_product(entry.slopes, own, own_[2].information);
    } else {
      own_[0].gradient += pull;
      add_product(entry.slopes, own, own_[0].information);
    }
  }
  block.each_unknown(weighted, [&](unsigned column, const Four& term) {
    is_touched_[column / kWordBits] |= std::uint64_t{1} << column % kWordBits;
    if constexpr (Grows) {
      cross_[column][0] += share * term;
    }
    cross_[column][Grows ? 1 : 0] += term;
  });
}

void Tally::add(const Block& block, std::span<const Entry> entries, double share) {
  grows_ ? add_block<true>(block, entries, share) : add_block<false>(block, entries, share);
}

void Tally::grow(double part) {
  const auto blend = [&](Four& shared, const Four& whole) {
    shared = (1 - part) * shared + part * whole;
  };
  blend(own_[0].gradient, own_[2].gradient);
  for (std::size_t row = 0; row < 4; ++row) {
    for (const std::size_t stage : {0, 1, 0}) {  // As in de Casteljau's algorithm.
      blend(own_[stage].information[row], own_[stage + 1].information[row]);
    }
  }
  list_columns();
  for (const int column : columns()) {
    blend(cross_[column][0], cross_[column][1]);
  }
}

// Goes through one triangle of the covariance, four columns at a time.
[[gnu::flatten]] Parabolas Tally::parabolas() {
  list_columns();
  for (std::size_t i = 0; i < count_; ++i) {
    packed_[i] = cross_[columns_[i]][0];
  }
  std::fill_n(&packed_[count_], 3, Four{});
  std::array<Four, 4> half{};
  for (std::size_t first = 0; first < count_; first += 4) {
    const auto column = [&](std::size_t i) { return &covariance_(0, columns_[first + i]); };
    const std::array of{column(0), column(1), column(2), column(3)};
    std::array<Four, 4> moved{};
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
  Parabolas left = own_[0];
  for (std::size_t i = 0; i < 4; ++i) {
    left.information[i] +=
        -1 * (half[i] + Four{Two{half[0][i], half[1][i]}, Two{half[2][i], half[3][i]}});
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
