#include <gtest/gtest.h>
#include <ranges>

#include "engine/mode_s/mode_s_heights.h"
#include "engine/mode_s/test_flights.h"

namespace wam::engine::test_flights {
namespace {

// From an encoder that counts in 100 ft.
Frame coarse_altitude_reply(Address address, double altitude_ft) {
  static const auto fields = [] {
    std::map<std::int64_t, std::uint32_t> by_feet;
    for (std::uint32_t field = 0; field < 1U << 13; ++field) {
      if (const auto read = mode_s_altitude(short_frame(4, field, 0));
          read && read->step_ft == 100) {
        by_feet[read->ft] = field;
      }
    }
    return by_feet;
  }();
  return short_frame(4, fields.at(100 * std::lround(altitude_ft / 100)), address);
}

// How many seconds pass without its altitude, after five in which the sites put it 1,500 m higher.
int seconds_in_doubt(double later_above_m) {
  ModeSHeights heights;
  WallTime time = kStart;
  const auto fix_at = [&](Duration after, double above_m, double sigma_m) {
    heights.hear(altitude_reply(1, 3000), time = time + after);
    const Height timed{3000 + above_m, sigma_m};
    heights.on_fix(time,
                   {.position_ecef_m = Ecef::Zero(),
                    .covariance_m2 = Eigen::Matrix2d::Zero(),
                    .height = timed,
                    .timed_height = timed,
                    .spare = 5,
                    .risk = Risk{Eigen::Matrix2d::Zero(), 300 * 300}},
                   std::nullopt, {0, 30});
  };
  for (int fix = 0; fix < 25; ++fix) {
    fix_at(200ms, 1500, 200);
  }
  int seconds = 0;
  for (; heights.disbelieves() && seconds < 200; ++seconds) {
    fix_at(1s, later_above_m, 450);
  }
  return seconds;
}

TEST(ModeSHeights, AnAltitudeThatUncorrectedSitesAccusedIsSoonBelievedAgain) {
  EXPECT_GT(seconds_in_doubt(0), 2);
  EXPECT_LT(seconds_in_doubt(0), 30);
  EXPECT_EQ(seconds_in_doubt(1500), 200);
}

TEST(ModeSHeights, ASteepDescentIsNotCarriedThroughAPullOut) {
  std::size_t heights = 0;
  for (int phase = 0; phase < 12; ++phase) {
    const Flight flight{.path = [=](double s) {
      const double from_s = std::abs(s - 30 - 0.4 * phase);
      return Eigen::Vector3d{-25 + 0.2 * s, 2,
                             2500 + (from_s < 3 ? 10 * from_s * from_s : 60 * from_s - 90)};
    }};
    Sky sky;
    sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
    for (int number = 0; number < 100; ++number) {
      const WallTime sent = kStart + number * 480ms;
      sky.send(number % 10 == 0
                   ? altitude_reply(flight.address, vertical_at(flight.at(sent)).height_m)
                   : all_call(flight.address),
               flight.at(sent), sent);
    }
    for (const Report& report : sky.run(48s).mode_s.reports) {
      if (report.height_dm && report.time > kStart + 10s) {
        ++heights;
        EXPECT_NEAR(0.1 * *report.height_dm, vertical_at(flight.at(report.time)).height_m, 150)
            << phase;
      }
    }
  }
  EXPECT_GT(heights, 40U);
}

// It is en route, where few replies are solved.
TEST(ModeSHeights, ACoarseAltitudeDoesNotLagADescentThatSteepens) {
  std::mt19937_64 random(1);
  for (int phase = 0; phase < 100; ++phase) {
    const double pull_m_per_s2 = 1.5 + phase % 4 * 0.5;
    const Flight flight{.path = [=](double s) {
      const double pushed_s = std::max(0.0, s - 5 - 0.1 * phase);
      const double pull_s = std::min(pushed_s, 20.0);
      return Eigen::Vector3d{40 + 0.2 * s, 2,
                             4200 - pull_m_per_s2 * pull_s * (pushed_s - pull_s / 2)};
    }};
    const auto true_ft = [&](WallTime time) {
      return vertical_at(flight.at(time)).height_m / kMetresPerFoot;
    };
    Sky sky;
    for (int number = 0; number < 240; ++number) {
      const WallTime sent = kStart + number * 167ms + static_cast<int>(random() % 160) * 1ms;
      sky.send(random() % 3 == 0 ? coarse_altitude_reply(flight.address, true_ft(sent))
                                 : all_call(flight.address),
               flight.at(sent), sent);
    }
    int stated = 0;
    for (const Report& report : sky.run(40s).mode_s.reports) {
      if (report.pressure_alt_ft && !report.altitude_stale) {
        ++stated;
        EXPECT_NEAR(*report.pressure_alt_ft, true_ft(report.time), 200) << phase;
      }
    }
    EXPECT_GE(stated, 5) << phase;
  }
}

// The timing has long borne its altitude out. Then it is hardly heard, and its encoder sticks.
TEST(ModeSHeights, AHeightIsUncheckedOnceTheTimingHasSaidNothingForAWhile) {
  for (const Duration unheard : {14s, 20s, 26s}) {
    const Flight flight{.path = [](double s) {
      return Eigen::Vector3d{-4 + 0.1 * s, 2, 5000 - 12 * s};
    }};
    Sky sky;
    sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
    sky.link = [](StationId station, WallTime sent) {
      return sent < kStart + 20s || station <= 4 ? std::optional<Duration>(30ms) : std::nullopt;
    };
    for (Duration time = 0s; time < 25s + unheard; time += 200ms) {
      if (time < 20s || time > 20s + unheard || time % 6s == 0s) {
        sky.send(altitude_reply(flight.address, flight.path(std::min(to_seconds(time), 20.0)).z()),
                 flight.at(kStart + time), kStart + time);
      }
    }
    int checked = 0;
    const std::vector<Report> reports = sky.run(25s + unheard).mode_s.reports;
    ASSERT_GT(reports.back().time, kStart + 20s + unheard);
    for (const Report& report : reports) {
      if (report.height_dm && !report.height_unchecked) {
        ++checked;
        EXPECT_NEAR(0.1 * *report.height_dm, vertical_at(flight.at(report.time)).height_m, 150);
      }
    }
    EXPECT_GE(checked, 17);
  }
}

// At each pass a radar asks for the altitude and the squawk, and nothing else draws either.
TEST(ModeSHeights, BothAnswersOfARadarsPassAreHeardHoweverCloseTheyCome) {
  const Flight flight{.path = [](double s) { return Eigen::Vector3d{40 + 0.1 * s, 2, 6000}; }};
  const auto with_alert = [&](Frame frame) {
    frame.bytes[0] |= 2;
    return sealed(frame, flight.address);
  };
  for (const Duration gap : {-8ms, -2ms, -1ms, 1ms, 2ms, 8ms}) {
    Sky sky;
    const auto send = [&](const Frame& frame, Duration time) {
      sky.send(frame, flight.at(kStart + time), kStart + time);
    };
    for (Duration time = 300ms; time < 100s; time += 900ms) {
      send(all_call(flight.address), time);
    }
    for (Duration time = 1s; time < 100s; time += 4800ms) {
      send(with_alert(altitude_reply(flight.address, 6000)), time);
      send(with_alert(short_frame(5, 0x0AAA, flight.address)), time + gap);
    }
    const std::vector<Report> reports = sky.run(100s).mode_s.reports;
    ASSERT_GE(reports.size(), 18U);
    for (const Report& report : reports | std::views::drop(3)) {
      EXPECT_EQ(report.squawk, 07700) << to_ms(gap);
      EXPECT_FALSE(report.squawk_stale) << to_ms(gap);
      EXPECT_TRUE(report.pressure_alt_ft) << to_ms(gap);
    }
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
