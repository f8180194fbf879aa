#include "engine/calibration/network_time/joint_tie.h"

#include <Eigen/LU>
#include <algorithm>
#include <boost/container/flat_map.hpp>

#include "engine/calibration/fit/arithmetic.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// How far an island may be off after its pairs have been fitted.
constexpr double kLooseNs = 100;
// The standard deviation between two, with that prior, beyond which their tie lapses.
constexpr double kLapsesNs = 100;
constexpr double kStudentsDegrees = 5;
constexpr double kWidestPlaceM = 30e3;

// Eliminates the reply's place and send time. The unknowns are in metres.
void add(const SharedReply& reply, std::span<const IslandId> islands, const Records& records,
         NetworkTime now, Eigen::MatrixXd& normal, Eigen::VectorXd& gradient) {
  struct Sums {
    Eigen::Vector4d slope = Eigen::Vector4d::Zero();
    double residual = 0;
    double weight = 0;
  };
  boost::container::small_flat_map<Eigen::Index, Sums, 8> by_island;
  Eigen::Matrix4d information = Eigen::Matrix4d::Identity() / square(kWidestPlaceM);
  Eigen::Vector4d pull = Eigen::Vector4d::Zero();
  double squares = 0;
  int spare = -4;
  for (const SharedReply::Row& row : reply.rows) {
    const Eigen::Vector4d slope = row.slope.cast<double>();
    double residual_m = row.residual_m;
    if (row.end) {
      const auto& clock = records.stations[row.end->station].adjusted;
      const auto own = clock ? std::ranges::lower_bound(islands, clock->island) : islands.end();
      if (own == islands.end() || *own != clock->island) {
        if (&row == reply.rows.data()) {
          return;
        }
        continue;
      }
      residual_m += kLightMetresPerNs * (row.end->ns_after(now, records) -
                                         reply.rows.front().end->ns_after(now, records));
      Sums& sums = by_island[own - islands.begin()];
      sums.slope += row.weight * slope;
      sums.residual += row.weight * residual_m;
      sums.weight += row.weight;
    }
    information += (row.weight * slope) * slope.transpose();
    pull += row.weight * residual_m * slope;
    squares += row.weight * square(residual_m);
    ++spare;
  }
  const Eigen::Matrix4d covariance = information.inverse();
  const Eigen::Vector4d step = covariance * pull;
  const double chi_square = std::max(squares - pull.dot(step), 0.0);
  const double trust = std::min(1.0, (kStudentsDegrees + spare) / (kStudentsDegrees + chi_square));
  for (const auto& [one, own] : by_island) {
    gradient[one] += trust * (own.residual - own.slope.dot(step));
    normal(one, one) += trust * own.weight;
    const Eigen::Vector4d moved = covariance * own.slope;
    for (const auto& [other, theirs] : by_island) {
      normal(one, other) -= trust * moved.dot(theirs.slope);
    }
  }
}

}  // namespace

bool JointTie::holds(Eigen::Index one, Eigen::Index other) const {
  return covariance_ns2(one, one) + covariance_ns2(other, other) - 2 * covariance_ns2(one, other) <
         square(kLapsesNs);
}

JointTie fit_jointly(std::span<const IslandId> islands, std::span<const SharedReply> replies,
                     const Records& records, NetworkTime now) {
  const Eigen::Index count = std::ssize(islands);
  Eigen::MatrixXd normal =
      Eigen::MatrixXd::Identity(count, count) / square(kLooseNs * kLightMetresPerNs);
  Eigen::VectorXd gradient = Eigen::VectorXd::Zero(count);
  for (const SharedReply& reply : replies) {
    add(reply, islands, records, now, normal, gradient);
  }
  const Cholesky factors(std::move(normal));
  return {factors.solve(std::move(gradient)) / kLightMetresPerNs,
          factors.inverse() / square(kLightMetresPerNs)};
}

}  // namespace wam::engine
