#include "engine/calibration/errors/beacon_study.h"

#include <Eigen/LU>
#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "engine/calibration/errors/surveys.h"
#include "geo/geodesy.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;
using KeptReply = BeaconStudy::KeptReply;

constexpr std::size_t kMostReplies = 12;
constexpr Duration kLeastGap = 500ms;
// By then an aircraft is somewhere else.
constexpr Duration kSameAircraftGap = 15s;

// So many must misfit, and then fit: two would fit some shift by chance.
constexpr std::size_t kFewestMended = 4;
constexpr std::size_t kFewestSources = 3;
constexpr double kLeastMendedShare = 0.4;
constexpr double kLeastFittingShare = 0.85;
constexpr double kLeastMoveM = 25;

// The map of heights is not used, because it takes up some of the error.
constexpr double kAnyOffsetM = 400;
// Aircraft are often weaker than beacons.
constexpr double kNoiseRatio = 1.5;
constexpr double kPriorSigmaM = 1000;
constexpr int kRounds = 6;

// One reply, with the beacon shifted.
struct Trial {
  bool fits = false;  // As nineteen sound replies in twenty do.
  // Of a further shift, east and north.
  Eigen::Matrix2d information = Eigen::Matrix2d::Zero();
  Eigen::Vector2d gradient = Eigen::Vector2d::Zero();
};

Trial try_out(const KeptReply& reply, const BeaconRecord& beacon, const Eigen::Vector3d& shift_m,
              const Records& records) {
  const Ecef surveyed = to_ecef(beacon.position);
  SampledReply::List<Timing> timings;
  for (const auto& [station, time_ns, variance_ns2] : reply.arrivals) {
    const Geodetic& site = records.stations[station].position;
    const Ecef at = to_ecef(site);
    timings.push_back({at, site.height_m, time_ns + lengthening_ns(at - surveyed, shift_m),
                       variance_ns2, std::nullopt, records.air});
  }
  const std::span<const Timing> group(timings.data(), timings.size());
  const Height height{reply.pressure_alt_m, kAnyOffsetM};
  const std::optional<Fix> fix = fit_chosen(group, first_bits(group.size()), height);
  if (!fix) {
    return {};
  }
  const CrossCheck check = cross_check(group, height, *fix);
  const Eigen::Matrix<double, 2, 3> east_north = east_north_up(surveyed).topRows<2>();
  Trial trial{check.chi_square < check.spare + 2 * std::sqrt(2 * check.spare)};
  Eigen::Matrix<double, 4, 2> absorbed = Eigen::Matrix<double, 4, 2>::Zero();
  for (std::size_t i = 0; i < group.size(); ++i) {
    const auto& [slope, residual_m, weight] = check.rows[i];
    const Eigen::Vector2d along =
        east_north * (group[i].station_ecef_m - surveyed - shift_m).normalized();
    trial.information += weight * along * along.transpose();
    trial.gradient += weight * (residual_m - slope.dot(check.step)) * along;
    absorbed += weight * slope * along.transpose();
  }
  trial.information -= absorbed.transpose() * check.covariance * absorbed;
  const double trust = 1 / std::max(1.0, check.chi_square / check.spare);
  trial.information *= trust;
  trial.gradient *= trust;
  return trial.information.allFinite() && trial.gradient.allFinite() ? trial : Trial{};
}

Eigen::Vector3d believed_shift_m(const BeaconRecord& beacon) {
  return beacon.shift_m.value_or(Eigen::Vector3d::Zero());
}

// Gauss-Newton.
Eigen::Vector3d best_shift_m(std::span<const KeptReply> replies, const BeaconRecord& beacon,
                             const Records& records) {
  const Eigen::Matrix<double, 2, 3> east_north =
      east_north_up(to_ecef(beacon.position)).topRows<2>();
  Eigen::Vector3d shift_m = believed_shift_m(beacon);
  for (int round = 0; round < kRounds; ++round) {
    Eigen::Matrix2d information = Eigen::Matrix2d::Identity() / square(kPriorSigmaM);
    Eigen::Vector2d gradient = Eigen::Vector2d::Zero();
    for (const KeptReply& reply : replies) {
      const Trial trial = try_out(reply, beacon, shift_m, records);
      information += trial.information;
      gradient += trial.gradient;
    }
    shift_m += east_north.transpose() * (information.inverse() * gradient);
  }
  return shift_m;
}

bool are_many(std::size_t count, std::span<const KeptReply> of) {
  return count >= kFewestMended &&
         static_cast<double>(count) >= kLeastMendedShare * static_cast<double>(of.size());
}

bool mends(const Eigen::Vector3d& shift_m, std::span<const KeptReply> replies,
           const BeaconRecord& beacon, const Records& records) {
  double fitting = 0;
  std::size_t mended = 0;
  std::set<SourceId> sources;
  for (const KeptReply& reply : replies) {
    const bool fits = try_out(reply, beacon, shift_m, records).fits;
    fitting += fits ? 1 : 0;
    if (fits && reply.misfits) {
      ++mended;
      sources.insert(reply.source);
    }
  }
  return are_many(mended, replies) && sources.size() >= kFewestSources &&
         fitting >= kLeastFittingShare * static_cast<double>(replies.size()) &&
         (shift_m - believed_shift_m(beacon)).norm() > kLeastMoveM;
}

}  // namespace

void BeaconStudy::add(const SampledReply& reply, const Records& records, WallTime now) {
  const std::uint32_t index = records.stations[reply.stations.front()].cell;
  if (index >= records.beacons.size()) {
    return;
  }
  Cell& cell = cells_[index];
  if (std::ranges::any_of(cell.replies, [&](const KeptReply& old) {
        return std::chrono::abs(now - old.time) <
               (old.source == reply.source ? kSameAircraftGap : kLeastGap);
      })) {
    return;
  }
  const BeaconRecord& beacon = records.beacons[index];
  KeptReply kept{reply.source, now, static_cast<float>(reply.pressure_alt_m)};
  for (std::size_t i = 0; i < reply.stations.size(); ++i) {
    const StationRecord& station = records.stations[reply.stations[i]];
    const auto path = std::ranges::find(beacon.cell.paths(), station.id, &Path::station);
    if (path != beacon.cell.paths().end() && is_fresh(*path, now) && !station.errors.shift_m) {
      const double learned_ns =
          station.errors.bias_ns + reply.echoes[i].late_ns - path->bias.total_ns();
      kept.arrivals.push_back(
          {reply.stations[i], static_cast<float>(reply.timings[i].time_ns + learned_ns),
           static_cast<float>(kNoiseRatio * station.adjusted->noise_ns2 +
                              station.adjusted->offset_ns2 + PathBias::kNewPathNs2)});
    }
  }
  if (kept.arrivals.size() <= kFewestArrivals) {
    return;
  }
  kept.misfits = !try_out(kept, beacon, believed_shift_m(beacon), records).fits;
  if (cell.replies.size() == kMostReplies) {
    cell.replies.erase(cell.replies.begin());
  }
  cell.replies.push_back(std::move(kept));
  cell.has_news = true;
}

std::optional<BeaconStudy::Finding> BeaconStudy::find(const Records& records) {
  for (auto& [index, cell] : cells_) {
    const auto are_troubled = [&replies = cell.replies] {
      return are_many(std::ranges::count_if(replies, &KeptReply::misfits), replies);
    };
    if (!std::exchange(cell.has_news, false) || !are_troubled()) {
      continue;
    }
    const BeaconRecord& beacon = records.beacons[index];
    for (KeptReply& reply : cell.replies) {
      reply.misfits = !try_out(reply, beacon, believed_shift_m(beacon), records).fits;
    }
    if (!are_troubled()) {
      continue;
    }
    const Eigen::Vector3d shift_m = best_shift_m(cell.replies, beacon, records);
    if (mends(shift_m, cell.replies, beacon, records)) {
      return Finding{index, shift_m};
    }
  }
  return std::nullopt;
}

}  // namespace wam::engine
