// Finds a place in any of many short sorted lists, with no search. Each list's range is cut into
// even cells, which name their first values.
#pragma once

#include <algorithm>
#include <boost/container/vector.hpp>
#include <cstdint>

namespace wam::engine {

// The lists lie in one array, and each is followed by a value that is over every bound.
class CellIndex {
 public:
  struct List {
    std::uint32_t first = 0;
    std::uint32_t end = 0;
    std::uint32_t first_cell = 0;
    float last_cell = 0;
    float least = 0;
    float cells_per_unit = 0;

    [[nodiscard]] std::uint32_t cell_of(float value) const {
      const float cell = (value - least) * cells_per_unit;
      return first_cell + static_cast<std::int32_t>(std::min(last_cell, std::max(0.0F, cell)));
    }
  };

  void clear() { used_ = 0; }

  // The list must not be empty.
  template <class Value>
  List add(const Value* values, std::uint32_t first, std::uint32_t end) {
    constexpr std::uint32_t kCellsForValue = 4;  // Receptions come in volleys.
    constexpr std::uint32_t kAtOnce = 8;

    const std::uint32_t count = kCellsForValue * (end - first);
    const auto least = static_cast<float>(values[first]);
    const List list{
        first, end,
        used_, static_cast<float>(count - 1),
        least, static_cast<float>(count) / (static_cast<float>(values[end - 1]) - least + 1)};
    used_ += count;
    if (used_ + kAtOnce > cells_.size()) {
      cells_.resize(2 * (used_ + kAtOnce), boost::container::default_init);
    }
    // Each value is written to too many cells, and the next one mends that.
    std::uint32_t* const cells = cells_.data();
    std::uint32_t next = list.first_cell;
    for (std::uint32_t place = first; place <= end; ++place) {
      const std::uint32_t until =
          place < end ? list.cell_of(static_cast<float>(values[place])) + 1 : used_;
      do {
        std::fill_n(cells + next, kAtOnce, place);
        next += kAtOnce;
      } while (next < until);
      next = until;
    }
    return list;
  }

  // The place of the list's first value that is not under `bound`.
  template <class Value>
  [[nodiscard]] std::uint32_t first_from(const Value* values, const List& list, Value bound) const {
    std::uint32_t place = cells_[list.cell_of(static_cast<float>(bound))];
    place += static_cast<std::uint32_t>(values[place] < bound);
    place += static_cast<std::uint32_t>(values[place] < bound);
    while (values[place] < bound) {
      ++place;
    }
    return place;
  }

 private:
  boost::container::vector<std::uint32_t> cells_;
  std::uint32_t used_ = 0;
};

}  // namespace wam::engine
