// The doubts of one region, as they bear on one fix. A cold start has thousands of faults, so each
// is first bounded by a sum of magnitudes, and only those that pass are worked out.
#pragma once

#include <Eigen/Core>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/calibration/fit/region_doubts.h"
#include "engine/solving/solver.h"

namespace wam::engine {

class Latenesses;

// One row for each station asked about, in that order. All are metres by which its corrected
// arrival is late. What all rows share is of no consequence.
template <int Columns>
using ByStation =
    Eigen::Matrix<double, Eigen::Dynamic, Columns, Eigen::ColMajor, static_cast<int>(kMostArrivals),
                  Columns == Eigen::Dynamic ? static_cast<int>(kMostArrivals) : Columns>;

// Doubts::expose() sets it up.
class FeltFaults {
 public:
  static constexpr double kLikely = RegionDoubts::kLikely;

  struct Local {
    const RegionDoubts::Local* size = nullptr;
    int row = 0;
  };

  // The covariance of three sums of the lasting errors that the corrections leave in the rows.
  [[nodiscard]] Eigen::Matrix3d lasting_m2(const ByStation<3>& gain) const;

  // Keeps all that are likely, or whose mean plus two deviations may move the fix by `least_m`.
  // `map_gain` is the most that it moves for a metre in the map.
  void select(const ByStation<3>& gain, double map_gain, double least_m);
  // The sizes of those that delay one row alone.
  [[nodiscard]] std::span<const Local> local() const { return {felt_.data(), felt_count_}; }
  // The others. Call it once after each select().
  void add_to(Latenesses& all);

 private:
  friend class Doubts;

  // By how much one station's arrival depends on one of the region's unknowns.
  struct Dependence {
    const RegionDoubts::Record* unknown = nullptr;
    int row = 0;
    double factor = 0;
  };
  // Of one listed fault. Both are zero between fixes.
  struct Sum {
    float reach_m = 0;
    std::uint32_t place = 0;  // In Latenesses, if it is selected.
  };
  struct Delay {
    std::uint32_t listed = 0;
    int row = 0;
  };

  void select_local(std::span<const float> gains, float least_m);

  const RegionDoubts* region_ = nullptr;
  std::vector<Sight> sights_;
  std::vector<Dependence> dependences_;  // On all but the air, and then on it.
  std::size_t not_of_air_ = 0;
  ByStation<2> air_m_;
  HeightTerms weather_;

  std::vector<Local> felt_;
  std::size_t felt_count_ = 0;
  std::vector<Sum> sums_;
  std::vector<const RegionDoubts::Reach*> touched_;  // One for each fault.
  std::vector<std::uint32_t> selected_;
  std::size_t selected_count_ = 0;
  std::vector<Delay> delays_;  // Where a fault may delay a row by itself.
  std::size_t delay_count_ = 0;
};

}  // namespace wam::engine
