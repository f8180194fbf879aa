#include "engine/solving/witnesses.h"

#include <algorithm>
#include <bit>
#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <functional>
#include <optional>
#include <tuple>
#include <utility>

#include "engine/estimation/describe.h"
#include "engine/estimation/risk.h"

namespace wam::engine {

// Two that differ show that one is wrong, so both stay for the solver to judge.
bool Witnesses::merges(const Arrival& arrival) {
  constexpr double kAgreeingSigmas = 4;
  const Sites& sites = context_.sites();
  const Timing own = timing_of(arrival);
  for (std::size_t i = 0; i < arrivals_.size(); ++i) {
    const Arrival& other = arrivals_[i];
    if (sites[other.station()].place != sites[arrival.station()].place ||
        other.island() != arrival.island() ||
        std::abs(own.time_ns - timings_[i].time_ns) >
            (own.station_ecef_m - timings_[i].station_ecef_m).norm() / kLightMetresPerNs +
                kAgreeingSigmas * std::sqrt(own.variance_ns2 + other.variance_ns2())) {
      continue;
    }
    // A track is steadier if its fixes keep to one receiver.
    const ClockTable& clocks = context_.clocks();
    if (std::pair(clocks.is_untested(arrival.station()), 2 * arrival.variance_ns2()) >=
        std::pair(clocks.is_untested(other.station()), other.variance_ns2())) {
      return true;
    }
    arrivals_.erase(arrivals_.begin() + static_cast<std::ptrdiff_t>(i));
    timings_.erase(timings_.begin() + static_cast<std::ptrdiff_t>(i));
    return false;
  }
  return false;
}

Witnesses Witnesses::on(IslandId island) const {
  Witnesses part(context_);
  for (const Arrival& arrival : arrivals_) {
    if (arrival.island() == island) {
      part.add(arrival);
    }
  }
  return part;
}

// Roughly, since the height is not known here. With no station to spare, a fix may be off by
// anything.
double Witnesses::sigma_m() const {
  constexpr double kNoFixM = 1e4;
  const auto result = solve(
      timings(), {.height = Height{kTypicalHeightM, kTypicalHeightM}, .worst_sigma_m = kNoFixM});
  const Fix* fix = std::get_if<Fix>(&result);
  return fix != nullptr && arrivals_.size() > kFewestArrivals ? major_sigma_m(fix->covariance_m2)
                                                              : kNoFixM;
}

std::size_t Witnesses::keep_one_island() {
  if (std::ranges::adjacent_find(arrivals_, std::not_equal_to{}, &Arrival::island) ==
      arrivals_.end()) {
    return 0;
  }
  boost::container::small_flat_map<IslandId, std::size_t, 4> sizes;
  for (const Arrival& arrival : arrivals_) {
    ++sizes[arrival.island()];
  }
  const bool several_may_serve = std::ranges::count_if(sizes, [](const auto& island) {
                                   return island.second > kFewestArrivals;
                                 }) > 1;
  std::optional<std::tuple<double, std::size_t, IslandId>> best;
  for (const auto& [island, size] : sizes) {
    // Once it is sharp enough for a report, more stations count for more: they expose a bad one.
    const double coarseness_m =
        several_may_serve ? std::max(on(island).sigma_m(), kWorstHorizontalSigmaM) : 0;
    const std::tuple rank{coarseness_m, arrivals_.size() - size, island};
    best = std::min(best.value_or(rank), rank);
  }
  const Witnesses kept = on(std::get<2>(best.value()));
  epoch_ = kept.epoch_;
  arrivals_ = kept.arrivals_;
  timings_ = kept.timings_;
  return std::get<1>(best.value());
}

void Witnesses::face(const Ecef& aircraft) {
  constexpr int kStrongNs = 150;
  corrected_ = 0;
  for (std::size_t i = 0; i < arrivals_.size(); ++i) {
    const Arrival& arrival = arrivals_[i];
    const auto echo = context_.clocks().echo_towards(arrival.station(), aircraft);
    corrected_ |= (std::abs(echo.late_ns) + echo.sigma_ns > kStrongNs ? 1U : 0U) << i;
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

bool Witnesses::are_settled() const {
  return std::ranges::all_of(arrivals_, [&](const Arrival& arrival) {
    return context_.clocks().is_settled(arrival.station());
  });
}

WallTime Witnesses::sent(const Fix& fix) const {
  return context_.to_utc(epoch_ + Duration{static_cast<std::int64_t>(fix.sent_ns)});
}

void Witnesses::weigh(SignalKind kind, Fix& fix) const {
  boost::container::static_vector<StationId, kMostArrivals> ids;
  for (const Arrival& arrival : arrivals_) {
    ids.push_back(context_.sites()[arrival.station()].id);
  }
  const std::span<const StationId> stations(ids.data(), ids.size());
  fix.risk = risk_of(fix, timings(), stations, false, exposure_of(fix, stations, kind, context_));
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
