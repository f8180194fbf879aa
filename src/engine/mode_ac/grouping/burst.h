// The receptions of one Mode A/C code that came so close together that they may be of any number
// of replies, and the questions that grouping asks of them. Times are distances here: the metres
// that light covers from the burst's epoch.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/calibration/context.h"
#include "engine/mode_ac/grouping/flight.h"
#include "engine/mode_ac/grouping/ripe.h"
#include "engine/mode_ac/mode_ac_output.h"
#include "engine/solving/propagation.h"

namespace wam::engine {

// Appends it to a list of Leftovers, unless its station's clock has since been refused, or found
// anew far from where it was. Filled in place, which spares a stalled copy.
[[gnu::always_inline]] inline bool append_calibrated(const Waiting& waiting, const Context& context,
                                                     auto& list) {
  constexpr double kUselessNs2 = 1e9;
  constexpr Duration kMostMoved = 20ms;

  const NetworkTime time = waiting.time(context.now());
  const ClockTable& clocks = context.clocks();
  const auto calibrated = clocks.calibrate_at(
      waiting.station(), waiting.arrival(clocks.rough_stamp(waiting.station(), time)),
      waiting.signal_centi_dbfs());
  const auto* arrival = std::get_if<Arrival>(&calibrated);
  if (arrival == nullptr || std::chrono::abs(arrival->time() - time) > kMostMoved) {
    return false;
  }
  Leftover& leftover = list.emplace_back();
  leftover.time = arrival->time();
  leftover.station = arrival->station();
  leftover.variance_ns2 =
      static_cast<std::uint32_t>(std::min(arrival->variance_ns2(), kUselessNs2)) + 1;
  leftover.calibration_age_ms = static_cast<std::uint16_t>(to_ms(arrival->calibration_age()));
  leftover.code = waiting.code();
  leftover.ident = waiting.ident();
  return true;
}

// Metres of light for each metre of a typical path from that height. Right to 10 m in 100 km.
[[nodiscard]] inline double slowness_from(double height_m, Air air) {
  return 1 + air.uniform + air.layered * refractivity(0.45 * height_m);
}

using Places = std::span<const std::uint32_t>;
// Places of different stations.
using Members = boost::container::static_vector<std::uint32_t, kMostHearings>;

[[nodiscard]] inline Places places_of(const Members& members) {
  return {members.data(), members.size()};
}

class Burst {
 public:
  // Starts again, keeping the memory. Both must outlive this, and so must an open run.
  void begin(Ripe& ripe, const Context& context);
  void open(Run& run) {
    run_ = &run;
    epoch_ns_ = columns_->at_ns[run.first];
  }

  [[nodiscard]] const Ripe& ripe() const { return *ripe_; }
  [[nodiscard]] const Columns& columns() const { return *columns_; }
  [[nodiscard]] Run& run() const { return *run_; }
  [[nodiscard]] Code code() const { return ripe_->code(run_->first); }
  [[nodiscard]] Air air() const { return context_->air(); }
  [[nodiscard]] NetworkTime epoch() const { return ripe_->time(run_->first); }
  [[nodiscard]] double at_m(std::uint32_t place) const {
    return columns_->ns_after(epoch_ns_, place) * kLightMetresPerNs;
  }
  [[nodiscard]] StationIndex station(std::uint32_t place) const { return columns_->station[place]; }
  [[nodiscard]] const Site& site(std::uint32_t place) const {
    return context_->sites()[station(place)];
  }
  // Far out in space once it is taken.
  [[nodiscard]] Eigen::Vector3f station_m(std::uint32_t place) const {
    return {columns_->x_m[place], columns_->y_m[place], columns_->z_m[place]};
  }
  [[nodiscard]] const PlaceRow& row_of(std::uint32_t place) const { return rows_[station(place)]; }
  [[nodiscard]] bool is_free(std::uint32_t place) const { return columns_->is_free(place); }
  [[nodiscard]] std::size_t free_count() const { return run_->free; }

  // For a reply that came before the last of the burst.
  [[nodiscard]] Sending sending(const Ecef& position, double height_m, double sent_m,
                                double tolerance_m) const;

  // Here and below, `seed` is a place near the start of the reply.
  [[nodiscard]] Turnout tally(const Sending& sending, std::uint32_t seed) const {
    // In a long run the farthest stations are not worth the look.
    constexpr std::uint32_t kLongRun = 48;
    constexpr std::int32_t kMostAfterSeedNs = 600'000;
    return tally_of(*columns_, from(sending.at_ns, seed), sending,
                    run_->end - seed > kLongRun
                        ? columns_->ns_after(sending.at_ns, seed) + kMostAfterSeedNs
                        : static_cast<std::int32_t>(kLongestFlight.count()));
  }
  // Each station's free reception that fits best, by rising time, but for the stations of
  // `besides`. Valid until the next call.
  Places gather(const Sending& sending, std::uint32_t seed, Places besides = {});

  // How much later it came than `sending` has it, and how much earlier or later.
  [[nodiscard]] float late_m(std::uint32_t place, const Sending& sending) const;
  [[nodiscard]] float miss_m(std::uint32_t place, const Sending& sending) const {
    return std::abs(late_m(place, sending));
  }

  // The free receptions that light could have reached from wherever it reached `seed`, and perhaps
  // some at its own station. By rising time, and valid until the next call of this or of gather().
  struct Company {
    Places places;
    std::size_t scanned = 0;
  };
  Company company_after(std::uint32_t seed);
  Company company_around(std::uint32_t seed);

  // In a throng many sources share an ear, and a tally is long. So the company at the stations
  // nearest to `seed` is first set aside, and false is returned if that is too little to tell.
  [[nodiscard]] bool set_nearby_aside(std::uint32_t seed);
  [[nodiscard]] bool fits_nearby(const Sending& sending) const;

  // Of those on the time scale of `seed`, the ones that are worth most. By rising time.
  [[nodiscard]] Members choose_members(Places gathered, std::uint32_t seed);

  // The mean distance between other free receptions at a station, around those given.
  [[nodiscard]] double spacing_m(Places group) const;
  // How many other free receptions their stations have, so near in time to each. They are free.
  [[nodiscard]] std::size_t twins_of(Places group, double within_m) const;

  // They are then of a reply.
  void take(Places group);
  std::size_t take_fitting(const Sending& sending, std::uint32_t seed) {  // Returns how many.
    const std::uint32_t count = engine::take_fitting(*columns_, from(sending.at_ns, seed), sending);
    run_->free -= count;
    return count;
  }

 private:
  // All that came after that time, and perhaps a few more.
  [[nodiscard]] Stretch from(std::uint32_t from_ns, std::uint32_t later) const {
    std::uint32_t first = later;
    for (std::uint32_t step = 4;; step *= 2) {
      first -= std::min(step, first - run_->first);
      if ((static_cast<int>(first == run_->first) |
           static_cast<int>(columns_->ns_after(from_ns, first) <= 0)) != 0) {
        return {first, run_->end};
      }
    }
  }
  Company company_in(Stretch places, std::uint32_t seed, float farthest_m = kFarthestHearingM);

  const Context* context_ = nullptr;
  const PlaceRow* rows_ = nullptr;
  Ripe* ripe_ = nullptr;
  Columns* columns_ = nullptr;
  Run* run_ = nullptr;
  std::uint32_t epoch_ns_ = 0;
  Columns nearby_;
  std::uint32_t nearby_count_ = 0;
  std::vector<std::uint32_t> found_;
  std::vector<std::uint32_t> chosen_;
  std::vector<std::int32_t> worths_;
  std::vector<std::uint8_t> is_listed_;  // By StationIndex. All zero between calls.
};

}  // namespace wam::engine
