// A few stations, whose clocks can take up the faults that every reply repeats.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <numbers>
#include <set>

#include "engine/calibration/test_network.h"
#include "radio/mode_s.h"
#include "recording/file_ticks.h"

namespace wam::recording {
namespace {

using engine::GridNetwork;

constexpr double kDegreesPerMetre = 1 / 111e3;  // At the equator.

// One station is in the middle of the others, and the aircraft circle above them.
class Ring {
 public:
  Ring(std::uint64_t seed, int stations, int aircraft, ClockSource clock)
      : grid_(
            {.columns = stations, .rows = 1, .noise_ns = 15, .wander_ns2_per_s3 = 0, .seed = seed}),
        random_(seed) {
    for (int i = 0; i < stations; ++i) {
      engine::GridStation& station = grid_.stations[i];
      const double radius = i == 0 ? 0 : between(0.6, 0.9);
      station.position = place(radius, 2 * std::numbers::pi * i / (stations - 1), between(60, 300));
      station.start = engine::round_ns(between(50, 550));
      station.rate = 0;
      grid_.described.stations[i].position = station.position;
      grid_.described.stations[i].clock = clock;
    }
    if (clock == ClockSource::kBeacon) {
      grid_.beacons.push_back({place(0.1, 1, kBeaconHeightM)});
      grid_.described.beacons.push_back({GridNetwork::kFirstBeacon, "", grid_.beacons[0].position});
    }
    grid_.described.airports.push_back({"", place(0, 0, 0), 60e3});
    for (int i = 0; i < aircraft; ++i) {
      const std::array orbit{between(-0.4, 0.4), between(-0.4, 0.4),  between(0.4, 0.9),
                             between(0, 7),      between(3e-3, 6e-3), between(3500, 10'000)};
      grid_.flights.push_back({static_cast<Address>(i + 1), [=](double seconds) {
                                 const auto [x, y, radius, phase, speed, height_m] = orbit;
                                 const double turn = phase + seconds * speed / radius;
                                 return GridNetwork::place(x + radius * std::cos(turn),
                                                           y + radius * std::sin(turn), height_m);
                               }});
    }
  }

  void misplace(std::size_t station, double by_m) {
    const double way = between(0, 2 * std::numbers::pi);
    Geodetic& survey = grid_.described.stations.at(station).position;
    survey.lon_deg += by_m * kDegreesPerMetre * std::cos(way);
    survey.lat_deg += by_m * kDegreesPerMetre * std::sin(way);
  }

  // Over 60 degrees, roughly towards the middle.
  void reflect_aircraft(std::size_t station, double late_ns) {
    const auto bearing = [from = grid_.stations.at(station).position](const Geodetic& to) {
      return std::atan2(to.lat_deg - from.lat_deg, to.lon_deg - from.lon_deg);
    };
    const double middle = bearing(place(0, 0, 0)) + between(-0.5, 0.5);
    grid_.stations[station].echo_ns = [=](const Geodetic& sender) {
      return std::cos(bearing(sender) - middle) > std::cos(std::numbers::pi / 6) ? late_ns : 0;
    };
  }

  void reflect_the_beacon(std::size_t station) {
    grid_.stations.at(station).echo_ns = [late_ns = between(300, 1500)](const Geodetic& sender) {
      return sender.height_m == kBeaconHeightM ? late_ns : 0;
    };
  }

  void delay_aircraft(std::size_t station, double late_ns) {
    grid_.stations.at(station).echo_ns = [=](const Geodetic& sender) {
      return sender.height_m == kBeaconHeightM ? 0 : late_ns;
    };
  }

  void reflect_low_paths(std::size_t station, double late_ns, double below) {
    const Ecef from = to_ecef(grid_.stations.at(station).position);
    grid_.stations[station].echo_ns = [=](const Geodetic& sender) {
      return sender.height_m < below * (to_ecef(sender) - from).norm() ? late_ns : 0;
    };
  }

  void lower_odd_addresses() {
    for (engine::GridFlight& flight : grid_.flights) {
      flight.position = [high = flight.position, is_odd = flight.address % 2 == 1](double seconds) {
        Geodetic at = high(seconds);
        at.height_m /= is_odd ? 6 : 1;
        return at;
      };
    }
  }

  void hide_odd_addresses(std::size_t station) { half_blind_.insert(GridNetwork::id_of(station)); }

  void falsify_an_altitude(double by_m) { grid_.flights.back().altitude_error_m = by_m; }

  struct Outcome {
    int right = 0;
    int wrong = 0;
  };

  [[nodiscard]] Outcome fly(Duration duration) {
    std::vector<TickOrder> orders;
    grid_.on_tick = [&](const engine::Tick& tick, const auto& network, const auto& input) {
      FileTick heard{tick, 0, input.receptions};
      std::erase_if(heard.rows, [&](const Reception& row) {
        return half_blind_.contains(row.station) && !row.from_beacon &&
               mode_s_sender(row.frame).value().address % 2 == 1;
      });
      orders.push_back(order_of(heard, network));
    };
    grid_.run(duration);
    Outcome outcome;
    auto next = orders.begin();
    Pipeline().run([&] { return next != orders.end() ? std::optional(*next++) : std::nullopt; },
                   [&](const TickResult& result) {
                     for (const engine::Report& report : result.publication.reports) {
                       ++(aside_m(report) < 150 ? outcome.right : outcome.wrong);
                     }
                   },
                   1);
    return outcome;
  }

 private:
  static constexpr double kBeaconHeightM = 400;

  static Geodetic place(double radius, double turn, double height_m) {
    return GridNetwork::place(radius * std::cos(turn), radius * std::sin(turn), height_m);
  }

  double between(double low, double high) {
    return std::uniform_real_distribution(low, high)(random_);
  }

  [[nodiscard]] double aside_m(const engine::Report& report) const {
    const Geodetic truth = grid_.flights.at(report.target.id - 1)
                               .position(to_seconds(report.time - GridNetwork::kEpoch));
    return (to_ecef(truth) - to_ecef({report.lat_e6 * 1e-6, report.lon_e6 * 1e-6, truth.height_m}))
        .norm();
  }

  GridNetwork grid_;
  std::mt19937_64 random_;
  std::set<StationId> half_blind_;
};

Ring::Outcome with_an_echo(std::uint64_t seed) {
  Ring ring(seed, 5, 10, ClockSource::kGnss);
  ring.reflect_aircraft(seed % 5, 600);
  return ring.fly(60s);
}

Ring::Outcome with_two_wrong_surveys(std::uint64_t seed) {
  Ring ring(seed, 6, 6, ClockSource::kGnss);
  ring.misplace(seed % 6, 200);
  ring.misplace((seed + 1 + seed % 5) % 6, 200);
  return ring.fly(90s);
}

Ring::Outcome with_a_far_false_altitude(std::uint64_t seed) {
  Ring ring(seed, 5, 4, ClockSource::kGnss);
  ring.falsify_an_altitude(-3048);
  return ring.fly(150s);
}

Ring::Outcome with_three_echoes_of_the_beacon(std::uint64_t seed) {
  Ring ring(seed, 7, 4, ClockSource::kBeacon);
  for (const std::uint64_t nth : {0, 1, 2}) {
    ring.reflect_the_beacon((seed + nth * (1 + seed % 3)) % 7);
  }
  return ring.fly(30s);
}

Ring::Outcome with_a_cable(std::uint64_t seed) {
  Ring ring(seed, 6, 8, ClockSource::kBeacon);
  ring.delay_aircraft(5, 500);
  ring.hide_odd_addresses(seed % 5);
  ring.hide_odd_addresses((seed + 1) % 5);
  return ring.fly(30s);
}

template <int Aircraft, int LateNs>
Ring::Outcome with_an_echo_of_low_paths(std::uint64_t seed) {
  Ring ring(seed, 6, Aircraft, ClockSource::kBeacon);
  ring.reflect_low_paths(5, LateNs, 0.05);
  ring.lower_odd_addresses();
  ring.hide_odd_addresses(seed % 5);
  ring.hide_odd_addresses((seed + 1) % 5);
  return ring.fly(30s);
}

// Some worlds are rightly silent, so they are judged together.
void expect_right(int least, Ring::Outcome (*world)(std::uint64_t),
                  std::initializer_list<std::uint64_t> seeds) {
  int right = 0;
  for (const std::uint64_t seed : seeds) {
    const Ring::Outcome outcome = world(seed);
    EXPECT_EQ(outcome.wrong, 0) << seed;
    right += outcome.right;
  }
  EXPECT_GE(right, least);
}

TEST(LastingFaults, TenAircraftDoNotAcquitAStationWithAnEchoAmongFive) {
  expect_right(300, with_an_echo, {59, 88});
}

TEST(LastingFaults, AnEchoAmongFiveStationsIsNotRuledOutByAnAircraftAtItsEdge) {
  expect_right(150, with_an_echo, {76, 136});
}

TEST(LastingFaults, TwoWrongSurveysDoNotPassForOneFault) {
  expect_right(300, with_two_wrong_surveys, {146, 171});
}

TEST(LastingFaults, ClocksThatAFarFalseAltitudeHasTaughtAreNotUsed) {
  expect_right(20, with_a_far_false_altitude, {119, 120});
}

// journal/bugs/false-altitude-passes-for-an-echo.md
TEST(KnownBug, AFalseAltitudePassesForAnEchoAndSilencesItsAircraft) {
  EXPECT_NONFATAL_FAILURE(expect_right(20, with_a_far_false_altitude, {119}), "least");
}

TEST(LastingFaults, EchoesOfTheBeaconAtThreeStationsAmongSevenMoveNoAircraft) {
  expect_right(150, with_three_echoes_of_the_beacon, {30, 162, 177});
}

TEST(LastingFaults, ACableIsNotTakenForAnEchoThatSilencesAircraftWithFourStations) {
  expect_right(300, with_a_cable, {14, 17});
}

TEST(LastingFaults, AnEchoOfLowPathsMovesNoAircraftThatFourStationsHear) {
  expect_right(300, with_an_echo_of_low_paths<8, 600>, {1, 2, 3});
}

// journal/bugs/lasting-faults-that-remain.md has these three.
TEST(KnownBug, AnEchoAmongFiveStationsWithNoBeaconCanPassForAnother) {
  EXPECT_NONFATAL_FAILURE(expect_right(0, with_an_echo, {188}), "wrong");
}

TEST(KnownBug, TwoWrongSurveysWithNoBeaconCanLeaveNoMisfit) {
  EXPECT_NONFATAL_FAILURE(expect_right(0, with_two_wrong_surveys, {104}), "wrong");
}

TEST(KnownBug, ThreeEchoesOfABeaconCanAtFirstPassForFewerFaults) {
  EXPECT_NONFATAL_FAILURE(expect_right(0, with_three_echoes_of_the_beacon, {45}), "wrong");
}

// journal/bugs/low-echo-silences-low-aircraft.md
TEST(KnownBug, AnEchoOfLowPathsSilencesTheAircraftThatFourStationsHear) {
  const auto sound = with_an_echo_of_low_paths<8, 0>;
  const auto echoed = with_an_echo_of_low_paths<8, 600>;
  const Ring::Outcome without = sound(1);
  const Ring::Outcome with = echoed(1);
  EXPECT_GE(without.right, 190);
  EXPECT_EQ(without.wrong + with.wrong, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(with.right, without.right * 3 / 4), "with.right");
}

// journal/bugs/echo-blamed-on-neighbours.md
TEST(KnownBug, AnEchoOfLowPathsUnderFewAircraftCanBeBlamedOnNeighbours) {
  const auto world = with_an_echo_of_low_paths<4, 900>;
  EXPECT_NONFATAL_FAILURE(expect_right(0, world, {59}), "wrong");
}

}  // namespace
}  // namespace wam::recording
