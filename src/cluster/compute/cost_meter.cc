#include "cluster/compute/cost_meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace wam::cluster {
namespace {

// Longer than a radar's turn, over which a unit's work swings.
constexpr std::size_t kTicksAveraged = 256;
constexpr std::size_t kFewestTicks = 40;
// Until a node has done much more work than this in that time, it counts as average.
constexpr double kPriorUs = 100'000;
// In each 25 ms. It doubles in 3.5 s of being late, and halves in 35 s, so that it settles where a
// node is late in one tick of ten.
constexpr double kHandicapGrows = 1.005;
constexpr double kHandicapFades = 1.0005;
constexpr double kMostHandicap = 4;
// In an overload ticks are long, and some are shed whole.
constexpr Duration kLongestCounted = 500ms;

bool came_in_time(const Ballots::Taken& taken, const CostMeter::Expected& from) {
  const auto witness = std::ranges::find(taken.witnesses, from.node);
  return witness != taken.witnesses.end() &&
         taken.delays[witness - taken.witnesses.begin()] < kSecondCopyWait + from.round_trip;
}

}  // namespace

void CostMeter::add(std::span<const Ballots::Taken> of_tick, WallTime time,
                    std::span<const Expected> expected) {
  const Duration length =
      std::clamp(time - std::exchange(last_tick_, time), engine::kTickLength, kLongestCounted);
  const double usual_ticks = to_seconds(length) / to_seconds(engine::kTickLength);
  ticks_ = std::min(ticks_ + 1, kTicksAveraged);
  constexpr double kKept = 1 - 1.0 / kTicksAveraged;
  for (auto& [node, compared] : compared_) {
    compared = {compared.own_us * kKept, compared.mean_us * kKept,
                std::max(compared.handicap / std::pow(kHandicapFades, usual_ticks), 1.0)};
  }
  for (const Expected& node : expected) {
    const auto in_time = std::ranges::count_if(
        of_tick, [&](const Ballots::Taken& taken) { return came_in_time(taken, node); });
    if (std::cmp_less(4 * in_time, 3 * node.units.count())) {
      double& handicap = compared_[node.node].handicap;
      handicap = std::min(handicap * std::pow(kHandicapGrows, usual_ticks), kMostHandicap);
    }
  }
  for (std::size_t unit = 0; unit < of_tick.size(); ++unit) {
    const Ballots::Taken& taken = of_tick[unit];
    const std::size_t copies = taken.witnesses.size();
    if (copies == 0) {
      continue;  // A late tile, of which this tick takes nothing.
    }
    const double mean_us = std::reduce(taken.work_us.begin(), taken.work_us.end(), 0.0) /
                           static_cast<double>(std::max<std::size_t>(copies, 1));
    costs_.at(unit) += (mean_us - costs_.at(unit)) / static_cast<double>(ticks_);
    for (std::size_t copy = 0; copy < copies && copies > 1; ++copy) {
      Compared& compared = compared_[taken.witnesses[copy]];
      compared.own_us += taken.work_us[copy];
      compared.mean_us += mean_us;
    }
  }
}

bool CostMeter::has_measured() const { return ticks_ >= kFewestTicks; }

double CostMeter::slowness_of(NodeId node) const {
  const auto found = compared_.find(node);
  return (found != compared_.end() ? found->second.handicap : 1) * time_taken_by(node);
}

double CostMeter::time_taken_by(NodeId node) const {
  const auto found = compared_.find(node);
  const Compared compared = found != compared_.end() ? found->second : Compared{};
  return (compared.own_us + kPriorUs) / (compared.mean_us + kPriorUs);
}

}  // namespace wam::cluster
