#include "engine/calibration/integrity/fault_isolation.h"

#include <algorithm>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <limits>
#include <utility>

#include "engine/solving/limits.h"

namespace wam::engine {
namespace {

constexpr std::size_t kMostSearched = 12;
// Among some sixty pairs, one passes by chance unless two measurements are still to spare.
constexpr std::size_t kFewestForPairs = kFewestArrivals + 3;

// The variances are generous, so a true explanation leaves next to no chi-square. It stands alone
// if the next best leaves this many times as much, and this much more.
constexpr double kRivalFactor = 4;
constexpr double kRivalMargin = 2;

// The explanations that leave out the same number of measurements.
class Contest {
 public:
  // `agreeing` is 0 for the explanation that the altitude is wrong.
  void enter(const std::optional<Fix>& fix, std::uint32_t agreeing) {
    if (!fix) {
      return;
    }
    any_fix_ = true;
    if (fix->chi_square >= best_ || fix->chi_square > chi_square_limit(fix->spare)) {
      second_ = std::min(second_, fix->chi_square);
      return;
    }
    second_ = std::min(second_, std::exchange(best_, fix->chi_square));
    agreeing_ = agreeing;
  }

  [[nodiscard]] bool has_winner() const { return best_ < kNone; }
  [[nodiscard]] bool any_fix() const { return any_fix_; }
  [[nodiscard]] Isolation result(Consistency if_clear = Consistency::kExplained) const {
    const bool clear = agreeing_ != 0 && second_ > kRivalFactor * best_ + kRivalMargin;
    return clear ? Isolation{if_clear, agreeing_} : Isolation{};
  }

 private:
  static constexpr double kNone = std::numeric_limits<double>::max();

  double best_ = kNone;
  double second_ = kNone;
  std::uint32_t agreeing_ = 0;
  bool any_fix_ = false;
};

}  // namespace

std::optional<Fix> fit_chosen(std::span<const Timing> group, std::uint32_t chosen,
                              const std::optional<Height>& height, int most_exclusions) {
  boost::container::static_vector<Timing, kMostArrivals> timings;
  for (std::uint32_t rest = chosen; rest != 0; rest &= rest - 1) {
    timings.push_back(group[std::countr_zero(rest)]);
  }
  auto solved = solve({timings.data(), timings.size()}, {.height = height,
                                                         .worst_sigma_m = 1e7,
                                                         .most_exclusions = most_exclusions,
                                                         .worst_misfit = 1e15});
  Fix* fix = std::get_if<Fix>(&solved);
  if (fix == nullptr) {
    return std::nullopt;
  }
  std::uint32_t used = std::exchange(fix->used, 0);
  for (std::uint32_t rest = chosen; rest != 0; rest &= rest - 1, used >>= 1) {
    fix->used |= (used & 1) << std::countr_zero(rest);
  }
  return *fix;
}

Isolation isolate_faults(std::span<const Timing> group, const Height& height) {
  const std::size_t count = std::min(group.size(), kMostSearched);
  const std::uint32_t all = first_bits(count);
  const auto try_out = [&](Contest& contest, std::uint32_t chosen) {
    contest.enter(fit_chosen(group, chosen, height), chosen);
  };

  Contest whole;
  try_out(whole, all);
  if (whole.has_winner()) {
    return whole.result();
  }
  // So few are tried only beside a station that is left out, and that may not be the only bad one.
  if (count <= kFewestArrivals) {
    return {whole.any_fix() ? Consistency::kUnexplained : Consistency::kUnclear};
  }
  // If two places fit them all, leaving a station out would only choose one.
  const auto as_it_is =
      solve(group.first(count), {.height = height, .worst_sigma_m = 1e7, .most_exclusions = 0});
  if (const NoFix* reason = std::get_if<NoFix>(&as_it_is);
      reason != nullptr && *reason == NoFix::kAmbiguous) {
    return {};
  }
  Contest singles;
  singles.enter(fit_chosen(group, all, std::nullopt), 0);
  for (std::size_t i = 0; i < count; ++i) {
    try_out(singles, all ^ 1U << i);
  }
  if (singles.has_winner()) {
    return singles.result();
  }
  Contest pairs;
  for (std::size_t i = 0; i < count && count >= kFewestForPairs; ++i) {
    for (std::size_t j = 0; j < i; ++j) {
      try_out(pairs, all ^ 1U << i ^ 1U << j);
    }
  }
  if (pairs.has_winner()) {
    return pairs.result(Consistency::kStrained);
  }
  // With no fix at all, it may be only the geometry.
  return {singles.any_fix() || pairs.any_fix() ? Consistency::kUnexplained : Consistency::kUnclear};
}

}  // namespace wam::engine
