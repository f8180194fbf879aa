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
#include "engine/mode_ac/grouping/waiting_room.h"
#include "engine/mode_ac/mode_ac_output.h"
#include "engine/solving/propagation.h"
#include "engine/solving/quad.h"

namespace wam::engine {

// Empty if its station's clock has since been refused.
[[nodiscard]] inline std::optional<Leftover> leftover_of(const Waiting& waiting,
                                                         const ClockTable& clocks) {
  constexpr double kUselessNs2 = 1e9;
  const auto calibrated = clocks.calibrate(clocks.sites()[waiting.station].id, waiting.arrival,
                                           waiting.signal_centi_dbfs);
  const auto* arrival = std::get_if<Arrival>(&calibrated);
  if (arrival == nullptr) {
    return std::nullopt;
  }
  return Leftover{arrival->time(),
                  arrival->station(),
                  static_cast<std::uint32_t>(std::min(arrival->variance_ns2(), kUselessNs2)) + 1,
                  static_cast<std::uint16_t>(to_ms(arrival->calibration_age())),
                  waiting.code,
                  waiting.ident};
}

struct Heard {
  double at_m = 0;
  const Site* site = nullptr;
  const Waiting* waiting = nullptr;
  StationIndex station = 0;

  [[nodiscard]] NetworkTime time() const { return waiting->time; }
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

// Places in the burst, of different stations.
using Members = boost::container::static_vector<std::uint32_t, kMostHearings>;

// A reception's *place* is its number here, by rising time.
class Burst {
 public:
  static constexpr std::uint32_t kNowhere = UINT32_MAX;

  // Starts again, keeping the memory. `run` is by rising time and not empty, and its stations are
  // those of `context`. Both must outlive this.
  void fill(std::span<Waiting> run, const Context& context);

  [[nodiscard]] Code code() const { return run_.front().code; }
  [[nodiscard]] Air air() const { return context_->air(); }
  [[nodiscard]] NetworkTime epoch() const { return run_.front().time; }
  [[nodiscard]] std::size_t size() const { return run_.size(); }
  [[nodiscard]] double at_m(std::uint32_t place) const { return at_ns_[place] * kLightMetresPerNs; }
  [[nodiscard]] Heard operator[](std::uint32_t place) const {
    const Waiting& waiting = run_[place];
    return {at_m(place), &sites_[waiting.station], &waiting, waiting.station};
  }
  [[nodiscard]] Eigen::Vector3f station_of(std::uint32_t place) const {
    return {x_m_[place], y_m_[place], z_m_[place]};  // Far out in space once it is taken.
  }
  [[nodiscard]] IslandId island_of(std::uint32_t place) const {
    return context_->clocks().island_of(run_[place].station);
  }
  [[nodiscard]] float station_spacing_m(std::uint32_t place) const {
    return context_->sites().spacing_m(stations_[place]);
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
  [[nodiscard]] Members choose_members(std::span<const std::uint32_t> gathered,
                                       std::uint32_t seed) const;

  // The mean distance between other free receptions at a station, around those given.
  [[nodiscard]] double spacing_m(std::span<const std::uint32_t> group) const;

  // Whether its station has another free reception so near in time.
  [[nodiscard]] bool has_twin(std::uint32_t place, double within_m) const;

  // Marks them as gone from the waiting room.
  void take(std::span<const std::uint32_t> group);
  [[nodiscard]] std::size_t free_count() const { return size() - taken_count_; }

 private:
  [[nodiscard]] std::uint32_t first_from(std::int32_t at_ns) const;
  template <class Test>
  Company scan(std::uint32_t first, std::int32_t from_ns, const Eigen::Vector3f& from, Test test);
  Company company_from(std::uint32_t first, std::uint32_t seed);
  [[nodiscard]] std::span<const std::uint32_t> without_rivals(std::size_t count,
                                                              const Guess& guess);

  const Context* context_ = nullptr;
  std::span<const Site> sites_;
  std::span<Waiting> run_;
  // By place, with room to read a Quad from any.
  std::vector<std::int32_t> at_ns_;
  std::vector<float> x_m_;
  std::vector<float> y_m_;
  std::vector<float> z_m_;
  std::vector<std::uint32_t> before_;
  std::vector<StationIndex> stations_;  // For clearing `last_at_`, once the run is gone.
  std::vector<std::uint32_t> last_at_;  // By StationIndex.
  std::vector<std::uint32_t> found_;
  std::size_t taken_count_ = 0;
};

}  // namespace wam::engine
