// The receptions of one Mode A/C code that came so close together that they may be of any number
// of replies, and the questions that grouping asks of them. Times are distances here: the metres
// that light covers from the burst's epoch.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/calibration/context.h"
#include "engine/mode_ac/grouping/flight.h"
#include "engine/mode_ac/grouping/scans.h"
#include "engine/mode_ac/grouping/waiting.h"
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

struct Heard {
  double at_m = 0;
  const Site* site = nullptr;
  const Waiting* waiting = nullptr;
  StationIndex station = 0;
  NetworkTime time;
};

// A place and time from which a reply may have been sent.
struct Guess {
  Ecef position;
  double height_m = 0;
  double sent_m = 0;
  double tolerance_m = 0;  // How far an arrival may be from what this predicts.
};

// Metres of light for each metre of a typical path from that height. Right to 10 m in 100 km.
[[nodiscard]] inline double slowness_from(double height_m, Air air) {
  return 1 + air.uniform + air.layered * refractivity(0.45 * height_m);
}

// For rows whose time at the epoch of `guess` is `epoch_ns`. It was sent within two seconds of
// that.
[[nodiscard]] inline Sending sending_of(const Guess& guess, std::uint32_t epoch_ns, Air air) {
  const Eigen::Vector3f place_m = guess.position.cast<float>();
  return {epoch_ns + static_cast<std::int32_t>(guess.sent_m * (1 / kLightMetresPerNs)),
          place_m.x(),
          place_m.y(),
          place_m.z(),
          static_cast<float>(slowness_from(guess.height_m, air)),
          static_cast<float>(guess.tolerance_m)};
}

// Places in the burst, of different stations.
using Members = boost::container::static_vector<std::uint32_t, kMostHearings>;

// A reception's *place* is its number here, by rising time.
class Burst {
 public:
  static constexpr std::uint32_t kNowhere = UINT32_MAX;

  // Starts again, keeping the memory. `run` is by rising time and not empty, and its stations are
  // those of `context`. Both must outlive this.
  void fill(std::span<Waiting> run, const Context& context);

  [[nodiscard]] Code code() const { return run_.front().code(); }
  [[nodiscard]] Air air() const { return context_->air(); }
  [[nodiscard]] NetworkTime epoch() const { return epoch_; }
  [[nodiscard]] std::size_t size() const { return run_.size(); }
  [[nodiscard]] double at_m(std::uint32_t place) const { return at_ns(place) * kLightMetresPerNs; }
  [[nodiscard]] Heard operator[](std::uint32_t place) const {
    const Waiting& waiting = run_[place];
    return {at_m(place), &sites_[waiting.station()], &waiting, waiting.station(),
            waiting.time(epoch_)};
  }
  [[nodiscard]] Eigen::Vector3f station_of(std::uint32_t place) const {
    return {columns_.x_m[place], columns_.y_m[place],
            columns_.z_m[place]};  // Far out in space once it is taken.
  }
  [[nodiscard]] const PlaceRow& row_of(std::uint32_t place) const {
    return rows_[stations_[place]];
  }
  // It belongs to a group.
  [[nodiscard]] bool taken(std::uint32_t place) const {
    return run_[place].stage == Waiting::Stage::kGone;
  }

  // One station's receptions, from the last back to kNowhere. A station one past the network's has
  // none.
  [[nodiscard]] std::uint32_t last_at(StationIndex station) const { return last_at_[station]; }
  [[nodiscard]] std::uint32_t before(std::uint32_t place) const { return before_[place]; }

  // Each station's free reception that fits `guess` best, by rising time. Valid until the next
  // call.
  std::span<const std::uint32_t> gather(const Guess& guess);

  // The same for a reply that already has `members`, whose stations cannot have heard it twice.
  std::span<const std::uint32_t> gather_rest(const Guess& guess, const Members& members);

  // How much earlier or later it came than `guess` has it.
  [[nodiscard]] double miss_m(std::uint32_t place, const Guess& guess) const;

  // The free receptions that light could have reached from wherever it reached `seed`, and perhaps
  // some at its own station. By rising time, and valid until the next call of this or of gather().
  struct Company {
    std::span<const std::uint32_t> places;
    std::size_t scanned = 0;
  };
  Company company_after(std::uint32_t seed);
  Company company_around(std::uint32_t seed);

  // Of those on the time scale of `seed`, the ones that are worth most. By rising time.
  [[nodiscard]] Members choose_members(std::span<const std::uint32_t> gathered, std::uint32_t seed);

  // The mean distance between other free receptions at a station, around those given.
  [[nodiscard]] double spacing_m(std::span<const std::uint32_t> group) const;

  // Whether its station has another free reception so near in time.
  [[nodiscard]] bool has_twin(std::uint32_t place, double within_m) const;

  // Marks them as gone from the waiting room.
  void take(std::span<const std::uint32_t> group);
  [[nodiscard]] std::size_t free_count() const { return size() - taken_count_; }

 private:
  [[nodiscard]] std::uint32_t first_from(std::int32_t from_ns) const;
  [[nodiscard]] std::int32_t at_ns(std::uint32_t place) const {
    return columns_.ns_after(0, place);
  }
  Company company_from(std::uint32_t first, std::uint32_t seed);
  [[nodiscard]] std::span<const std::uint32_t> without_rivals(std::size_t count,
                                                              const Guess& guess);

  const Context* context_ = nullptr;
  std::span<const Site> sites_;
  std::span<Waiting> run_;
  NetworkTime epoch_;
  const PlaceRow* rows_ = nullptr;
  Columns columns_;
  std::vector<std::uint32_t> before_;
  std::vector<StationIndex> stations_;  // For clearing `last_at_`, once the run is gone.
  std::vector<std::uint32_t> last_at_;  // By StationIndex.
  std::vector<std::uint32_t> found_;
  std::vector<std::uint32_t> chosen_;
  std::vector<std::int32_t> worths_;
  bool has_repeated_station_ = false;
  std::size_t taken_count_ = 0;
};

}  // namespace wam::engine
