// One transmitter is one target, with its own data, at the one place that fits.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <set>

#include "engine/mode_s/test_flights.h"

namespace wam::engine::test_flights {
namespace {

TEST(ModeSIdentity, RepliesWithDataParityMakeNoTarget) {
  Sky sky;
  const Flight flight;
  sky.fly(flight, 0s, 30s);
  for (WallTime time = kStart + 1ms; time < kStart + 30s; time = time + 730ms) {
    const Frame altitude = altitude_reply(flight.address, flight.path(0).z());
    const Frame comm_b{14,
                       {20 << 3, altitude.bytes[1], altitude.bytes[2], altitude.bytes[3], 0x85}};
    sky.send(sealed(comm_b, flight.address ^ 0x400000), flight.at(time), time);
  }
  const std::vector<Report> reports = sky.run(30s).mode_s.reports;
  EXPECT_GE(reports.size(), 29U);
  for (const Report& report : reports) {
    ASSERT_EQ(report.target.id, flight.address);
  }
}

TEST(ModeSIdentity, AnotherAircraftOnTheAddressInheritsNoSquawk) {
  Sky sky;
  const Flight first;
  const Flight second{.path = [](double s) { return Eigen::Vector3d{-8 + 0.1 * s, 9, 5000}; }};
  sky.fly(first, 0s, 10s);
  for (WallTime time = kStart + 1ms; time < kStart + 10s; time = time + 330ms) {
    sky.send(short_frame(5, 0x0AAA, first.address), first.at(time), time);
  }
  sky.fly(second, 30s, 45s);
  int with_squawk = 0;
  int of_second = 0;
  for (const Report& report : sky.run(45s).mode_s.reports) {
    with_squawk += report.squawk ? 1 : 0;
    if (report.time > kStart + 20s) {
      ++of_second;
      EXPECT_FALSE(report.squawk);
    }
  }
  EXPECT_GT(with_squawk, 5);
  EXPECT_GT(of_second, 8);
}

// With no position.
Frame altitude_squitter(Address address, double altitude_m) {
  const std::uint64_t field = frame_bits(altitude_reply(address, altitude_m), 20, 13);
  Frame frame = short_frame(17, address, 0);
  frame.size = 14;
  frame.bytes[4] = 0;
  frame.bytes[5] = static_cast<std::uint8_t>(field >> 7 << 2 | (field >> 4 & 3));
  frame.bytes[6] = static_cast<std::uint8_t>(field << 4);
  return sealed(frame, 0);
}

// Sixty draws of one aircraft, which `fly` sends for 45 s. Each must be one target, and reported.
class LoneAircraft : public testing::Test {
 protected:
  double between(double low, double high) {
    return low + (high - low) * std::ldexp(static_cast<double>(random_()), -64);
  }

  static void expect_one_target(const std::function<void(Sky&)>& fly) {
    constexpr int kDraws = 60;
    std::size_t reported = 0;
    for (int draw = 0; draw < kDraws; ++draw) {
      Sky sky;
      sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
      fly(sky);
      const std::vector<Report> reports = sky.run(45s).mode_s.reports;
      reported += reports.size();
      EXPECT_TRUE(std::ranges::none_of(reports, [](const Report& each) {
        return each.target.twin != 0 || each.shared_address;
      })) << draw;
    }
    EXPECT_GE(reported, 42U * kDraws);
  }

 private:
  std::mt19937_64 random_{1};
};

TEST_F(LoneAircraft, OneOfTwoEncodersThatSticksMakesNoSecondTarget) {
  expect_one_target([&](Sky& sky) {
    const Eigen::Vector3d start{between(-18, 15), between(-18, 18), 4000};
    const Eigen::Vector3d velocity{0.06, 0, between(0, 1) < 0.5 ? -35.0 : 35.0};
    const Flight flight{.path = [=](double s) { return Eigen::Vector3d(start + s * velocity); }};
    const double recovers_s = between(25, 36);
    for (WallTime time = kStart; time < kStart + 45s;
         time = time + Duration{std::lround(between(1e7, 4e8))}) {
      const double s = to_seconds(time - kStart);
      const double stuck_m = flight.path(s > 20 && s < recovers_s ? 20 : s).z();
      const std::array frames{
          altitude_reply(flight.address,
                         100 * kMetresPerFoot * std::round(stuck_m / kMetresPerFoot / 100)),
          altitude_squitter(flight.address, flight.path(s).z()), all_call(flight.address)};
      sky.send(frames.at(static_cast<std::size_t>(between(0, 2.5))), flight.at(time), time);
    }
  });
}

// A track that lags a hard turn misses the replies to one pass of a radar, as it does these.
TEST_F(LoneAircraft, StrayFixesThatTakeTheFirstAltitudeOfAClimbMakeNoSecondTarget) {
  expect_one_target([&](Sky& sky) {
    const Eigen::Vector3d start{between(-18, 15), between(-18, 18), 3000};
    const double climb_m_per_s = between(25, 60);
    const Flight flight{.path = [=](double s) {
      return Eigen::Vector3d(start +
                             Eigen::Vector3d{0.06 * s, 0, climb_m_per_s * std::max(s - 18, 0.0)});
    }};
    const Flight stray{.path = [&, off_km = between(0.2, 0.4)](double s) {
      return Eigen::Vector3d(flight.path(s) + Eigen::Vector3d{0, off_km, 0});
    }};
    for (WallTime time = kStart; time < kStart + 45s; time = time + 750ms) {
      sky.send(all_call(flight.address), flight.at(time), time);
      if ((time - kStart) % 4500ms == 0s) {
        const Frame frame =
            altitude_reply(flight.address, flight.path(to_seconds(time - kStart)).z());
        const Flight& seen = time == kStart + 22'500ms ? stray : flight;
        for (const Duration after : {7ms, 14ms, 21ms}) {
          sky.send(frame, seen.at(time + after), time + after);
        }
        sky.send(all_call(flight.address), flight.at(time + 11ms), time + 11ms);
      }
    }
  });
}

constexpr std::array<Code, 2> kTwinSquawks{01200, 02000};

// Of two aircraft on one address, of which the second is the higher, and is heard from
// `second_from`.
std::vector<Report> reports_of_two(Sky sky, const std::array<Flight, 2>& flights,
                                   Duration second_from = 0s) {
  constexpr std::array<std::uint32_t, 2> kFields{0x0808, 0x0200};
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  for (int i = 0; i < 2; ++i) {
    const Flight& flight = flights.at(i);
    sky.fly(flight, i * second_from, 60s);
    for (WallTime time = kStart + i * (second_from + 200ms) + 3ms; time < kStart + 60s;
         time = time + 510ms) {
      sky.send(short_frame(5, kFields.at(i), flight.address), flight.at(time), time);
    }
  }
  return sky.run(60s).mode_s.reports;
}

// Due east, so as to pass over `place` after 40 s.
Flight passing(const Eigen::Vector3d& place, double km_per_s) {
  return {.path = [=](double s) {
    return Eigen::Vector3d(place + Eigen::Vector3d{km_per_s * (s - 40), 0, 0});
  }};
}

TEST(ModeSIdentity, TwoFarApartInHeightKeepTheirSquawksAsTheyCross) {
  const std::vector<Geodetic> all = eight_stations();
  for (const double east_km : {-20.0, -8.0, 12.0, 22.0}) {
    for (const double north_km : {-15.0, 0.0, 15.0}) {
      SCOPED_TRACE(testing::Message() << east_km << " " << north_km);
      int with_own = 0;
      for (const Report& report : reports_of_two(Sky({all.begin(), all.begin() + 5}),
                                                 {passing({east_km, north_km, 2000}, 0.08),
                                                  passing({east_km, north_km, 8000}, -0.15)})) {
        if (report.time > kStart + 10s && report.pressure_alt_ft) {
          EXPECT_EQ(report.squawk, kTwinSquawks.at(report.pressure_alt_ft > 15'000 ? 1 : 0));
          ++with_own;
        }
      }
      EXPECT_GT(with_own, 50);
    }
  }
}

TEST(ModeSIdentity, OneThatIsHeardOnlyAtARadarsPassesKeepsItsNameWhenATwinAppears) {
  for (const double north_km : {5.0, 30.0}) {
    for (Duration appears = 20s; appears < 25s; appears += 700ms) {
      SCOPED_TRACE(testing::Message() << north_km << " km, " << to_seconds(appears) << " s");
      const Flight first = passing({0, -15, 1500}, 0.06);
      Sky sky;
      sky.fly(first, 0s, 10s);
      for (WallTime time = kStart + 11s; time < kStart + 40s; time = time + 4800ms) {
        sky.send(altitude_reply(first.address, 1500), first.at(time), time);
      }
      sky.fly(passing({0, north_km - 15, 3300}, 0.06), appears, 40s);
      int of_second = 0;
      for (const Report& report : sky.run(40s).mode_s.reports) {
        ASSERT_EQ(report.target.twin == 0, error_m(report, first) < 500);
        of_second += report.target.twin;
      }
      EXPECT_GE(of_second, 8);
    }
  }
}

TEST(KnownBug, TwoStackedOnOneAddressAreOneTargetWhereTheTimingCannotTellTheirLevels) {
  std::set<Target> targets;
  for (const Report& report :
       reports_of_two(Sky(), {passing({-18, 15, 600}, 0.06), passing({-18, 15, 905}, 0.06)})) {
    targets.insert(report.target);
  }
  ASSERT_FALSE(targets.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(targets.size(), 2U), "targets");
}

TEST(KnownBug, ATrackCanTakeTheSquawkOfAnAircraftThatIsFirstHeardBesideItOnItsAddress) {
  int with_others = 0;
  for (const double east_km : {-20.0, -8.0, 12.0, 22.0}) {
    for (const Report& report : reports_of_two(
             Sky(), {passing({east_km, 15, 1500}, 0.06), passing({east_km, 15.2, 1805}, 0.08)},
             30s)) {
      with_others += report.pressure_alt_ft &&
                             report.squawk == kTwinSquawks.at(report.pressure_alt_ft > 5400 ? 0 : 1)
                         ? 1
                         : 0;
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(with_others, 0), "with_others");
}

// How many reports twelve flights get. None may be at its image.
int reports_across_a_line_of_stations() {
  using test_sky::place;
  int reported = 0;
  for (const double off_km : {0.02, 0.05, 0.1, 0.2}) {
    std::vector<Geodetic> stations{place(0, -40, 100)};
    for (int i = 0; i < 7; ++i) {
      stations.push_back(place(-54 + 18 * i, (i * i % 3 - 0.5) * off_km, 60 + 25 * (i * 5 % 7)));
    }
    for (const double north_km_per_s : {0.02, 0.035, 0.05}) {
      Sky sky(stations);
      sky.link = [](StationId id, WallTime time) {
        return id > 1 || time < kStart + 10s ? std::optional<Duration>(30ms) : std::nullopt;
      };
      const Flight flight{.path = [=](double s) {
        return Eigen::Vector3d{-9 + 0.1 * s, north_km_per_s * (s - 50), 1200};
      }};
      sky.fly(flight, 0s, 130s);
      for (const Report& report : sky.run(130s).mode_s.reports) {
        ++reported;
        EXPECT_LT(error_m(report, flight), 500) << off_km << " " << north_km_per_s;
      }
    }
  }
  return reported;
}

TEST(ModeSIdentity, ATrackDoesNotFollowItsImageInALineOfStations) {
  EXPECT_GT(reports_across_a_line_of_stations(), 12 * 10);
}

TEST(KnownBug, AnAircraftThatCrossesALineOfStationsGetsFewReports) {
  const int reported = reports_across_a_line_of_stations();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(reported, 12 * 20), "reported");
}

TEST(ModeSIdentity, AnAircraftWithNoAltitudeIsNotPutAtItsImageAboveTheHills) {
  using test_sky::place;
  Sky sky({place(14, 0, 3000), place(5, 13, 2270), place(-12, 10, 920), place(-13, -8, 860),
           place(4, -16, 2250)});
  const Flight flight{.path = [](double s) { return Eigen::Vector3d{-2 + 0.05 * s, 1, 450}; }};
  for (WallTime time = kStart; time < kStart + 60s; time = time + 190ms) {
    sky.send(all_call(flight.address), flight.at(time), time);
  }
  const ModeSOutput output = sky.run(60s).mode_s;
  EXPECT_FALSE(output.sightings.empty() && output.rumours.empty());
  for (const Report& report : output.reports) {
    ASSERT_LT(error_m(report, flight), 150);
  }
}

TEST(ModeSIdentity, ALowAircraftIsReportedAgainOnceItIsClearOfALineOfStations) {
  std::vector<Geodetic> stations(9);
  for (int i = 0; i < 9; ++i) {
    stations[i] = test_sky::place(-48 + 12 * i, (i * i % 5 - 2) * 0.4, 30 + 20 * (i * 5 % 9));
  }
  for (int east_km = -20; east_km <= 20; east_km += 5) {
    Sky sky(stations);
    const Flight flight{.path = [=](double s) {
      return Eigen::Vector3d{1.0 * east_km, 0.1 * (s - 20), 250};
    }};
    sky.fly(flight, 0s, 100s);
    const std::vector<Report> reports = sky.run(100s).mode_s.reports;
    const auto is_offshore = [&](const Report& report) {
      return report.time > kStart + 80s && error_m(report, flight) < 150;
    };
    EXPECT_GE(std::ranges::count_if(reports, is_offshore), 18) << east_km;
  }
}

// One echo, and then a spell of them, for each station in turn.
TEST(ModeSIdentity, AnEchoCostsAnAircraftBelowTheHillsNeitherItsAltitudeNorItsReports) {
  std::vector<Geodetic> stations(8);
  for (int i = 0; i < 8; ++i) {
    const double north_km = i % 2 == 0 ? 11 + 2 * (i * 3 % 7) : 0.3 * i;
    stations[i] = test_sky::place(-35 + 10 * i, north_km, 40 + 12 * (i * 5 % 8) + 60 * north_km);
  }
  const Flight flight{.path = [](double s) { return Eigen::Vector3d{-6 + 0.04 * s, 8, 150}; }};
  for (const Duration spell : {0ms, 3000ms}) {
    for (int draw = 0; draw < 32; ++draw) {
      Sky sky(stations);
      sky.fly(flight, 0s, 30s);
      const std::int64_t from_ns = (kStart + 10s + draw * 250ms).ns;
      for (Reception& reception : sky.receptions) {
        const Duration since{reception.arrival.ns - from_ns};
        if (since > 0s && since < spell + 200ms &&
            static_cast<int>(reception.station) % 4 == draw % 4) {
          reception.arrival.ns += 100 + 25 * (draw / 4) + 60 * reception.station;
        }
      }
      const std::vector<Report> reports = sky.run(30s).mode_s.reports;
      const auto is_whole = [&](const Report& report) {
        return report.time > kStart + (spell > 0s ? 25s : 10s) && report.pressure_alt_ft;
      };
      EXPECT_GE(std::ranges::count_if(reports, is_whole), spell > 0s ? 4 : 18) << draw;
    }
  }
}

// Without an altitude, four stations leave nothing to test a root by.
TEST(ModeSIdentity, FourStationsNeverKeepATrackOnTheWrongRoot) {
  std::mt19937_64 random(3);
  const auto between = [&](double low, double high) {
    return low + (high - low) * std::ldexp(static_cast<double>(random()), -64);
  };
  std::size_t reported = 0;
  for (int draw = 0; draw < 600; ++draw) {
    std::vector<Geodetic> stations(4);
    for (Geodetic& station : stations) {
      station = test_sky::place(between(-30, 30), between(-30, 30), between(20, 600));
    }
    const Eigen::Vector3d start{between(-25, 25), between(-25, 25), 10'500};
    const Flight flight{.path = [=](double s) {
      return Eigen::Vector3d(start + Eigen::Vector3d{0.2 * s, 0, 0});
    }};
    Sky sky(stations);
    for (WallTime time = kStart; time < kStart + 1s; time = time + 150ms) {
      sky.send(all_call(flight.address), flight.at(time), time);
    }
    sky.fly(flight, 1s, 6s);
    for (const Report& report : sky.run(6s).mode_s.reports) {
      ++reported;
      ASSERT_LT(error_m(report, flight), 1000) << draw;
    }
  }
  EXPECT_GT(reported, 600U);
}

}  // namespace
}  // namespace wam::engine::test_flights
