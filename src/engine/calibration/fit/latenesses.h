// What each of many faults does to one fix's arrivals, and their sizes, laid out for the gate to
// weigh eight at a time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/calibration/fit/region_doubts.h"
#include "engine/side_by_side.h"
#include "engine/solving/quad.h"

namespace wam::engine {

// It keeps its memory for the next fix.
class Latenesses {
 public:
  enum Field : std::uint8_t { kKind = 0, kChance = 1, kUntested = 2, kMean = 3, kSpread = 6 };
  using Sizes = SideBySide<float, kSpread + 9>;  // The spread is by columns.
  static constexpr std::size_t kWidth = Sizes::kWidth;
  // A place whose rows may be added to, and are never read.
  static constexpr std::uint32_t kNowhere = 0;

  // After the rows of the arrivals comes one for the map of heights.
  void begin(std::size_t arrivals) {
    rows_ = arrivals + 1;
    terms_.resize(std::max(terms_.size(), rows_ * kWidth));
    faults_.clear();
    sizes_.clear();
  }

  // Gives its number. No row is late at first.
  std::size_t add(const Fault& fault) {
    const std::size_t number = faults_.size();
    faults_.push_back(fault);
    if (number % kWidth == 0) {
      terms_.resize(std::max(terms_.size(), place_of(number) + rows_ * kWidth));
      std::fill_n(&terms_[place_of(number)], rows_ * kWidth, Quad{});
    }
    return number;
  }

  // Each fault needs at least one, and they must come in the order of the faults.
  void add_sizes(std::size_t number, std::span<const RegionDoubts::Size> sizes) {
    owners_.resize(std::max(owners_.size(), sizes_.size() + sizes.size() + kWidth));
    for (const auto& [chance, untested, mean_m, spread_m] : sizes) {
      owners_[sizes_.size()] = static_cast<std::int64_t>(number);
      sizes_.push_back({static_cast<float>(faults_[number].kind), chance, untested ? 1.0F : 0.0F,
                        mean_m[0], mean_m[1], mean_m[2], spread_m(0), spread_m(1), spread_m(2),
                        spread_m(3), spread_m(4), spread_m(5), spread_m(6), spread_m(7),
                        spread_m(8)});
    }
  }

  [[nodiscard]] std::size_t place_of(std::size_t number) const {
    return (number / kWidth + 1) * rows_ * kWidth + number % kWidth;
  }
  // Metres: three slopes by the fault's value, and then an offset. The next faults' follow it.
  [[nodiscard]] Quad& at(std::size_t place, std::size_t row) {
    return terms_[place + row * kWidth];
  }
  [[nodiscard]] const Quad& at(std::size_t place, std::size_t row) const {
    return terms_[place + row * kWidth];
  }

  [[nodiscard]] std::size_t map_row() const { return rows_ - 1; }
  [[nodiscard]] std::span<const Fault> faults() const { return faults_; }
  [[nodiscard]] const Sizes& sizes() const { return sizes_; }
  // The number of each size's fault. A pack may be loaded from any.
  [[nodiscard]] const std::int64_t* owners() const { return owners_.data(); }

 private:
  std::size_t rows_ = 0;
  std::vector<Quad> terms_;  // By eight faults, then by row, and then by fault.
  std::vector<Fault> faults_;
  Sizes sizes_;
  std::vector<std::int64_t> owners_;
};

[[nodiscard]] inline Quad quad_of(const Eigen::RowVector4d& terms) {
  return Quad{static_cast<float>(terms[0]), static_cast<float>(terms[1]),
              static_cast<float>(terms[2]), static_cast<float>(terms[3])};
}

}  // namespace wam::engine
