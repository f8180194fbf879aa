// A list of records of numbers, laid out so that one field of several records loads as a pack.
#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "engine/prefetch.h"
#include "engine/wide.h"

namespace wam::engine {

// It keeps its memory. A pack that runs past the last record gets numbers of earlier ones, or
// zeros.
template <class Number, int Fields>
class SideBySide {
 public:
  static constexpr std::size_t kWidth = 8;  // The most in a pack.

  void clear() { size_ = 0; }
  [[nodiscard]] std::size_t size() const { return size_; }

  void push_back(const std::array<Number, Fields>& record) {
    if (size_ == blocks_.size() * kWidth) [[unlikely]] {
      blocks_.emplace_back();
    }
    Block& block = blocks_[size_ / kWidth];
    unrolled<Fields>([&](int field) { block.fields[field][size_ % kWidth] = record[field]; });
    ++size_;
  }

  // `first` must be a multiple of the pack's size.
  [[nodiscard]] const Number* at(std::size_t first, int field) const {
    return &blocks_[first / kWidth].fields[field][first % kWidth];
  }

 private:
  struct alignas(kCacheLineBytes) Block {
    std::array<std::array<Number, kWidth>, Fields> fields{};
  };

  std::vector<Block> blocks_;
  std::size_t size_ = 0;
};

}  // namespace wam::engine
