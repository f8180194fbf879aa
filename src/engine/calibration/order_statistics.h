// Medians and quantiles. They reorder their argument, which must not be empty.
#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

namespace wam::engine {

template <class Values>
[[nodiscard]] auto ranked(Values& values, std::size_t rank) {
  const auto nth = values.begin() + static_cast<std::ptrdiff_t>(std::min(rank, values.size() - 1));
  std::nth_element(values.begin(), nth, values.end());
  return *nth;
}

template <class Values>
[[nodiscard]] auto median(Values& values) {
  return ranked(values, values.size() / 2);
}

}  // namespace wam::engine
