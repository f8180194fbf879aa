// What some measurements say of four values that an adjustment has not fitted: the three of a
// place, or one each of four faults. These are their rows of the normal equations.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/calibration/fit/block.h"

namespace wam::engine {

// The log likelihood of values v is gradient' v - v' information v / 2.
struct Parabolas {
  std::array<Four, 4> information{};
  Four gradient;
};

// By how much one measurement grows with each value.
struct Entry {
  std::uint32_t block = 0;
  int row = 0;
  Four slopes;
};

class Tally {
 public:
  // `covariance` is of the adjustment's unknowns, and must outlive this.
  explicit Tally(const Eigen::MatrixXd& covariance);

  // With `grows`, each block has only a share of the values.
  void clear(bool grows = false);
  void add(const Block& block, std::span<const Entry> entries, double share = 1);
  // The share of each block so far rises by this part of what it lacks.
  void grow(double part);

  // What the unknowns would take up is no evidence, and is left out.
  [[nodiscard]] Parabolas parabolas();

  // The unknowns that share a measurement with any of the values, rising, and the terms with those.
  // These three are as of the last parabolas().
  [[nodiscard]] std::span<const int> columns() const { return {columns_.data(), count_}; }
  [[nodiscard]] std::span<const Four> cross() const { return {packed_.data(), count_}; }
  // How far each unit of the values has moved the estimate of that unknown.
  [[nodiscard]] Four moved(int column) const;

 private:
  template <bool Grows>
  void add_block(const Block& block, std::span<const Entry> entries, double share);
  void list_columns();

  const Eigen::MatrixXd& covariance_;
  bool grows_ = false;
  // The first of each is with the shares, and the last as if each were whole. The information has
  // two factors, so it has a stage between.
  std::array<Parabolas, 3> own_;
  std::vector<std::array<Four, 2>> cross_;  // By column.
  std::vector<std::uint64_t> is_touched_;   // A bit for each column.
  std::size_t count_ = 0;
  std::vector<int> columns_;
  std::vector<Four> packed_;
};

}  // namespace wam::engine
