// Runs jobs that draw on one budget in parallel, with the same results on any threads.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <type_traits>
#include <vector>

#include "engine/for_each.h"

namespace wam::engine {

// `job(number, share)` takes its work off its share, and may heed it only once it is spent. Gives
// the results of the jobs whose turn came before the budget was spent. They go in batches, which
// divide what is left, so that no work is thrown away and the whole is never much over the budget.
template <class Job>
auto spend_in_turn(std::size_t count, std::int64_t& budget, const ForEach& for_each, Job job) {
  constexpr std::size_t kBatch = 8;

  std::vector<std::invoke_result_t<Job, std::size_t, std::int64_t&>> results;
  while (results.size() < count && budget > 0) {
    const std::size_t first = results.size();
    const std::size_t size = std::min(count - first, kBatch);
    results.resize(first + size);
    const std::int64_t share = budget / static_cast<std::int64_t>(size) + 1;
    std::array<std::int64_t, kBatch> left{};
    left.fill(share);
    for_each(size, [&](std::size_t i) { results[first + i] = job(first + i, left.at(i)); });
    for (const std::int64_t rest : left) {
      budget -= share - rest;
    }
  }
  return results;
}

}  // namespace wam::engine
