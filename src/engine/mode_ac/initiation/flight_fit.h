// A supposed flight of a few seconds, fitted to the arrival times of its replies by least squares.
// Unlike a filter, it takes replies in any order, and a height that is learned late mends the
// earlier positions.
#pragma once

#include <optional>
#include <vector>

#include "engine/mode_ac/degarbling/degarbler.h"
#include "engine/mode_ac/initiation/local_traffic.h"
#include "engine/mode_ac/tracking/kinematics.h"
#include "engine/mode_ac/tracking/motion_mixture.h"

namespace wam::engine {

class FlightFit {
 public:
  // `context` must outlive it.
  FlightFit(const Plot& seed, const LocalTraffic& traffic, const Context& context);

  // `reply` must be older than all before it.
  void add(const ReplyHypothesis& reply, const Pool& pool);

  [[nodiscard]] NetworkTime oldest() const { return replies_.back().sent; }
  [[nodiscard]] SearchGate gate(NetworkTime from, NetworkTime to) const;
  [[nodiscard]] const DetectionRates& rates() const { return rates_; }
  [[nodiscard]] Height height_at(NetworkTime time) const;
  // Loose, so that the same replies may be counted again.
  [[nodiscard]] MotionMixture motion_at(WallTime time) const;

 private:
  struct Reply {
    NetworkTime sent;
    Timings timings;
    double weight = 1;
    std::optional<Height> height;  // From its code.
  };

  void learn(ExpectedCode code);
  void fit();
  void weigh(const Reply& reply, Kinematics::Square& information, Kinematics::Vector& pull) const;

  const Context* context_;
  NetworkTime epoch_;
  Ecef origin_;
  double origin_height_m_ = 0;
  Eigen::Matrix3d axes_;
  Kinematics::Vector prior_ = Kinematics::Vector::Zero();
  Kinematics::Vector prior_information_;
  Kinematics motion_;  // At the epoch.
  std::vector<Reply> replies_;
  ExpectedCodes codes_;  // Its neighbours', and those read from it.
  boost::container::static_vector<Code, 2> read_;
  DetectionRates rates_;
};

}  // namespace wam::engine
