#include "engine/calibration/fit/clock_shifts.h"

#include <utility>

#include "engine/calibration/fit/arithmetic.h"

namespace wam::engine {

// Least squares over the graph of paths, with an unknown for each clock and each cell.
ClockShifts::ClockShifts(const Evidence& evidence, std::span<const std::size_t> components)
    : members_(evidence.stations.size() + evidence.beacons.size()),
      gains_(evidence.stations.size(), evidence.paths.size()) {
  constexpr double kBarelyHeld = 1e-6;  // Only differences are measured.
  const auto stations = std::ssize(evidence.stations);
  const auto unknowns = stations + std::ssize(evidence.beacons);
  Eigen::MatrixXd normal = kBarelyHeld * Eigen::MatrixXd::Identity(unknowns, unknowns);
  std::vector<std::pair<int, int>> ends;
  for (const PathError& path : evidence.paths) {
    const auto [station, cell] = ends.emplace_back(
        *Evidence::find(evidence.stations, path.station),
        evidence.stations.size() + *Evidence::find(evidence.beacons, path.beacon));
    ++normal(station, station);
    ++normal(cell, cell);
    ++normal(cell, station);
    path_components_.push_back(components[station]);
  }
  for (int station = 0; station < stations; ++station) {
    members_[components[station]].push_back(station);
  }
  const Eigen::MatrixXd inverse = Cholesky(std::move(normal)).inverse();
  for (int path = 0; path < std::ssize(ends); ++path) {
    gains_.col(path) =
        -(inverse.col(ends[path].first) + inverse.col(ends[path].second)).head(stations);
  }
}

std::vector<ClockShift> ClockShifts::after(std::span<const PathChange> changes) const {
  constexpr double kHardly = 0.1;
  if (changes.empty()) {
    return {};
  }
  const std::vector<int>& members = members_[path_components_[changes.front().path]];
  Eigen::MatrixX3d slopes = Eigen::MatrixX3d::Zero(std::ssize(members), 3);
  Eigen::VectorXd all(gains_.rows());
  std::vector<ScaledColumn> paths;
  for (int axis = 0; axis < 3; ++axis) {
    paths.clear();
    for (const auto& [path, slope] : changes) {
      if (slope[axis] != 0) {
        paths.push_back({static_cast<int>(path), slope[axis]});
      }
    }
    if (!paths.empty()) {
      sum_columns(gains_, paths, all);
      slopes.col(axis) = all(std::span(members));
      centre_on_the_median(slopes.col(axis));
    }
  }
  std::vector<ClockShift> shifts;
  for (int i = 0; i < slopes.rows(); ++i) {
    if (slopes.row(i).squaredNorm() >= kHardly * kHardly) {
      shifts.push_back({members[i], slopes.row(i)});
    }
  }
  return shifts;
}

}  // namespace wam::engine
