// Fits the biases of all stations together, to the residuals of sampled replies.
//
// Standing multipath on the beacon paths that join two regions puts a step between their clocks.
// Stations that learn one at a time smear it into a slope, which fixes absorb by moving and which
// then hardly shows in any one residual. Many replies together do show it. So this is one recursive
// least-squares fit, with each reply's position and send time eliminated. Its prior is what the
// beacons say: every path has a fixed error of its own.
#pragma once

#include <Eigen/Core>
#include <Eigen/SparseCore>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/errors/cross_check.h"
#include "engine/calibration/records.h"

namespace wam::engine {

class BiasFit {
 public:
  // Starts to fetch from memory what add() will need.
  void prefetch_rows(std::span<const StationIndex> stations) const;
  // `stations` are those of the check's timings.
  void add(std::span<const StationIndex> stations, const CrossCheck& check);

  // Moves the biases by what the replies since the last call, `seconds` ago, show.
  void apply(Records& records, int seconds);

  // Forgets all replies.
  void restart(const Records& records);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.nodes_, self.age_s_);
  }

 private:
  struct Tie {
    StationIndex other = 0;
    float information = 0;  // Per square nanosecond.
  };
  // One station's row of the normal equations.
  struct Node {
    StationId id = 0;
    double gradient = 0;    // Since the last apply().
    std::vector<Tie> ties;  // To itself and to earlier stations, rising. They fade.

    // Searches from that place in `ties`, and returns the place after the one that it adds to.
    std::size_t tie(StationIndex other, double information, std::size_t from);
  };

  // The lower triangle, for the stations and then the beacons.
  [[nodiscard]] Eigen::SparseMatrix<double> information(const Records& records) const;
  // Returns the share of the replies' information that is kept.
  double fade(int seconds);

  std::vector<Node> nodes_;
  int age_s_ = 0;
};

}  // namespace wam::engine
