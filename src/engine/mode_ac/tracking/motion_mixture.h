// Where an aircraft is, when it may manoeuvre and any of its receptions may be a neighbour's: a few
// weighted Kalman filters on the arrival times (a Gaussian sum). A plain value that serial.h can
// encode.
//
// A cluster of stations gives little more than a bearing, and the range then hangs on one station
// outside it. One filter that takes a wrong reception there is sure of a wrong range, and refuses
// the right ones. Here the component without that reception lives on until later replies decide.
#pragma once

#include <array>
#include <tuple>
#include <vector>

#include "engine/mode_ac/degarbling/agreement.h"
#include "engine/mode_ac/tracking/kinematics.h"

namespace wam::engine {

// A way in which steady flight may end. Its sizes are standard deviations.
struct Manoeuvre {
  double per_s = 0;
  double acceleration_m_per_s2 = 0;
  double swerve_m_per_s = 0;
  double jump_m = 0;        // For a track that was wrong all along.
  double pull_m_per_s = 0;  // Up or down alone.

  [[nodiscard]] double chance(double seconds) const;
  // What it adds to the variance of the position: east, north and up.
  [[nodiscard]] Eigen::Vector3d spread_m2(double seconds) const;
};
constexpr Manoeuvre kTurn{0.02, 3, 0, 0};
constexpr Manoeuvre kHardTurn{0.002, 15, 30, 50};
// Only the nearest station shows it, so between close passes it cannot be told from an echo.
constexpr Manoeuvre kPull{.per_s = 0.002, .pull_m_per_s = 50};
constexpr double kShortestPullS = 2;

class MotionMixture {
 public:
  struct Component {
    double weight = 1;
    Kinematics motion;
  };

  MotionMixture() = default;  // Only to be loaded into.
  MotionMixture(WallTime time, Ecef origin, const Kinematics& motion);

  // Of a reply that is not before the last. `other_odds` are those of its being from anything else,
  // on the scale of the cues' agreement.
  void update(WallTime time, const Cues& cues, double other_odds);
  void on_altitude(Height height);  // As of the last reply.

  // Of all components as one, in steady flight.
  [[nodiscard]] Forecast predict(WallTime time) const;
  [[nodiscard]] const Kinematics& overall() const { return overall_; }
  [[nodiscard]] const Ecef& position() const { return origin_; }
  [[nodiscard]] WallTime time() const { return time_; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.time_, self.pass_began_, self.origin_, self.components_, self.overall_);
  }

 private:
  void advance(double seconds, bool new_pass);
  void sum_up();

  WallTime time_;
  WallTime pass_began_;
  Ecef origin_ = Ecef::Zero();
  std::vector<Component> components_;
  Kinematics overall_;  // Its position is the origin.
};

}  // namespace wam::engine
