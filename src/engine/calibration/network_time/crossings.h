// Measures the time between parts of the network from replies that both hear.
//
// A reply is solved from timing and altitude, with one more unknown for each part: how late its
// clocks are. No ADS-B position is read.
#pragma once

#include <span>
#include <vector>

#include "engine/calibration/atmosphere/height_map.h"
#include "engine/calibration/clock_table.h"
#include "engine/calibration/records.h"
#include "engine/calibration/reply_sampler.h"

namespace wam::engine {

// A tie may add about as much error as a noisy receiver does.
constexpr double kWorstTieNs = 40;

// One thing that a reply says of some parts, in terms of the stamps of one station in each. So it
// stays true however their time scales are moved afterwards.
struct Crossing {
  struct End {
    StationIndex station = 0;
    StationTime stamp;
    double factor = 0;
  };
  std::vector<End> ends;  // The first has the factor 1, and all sum to 0.
  double sum_ns = 0;      // Of the stamps times their factors, on one time scale.
  float variance_ns2 = 0;
  bool joins = false;  // The others were of one island, and the first was not.
};

// Appends those of `samples`, which are from ReplySampler. `table` is the one made from `records`.
void find_crossings(std::span<const ReplySample> samples, const Records& records,
                    const ClockTable& table, const HeightMap& heights, Air air,
                    std::vector<Crossing>& crossings);

}  // namespace wam::engine
