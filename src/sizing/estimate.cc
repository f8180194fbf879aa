#include "sizing/estimate.h"

#include <algorithm>

#include "net/members.h"

namespace wam::sizing {
namespace {

constexpr double kCopies = 3;
// Every node calibrates every clock, and exchanges messages with every other. Each one beyond three
// adds this share of the CPU of three (journal/sizing.md).
constexpr double kCostOfANode = 0.05;
// A node has at most eight threads for the engine, beside those for stations and messages.
constexpr double kMostCoresOfANode = 12;

// Of dense radio, which is the cheapest for each reception (journal/sizing.md).
constexpr Trial kUsualTrial{{.cores = 0.25}, {.cores = 1.17, .station_cores = 0.15}, 370'000};

Estimate estimate_for(std::size_t machines, const Trial& trial, double receptions_per_s,
                      double cores) {
  const auto at_full_rate = [&](double Use::*figure) {
    const double for_traffic = std::max(trial.loaded.*figure - trial.idle.*figure, 0.0);
    return trial.idle.*figure + for_traffic * receptions_per_s / trial.receptions_per_s;
  };
  const double of_three = at_full_rate(&Use::cores);
  const auto cores_of = [&](double nodes) {
    return of_three * (1 + kCostOfANode * (nodes - kCopies));
  };
  const auto left = static_cast<double>(machines - 1);
  // Each of three has a copy of everything already, and takes over only stations.
  const double each = left < kCopies
                          ? (of_three + at_full_rate(&Use::station_cores) / left) / kCopies
                          : cores_of(left) / left;
  return {machines, cores_of(left + 1), each / std::min(cores, kMostCoresOfANode),
          at_full_rate(&Use::memory_bytes) / kCopies};
}

}  // namespace

Estimate estimate(const Trial& trial, double receptions_per_s, const Machine& machine) {
  for (std::size_t machines = 3; machines <= net::kMaxNodes; ++machines) {
    const Estimate found = estimate_for(machines, trial, receptions_per_s, machine.cores);
    if (found.share_with_one_lost <= kFullest) {
      return found;
    }
  }
  Estimate none = estimate_for(3, trial, receptions_per_s, machine.cores);
  none.machines.reset();
  return none;
}

double usual_cores_of_each(std::size_t nodes, double receptions_per_s) {
  return estimate_for(std::max<std::size_t>(nodes, 3), kUsualTrial, receptions_per_s, 1)
             .share_with_one_lost /
         kFullest;
}

}  // namespace wam::sizing
