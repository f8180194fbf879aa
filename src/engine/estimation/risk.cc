#include "engine/estimation/risk.h"

#include <algorithm>
#include <array>
#include <bit>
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
// Among several regions a bias is moved after its fit, so that covariance stands for less.
constexpr double kOwnShareAmidSeams = 0.7;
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

// What may be wrong with any one measurement, whatever is known of its source: an echo, or a fault
// that has only just begun.
struct Glitch {
  double sigma_m;
  double chance;
};
constexpr std::array<Glitch, 3> kGlitches{{{30, 2e-2}, {200, 1e-3}, {2000, 1e-4}}};
// An encoder's stuck line spoils every fix of its aircraft, and few stations may never show it.
constexpr std::array<Glitch, 3> kFalseAltitudes{{{300, 2e-3}, {1000, 3e-3}, {5000, 2e-3}}};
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

// Four measurements side by side.
struct Measurements {
  std::array<Fault, Doubles::kSize> faults;
  int count = 0;
  Doubles pull;
  Doubles visible;   // The information that the residuals hold about the error of each.
  Doubles evidence;  // For the residuals with no glitch at all, against the solver's own account.
  std::array<Doubles, 3> gain;
};

void add_glitches(const Measurements& some, Stories& stories) {
  for (const Glitch& glitch : kGlitches) {
    const Doubles sharpness = 1 + square(glitch.sigma_m) * max(some.visible, 0);
    const Doubles left_m2 = square(glitch.sigma_m) / sharpness;
    StoryOf<Doubles> story{
        .chance = glitch.chance,
        .evidence = some.evidence + 0.5 * (square(some.pull) * left_m2 - quick_log(sharpness)),
        .allowed = kWorstGlitchRisk,
        .across_m2 = left_m2 * some.gain[0] * some.gain[1]};
    unrolled<3>([&](int i) {
      story.mean_m[i] = some.gain[i] * left_m2 * some.pull;
      story.spread_m2[i] = left_m2 * square(some.gain[i]);
    });
    if (stories.may_matter(story)) {
      stories.add(story, some.count, some.faults);
    }
  }
}

void add_glitches(const LinearFix& linear, const Residuals& fix, double evidence,
                  std::span<const StationId> stations, Stories& stories) {
  std::array<int, kMostArrivals + Doubles::kSize> rows{};
  int count = 0;
  for (int row = 0; row < std::ssize(stations); ++row) {
    rows[count] = row;
    count += linear.used.weight[row] > 0 ? 1 : 0;
  }
  std::fill_n(&rows[count], Doubles::kSize, rows[0]);
  run_widest<kPackBytes>([&](auto /*bytes*/) {
    for (int first = 0; first < count; first += Doubles::kSize) {
      const auto of = [&](const auto& values) {
        return Doubles::of([&](int lane) { return values[rows[first + lane]]; });
      };
      Measurements some{
          .count = std::min(count - first, Doubles::kSize),
          .pull = of(fix.pull),
          .visible = of(fix.visible),
          .gain = {of(linear.gain.col(0)), of(linear.gain.col(1)), of(linear.gain.col(2))}};
      some.evidence =
          evidence + if_less(some.pull, 0, &fix != &linear.used ? kLogEarlyShare : 0, 0);
      unrolled<Doubles::kSize>([&](int lane) {
        some.faults[lane] = {FaultKind::kScatter, stations[rows[first + lane]]};
      });
      add_glitches(some, stories);
    }
  });
}

void add_glitch_of_altitude(const LinearFix& linear, Stories& stories) {
  const Residuals& used = linear.used;
  const Vector3d& gain = linear.height_gain;
  run_widest<kPackBytes>([&](auto /*bytes*/) {
    add_glitches(
        {.faults = {{{FaultKind::kAltitude}}},
         .count = 1,
         .pull = used.height_pull,
         .visible = used.height_weight - square(used.height_weight) * used.covariance_m2(2, 2),
         .evidence = 0,
         .gain = {gain.x(), gain.y(), gain.z()}},
        stories);
  });
}

// No residual can tell.
void add_shift(const Fault& fault, double chance, double allowed, double off_m, Stories& stories) {
  stories.add({.chance = chance, .allowed = allowed, .mean_m = {off_m, 0, 0, 0}}, 1, {&fault, 1});
}

// Near the stations' level, the slopes at the fix say nothing of the ranges from far above it. So
// each size goes by the chord to a height that much greater.
void add_false_altitudes(const Fix& fix, std::span<const Timing> timings,
                         std::vector<Threat>& threats) {
  const Vector3d up = rough_axes(fix.position_ecef_m).row(2);
  for (const auto& [size_m, chance] : kFalseAltitudes) {
    const double sigma_m = std::min(size_m, fix.altitude_doubt_m.value_or(size_m));
    // Half of them are too high, if the aircraft has room to be so far below.
    const double room = std::clamp((fix.height.value_m - kLowestSeaM) / sigma_m, 0.0, 1.0);
    const double share = sigma_m / size_m * (1 + room) / 2 * (fix.spare > 1 ? kUnexposedShare : 1);
    Threat& threat = threats.emplace_back(Threat{{FaultKind::kAltitude}, share * chance, true});
    threat.mean_m.setZero(std::ssize(timings));
    threat.spread_m.setZero(std::ssize(timings), 3);
    for (Eigen::Index i = 0; i < std::ssize(timings); ++i) {
      const Vector3d away_m = fix.position_ecef_m - timings[i].station_ecef_m;
      threat.spread_m(i, 0) = (away_m + sigma_m * up).norm() - away_m.norm();
    }
  }
}

}  // namespace

Risk risk_of(const Fix& fix, std::span<const Timing> timings, std::span<const StationId> stations,
             bool mode_ac, Exposure& exposure) {
  LinearFix linear(fix, timings, mode_ac, exposure.map_m2);
  linear.suspicion = suspicion_by_plots(exposure.threats);
  linear.is_wary = linear.is_wary || exposure.is_contested;
  Matrix4d lasting_m2 = Matrix4d::Zero();  // Its rows are those of a story's mean.
  lasting_m2.topLeftCorner<3, 3>() =
      linear.gain.transpose().lazyProduct(exposure.covariance_m2.lazyProduct(linear.gain).eval());
  lasting_m2(3, 3) = exposure.map_m2;
  const double own_share = (exposure.has_seams ? kOwnShareAmidSeams : kOwnShare) *
                           std::max(std::popcount(fix.used) / kMostIndependentClocks, 1.0);
  auto level_m2 = lasting_m2.topLeftCorner<2, 2>();
  for (Eigen::Index i = 0; i < std::ssize(timings); ++i) {
    const Timing& timing = timings[i];
    const double lasting_ns2 =
        timing.lasting_ns2.value_or(kUsualLastingShare * timing.variance_ns2);
    const Eigen::Vector2d gain = linear.gain.row(i).head<2>();
    const double clock_m2 =
        std::max(lasting_ns2 * square(kLightMetresPerNs) - exposure.own_m2[i], 0.0);
    const double air_m2 =
        square(kLocalAir) * (fix.position_ecef_m - timing.station_ecef_m).squaredNorm();
    level_m2 += (own_share * clock_m2 + air_m2) * gain * gain.transpose();
  }
  // The next fixes are solved at the same height, right or wrong.
  level_m2 += linear.by_height_m * linear.by_height_m.transpose();

  thread_local Stories stories;
  stories.begin(fix.covariance_m2, major_sigma_m(0.5 * (fix.covariance_m2 + level_m2)),
                0.5 * fix.height.sigma_m);
  // For the ellipse only, since the stories have them as threats.
  const auto aside = linear.gain.leftCols<2>();
  level_m2 += kFaintEchoesM2 / std::clamp(fix.spare, 2, 6) * aside.transpose().lazyProduct(aside);
  const double echo_m2 = square(kUnseenEchoSigmaM) * linear.gain.col(2).cwiseAbs2().maxCoeff();
  lasting_m2(2, 2) += mode_ac ? 0 : echo_m2;
  if (!fix.height_is_own && fix.spare < kSpareToTestAnAltitude) {
    add_false_altitudes(fix, timings, exposure.threats);
  }
  weigh_faults(exposure, linear, stories);
  if (!mode_ac && fix.chi_square > kQuietChiSquare) {
    add_glitches(linear, linear.used, 0, stations, stories);
    add_glitch_of_altitude(linear, stories);
  }
  // Among few stations, the one that was left out may be sound, and the echo another's.
  if (linear.all && fix.spare < kSpareToTellWhich) {
    add_glitches(linear, *linear.all, linear.evidence_for_all(), stations, stories);
  }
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
