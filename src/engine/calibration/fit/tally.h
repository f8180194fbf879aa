// What some measurements say of four values that an adjustment has not fitted: the three of a
// place, or one each of four faults. These are their rows of the normal equations.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/calibration/fit/block.h"

namespace wam::engine {

// The log likelihood of values v is gradient' v - v' information v / 2.
struct Parabolas {
  FourByFour information{};
  Four gradient;

  void operator+=(const Parabolas& more);
};

class Tally {
 public:
  // `covariance` is of the adjustment's unknowns, and must outlive this.
  explicit Tally(const Eigen::MatrixXd& covariance);

  // Each use must have ended with parabolas().
  void clear();
  // One measurement, which grows by `slopes`. No other of its block may.
  void add(const Block& block, int row, const Four& slopes);
  // Or the sums over many: among the values, and between those and each of `columns`.
  void add(const Parabolas& own) { own_ += own; }
  template <class TermAt>
  void add_cross(std::span<const int> columns, TermAt term_at) {
    Four* const cross = cross_.data();
    std::uint16_t* const is_touched = is_touched_.data();
    for (std::size_t i = 0; i < columns.size(); ++i) {
      cross[columns[i]] += term_at(i);
      is_touched[columns[i]] = 1;
    }
  }

  // What the unknowns would take up is no evidence, and is left out.
  [[nodiscard]] Parabolas parabolas();

  // The unknowns that share a measurement with any of the values, rising, and the terms with those.
  // These three are as of the last parabolas().
  [[nodiscard]] std::span<const int> columns() const { return {columns_.data(), count_}; }
  [[nodiscard]] std::span<const Four> cross() const { return {packed_.data(), count_}; }
  // How far each unit of the values has moved the estimate of that unknown.
  [[nodiscard]] Four moved(int column);

 private:
  void add_term(int column, const Four& term) {
    is_touched_[column] = 1;
    cross_[column] += term;
  }

  const Eigen::MatrixXd& covariance_;
  Parabolas own_;
  std::vector<Four> cross_;  // These two are by column.
  std::vector<std::uint16_t> is_touched_;
  std::size_t count_ = 0;
  std::vector<int> columns_;
  std::vector<Four> packed_;
  // By column: what moved() gave, and after which of the calls of parabolas().
  std::vector<std::pair<Four, std::size_t>> moved_;
  std::size_t calls_ = 0;
};

}  // namespace wam::engine
