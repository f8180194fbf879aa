// Runs jobs that draw on one budget in parallel, with the results that taking turns would give.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <type_traits>
#include <vector>

#include "engine/for_each.h"

namespace wam::engine {

// `job(number, budget)` takes its work off the budget, and may heed it only once it is spent. Each
// job of a batch is lent all that is left, and the one that it runs out in is run again with its
// true share. Gives the results of the jobs whose turn came before the budget was spent.
template <class Job>
auto spend_in_turn(std::size_t count, std::int64_t& budget, const ForEach& for_each, Job job) {
  constexpr std::size_t kBatch = 16;

  std::vector<std::invoke_result_t<Job, std::size_t, std::int64_t&>> results;
  while (results.size() < count && budget > 0) {
    const std::size_t first = results.size();
    const std::size_t size = std::min(count - first, kBatch);
    results.resize(first + size);
    std::array<std::int64_t, kBatch> spent{};
    const auto run = [&](std::size_t i) {
      std::int64_t left = budget;
      results[first + i] = job(first + i, left);
      spent.at(i) = budget - left;
    };
    for_each(size, run);
    std::size_t done = 0;
    for (; done < size && budget > 0; ++done) {
      if (done > 0 && spent.at(done) >= budget) {
        run(done);
      }
      budget -= spent.at(done);
    }
    results.resize(first + done);
  }
  return results;
}

}  // namespace wam::engine
