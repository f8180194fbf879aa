// A Mode A/C aircraft whose encoder sends an altitude that is not its own.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_small_network.h"

namespace wam::engine::test_flights {
namespace {

Code at_ft(std::int32_t feet) { return gillham_code(feet).value(); }

// How often each squawk is stated in 60 s of level flight. The transponder misses one interrogation
// in three.
std::map<Code, int> stated_squawks(double true_ft, Code squawk,
                                   const std::function<std::int32_t(double)>& sent_ft,
                                   std::uint64_t seed = 1) {
  const Flight flight = straight({-5, 4, true_ft * kMetresPerFoot}, {0.15, 0, 0}).flight;
  std::mt19937_64 random(seed);
  Sky sky;
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  for (Duration pass = 100ms; pass < 60s; pass += 300ms + static_cast<int>(random() % 2500) * 1ms) {
    for (int pulse = 0; pulse < 4; ++pulse) {
      const WallTime time = kStart + pass + pulse * 4ms;
      const Code code = pulse % 2 == 0 ? squawk : at_ft(sent_ft(to_seconds(pass)));
      if (random() % 3 != 0) {
        sky.send(mode_ac_frame(code), flight.at(time), time);
      }
    }
  }
  const std::vector<Report> reports = publish(sky, 60s).reports;
  EXPECT_GE(reports.size(), 6U);
  std::map<Code, int> stated;
  for (const Report& report : reports) {
    if (report.squawk) {
      ++stated[*report.squawk];
    }
  }
  return stated;
}

// The timing bears its altitude out. From 25 s only `stations` hear it, and at 40 s its encoder
// sticks in a descent.
double worst_height_m(const std::set<StationId>& stations) {
  const Flight flight = straight({-2, 0, 4000}, {0.1, 0, -12}).flight;
  Sky sky;
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  sky.link = [&](StationId station, WallTime sent) {
    const bool hears = sent < kStart + 25s || stations.contains(station);
    return hears ? std::optional<Duration>(30ms) : std::nullopt;
  };
  for (Duration pass = 100ms; pass < 75s; pass += 1300ms) {
    const double sent_m = flight.path(std::min(to_seconds(pass), 40.0)).z();
    const Code altitude = at_ft(static_cast<std::int32_t>(sent_m / kMetresPerFoot));
    for (int pulse = 0; pulse < 4; ++pulse) {
      const WallTime time = kStart + pass + pulse * 4ms;
      sky.send(mode_ac_frame(pulse % 2 == 0 ? 07000 : altitude), flight.at(time), time);
    }
  }
  int heights = 0;
  double worst_m = 0;
  for (const Report& report : publish(sky, 75s).reports) {
    if (report.height_dm) {
      ++heights;
      const double true_m = vertical_at(flight.at(report.time)).height_m;
      worst_m = std::max(worst_m, std::abs(0.1 * *report.height_dm - true_m));
    }
  }
  EXPECT_GE(heights, 15);
  return worst_m;
}

TEST(FalseAltitude, GivesNoHeightIfTheEncoderSticksOnceFewStationsHearIt) {
  EXPECT_LT(worst_height_m({1, 2, 4, 6}), 150);
  EXPECT_LT(worst_height_m({1, 2, 3, 8}), 150);
  EXPECT_LT(worst_height_m({4, 6, 7, 8}), 150);
}

// journal/bugs/check-of-an-altitude-never-aged.md
TEST(KnownBug, AHeightFollowsAStuckEncoderUntilCoarseTimingCatchesUp) {
  const double worst_m = worst_height_m({1, 4, 7, 8});
  EXPECT_LT(worst_m, 200);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(worst_m, 150), "worst_m");
}

TEST(FalseAltitude, IsNotStatedAsTheSquawkIfThatReadsAsAFalseOneToo) {
  std::uint64_t seed = 0;
  for (const std::int32_t true_ft : {15'000, 38'000}) {
    for (const std::int32_t squawk_ft : {6000, 27'400, 60'000, 110'000}) {
      for (const std::int32_t off_ft : {-12'000, -2600, 1500, 2600, 12'000}) {
        for (const double from_s : {0, 2, 4, 6, 15}) {
          const auto sent_ft = [=](double s) {
            const int climb_ft = seed % 2 == 0 ? 0 : 100 * std::min(0, static_cast<int>(s / 2) - 3);
            return true_ft + (s < from_s ? climb_ft : off_ft);
          };
          std::map<Code, int> stated = stated_squawks(true_ft, at_ft(squawk_ft), sent_ft, ++seed);
          stated.erase(at_ft(squawk_ft));
          EXPECT_TRUE(stated.empty())
              << true_ft << " " << squawk_ft << " " << off_ft << " " << from_s;
        }
      }
    }
  }
}

TEST(FalseAltitude, LeavesASquawkThatIsNoAltitude) {
  for (const Code squawk : {07500, 07600, 07700, 07777, 07000, 02451}) {
    for (const std::int32_t false_ft : {3000, 60'000}) {
      std::map<Code, int> stated = stated_squawks(15'000, squawk, [=](double) { return false_ft; });
      EXPECT_GE(stated[squawk], 5) << std::oct << squawk;
      EXPECT_EQ(stated.size(), 1U) << std::oct << squawk;
    }
  }
}

// Of one aircraft under five or six stations.
std::ptrdiff_t misplaced_in(std::initializer_list<std::uint64_t> seeds, bool has_mode_s) {
  std::ptrdiff_t misplaced = 0;
  for (const std::uint64_t seed : seeds) {
    SmallNetwork network(seed, 5 + seed % 2);
    Flight flight = network.any_level_flight().flight;
    flight.height_less_altitude_m = network.between(-3000, 1500);
    const Code altitude = at_ft(static_cast<std::int32_t>(
        (flight.path(0).z() - flight.height_less_altitude_m) / kMetresPerFoot));
    network.sky.fly(flight, 0s, has_mode_s ? 40s : 0s);
    for (WallTime time = kStart; !has_mode_s && time < kStart + 40s; time = time + 350ms) {
      network.sky.send(mode_ac_frame(07000), flight.at(time), time);
      network.sky.send(mode_ac_frame(altitude), flight.at(time + 4ms), time + 4ms);
    }
    misplaced += count_misplaced(publish(network.sky, 40s), flight);
  }
  return misplaced;
}

TEST(FalseAltitude, MovesNoAircraftThatFewStationsHear) {
  EXPECT_EQ(misplaced_in({33, 47, 260, 283, 350, 399}, false), 0);
  EXPECT_EQ(misplaced_in({33, 102, 162, 260, 283, 298, 350}, true), 0);
}

// These two are in journal/bugs/false-altitude-among-few.md.
TEST(KnownBug, AFalseAltitudeCanStillMoveAFewModeAcReports) {
  const auto misplaced = misplaced_in({2015}, false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(misplaced, 0), "misplaced");
}

TEST(KnownBug, ASoundAircraftIsWithheldWhileFourStationsCouldNotShowAFalseAltitude) {
  std::ptrdiff_t withheld = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SmallNetwork network(seed, 4);
    network.sky.fly(network.any_level_flight().flight, 0s, 20s);
    withheld += std::ranges::count_if(network.sky.run(20s).mode_s.withheld, [](const auto& one) {
      return one.doubted && one.doubted->kind == FaultKind::kAltitude;
    });
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(withheld, 0), "withheld");
}

// A sound aircraft with the two codes the other way round sends the same replies:
// journal/bugs/wrong-mode-ac-codes.md.
TEST(KnownBug, AFalseAltitudeIsStatedAsTheSquawkIfThatReadsAsTheTrueOne) {
  const int swapped =
      stated_squawks(7200, at_ft(7300), [](double) { return 16'900; })[at_ft(16'900)];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(swapped, 0), "swapped");
}

}  // namespace
}  // namespace wam::engine::test_flights
