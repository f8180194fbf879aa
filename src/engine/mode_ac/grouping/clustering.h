// Most receptions imply a send time that no other does. Counting them in bins shows which, for much
// less than sorting them all would cost.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace wam::engine {

// Sets `clustered` to a sorted part of `all`, which holds every run of `fewest` whose `sent_m` lie
// within `window_m`.
template <class Clues, class Clue>
void list_clustered(const Clues& all, double window_m, int fewest, std::vector<Clue>& clustered) {
  constexpr std::size_t kBins = 4096;
  thread_local std::array<std::uint16_t, kBins> all_counts{};  // All zero between calls.
  thread_local std::vector<std::uint16_t> all_bins;
  all_bins.resize(std::max(all_bins.size(), all.size()));
  const std::span bins(all_bins.data(), all.size());
  std::uint16_t* const counts = all_counts.data();
  const double per_m = 1 / window_m;
  for (std::size_t i = 0; i < all.size(); ++i) {
    constexpr double kPositive = 1 << 30;
    bins[i] =
        static_cast<std::size_t>(static_cast<std::int64_t>(all[i].sent_m * per_m + kPositive)) %
        kBins;
    ++counts[bins[i]];
  }
  clustered.clear();
  for (std::size_t i = 0; i < all.size(); ++i) {
    const std::size_t bin = bins[i];
    if (counts[bin] + std::max(counts[(bin - 1) % kBins], counts[(bin + 1) % kBins]) >= fewest) {
      clustered.push_back(all[i]);
    }
  }
  for (const std::size_t bin : bins) {
    counts[bin] = 0;
  }
  std::ranges::sort(clustered, [](const Clue& a, const Clue& b) { return a < b; });
}

}  // namespace wam::engine
