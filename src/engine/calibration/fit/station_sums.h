// Each station's rows of the normal equations, over the latest replies: for its clock, its place
// and the faults of its stamps. A fault of a site is a sum of these, so one pass over the replies
// serves every such fault and span.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/calibration/fit/adjustment.h"
#include "engine/calibration/fit/tally.h"

namespace wam::engine {

[[nodiscard]] std::array<Fault, 4> faults_of_stamps(StationId station);

// What four values do to replies.
struct Pattern {
  struct Clock {
    int station = 0;
    Four slopes;
  };
  bool moves = false;          // They are a place, which changes as a ramp. Else they step.
  std::optional<int> station;  // Whose place or faults_of_stamps() they are.
  std::vector<Clock> clocks;   // That follow them, once they change.
};

class StationSums {
 public:
  // `adjustment` must outlive this.
  explicit StationSums(const Adjustment& adjustment);

  // Takes in the replies of the last `span`, in whose first `ramp` a place has moved. After the
  // first call, a ramp must be the whole span, or have ended before the last call's span began.
  void reach_back(Duration span, Duration ramp);

  // Each sets `tally`: for values that began with the span, or that have stood throughout.
  void tally_onset(const Pattern& pattern, Tally& tally);
  void tally_standing(const Pattern& pattern, Tally& tally) const;

 private:
  // The clock follows a place's three values. Their sums are by the power of how far a ramp had
  // got.
  template <class T>
  struct Sums {
    T stamps{};
    std::array<T, 3> place{};
  };
  struct Station {
    Sums<Four> gradient;
    Sums<FourByFour> information;
    std::vector<int> columns;
    std::vector<Sums<Four>> cross;
    std::vector<std::array<double, 3>> clock_cross;  // A copy that takes less of the cache.

    [[nodiscard]] std::uint16_t open(int column);  // Returns its slot.
  };

  void add(const Block& block, int row, double share);
  void grow(double part);

  const Adjustment& adjustment_;
  std::size_t older_;  // How many replies are yet to be taken in.
  Duration span_{};
  std::vector<Station> stations_;
  // By column and station: its place in Station::columns, counted from 1.
  Eigen::Matrix<std::uint16_t, Eigen::Dynamic, Eigen::Dynamic> slots_;
  std::vector<Four> clock_slopes_;  // Working storage, by column.
};

}  // namespace wam::engine
