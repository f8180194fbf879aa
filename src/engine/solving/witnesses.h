// The calibrated receptions of one reply, as the solver takes them and as a report names them.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <span>

#include "engine/calibration/context.h"
#include "engine/report.h"
#include "engine/solving/solver.h"

namespace wam::engine {

class Witnesses {
 public:
  explicit Witnesses(const Context& context) : context_(context) {}

  // In the order of rising station id, each station once. Ignored beyond kMostArrivals.
  // Receivers at one site that agree make one measurement, since they share its faults.
  void add(const Arrival& arrival);

  // Call before solving. Keeps only the island that places the sender best, or else the one with
  // the most stations, and says how many went.
  std::size_t keep_one_island();

  // Takes out the standing multipath that each station has in the direction of `aircraft`.
  void face(const Ecef& aircraft);

  [[nodiscard]] std::span<const Timing> timings() const {
    return {timings_.data(), timings_.size()};
  }

  // A bit for each of timings() that face() has moved or blurred by a strong echo of the fit's.
  [[nodiscard]] std::uint32_t corrected() const { return corrected_; }

  // Whether aircraft have yet to bear out the surveys of most of them.
  [[nodiscard]] bool are_mostly_untested() const;
  // Whether they have of all, and beacons have long timed them.
  [[nodiscard]] bool are_settled() const;

  // `fix` must have been solved from timings().
  [[nodiscard]] WallTime sent(const Fix& fix) const;
  // Sets its risk.
  void weigh(SignalKind kind, Fix& fix) const;
  // Sets the stations and the calibration age.
  void describe(const Fix& fix, Report& report) const;

 private:
  [[nodiscard]] Timing timing_of(const Arrival& arrival) const;
  // Whether it repeats an arrival at its site. The better of the two then stays.
  [[nodiscard]] bool merges(const Arrival& arrival);
  [[nodiscard]] Witnesses on(IslandId island) const;
  [[nodiscard]] double sigma_m() const;

  const Context& context_;
  NetworkTime epoch_;
  boost::container::static_vector<Arrival, kMostArrivals> arrivals_;
  boost::container::static_vector<Timing, kMostArrivals> timings_;
  std::uint32_t corrected_ = 0;
};

inline Timing Witnesses::timing_of(const Arrival& arrival) const {
  const Site& site = context_.sites()[arrival.station()];
  return {site.position_ecef_m,
          site.height_m,
          static_cast<double>((arrival.time() - epoch_).count()),
          arrival.variance_ns2(),
          static_cast<float>(arrival.lasting_ns2()),
          context_.air(),
          context_.sites().ground_m(arrival.station())};
}

inline void Witnesses::add(const Arrival& arrival) {
  const bool follows_another = context_.sites()[arrival.station()].place != arrival.station();
  if (arrivals_.size() == kMostArrivals || (follows_another && merges(arrival))) {
    return;
  }
  if (arrivals_.empty()) {
    epoch_ = arrival.time();
  }
  context_.clocks().prefetch_echoes(arrival.station());
  arrivals_.push_back(arrival);
  timings_.push_back(timing_of(arrival));
}

}  // namespace wam::engine
