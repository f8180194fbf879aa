#include "engine/solving/witnesses.h"

#include <algorithm>
#include <bit>

namespace wam::engine {

std::size_t Witnesses::keep_one_island() {
  IslandId largest = 0;
  std::size_t most = 0;
  for (std::size_t i = 0; i < arrivals_.size() && 2 * most <= arrivals_.size(); ++i) {
    const IslandId island = arrivals_[i].island();
    const auto count =
        static_cast<std::size_t>(std::ranges::count(arrivals_, island, &Arrival::island));
    if (count > most) {
      largest = island;
      most = count;
    }
  }
  const std::size_t others = arrivals_.size() - most;
  if (others > 0) {
    const auto all = arrivals_;
    arrivals_.clear();
    timings_.clear();
    for (const Arrival& arrival : all) {
      if (arrival.island() == largest) {
        add(arrival);
      }
    }
  }
  return others;
}

void Witnesses::face(const Ecef& aircraft) {
  for (std::size_t i = 0; i < arrivals_.size(); ++i) {
    const Arrival& arrival = arrivals_[i];
    const auto echo = context_.clocks().echo_towards(arrival.station(), aircraft);
    const double doubt_ns2 = echo.sigma_ns * echo.sigma_ns;
    timings_[i].time_ns = static_cast<double>((arrival.time() - epoch_).count()) - echo.late_ns;
    timings_[i].variance_ns2 = arrival.variance_ns2() + doubt_ns2;
    timings_[i].lasting_ns2 = static_cast<float>(arrival.lasting_ns2() + doubt_ns2);
  }
}

bool Witnesses::are_mostly_untested() const {
  return 2 * std::ranges::count_if(arrivals_,
                                   [&](const Arrival& arrival) {
                                     return context_.clocks().is_untested(arrival.station());
                                   }) >
         std::ssize(arrivals_);
}

WallTime Witnesses::sent(const Fix& fix) const {
  return context_.to_utc(epoch_ + Duration{static_cast<std::int64_t>(fix.sent_ns)});
}

void Witnesses::describe(const Fix& fix, Report& report) const {
  Duration oldest{};
  report.stations.clear();
  report.stations.reserve(std::popcount(fix.used));
  for (std::size_t i = 0; i < arrivals_.size(); ++i) {
    if ((fix.used >> i & 1U) != 0) {
      report.stations.push_back(context_.sites()[arrivals_[i].station()].id);
      oldest = std::max(oldest, arrivals_[i].calibration_age());
    }
  }
  report.calibration_age_ms = static_cast<std::uint16_t>(to_ms(oldest));
}

}  // namespace wam::engine
