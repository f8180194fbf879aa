#include "engine/mode_ac/initiation/flight_fit.h"

#include <Eigen/Cholesky>
#include <algorithm>
#include <array>

#include "engine/mode_ac/tracking/detection.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// One standard deviation of each, before any reply is counted.
constexpr double kPlaceSigmaM = 1000;
constexpr double kHeightSigmaM = 1000;
constexpr double kStreamSpeedMPerS = 20;
constexpr double kAnySpeedMPerS = 90;
constexpr double kClimbSigmaMPerS = 4;
constexpr double kAccelerationSigmaMPerS2 = 1.2;

constexpr double kLoosePlaceM = 80;
constexpr double kLooseSpeedMPerS = 15;

// One of a doubtful plot's receptions may be a neighbour's.
constexpr double kDoubtfulWeight = 0.3;

// Of an aircraft's replies, those with a code that is not known yet, by the number known.
constexpr std::array kOtherShares{1.0, 0.5, 0.0};

// Five stations say so little of height that a plot without an altitude may be kilometres too high.
Ecef origin_for(const Plot& seed, const LocalTraffic& traffic) {
  const Vertical vertical = vertical_at(seed.position());
  const double height_m =
      seed.may_be_altitude ? vertical.height_m : traffic.height_m.value_or(vertical.height_m);
  return seed.position() + (height_m - vertical.height_m) * vertical.up;
}

}  // namespace

FlightFit::FlightFit(const Plot& seed, const LocalTraffic& traffic, const Context& context)
    : context_(&context),
      epoch_(context.to_network(seed.time)),
      origin_(origin_for(seed, traffic)),
      origin_height_m_(vertical_at(origin_).height_m),
      axes_(east_north_up(origin_)),
      codes_(traffic.codes),
      rates_(traffic.rates) {
  const double speed_m_per_s = traffic.velocity_m_per_s ? kStreamSpeedMPerS : kAnySpeedMPerS;
  prior_.segment<2>(3) =
      axes_.topRows<2>() * traffic.velocity_m_per_s.value_or(Eigen::Vector3d::Zero());
  prior_information_ << kPlaceSigmaM, kPlaceSigmaM, kHeightSigmaM, speed_m_per_s, speed_m_per_s,
      kClimbSigmaMPerS, kAccelerationSigmaMPerS2, kAccelerationSigmaMPerS2;
  prior_information_ = prior_information_.cwiseAbs2().cwiseInverse();
  motion_.mean = prior_;
  replies_.push_back(
      {epoch_, timings_of(group_of(seed, context), epoch_, Prior{origin_}, context),
       seed.firm() ? 1 : kDoubtfulWeight,
       seed.may_be_altitude ? height_of(seed.code, origin_, context) : std::nullopt});
  if (!seed.garbled) {
    learn({seed.code, seed.may_be_altitude});
  }
  rates_.on_reply(group_of(seed, context), context.sites());
  fit();
  fit();
}

void FlightFit::add(const ReplyHypothesis& reply, const Pool& pool) {
  const Group group = group_of(reply, pool);
  replies_.push_back({reply.sent, timings_of(group, reply.sent, Prior{reply.position}, *context_)});
  rates_.on_reply(group, context_->sites());
  fit();
  if (reply.code && std::ranges::find(read_, reply.code->code) != read_.end()) {
    return;
  }
  // Stations that stand together often garble alike, so two that agree need the height's support.
  const CodeReading read = read_code({group.data(), group.size()}, 0);
  const bool is_altitude = fits_height(read.code, reply.position, height_at(reply.sent), *context_);
  if (read.intact >= (is_altitude ? 2 : 3)) {
    learn({read.code, is_altitude});
    if (is_altitude) {
      replies_.back().height = height_of(read.code, origin_, *context_);
      fit();
    }
  }
}

void FlightFit::learn(ExpectedCode code) {
  if (read_.size() == decltype(read_)::static_capacity ||
      std::ranges::find(read_, code.code) != read_.end()) {
    return;
  }
  read_.push_back(code.code);
  // It takes the place of its neighbours' code of that kind.
  codes_.erase(std::remove_if(codes_.begin(), codes_.end(),
                              [&](ExpectedCode other) {
                                return other.code == code.code ||
                                       (other.is_altitude == code.is_altitude &&
                                        other.code != read_.front());
                              }),
               codes_.end());
  codes_.push_back(code);
}

// One step of Gauss-Newton, which is enough since each reply moves the state little.
void FlightFit::fit() {
  Kinematics::Square information = prior_information_.asDiagonal();
  Kinematics::Vector pull = prior_information_.cwiseProduct(prior_ - motion_.mean);
  for (const Reply& reply : replies_) {
    weigh(reply, information, pull);
  }
  motion_.covariance = information.llt().solve(Kinematics::Square::Identity());
  motion_.mean += motion_.covariance * pull;
}

// Adds the reply's normal equations, with its send time eliminated.
void FlightFit::weigh(const Reply& reply, Kinematics::Square& information,
                      Kinematics::Vector& pull) const {
  const auto to_position = Kinematics::to_position(to_seconds(reply.sent - epoch_));
  const Eigen::Vector3d local_m = to_position * motion_.mean;
  const Ecef position = origin_ + axes_.transpose() * local_m;
  const double height_m = origin_height_m_ + local_m.z();
  Eigen::Matrix4d normal = Eigen::Matrix4d::Zero();
  Eigen::Vector4d right = Eigen::Vector4d::Zero();
  for (const Timing& timing : reply.timings) {
    const Cue cue = cue_of(timing, position, height_m, axes_);
    Eigen::Vector4d row;
    row << cue.direction, 1;
    const double weight = reply.weight / cue.variance_m2;
    normal += weight * row * row.transpose();
    right += weight * cue.sent_m * row;
  }
  const Eigen::Vector3d share = normal.topRightCorner<3, 1>() / normal(3, 3);
  Eigen::Matrix3d own = normal.topLeftCorner<3, 3>() - share * normal.bottomLeftCorner<1, 3>();
  Eigen::Vector3d own_pull = right.head<3>() - share * right[3];
  if (reply.height) {
    own(2, 2) += 1 / square(reply.height->sigma_m);
    own_pull.z() += (reply.height->value_m - height_m) / square(reply.height->sigma_m);
  }
  information += to_position.transpose().lazyProduct(own.lazyProduct(to_position).eval());
  pull += to_position.transpose() * own_pull;
}

SearchGate FlightFit::gate(NetworkTime from, NetworkTime to) const {
  SearchGate gate{
      .from = from, .to = to, .codes = codes_, .other_share = kOtherShares[read_.size()]};
  motion_.predict(origin_, to_seconds(gate.middle() - epoch_)).aim(gate);
  return gate;
}

Height FlightFit::height_at(NetworkTime time) const {
  const Eigen::Matrix<double, 1, 8> row = Kinematics::to_position(to_seconds(time - epoch_)).row(2);
  return {origin_height_m_ + row.dot(motion_.mean), std::sqrt(row.dot(row * motion_.covariance))};
}

MotionMixture FlightFit::motion_at(WallTime time) const {
  const NetworkTime at = context_->to_network(time);
  Kinematics loose = motion_;
  loose.advance(to_seconds(at - epoch_));
  loose.covariance =
      Kinematics::Vector{
          kLoosePlaceM,     kLoosePlaceM,     2 * height_at(at).sigma_m, kLooseSpeedMPerS,
          kLooseSpeedMPerS, kClimbSigmaMPerS, kAccelerationSigmaMPerS2,  kAccelerationSigmaMPerS2}
          .cwiseAbs2()
          .cwiseMax(loose.covariance.diagonal())
          .eval()
          .asDiagonal();
  return {time, origin_, loose};
}

}  // namespace wam::engine
