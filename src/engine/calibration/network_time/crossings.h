// Measures the time between parts of the network from replies that both hear.
//
// A reply is solved from timing and altitude, with one more unknown: how late one part's clocks
// are. No ADS-B position is read.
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

// What one reply says of two parts, in terms of the stamps of one station in each. So it stays true
// however their time scales are moved afterwards.
struct Crossing {
  struct End {
    StationIndex station = 0;
    StationTime stamp;

    // By the station's present clock, which it must have.
    [[nodiscard]] double ns_after(NetworkTime now, const Records& records) const {
      const StationRecord& own = records.stations[station];
      return own.adjusted->map.ns_after(now, stamp) - own.correction.bias_ns;
    }
  };
  End from;
  End to;
  double apart_ns = 0;  // By which the second stamp is after the first, on one time scale.
  float variance_ns2 = 0;
};

// A reply that several parts have heard, linearised.
struct SharedReply {
  struct Row {
    std::optional<Crossing::End> end;  // Empty for the height, which is last.
    Eigen::Vector4f slope = Eigen::Vector4f::Zero();
    double residual_m = 0;  // Less the way of light from the first row's time to its own.
    float weight = 0;
  };
  std::vector<Row> rows;
};

struct Crossings {
  std::vector<Crossing> pairs;
  std::vector<SharedReply> replies;
};

// Appends those of `samples`, which are from ReplySampler. `table` is the one made from `records`.
void find_crossings(std::span<const ReplySample> samples, const Records& records,
                    const ClockTable& table, const HeightMap& heights, Air air,
                    Crossings& crossings);

}  // namespace wam::engine
