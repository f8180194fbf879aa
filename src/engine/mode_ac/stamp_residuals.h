// What the residuals of one Mode A/C reply say of its stations' stamps.
#pragma once

#include <Eigen/Core>
#include <cstdint>
#include <optional>

#include "engine/mode_ac/grouping/plotting.h"
#include "engine/mode_ac/tracking/kinematics.h"

namespace wam::engine {

// Bit i stands for a group's station i.
using StationMask = std::uint32_t;

// Of the stamps of up to kMostHearings stations. For offsets b, in metres, the log of the
// likelihood ratio is pull b - b visible b / 2. So that of several replies adds up.
struct StampEvidence {
  // Baarda's estimate of an offset that some of them share.
  struct Test {
    double late_m = 0;
    double weight = 0;  // Per square metre. It is next to 0 if that offset would only move the fix.

    [[nodiscard]] static Test of(double pull, double weight) {
      constexpr double kLeastWeight = 1e-11;
      return {pull / std::max(weight, kLeastWeight), std::max(weight, kLeastWeight)};
    }
  };
  using Square = Eigen::Matrix<double, kMostHearings, kMostHearings>;
  using Column = Eigen::Matrix<double, kMostHearings, 1>;

  Square visible = Square::Zero();
  Column pull = Column::Zero();

  [[nodiscard]] Test test(StationMask late) const;
  // What is left if that station also has an unknown error of this size, which all replies share.
  void allow_for(Eigen::Index station, double sigma_m);
};

// By least squares about the reply's place, in east, north, up and the send time.
class StampResiduals {
 public:
  // With the place of its sender, a plot tests even a station that alone gives its range.
  StampResiduals(const Plot& plot, const std::optional<Forecast>& sender, const Context& context);
  // `fix` was solved from `timings`.
  StampResiduals(const Timings& timings, const Fix& fix);

  [[nodiscard]] const Ecef& place() const { return place_; }
  [[nodiscard]] StationMask used() const { return used_; }
  // Measurements beyond the four unknowns.
  [[nodiscard]] int spare() const { return spare_; }
  [[nodiscard]] const StampEvidence& evidence() const { return evidence_; }
  // How much later that arrival would be for each metre that the sender were farther east.
  [[nodiscard]] double eastward(Eigen::Index station) const { return rows_(station, 0); }

 private:
  void fit(const Timings& timings, const Eigen::Matrix3d& known,
           const Eigen::Vector3d& known_m = Eigen::Vector3d::Zero());

  Ecef place_;
  StationMask used_;
  int spare_;
  Eigen::Matrix<double, kMostHearings, 4> rows_ = decltype(rows_)::Zero();
  StampEvidence evidence_;
};

}  // namespace wam::engine
