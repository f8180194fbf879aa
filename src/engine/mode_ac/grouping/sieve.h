// Takes the replies that many stations heard clearly out of a lane's receptions, before grouping.
//
// With dense radio they are three receptions in four, and most come from a source that is served.
// Each is placed by its own first arrivals, and dropped only if that source fits all of those. So a
// stranger on the same code, a newcomer and an aircraft that turns are plotted at once, and the
// cost does not grow with the number of aircraft that share a code.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/mode_ac/grouping/burst_grouper.h"

namespace wam::engine {

class FirstArrivals;

// Lives for one step of one lane, and a thread has one at a time.
class Sieve {
 public:
  // `grouper` makes the plots that are needed.
  Sieve(const Context& context, GroupingState& state, BurstGrouper& grouper);

  // `all` are by code, and then by time. Moves the rest to the front, in order, and returns them.
  [[nodiscard]] std::span<Waiting> sift(std::span<Waiting> all);

 private:
  // Of one run, with room to read on past its end. A taken reception's station is out in space.
  struct Columns {
    std::vector<std::int32_t> at_ns;
    std::vector<float> x_m;
    std::vector<float> y_m;
    std::vector<float> z_m;
    std::vector<float> x_after_m;  // If the last guess takes what fits it.
  };
  // The receptions that a guess could reach, and how many of them fit it.
  struct Match {
    std::uint32_t first = 0;
    std::uint32_t end = 0;
    std::size_t fitting = 0;
    std::size_t exact = 0;
  };

  void fill(std::span<Waiting> run);
  [[nodiscard]] bool is_free(std::uint32_t place) const;
  [[nodiscard]] std::uint32_t sift_from(std::uint32_t seed);
  [[nodiscard]] bool choose(std::uint32_t seed, FirstArrivals& first) const;
  [[nodiscard]] Match match(std::uint32_t seed, const Guess& guess);
  [[nodiscard]] bool plot(std::uint32_t seed, const Match& found, Guess guess, Source* source);

  const Context& context_;
  GroupingState& state_;
  BurstGrouper& grouper_;
  std::span<const Site> sites_;
  std::span<Waiting> run_;
  std::size_t free_count_ = 0;
  Columns& columns_;  // The thread's own.
};

}  // namespace wam::engine
