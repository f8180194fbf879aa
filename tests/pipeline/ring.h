// A small world with planted faults, flown through the whole engine.
#pragma once

#include <gtest/gtest.h>
#include <numbers>
#include <set>

#include "engine/calibration/test_network.h"
#include "radio/mode_s.h"
#include "recording/file_ticks.h"

namespace wam::recording {

using engine::GridNetwork;

constexpr double kDegreesPerMetre = 1 / 111e3;  // At the equator.

// One site is in the middle of the others, and the aircraft circle above them. Each has that many
// `receivers`, 2 m apart, and a fault strikes them all.
class Ring {
 public:
  Ring(std::uint64_t seed, int stations, int aircraft, ClockSource clock, int receivers = 1)
      : grid_({.columns = stations * receivers,
               .rows = 1,
               .noise_ns = 15,
               .wander_ns2_per_s3 = 0,
               .seed = seed}),
        random_(seed),
        sites_(stations) {
    for (int i = 0; i < stations; ++i) {
      engine::GridStation& station = grid_.stations[i];
      const double radius = i == 0 ? 0 : between(0.6, 0.9);
      station.position = place(radius, 2 * std::numbers::pi * i / (stations - 1), between(60, 300));
      station.start = engine::round_ns(between(50, 550));
      station.rate = 0;
    }
    for (std::size_t i = 0; i < grid_.stations.size(); ++i) {
      engine::GridStation& station = grid_.stations[i];
      if (i >= sites_) {
        const engine::GridStation& last = grid_.stations[i - sites_];
        station.position = last.position;
        station.position.lat_deg += 2 * kDegreesPerMetre;
        station.start = last.start + 70ns;
        station.rate = 0;
      }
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

  void misplace(std::size_t site, double by_m) {
    const double way = between(0, 2 * std::numbers::pi);
    for (std::size_t station = site; station < grid_.stations.size(); station += sites_) {
      Geodetic& survey = grid_.described.stations[station].position;
      survey.lon_deg += by_m * kDegreesPerMetre * std::cos(way);
      survey.lat_deg += by_m * kDegreesPerMetre * std::sin(way);
    }
  }

  // The site's last receiver is listed there, and stands elsewhere.
  void take_one_away(std::size_t site, double by_m) {
    grid_.stations.end()[static_cast<std::ptrdiff_t>(site - sites_)].position.lon_deg +=
        by_m * kDegreesPerMetre;
  }

  // Over 60 degrees, roughly towards the middle.
  void reflect_aircraft(std::size_t station, double late_ns) {
    const auto bearing = [from = grid_.stations.at(station).position](const Geodetic& to) {
      return std::atan2(to.lat_deg - from.lat_deg, to.lon_deg - from.lon_deg);
    };
    const double middle = bearing(place(0, 0, 0)) + between(-0.5, 0.5);
    reflect(station, [=](const Geodetic& sender) {
      return std::cos(bearing(sender) - middle) > std::cos(std::numbers::pi / 6) ? late_ns : 0;
    });
  }

  void reflect_the_beacon(std::size_t station) {
    reflect(station, [late_ns = between(300, 1500)](const Geodetic& sender) {
      return sender.height_m == kBeaconHeightM ? late_ns : 0;
    });
  }

  void delay_aircraft(std::size_t station, double late_ns) {
    reflect(station, [=](const Geodetic& sender) {
      return sender.height_m == kBeaconHeightM ? 0 : late_ns;
    });
  }

  void delay_aircraft_from(Duration start, std::size_t site, double late_ns) {
    changes_.emplace_back(start, [=, this] { delay_aircraft(site, late_ns); });
  }

  void reflect_low_paths(std::size_t station, double late_ns, double below) {
    const Ecef from = to_ecef(grid_.stations.at(station).position);
    reflect(station, [=](const Geodetic& sender) {
      return sender.height_m < below * (to_ecef(sender) - from).norm() ? late_ns : 0;
    });
  }

  // The skyline rises and falls by 70% of that, twice round the horizon.
  void reflect_under_hills(std::size_t station, double late_ns, double below) {
    reflect(station, [=, from = grid_.stations.at(station).position,
                      phase = between(0, 7)](const Geodetic& sender) {
      const double bearing =
          std::atan2(sender.lat_deg - from.lat_deg, sender.lon_deg - from.lon_deg);
      const double skyline = below * (1 + 0.7 * std::sin(2 * bearing + phase));
      return sender.height_m < skyline * (to_ecef(sender) - to_ecef(from)).norm() ? late_ns : 0;
    });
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
    std::vector<std::size_t> named;  // The stations that are called faulty at the end.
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
    Duration flown{};
    for (const auto& [start, change] : changes_) {
      grid_.run(start - std::exchange(flown, start));
      change();
    }
    grid_.run(duration - flown);
    Outcome outcome{.named = grid_.named()};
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

  void reflect(std::size_t site, const std::function<double(const Geodetic&)>& echo_ns) {
    for (std::size_t station = site; station < grid_.stations.size(); station += sites_) {
      grid_.stations[station].echo_ns = echo_ns;
    }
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
  std::size_t sites_;
  std::set<StationId> half_blind_;
  std::vector<std::pair<Duration, std::function<void()>>> changes_;
};

// Some worlds are rightly silent, so they are judged together.
inline void expect_right(int least, Ring::Outcome (*world)(std::uint64_t),
                         std::initializer_list<std::uint64_t> seeds) {
  int right = 0;
  for (const std::uint64_t seed : seeds) {
    const Ring::Outcome outcome = world(seed);
    EXPECT_EQ(outcome.wrong, 0) << seed;
    right += outcome.right;
  }
  EXPECT_GE(right, least);
}

}  // namespace wam::recording
