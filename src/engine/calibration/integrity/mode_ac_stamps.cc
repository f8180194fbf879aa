#include "engine/calibration/integrity/mode_ac_stamps.h"

#include <Eigen/LU>
#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cmath>

#include "geo/geodesy.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// A stray reception may join one plot by chance.
constexpr std::uint8_t kPlotsToProve = 3;
constexpr Duration kProofLasts = 10min;
constexpr Duration kRenewedAfter = 1min;

constexpr double kRangeSigmaM = 8;
constexpr double kNoticedSigmas = 4;
// Of a height that an altitude gives, and of any other.
constexpr double kKnownHeightM = 100;
constexpr double kAnyHeightM = 3000;
// Pulses are 1.45 us apart, which is 435 m. A test must show a stamp that is one pulse off.
constexpr double kLargestUnnoticedM = 300;
// Half of what makes a report false.
constexpr double kFarOffM = 500;

// Baarda's internal and external reliability of one arrival.
struct Reliability {
  double unnoticed_m = 0;  // The largest error in its range that the residuals would not show.
  double shift_m = 0;      // How far that error would move the fix, on the level.
};

template <class Entry>
using List = boost::container::static_vector<Entry, kMostHearings>;

List<Reliability> reliabilities(const Plot& plot, double height_sigma_m, const Sites& sites) {
  const Ecef position = plot.position();
  const Eigen::Matrix3d axes = east_north_up(position);
  Eigen::Matrix4d information = Eigen::Matrix4d::Zero();  // East, north, up and send time.
  information(2, 2) = maths::square(kRangeSigmaM / height_sigma_m);
  List<Eigen::Vector4d> rows;
  for (const Hearing& hearing : plot.hearings) {
    Eigen::Vector4d& row = rows.emplace_back();
    row << axes * (position - sites[hearing.station].position_ecef_m).normalized(), 1;
    information += row * row.transpose();
  }
  const Eigen::Matrix4d covariance = information.inverse();
  List<Reliability> all;
  for (const Eigen::Vector4d& row : rows) {
    const Eigen::Vector4d pull = covariance * row;
    const double redundancy = std::max(1e-9, 1 - row.dot(pull));
    const double unnoticed_m = kNoticedSigmas * kRangeSigmaM / std::sqrt(redundancy);
    all.push_back({unnoticed_m, unnoticed_m * pull.head<2>().norm()});
  }
  return all;
}

}  // namespace

bool ModeAcStamps::is_proven(StationId station, WallTime now, Duration within) const {
  const auto proof = proofs_.find(station);
  return proof != proofs_.end() && proof->second.plots == kPlotsToProve &&
         now - proof->second.last < within;
}

bool ModeAcStamps::are_proven(const Plot& plot, const Sites& sites, Duration within) const {
  return std::ranges::all_of(plot.hearings, [&](const Hearing& hearing) {
    return is_proven(sites[hearing.station].id, plot.time, within);
  });
}

void ModeAcStamps::note(const Plot& plot, const Sites& sites) {
  if (plot.trust == Trust::kDoubtful || are_proven(plot, sites, kRenewedAfter)) {
    return;
  }
  const List<Reliability> all =
      reliabilities(plot, plot.may_be_altitude ? kKnownHeightM : kAnyHeightM, sites);
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (all[i].unnoticed_m < kLargestUnnoticedM) {
      Proof& proof = proofs_[sites[plot.hearings[i].station].id];
      const int earlier = plot.time - proof.last < kProofLasts ? proof.plots : 0;
      proof = {plot.time, static_cast<std::uint8_t>(std::min<int>(earlier + 1, kPlotsToProve))};
    }
  }
}

bool ModeAcStamps::is_in_doubt(const Plot& plot, const Sites& sites) const {
  if (are_proven(plot, sites, kProofLasts)) {
    return false;
  }
  // The track that it would join knows the height.
  const List<Reliability> all = reliabilities(plot, kKnownHeightM, sites);
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (all[i].shift_m > kFarOffM &&
        !is_proven(sites[plot.hearings[i].station].id, plot.time, kProofLasts)) {
      return true;
    }
  }
  return false;
}

std::size_t ModeAcStamps::sift(std::vector<Plot>& plots, const Sites& sites) {
  const auto is_known = [&](const Hearing& hearing) { return hearing.station < sites.size(); };
  std::erase_if(plots,
                [&](const Plot& plot) { return !std::ranges::all_of(plot.hearings, is_known); });
  for (const Plot& plot : plots) {
    note(plot, sites);
  }
  return std::erase_if(plots, [&](const Plot& plot) { return is_in_doubt(plot, sites); });
}

}  // namespace wam::engine
