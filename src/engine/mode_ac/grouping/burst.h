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

namespace wam::engine {

struct Heard {
  double at_m = 0;
  const Site* site = nullptr;
  Waiting* waiting = nullptr;
  StationIndex station = 0;
  IslandId island = 0;

  [[nodiscard]] NetworkTime time() const { return waiting->time; }
  // It belongs to a group.
  [[nodiscard]] bool taken() const { return waiting->stage == Waiting::Stage::kGone; }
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

[[nodiscard]] constexpr std::uint64_t station_bit(StationIndex station) {
  return std::uint64_t{1} << station % 64;
}

// Places in Burst::heard(), of different stations.
using Members = boost::container::static_vector<std::uint32_t, kMostHearings>;

class Burst {
 public:
  // A reception's time, and its place in heard().
  struct Stamp {
    double at_m = 0;
    std::uint32_t place = 0;
  };
  // So many may be read from the start of any list that at() gives, whatever its length.
  static constexpr std::size_t kReadAhead = 4;

  // Starts again, keeping the memory. `run` is by rising time and not empty, and must outlive this.
  void fill(std::span<Waiting> run, const Context& context);

  [[nodiscard]] Code code() const { return code_; }
  [[nodiscard]] Air air() const { return air_; }
  [[nodiscard]] NetworkTime epoch() const { return epoch_; }
  [[nodiscard]] std::span<const Heard> heard() const { return heard_; }  // By rising time.
  [[nodiscard]] std::uint32_t first_from(double at_m) const;

  // Bit station_bit() is set for each station here.
  [[nodiscard]] std::uint64_t station_bits() const { return station_bits_; }

  // One station's receptions, by rising time.
  [[nodiscard]] std::span<const Stamp> at(StationIndex station) const {
    return {&stamps_[shelves_[station].first], shelves_[station].count};
  }

  // Each station's free reception that fits `guess` best, by rising time. Valid until the next
  // call.
  std::span<const std::uint32_t> gather(const Guess& guess, IslandId island);

  // The same for a reply that already has `members`, whose stations cannot have heard it twice.
  std::span<const std::uint32_t> gather_rest(const Guess& guess, const Members& members);

  // The mean distance between other free receptions at a station, around those given.
  [[nodiscard]] double spacing_m(std::span<const std::uint32_t> group) const;

  // Marks them as gone from the waiting room.
  void take(std::span<const std::uint32_t> group);
  [[nodiscard]] std::size_t free_count() const { return heard_.size() - taken_count_; }

 private:
  struct Shelf {
    std::uint32_t first = 0;  // In `stamps_`.
    std::uint32_t count = 0;
  };

  void shelve();
  void keep_best(std::uint32_t place, double miss_m, double tolerance_m);

  Code code_ = 0;
  NetworkTime epoch_;
  Air air_;
  std::vector<Heard> heard_;
  std::vector<Shelf> shelves_;  // By StationIndex.
  std::vector<Stamp> stamps_;
  std::uint64_t station_bits_ = 0;
  std::size_t taken_count_ = 0;
  std::vector<std::uint32_t> gathered_;
  std::vector<double> misses_m_;  // Of `gathered_`.
};

// The nearest stations, which reveal height, and a spread of the others, which widen the base.
[[nodiscard]] Members choose_members(std::span<const std::uint32_t> gathered);

}  // namespace wam::engine
