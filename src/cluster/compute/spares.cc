#include "cluster/compute/spares.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace wam::cluster {
namespace {

// A loss then makes a queue that the rule for overload rides out.
constexpr Duration kMostLag = 300ms;
constexpr Duration kStretch = 400ms;  // As long as a job of a node that is just keeping up.
// Of what it has been able to do. The rest of its time goes to catching up.
constexpr double kKeptShare = 0.75;

// Tiles wait for the lanes, and so lag whenever those do. The dearest have least state to fetch for
// the work that they spare.
UnitSet dearest_that_lag(std::span<const Spares::Spare> spares, double share) {
  std::vector<Spares::Spare> lagging;
  std::ranges::copy_if(spares, std::back_inserter(lagging),
                       [](const Spares::Spare& spare) { return spare.lag >= kMostLag; });
  std::ranges::stable_sort(lagging, std::greater{}, [](const Spares::Spare& spare) {
    return std::pair(is_lane(spare.unit), spare.work_us);
  });
  double to_spare_us = 0;
  for (const Spares::Spare& spare : lagging) {
    to_spare_us += share * (spare.work_us + 1);
  }
  UnitSet units;
  for (const Spares::Spare& spare : lagging) {
    units[spare.unit] = to_spare_us > 0;
    to_spare_us -= spare.work_us + 1;
  }
  return units;
}

}  // namespace

UnitSet Spares::review(std::span<const Spare> spares, SteadyTime now) {
  const Duration lag = spares.empty() ? 0s : std::ranges::max(spares, {}, &Spare::lag).lag;
  stretch_.least_lag = std::min(stretch_.least_lag, lag);
  const Duration length = now - stretch_.began;
  if (length < kStretch) {
    return {};
  }
  const Duration least = std::exchange(stretch_, {now}).least_lag;
  const Duration before = std::exchange(lag_before_, least);
  if (before < kMostLag || least < before) {
    return {};
  }
  const double pace = 1 - std::min(to_seconds(least - before) / to_seconds(length), 1.0);
  lag_before_ = Duration::max();  // A job that had begun still has the old work.
  return dearest_that_lag(spares, 1 - kKeptShare * pace);
}

}  // namespace wam::cluster
