#include "sim/traffic/separation.h"

#include <algorithm>

namespace wam::sim {
namespace {

constexpr double kSnapshotGapS = 4;
constexpr int kStepsPerSnapshot = 4;
// The look ahead is flown in coarser steps than the flight itself, hence the margin.
constexpr double kLateralM = 3 * 1852 + 900;
constexpr double kVerticalM = 980 * kMetresPerFoot;  // Admits neighbouring levels.
constexpr double kCellM = 2 * kLateralM;

std::pair<int, int> cell_of(const Point& point) {
  return {static_cast<int>(std::floor(point.x() / kCellM)),
          static_cast<int>(std::floor(point.y() / kCellM))};
}

// Calls `visit` with each snapshot's number and the motion then, for as long as it returns true.
template <class Visit>
bool look_ahead(Flight flight, double now_s, Visit visit) {
  auto snapshot = static_cast<std::int64_t>(std::floor(now_s / kSnapshotGapS));
  if (!visit(snapshot, flight.at(0))) {
    return false;
  }
  while (!flight.finished()) {
    const double until_s = static_cast<double>(++snapshot) * kSnapshotGapS;
    const double step_s = (until_s - std::exchange(now_s, until_s)) / kStepsPerSnapshot;
    for (int step = 0; step < kStepsPerSnapshot; ++step) {
      flight.advance(step_s);
    }
    if (!visit(snapshot, flight.at(step_s))) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool Separation::conflicts(const Snapshot& snapshot, const Motion& motion) {
  const auto too_close = [&](const Eigen::Vector3f& other) {
    return std::abs(other.z() - motion.pressure_alt_m) < kVerticalM &&
           (other.head<2>().cast<double>() - motion.point).norm() < kLateralM;
  };
  const auto [x, y] = cell_of(motion.point - Point::Constant(kLateralM));
  return std::ranges::any_of(std::array{0, 1, 2, 3}, [&, x = x, y = y](int corner) {
    const auto cell = snapshot.find({x + corner % 2, y + corner / 2});
    return cell != snapshot.end() && std::ranges::any_of(cell->second, too_close);
  });
}

bool Separation::clear(const Flight& flight, double now_s) const {
  return look_ahead(flight, now_s, [&](std::int64_t number, const Motion& motion) {
    const auto snapshot = snapshots_.find(number);
    return snapshot == snapshots_.end() || !conflicts(snapshot->second, motion);
  });
}

void Separation::book(const Flight& flight, double now_s) {
  const auto present = static_cast<std::int64_t>(std::floor(now_s / kSnapshotGapS));
  snapshots_.erase(snapshots_.begin(), snapshots_.lower_bound(present));
  look_ahead(flight, now_s, [&](std::int64_t number, const Motion& motion) {
    const Eigen::Vector3d at(motion.point.x(), motion.point.y(), motion.pressure_alt_m);
    snapshots_[number][cell_of(motion.point)].emplace_back(at.cast<float>());
    return true;
  });
}

}  // namespace wam::sim
