// Most receptions imply a send time that no other does. Counting them in bins shows which, for much
// less than sorting them all would cost.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <iterator>
#include <vector>

namespace wam::engine {

// Sets `clustered` to a sorted part of `all`, which holds every run of `fewest` whose `sent_m` lie
// within `window_m`.
template <class Clues, class Clue>
void list_clustered(const Clues& all, double window_m, int fewest, std::vector<Clue>& clustered) {
  thread_local std::array<std::uint16_t, 4096> bins{};  // All zero between calls.
  const auto bin = [per_m = 1 / window_m, &counts = bins](const Clue& clue,
                                                          int beside) -> std::uint16_t& {
    constexpr double kPositive = 1 << 30;
    const auto number = static_cast<std::int64_t>(clue.sent_m * per_m + kPositive);
    return counts[static_cast<std::size_t>(number + beside) % counts.size()];
  };
  clustered.clear();
  int most = 0;
  for (const Clue& clue : all) {
    most = std::max(most, ++bin(clue, 0) + std::max(bin(clue, -1), bin(clue, 1)));
  }
  if (most >= fewest) {
    std::ranges::copy_if(all, std::back_inserter(clustered), [&](const Clue& clue) {
      return bin(clue, 0) + std::max(bin(clue, -1), bin(clue, 1)) >= fewest;
    });
  }
  for (const Clue& clue : all) {
    bin(clue, 0) = 0;
  }
  std::ranges::sort(clustered, [](const Clue& a, const Clue& b) { return a < b; });
}

}  // namespace wam::engine
