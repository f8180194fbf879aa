// What one region believes of its clocks, and how sure it is.
#pragma once

#include <cstddef>
#include <vector>

#include "engine/calibration/sources/joint_filter.h"
#include "engine/calibration/sources/lasting_faults.h"
#include "engine/calibration/sources/member.h"

namespace wam::engine {

constexpr JointFilter::Spread kJustFound{3000 * 3000, 2000 * 2000};
// A clock is found anew if it is this far from where it was thought to be.
constexpr double kElsewhereNs = 10'000;
// A reply bears a clock out if an error of this size would have been one standard deviation.
constexpr double kTellingNs = 200;
constexpr std::size_t kNearestStations = 8;

struct ClockBelief {
  std::vector<ClockMember> members;  // By rising id.
  JointFilter filter;
  RegionTime epoch;  // Of the filter's offsets.
  Ecef centre = Ecef::Zero();
  HeightTerms weather_m = HeightTerms::Zero();  // About the centre.
  LastingFaults faults;

  // The variance of the difference between two members' clocks.
  [[nodiscard]] double apart_ns2(std::size_t one, std::size_t other) const {
    return filter.apart_ns2(one, other);
  }

  // Where the replies are tried against it.
  [[nodiscard]] Ecef place_of(const ClockMember& member) const {
    return member.position + faults.allowed_m({FaultKind::kStationPlace, member.site});
  }

  // It is about to be used from another place.
  void move(std::size_t member, const Eigen::Vector3d& by_m);
  void admit(std::size_t member, const RegionMap& map);
  void loosen(std::size_t member, const JointFilter::Spread& by);

  // Adds that member's clock at `time` to a row.
  void add_clock(std::size_t member, StationTime time, int row, Equations& equations) const;
  void learn(const Equations& equations, const Innovation& innovation,
             const ReplySights& sights = {});
  // Takes each state's error off its estimate.
  void correct(const Eigen::VectorXd& errors);

  // Sets each member's `piece` and variances, and forgets the clocks that may be anywhere.
  void settle();
};

// For the difference between what the terms of two rows are to give.
[[nodiscard]] Equations pair_of_rows(double difference, double variance);

}  // namespace wam::engine
