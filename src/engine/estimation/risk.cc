#include "engine/estimation/risk.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <cmath>

#include "engine/calibration/sources/clock_errors.h"
#include "engine/estimation/fault_scales.h"
#include "engine/estimation/track_filter.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using Eigen::Matrix4d;
using Eigen::Vector3d;
using maths::square;

// One echo can lift an aircraft on the ground by kilometres. The others must deny that by so much.
constexpr double kAloftSigmas = 3;
// Of a clock's own lasting variance. The fit's covariance has the rest, as the noise of its paths.
// The trials are in journal/gate-on-risk.md.
constexpr double kOwnShare = 0.45;
// In a wide network the clocks wander between its rarer fits, whose covariance stands for less.
constexpr double kOwnShareIfWide = 0.7;
// Faint echoes show in no clock, and in aircraft's residuals only as far as stations are to spare.
// This is each station's variance by them, times that number.
constexpr double kFaintEchoesM2 = 9;
// The weather takes up an echo of up to 18 m at the station that a height leans on most. A height
// is given while three deviations are within the promise, so with this one no such echo spoils it.
constexpr double kUnseenEchoSigmaM = 6;
// The air on one path is not quite that of the whole network.
constexpr double kLocalAir = 20e-6;
// Clocks share their beacons, so their errors average away over no more stations than this.
constexpr double kMostIndependentClocks = 10;

// A fault cannot spoil a fix if its mean plus two deviations, and the fix's noise, are less than
// this together. One that is less than the second never can.
constexpr double kHarmlessWithNoiseM = 75;
constexpr double kHarmlessM = 30;

// An encoder's stuck line spoils every fix of its aircraft, and few stations may never show it.
constexpr std::array<FaultSize, 3> kFalseAltitudes{
    {{2e-3, 0, 300}, {3e-3, 0, 1000}, {2e-3, 0, 5000}}};
constexpr int kSpareToTestAnAltitude = 4;
// With two to spare, the aircraft's earlier fixes would have exposed about half of them.
constexpr double kUnexposedShare = 0.5;
// Under this chi-square, the residuals add nothing to the odds of any.
constexpr double kQuietChiSquare = 4;
constexpr double kLogEarlyShare = -3;  // Most glitches are echoes, which are late.
constexpr int kSpareToTellWhich = 4;

// The fit has no Mode A/C plots. Those that tell against a station's stamps tell as much against
// any untested place.
double suspicion_by_plots(std::span<const Threat> threats) {
  double chance = kModeAcOffsetChance;
  for (const Threat& threat : threats) {
    if (threat.fault.kind == FaultKind::kFrameOffset) {
      chance = std::max(chance, threat.chance);
    }
  }
  return chance / kModeAcOffsetChance;
}

void add_glitches(const Fix& fix, const LinearFix& linear, std::span<const StationId> stations,
                  bool mode_ac, Stories& stories) {
  boost::container::static_vector<GlitchTest, 2 * kMostArrivals + 1> all;
  const auto add = [&](const Residuals& residuals, double if_late, double if_early) {
    for (int row = 0; row < std::ssize(stations); ++row) {
      if (linear.used.weight[row] > 0) {
        const double pull = residuals.pull[row];
        all.push_back({{FaultKind::kScatter, stations[row]},
                       pull,
                       residuals.visible[row],
                       pull < 0 ? if_early : if_late,
                       linear.gain.row(row)});
      }
    }
  };
  if (!mode_ac && fix.chi_square > kQuietChiSquare) {
    const Residuals& used = linear.used;
    add(used, 0, 0);
    all.push_back({{FaultKind::kAltitude},
                   used.height_pull,
                   used.height_weight - square(used.height_weight) * used.covariance_m2(2, 2),
                   0,
                   linear.height_gain});
  }
  // Among few stations, the one that was left out may be sound, and the echo another's.
  if (linear.all && fix.spare < kSpareToTellWhich) {
    add(*linear.all, linear.evidence_for_all(), linear.evidence_for_all() + kLogEarlyShare);
  }
  if (!all.empty()) {
    weigh_glitches({all.data(), all.size()}, stories);
  }
}

// No residual can tell.
void add_shift(const Fault& fault, double chance, double allowed, double off_m, Stories& stories) {
  stories.add({.chance = static_cast<float>(chance),
               .allowed = static_cast<float>(allowed),
               .mean_m = {static_cast<float>(off_m), 0, 0, 0},
               .of_heights = fault.kind == FaultKind::kAltitude ? 0.0F : 1.0F},
              fault);
}

void add_size(std::size_t number, double chance, bool untested, double sigma_m, Latenesses& all) {
  const RegionDoubts::Size size{static_cast<float>(chance), untested, Eigen::Vector3f::Zero(),
                                static_cast<float>(sigma_m) * Eigen::Matrix3f::Identity()};
  all.add_sizes(number, {&size, 1});
}

// Near the stations' level, the slopes at the fix say nothing of the ranges from far above it. So
// each size goes by the chord to a height that much greater.
void add_false_altitudes(const Fix& fix, std::span<const Timing> timings, Latenesses& all) {
  const Vector3d up = rough_axes(fix.position_ecef_m).row(2);
  for (const FaultSize& size : kFalseAltitudes) {
    const double sigma_m = std::min(size.sigma_m, fix.altitude_doubt_m.value_or(size.sigma_m));
    // Half of them are too high, if the aircraft has room to be so far below.
    const double room = std::clamp((fix.height.value_m - kLowestSeaM) / sigma_m, 0.0, 1.0);
    const double share =
        sigma_m / size.sigma_m * (1 + room) / 2 * (fix.spare > 1 ? kUnexposedShare : 1);
    const std::size_t number = all.add({FaultKind::kAltitude});
    add_size(number, share * size.chance, true, 1, all);
    for (std::size_t row = 0; row < timings.size(); ++row) {
      const Vector3d away_m = fix.position_ecef_m - timings[row].station_ecef_m;
      all.at(all.place_of(number), row) =
          quad_of({(away_m + sigma_m * up).norm() - away_m.norm(), 0, 0, 0});
    }
  }
}

void add_threat(const Threat& threat, Latenesses& all) {
  const std::size_t number = all.add(threat.fault);
  const std::size_t place = all.place_of(number);
  for (int row = 0; row < threat.mean_m.size(); ++row) {
    all.at(place, row) = quad_of({threat.spread_m(row, 0), threat.spread_m(row, 1),
                                  threat.spread_m(row, 2), threat.mean_m[row]});
  }
  all.at(place, all.map_row()) = quad_of(threat.map_m);
  const FaultSize itself{.chance = threat.chance, .sigma_m = 1};
  for (const FaultSize& size : threat.sizes.empty() ? std::span(&itself, 1) : threat.sizes) {
    add_size(number, size.chance, threat.untested, size.sigma_m, all);
  }
}

// The region's faults come last, since they are still being fetched.
[[gnu::flatten]] void add_faults(const Fix& fix, std::span<const Timing> timings,
                                 const LinearFix& linear, double harmless_m, Exposure& exposure,
                                 Stories& stories) {
  thread_local Latenesses memory;
  Latenesses& all = memory;
  all.begin(timings.size());
  for (const Threat& threat : exposure.threats) {
    add_threat(threat, all);
  }
  if (!fix.height_is_own && fix.spare < kSpareToTestAnAltitude) {
    add_false_altitudes(fix, timings, all);
  }
  if (exposure.open_faults) {
    exposure.open_faults(linear.gain, linear.height_gain, harmless_m,
                         [&](const Fault& fault, auto sizes, const Lateness& lateness) {
                           const std::size_t number = all.add(fault);
                           for (const auto& [row, late_m] : lateness.rows) {
                             all.at(all.place_of(number), row) = quad_of(late_m);
                           }
                           all.at(all.place_of(number), all.map_row()) = quad_of(lateness.map_m);
                           all.add_sizes(number, sizes);
                         });
  }
  weigh_faults(exposure.faults.local(), linear, harmless_m, stories);
  exposure.faults.add_to(all);
  weigh_faults(all, linear, harmless_m, stories);
}

}  // namespace

Risk risk_of(const Fix& fix, std::span<const Timing> timings, std::span<const StationId> stations,
             bool mode_ac, Exposure& exposure) {
  LinearFix linear(fix, timings, mode_ac, exposure.map_m2);
  linear.suspicion = suspicion_by_plots(exposure.threats);
  linear.is_wary = linear.is_wary || exposure.is_contested;
  // Most faults could spoil only the timed height, and nothing asks after one that the fix lacks.
  if (!fix.timed_height && !fix.height_is_own) {
    linear.gain.col(2).setZero();
    linear.timed_gain.setZero();
  }
  Matrix4d lasting_m2 = Matrix4d::Zero();  // Its rows are those of a story's mean.
  lasting_m2.topLeftCorner<3, 3>() = exposure.lasting_m2(linear.gain);
  lasting_m2(3, 3) = exposure.map_m2;
  const double own_share = (exposure.is_wide ? kOwnShareIfWide : kOwnShare) *
                           std::max(std::popcount(fix.used) / kMostIndependentClocks, 1.0);
  Eigen::Matrix2d level_m2 = lasting_m2.topLeftCorner<2, 2>();
  Eigen::Matrix2d by_each_m2 = Eigen::Matrix2d::Zero();  // For a square metre at each station.
  double most_timed_gain = 0;
  for (Eigen::Index i = 0; i < std::ssize(timings); ++i) {
    const Timing& timing = timings[i];
    const double lasting_ns2 =
        timing.lasting_ns2.value_or(kUsualLastingShare * timing.variance_ns2);
    const Eigen::Vector2d gain = linear.gain.row(i).head<2>();
    const double clock_m2 =
        std::max(lasting_ns2 * square(kLightMetresPerNs) - exposure.own_m2[i], 0.0);
    const double air_m2 =
        square(kLocalAir) * (fix.position_ecef_m - timing.station_ecef_m).squaredNorm();
    const Eigen::Matrix2d own_m2 = gain.lazyProduct(gain.transpose());
    level_m2 += (own_share * clock_m2 + air_m2) * own_m2;
    by_each_m2 += own_m2;
    most_timed_gain = std::max(most_timed_gain, std::abs(linear.gain(i, 2)));
  }
  // The next fixes are solved at the same height, right or wrong.
  level_m2 += linear.by_height_m * linear.by_height_m.transpose();

  thread_local Stories stories;
  stories.begin(fix.covariance_m2, major_sigma_m(0.5 * (fix.covariance_m2 + level_m2)),
                0.5 * fix.height.sigma_m);
  // For the ellipse only, since the stories have them as threats.
  level_m2 += kFaintEchoesM2 / std::clamp(fix.spare, 2, 6) * by_each_m2;
  const double echo_m2 = square(kUnseenEchoSigmaM * most_timed_gain);
  lasting_m2(2, 2) += mode_ac ? 0 : echo_m2;
  const double harmless_m = std::max(kHarmlessWithNoiseM - stories.most_noise_m(), kHarmlessM);
  exposure.faults.select(linear.gain, std::sqrt(1 + linear.height_gain.squaredNorm()), harmless_m);
  add_glitches(fix, linear, stations, mode_ac, stories);
  add_faults(fix, timings, linear, harmless_m, exposure, stories);
  // Of the many ways to leave out more stations than are then to spare, some fit by chance.
  if (fix.left_out > std::max(fix.spare, 1)) {
    add_shift({FaultKind::kScatter, stations[std::countr_one(fix.used)]}, 1, kWorstGlitchRisk,
              2 * Stories::kPromisedM, stories);
  }
  for (const RivalDatum& datum : exposure.datums) {
    add_shift(datum.fault, datum.chance, kWorstRisk, datum.off_m, stories);
  }
  const Stories::Sum sum = stories.sum();
  const auto doubt_m2 = [&](Stories::Quantity quantity) {
    return square(sum.doubts.at(quantity).value_or(Doubt{}).off_m);
  };
  lasting_m2.diagonal().tail<2>() += sum.heights_m2;
  const double counted = linear.timed_weight / (linear.timed_weight + 1 / square(kCoarseHeightM));
  Risk risk{.lasting_m2 = level_m2 + sum.level_m2, .of_place = sum.doubts[Stories::kPlace]};
  risk.timed_height_m2 = (std::max(lasting_m2(2, 2), 0.0) + doubt_m2(Stories::kTimedHeight)) /
                         square(std::max(counted, 0.01));
  risk.unseen_echo_m2 = mode_ac ? echo_m2 / square(std::max(counted, 0.01)) : 0;
  risk.mapped_height_m2 = lasting_m2(3, 3) + doubt_m2(Stories::kMap);
  // Ranges go by the square of the height, so its slope here overstates the way down twofold.
  risk.is_aloft = fix.timed_height && 0.5 * (fix.timed_height->value_m - fix.level_m) *
                                              std::sqrt(linear.least_timed_weight) >
                                          kAloftSigmas;
  return risk;
}

Exposure& exposure_of(const Fix& fix, std::span<const StationId> stations, SignalKind kind,
                      const Context& context) {
  thread_local Exposure exposure;
  context.doubts().expose(context.sites(), stations, fix.position_ecef_m, kind, exposure,
                          fix.height_is_own);
  exposure.open_faults = nullptr;
  if (const ClockErrors* const errors = context.clock_errors()) {
    errors->add_to(exposure, fix, stations, context.sites());
  }
  return exposure;
}

}  // namespace wam::engine
