// What each of many faults does to one fix's arrivals, and their sizes, laid out for the gate to
// weigh eight at a time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/calibration/fit/region_doubts.h"
#include "engine/solving/quad.h"

namespace wam::engine {

// It keeps its memory for the next fix.
class Latenesses {
 public:
  static constexpr std::size_t kWidth = 8;
  // A size is its fault's kind, its chance and whether it is untested; and then its mean and the
  // columns of its spread, four numbers at a time.
  static constexpr std::size_t kSizeParts = 4;

  // After the rows of the arrivals comes one for the map of heights.
  void begin(std::size_t arrivals) {
    rows_ = arrivals + 1;
    terms_.resize(std::max(terms_.size(), rows_ * kWidth));
    faults_.clear();
    size_count_ = 0;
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
    std::size_t count = size_count_;
    size_count_ += sizes.size();
    if (size_count_ + kWidth > owners_.size()) [[unlikely]] {
      owners_.resize(2 * (size_count_ + kWidth));
      sizes_.resize(kSizeParts * owners_.size());
    }
    const auto kind = static_cast<float>(faults_[number].kind);
    for (const auto& [chance, untested, mean_m, spread_m] : sizes) {
      Quad* const parts = &sizes_[place_of_size(count)];
      parts[0] = Quad{kind, chance, static_cast<float>(untested), 0};
      parts[kWidth] = Quad{mean_m[0], mean_m[1], mean_m[2], spread_m(0)};
      parts[2 * kWidth] = Quad{spread_m(1), spread_m(2), spread_m(3), spread_m(4)};
      parts[3 * kWidth] = Quad{spread_m(5), spread_m(6), spread_m(7), spread_m(8)};
      owners_[count++] = static_cast<std::int64_t>(number);
    }
  }

  // The places under kWidth are no fault's. Their rows may be added to, and are never read.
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
  [[nodiscard]] std::size_t size_count() const { return size_count_; }
  // The next sizes' follow it.
  [[nodiscard]] const Quad& size_part(std::size_t size, std::size_t part) const {
    return sizes_[place_of_size(size) + part * kWidth];
  }
  // The number of each size's fault. A pack may be loaded from any.
  [[nodiscard]] const std::int64_t* owners() const { return owners_.data(); }

 private:
  static std::size_t place_of_size(std::size_t size) {
    return size / kWidth * kSizeParts * kWidth + size % kWidth;
  }

  std::size_t rows_ = 0;
  std::vector<Quad> terms_;  // By eight faults, then by row, and then by fault.
  std::vector<Fault> faults_;
  std::vector<Quad> sizes_;  // Likewise, by part.
  std::size_t size_count_ = 0;
  std::vector<std::int64_t> owners_;
};

[[nodiscard]] inline Quad quad_of(const Eigen::RowVector4d& terms) {
  return Quad{static_cast<float>(terms[0]), static_cast<float>(terms[1]),
              static_cast<float>(terms[2]), static_cast<float>(terms[3])};
}

}  // namespace wam::engine
