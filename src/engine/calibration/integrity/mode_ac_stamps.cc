#include "engine/calibration/integrity/mode_ac_stamps.h"

#include <Eigen/LU>
#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cmath>

#include "engine/calibration/time_map.h"
#include "engine/solving/propagation.h"
#include "geo/geodesy.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// A stray reception may join one plot by chance.
constexpr std::uint8_t kPlotsToProve = 3;
constexpr Duration kProofLasts = 10min;
constexpr Duration kRenewedAfter = 1min;
// Two turns of a radar, in which other traffic would expose it.
constexpr Duration kProbation = 10s;
// A miss counts against a plot that is this sharp, if it is nearly a microsecond and no longer than
// a frame.
constexpr double kSharpPlotM = 60;
constexpr double kLeastMissM = 250;
constexpr double kMostMissM = 40'000;
constexpr double kSameMissM = 150;
// A station may hear only a wingman for a pass or two of a radar. Naming it takes longer.
constexpr std::uint8_t kRepeatsToName = 10;
constexpr Duration kRepeatGap = 1s;
// Two parked aircraft with one squawk answer a radar the same time apart for as long as they stand.
// Only a fault of the station's is the same wherever the aircraft is.
constexpr double kElsewhereM = 1500;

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

// Misses in only a pass or two of a radar may have been echoes, so those count for a minute.
bool ModeAcStamps::Proof::is_exposed(WallTime now) const {
  return misses == kPlotsToProve &&
         (last_missed - first_missed > kProbation || now - last_missed < kRenewedAfter);
}

void ModeAcStamps::Proof::date_miss(WallTime heard, bool is_alike) {
  if (!is_alike && misses == kPlotsToProve && !is_exposed(heard)) {
    misses = repeats = 0;
  }
  if (misses == 0) {
    first_missed = heard;
  }
  if (misses == 0 || is_alike) {
    last_missed = heard;
  }
}

bool ModeAcStamps::is_proven(StationId station, WallTime now, Duration within) const {
  const auto proof = proofs_.find(station);
  return proof != proofs_.end() && proof->second.plots == kPlotsToProve &&
         !proof->second.is_exposed(now) && now - proof->second.last < within;
}

bool ModeAcStamps::is_trusted(StationId station, WallTime now) const {
  const auto proof = proofs_.find(station);
  return is_proven(station, now, kProofLasts) ||
         (proof != proofs_.end() && !proof->second.is_exposed(now) &&
          now - proof->second.first_heard > kProbation);
}

ModeAcStamps::Proof& ModeAcStamps::proof_of(StationId station, WallTime now) {
  return proofs_.try_emplace(station, Proof{now}).first->second;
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
    Proof& proof = proof_of(sites[plot.hearings[i].station].id, plot.time);
    if (all[i].unnoticed_m < kLargestUnnoticedM) {
      const int earlier = plot.time - proof.last < kProofLasts ? proof.plots : 0;
      proof.last = plot.time;
      proof.plots = static_cast<std::uint8_t>(std::min<int>(earlier + 1, kPlotsToProve));
      if (proof.plots == kPlotsToProve) {
        proof.misses = proof.repeats = 0;
      }
    }
  }
}

// A misstamped reception is left over from its reply's plot, and always by the same time.
void ModeAcStamps::note(const Leftover& leftover, std::span<const Plot> plots,
                        const Context& context) {
  const Site& site = context.sites()[leftover.station];
  const WallTime heard = context.to_utc(leftover.time);
  Proof& proof = proof_of(site.id, heard);
  if (std::chrono::abs(heard - proof.last_repeat) < kRepeatGap ||
      is_proven(site.id, heard, kRenewedAfter)) {
    return;
  }
  const ClockTable& clocks = context.clocks();
  for (const Plot& plot : plots) {
    // Another island's plots are all missed alike, by the offset between the two.
    if (plot.code != leftover.code || plot.trust == Trust::kDoubtful ||
        clocks.island_of(plot.hearings.front().station) != clocks.island_of(leftover.station) ||
        plot.covariance_m2().trace() > maths::square(kSharpPlotM) ||
        std::ranges::count(plot.hearings, leftover.station, &Hearing::station) > 0) {
      continue;
    }
    const double flight_ns = flight_time_ns((plot.position() - site.position_ecef_m).norm(),
                                            vertical_at(plot.position()).height_m, site.height_m);
    const double miss_m = (to_ns(heard - plot.time) - flight_ns) * kLightMetresPerNs;
    if (std::abs(miss_m) < kLeastMissM || std::abs(miss_m) > kMostMissM) {
      continue;
    }
    const bool is_alike = std::abs(miss_m - proof.miss_m) <= kSameMissM;
    proof.date_miss(heard, is_alike);
    const auto remember = [&] {
      proof.miss_m = static_cast<float>(miss_m);
      proof.missed_ecef_m = plot.position_ecef_m;
    };
    if (proof.misses < kPlotsToProve) {
      if (proof.misses > 0 && !is_alike) {
        --proof.misses;
      } else {
        ++proof.misses;
        remember();
      }
    } else if ((plot.position_ecef_m - proof.missed_ecef_m).norm() > kElsewhereM) {
      if (is_alike) {
        proof.repeats = std::min<std::uint8_t>(proof.repeats + 1, kRepeatsToName);
        proof.last_repeat = heard;
      } else if (proof.repeats == 0) {
        remember();
      }
    }
    return;
  }
}

std::vector<StationId> ModeAcStamps::misstamping(WallTime now) const {
  std::vector<StationId> stations;
  for (const auto& [station, proof] : proofs_) {
    if (proof.repeats == kRepeatsToName && now - proof.last_repeat < kProofLasts) {
      stations.push_back(station);
    }
  }
  return stations;
}

bool ModeAcStamps::is_in_doubt(const Plot& plot, const Sites& sites) const {
  if (are_proven(plot, sites, kProofLasts)) {
    return false;
  }
  // The track that it would join knows the height.
  const List<Reliability> all = reliabilities(plot, kKnownHeightM, sites);
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (all[i].shift_m > kFarOffM && !is_trusted(sites[plot.hearings[i].station].id, plot.time)) {
      return true;
    }
  }
  return false;
}

std::size_t ModeAcStamps::sift(std::vector<Plot>& plots, std::span<const Leftover> leftovers,
                               const Context& context) {
  const Sites& sites = context.sites();
  const auto is_known = [&](const Hearing& hearing) { return hearing.station < sites.size(); };
  std::erase_if(plots,
                [&](const Plot& plot) { return !std::ranges::all_of(plot.hearings, is_known); });
  for (const Plot& plot : plots) {
    note(plot, sites);
  }
  for (const Leftover& leftover : leftovers) {
    if (leftover.station < sites.size()) {
      note(leftover, plots, context);
    }
  }
  return std::erase_if(plots, [&](const Plot& plot) { return is_in_doubt(plot, sites); });
}

}  // namespace wam::engine
