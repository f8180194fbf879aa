#include "engine/estimation/track_filter.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <algorithm>
#include <functional>
#include <random>
#include <vector>

#include "engine/estimation/describe.h"
#include "engine/solving/test_sky.h"

namespace wam::engine {
namespace {

using Path = std::function<Eigen::Vector2d(double)>;

constexpr WallTime kStart{1'800'000'000'000'000'000};
constexpr double kFixSigmaM = 5;

Fix fix_at(const Ecef& position) {
  return {.position_ecef_m = position,
          .covariance_m2 = kFixSigmaM * kFixSigmaM * Eigen::Matrix2d::Identity(),
          .spare = 3};
}

struct Errors {
  double p95_m = 0;
  double worst_m = 0;
};

// Six noisy fixes a second for a minute, along `path` in the level plane at `origin`.
Errors follow(const char* name, const Path& path, const Geodetic& origin = {36, -5, 3000}) {
  std::mt19937_64 random(1);
  std::normal_distribution noise(0.0, kFixSigmaM);
  const Eigen::Matrix<double, 3, 2> level = east_north_up(to_ecef(origin)).topRows<2>().transpose();
  std::vector<double> errors;
  for (int flight = 0; flight < 20; ++flight) {
    TrackFilter filter(kStart, fix_at(to_ecef(origin) + level * path(0)));
    for (Duration time = 100ms; time < 60s; time += 20ms + random() % 290 * 1ms) {
      const Ecef truth = to_ecef(origin) + level * path(to_seconds(time));
      filter.update(kStart + time,
                    fix_at(truth + level * Eigen::Vector2d{noise(random), noise(random)}));
      errors.push_back(test_sky::horizontal_m(filter.estimate().position_ecef_m, truth));
    }
  }
  std::ranges::sort(errors);
  const Errors result{errors[errors.size() * 95 / 100], errors.back()};
  fmt::print("{}: p95 {:.1f} m, worst {:.1f} m\n", name, result.p95_m, result.worst_m);
  return result;
}

// Straight for 20 s, then a turn that begins and ends at once.
Path turn(double speed_m_per_s, double radians_per_s) {
  return [=](double s) {
    const double radius_m = speed_m_per_s / radians_per_s;
    const double angle = radians_per_s * std::clamp(s - 20, 0.0, 25.0);
    const double after_m = speed_m_per_s * std::max(s - 45, 0.0);
    return Eigen::Vector2d{
        speed_m_per_s * std::min(s, 20.0) + radius_m * std::sin(angle) + after_m * std::cos(angle),
        radius_m * (1 - std::cos(angle)) + after_m * std::sin(angle)};
  };
}

// Unfiltered fixes have a p95 of 12.2 m, and the worst of this many is about 22 m.

TEST(TrackFilter, RoughAxesAreWithinTenMicroradians) {
  for (const double lat_deg : {-90.0, -45.0, 0.0, 36.0, 89.999}) {
    const Ecef position = to_ecef({lat_deg, -170, 15'000});
    EXPECT_LT((rough_axes(position) - east_north_up(position)).cwiseAbs().maxCoeff(), 1e-5);
  }
}

TEST(TrackFilter, SmoothsStraightFlight) {
  EXPECT_LT(follow("straight",
                   [](double s) {
                     return Eigen::Vector2d{200 * s, 90 * s};
                   })
                .p95_m,
            7.5);
}

TEST(TrackFilter, TurnsAreNoWorseThanUnfilteredFixes) {
  const Errors airliner = follow("3 degrees a second", turn(130, 0.052));
  EXPECT_LT(airliner.p95_m, 10);
  EXPECT_LT(airliner.worst_m, 25);
  const Errors fighter = follow("4 g", turn(250, 0.16));
  EXPECT_LT(fighter.p95_m, 12.2);
  EXPECT_LT(fighter.worst_m, 45);
}

TEST(TrackFilter, RecoversFromACorner) {
  const Errors errors = follow("corner", [](double s) {
    return Eigen::Vector2d{200 * std::min(s, 30.0), 200 * std::max(s - 30, 0.0)};
  });
  EXPECT_LT(errors.p95_m, 10);
  EXPECT_LT(errors.worst_m, 100);
}

TEST(TrackFilter, CrossesThePole) {
  const auto path = [](double s) { return Eigen::Vector2d{300, 200 * (s - 30)}; };
  EXPECT_LT(follow("pole", path, {90, 0, 9000}).p95_m, 8);
}

TEST(TrackFilter, OneWildFixBarelyMovesTheTrackAndAnOldOneNotAtAll) {
  const Ecef place = to_ecef({36, -5, 500});
  TrackFilter filter(kStart, fix_at(place));
  for (int i = 1; i <= 30; ++i) {
    filter.update(kStart + i * 200ms, fix_at(place));
  }
  Fix wild = fix_at(to_ecef({36.002, -5, 500}));
  wild.spare = 1;
  EXPECT_GT(filter.distance2(kStart + 6200ms, wild), 100);

  filter.update(kStart + 1s, wild);
  EXPECT_EQ(filter.fixes(), 31U);
  filter.update(kStart + 6200ms, wild);
  EXPECT_LT(test_sky::horizontal_m(filter.estimate().position_ecef_m, place), 3);
  EXPECT_TRUE(filter.in_doubt());
}

// Straight flight at 200 m/s, with a fix of that deviation so often. The last is `off_m` aside.
TrackFilter after_steady_fixes(double sigma_m, Duration gap, double off_m = 0) {
  const Ecef origin = to_ecef({36, -5, 3000});
  const Eigen::Matrix<double, 3, 2> level = east_north_up(origin).topRows<2>().transpose();
  TrackFilter filter(kStart, fix_at(origin));
  for (int i = 1; i <= 20; ++i) {
    Fix fix =
        fix_at(origin + level * Eigen::Vector2d{200 * to_seconds(i * gap), i < 20 ? 0 : off_m});
    fix.covariance_m2 = sigma_m * sigma_m * Eigen::Matrix2d::Identity();
    filter.update(kStart + i * gap, fix);
  }
  return filter;
}

TEST(TrackFilter, AGapIsNoTurnIfASharpFixThenLiesOnCourse) {
  EXPECT_LT(after_steady_fixes(10, 4s).velocity_variance(),
            0.7 * after_steady_fixes(10, 4s, 100).velocity_variance());
}

TEST(TrackFilter, CoarseFixesThatBearItsPlaceOutLeaveNoDoubtOfATurn) {
  EXPECT_FALSE(after_steady_fixes(65, 2s).in_doubt());
  EXPECT_TRUE(after_steady_fixes(65, 2s, 200).in_doubt());
  EXPECT_TRUE(after_steady_fixes(110, 2s).in_doubt());
}

TEST(TrackFilter, ACoarseFixAfterAGapDoesNotVouchForStraightFlight) {
  const Ecef place = to_ecef({45, 10, 5000});
  TrackFilter filter(kStart, fix_at(place));
  for (Duration time = 200ms; time <= 30s; time += 200ms) {
    filter.update(kStart + time, fix_at(place));
  }
  Fix coarse = fix_at(place);
  coarse.covariance_m2(0, 0) = 350 * 350;
  filter.update(kStart + 36s, coarse);
  EXPECT_GT(major_sigma_m(filter.estimate().covariance_m2), 60);
}

// Sharp fixes for 20 s, then fixes in doubt for `spell`, then sound ones of `sigma_m`. None is off.
double worst_reported_m(const Path& path, Duration spell, double doubt_m, double sigma_m) {
  const Ecef origin = to_ecef({45, 10, 5000});
  const auto place_at = [&](Duration time) -> Ecef {
    return origin + east_north_up(origin).topRows<2>().transpose() * path(to_seconds(time));
  };
  TrackFilter filter(kStart, fix_at(place_at(0s)));
  double worst_m = 0;
  int reports = 0;
  for (Duration time = 250ms; time < 25s + spell; time += 250ms) {
    Fix fix = fix_at(place_at(time));
    if (time > 20s + spell) {
      fix.covariance_m2 = sigma_m * sigma_m * Eigen::Matrix2d::Identity();
    } else if (time > 20s) {
      fix.risk = {.lasting_m2 = Eigen::Matrix2d::Zero(), .of_place = Doubt{.off_m = doubt_m}};
    }
    filter.update(kStart + time, fix);
    Report report;
    if (!fix.doubt() && !filter.in_doubt() && describe_place(filter.estimate(), {}, report)) {
      reports += time > 20s ? 1 : 0;
      worst_m = std::max(worst_m,
                         test_sky::horizontal_m(filter.estimate().position_ecef_m, place_at(time)));
    }
  }
  EXPECT_GT(reports, 0);
  return worst_m;
}

TEST(TrackFilter, FixesInDoubtDoNotVouchForStraightFlight) {
  for (const double radians_per_s : {0.01, 0.025, 0.05, 0.1}) {
    const Path path = turn(200, radians_per_s);
    for (const double sigma_m : {30, 45, 60}) {
      // The known bug below needs no fix in doubt.
      const double limit_m = radians_per_s == 0.1 && sigma_m == 60 ? 155 : 150;
      for (Duration spell = 0s; spell <= 20s; spell += 1s) {
        for (const double doubt_m : {150, 400}) {
          EXPECT_LT(worst_reported_m(path, spell, doubt_m, sigma_m), limit_m)
              << radians_per_s << " rad/s, " << sigma_m << " m, " << to_seconds(spell) << " s";
        }
      }
    }
  }
}

// journal/gate-on-risk.md
TEST(KnownBug, ATrackLagsAHardTurnThatBeginsAsItsFixesCoarsen) {
  EXPECT_GT(worst_reported_m(turn(200, 0.1), 0s, 0, 60), 150) << "This bug is mended.";
}

TEST(TrackFilter, ANewTrackWaitsWhileItMayBeFarOff) {
  const auto premature_after = [](Duration age, double sigma_m, double lasting_share) {
    const Fix fix{.position_ecef_m = to_ecef({45, 10, 5000}),
                  .covariance_m2 = Eigen::Matrix2d::Identity() * sigma_m * sigma_m,
                  .lasting_share = lasting_share};
    const WallTime start{1'800'000'000'000'000'000};
    TrackFilter filter(start, fix);
    filter.update(start + age, fix);
    return filter.estimate().premature;
  };
  EXPECT_FALSE(premature_after(1s, 35, 0.15));
  EXPECT_TRUE(premature_after(1s, 35, 0.7));
  EXPECT_TRUE(premature_after(1s, 55, 0.15));
  EXPECT_FALSE(premature_after(6s, 55, 0.7));
  EXPECT_TRUE(premature_after(20s, 55, 0.7));
}

}  // namespace
}  // namespace wam::engine
