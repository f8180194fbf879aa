// For tests: flies Mode A/C aircraft through a lane, the tiles and a publisher.
#pragma once

#include <map>
#include <set>

#include "engine/mode_s/test_flights.h"
#include "engine/publishing/publisher.h"
#include "engine/tiles/all_tiles.h"

namespace wam::engine::test_flights {

struct OldAircraft {
  Flight flight;
  std::function<Code(double)> squawk = [](double) { return Code{07000}; };
  bool has_encoder = true;
  std::function<bool(WallTime)> answers = [](WallTime) { return true; };

  [[nodiscard]] Code code(bool altitude, WallTime time) const {
    if (altitude && !has_encoder) {
      return 0;
    }
    const double feet = vertical_at(flight.at(time)).height_m / kMetresPerFoot;
    return altitude ? gillham_code(static_cast<std::int32_t>(feet)).value()
                    : squawk(to_seconds(time - kStart));
  }
};

inline OldAircraft straight(const Eigen::Vector3d& start, const Eigen::Vector3d& per_s,
                            Code squawk = 07000) {
  return {{.path = [=](double s) { return Eigen::Vector3d(start + s * per_s); }},
          [squawk](double) { return squawk; }};
}

// Every `period` a radar asks four times, for the code and the altitude in turn. All of `aircraft`
// answer the same pulses.
inline void interrogate(Sky& sky, std::span<const OldAircraft> aircraft, Duration from, Duration to,
                        Duration period = 700ms) {
  const Ecef radar = to_ecef(test_sky::place(-20, 0, 30));
  for (WallTime pass = kStart + from; pass < kStart + to; pass = pass + period) {
    for (int pulse = 0; pulse < 4; ++pulse) {
      const WallTime asked = pass + pulse * 4ms;
      for (const OldAircraft& one : aircraft) {
        if (!one.answers(asked)) {
          continue;
        }
        const Ecef position = one.flight.at(asked);
        const Duration way{std::lround((position - radar).norm() / kLightMetresPerNs)};
        sky.send(mode_ac_frame(one.code(pulse % 2 == 1, asked)), position, asked + way);
      }
    }
  }
}

// Receptions of no aircraft, with random codes: 500 a second at each station.
inline void add_clutter(Sky& sky, Duration length) {
  std::mt19937_64 random(5);
  for (int i = 0; i < 4000 * to_seconds(length); ++i) {
    const WallTime heard = kStart + Duration{random() % length.count()};
    sky.receptions.push_back({{heard.ns},
                              heard + 30ms,
                              static_cast<StationId>(random() % 8 + 1),
                              -2000,
                              mode_ac_frame(static_cast<Code>(random() % kCodeCount))});
  }
}

// To within the rounding of their times.
inline bool are_heard_alike(std::span<const Reception> one, std::span<const Reception> other) {
  return std::ranges::equal(one, other, [](const Reception& a, const Reception& b) {
    return a.station == b.station && a.frame == b.frame &&
           std::abs(a.arrival.ns - b.arrival.ns) < 2;
  });
}

struct Published {
  std::vector<Report> drafts;  // As the tiles made them, with heights that nothing has checked.
  std::vector<Report> reports;
  std::vector<TrackEnd> ended;

  [[nodiscard]] std::map<Target, std::vector<Report>> by_target() const {
    std::map<Target, std::vector<Report>> targets;
    for (const Report& report : reports) {
      targets[report.target].push_back(report);
    }
    return targets;
  }
};

// `between` is called after each tick.
inline Published publish(
    Sky& sky, Duration length,
    const std::function<void(const Tick&, Lane&, AllTiles&, Publisher&)>& between = {}) {
  Lane lane(0);
  AllTiles tiles;
  Publisher publisher;
  Published all;
  sky.each_tick(length, [&](const Context& context, std::span<const Reception> receptions) {
    const LaneOutput output = lane.step(context, receptions);
    const auto& by_tiles = tiles.step(context, {&output, 1});
    for (const TileOutput& tile : by_tiles) {
      std::ranges::transform(tile.drafts, std::back_inserter(all.drafts), &Draft::report);
    }
    const Publication publication = publisher.step(context, {&output, 1}, by_tiles);
    std::ranges::copy(publication.reports, std::back_inserter(all.reports));
    std::ranges::copy(publication.ended, std::back_inserter(all.ended));
    if (between) {
      between(context.tick(), lane, tiles, publisher);
    }
  });
  return all;
}

// For two minutes, in which 56 reports are due, `aircraft` is under ten stations on a hillside.
// Each of them misses one reply in four.
inline std::vector<Report> reports_under_a_hillside(const OldAircraft& aircraft,
                                                    double rise_m_per_km) {
  std::vector<Geodetic> stations;
  for (int i = 0; i < 10; ++i) {
    const double inland_km = 2.4 * (i * 7 % 10);
    stations.push_back(test_sky::place(9 * i - 40, inland_km - 12,
                                       30 + rise_m_per_km * inland_km * (1 + 0.1 * (i % 3))));
  }
  Sky sky(stations);
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  sky.link = [random = std::mt19937_64(3)](StationId, WallTime) mutable {
    return random() % 4 == 0 ? std::nullopt : std::optional<Duration>(30ms);
  };
  interrogate(sky, {&aircraft, 1}, 100ms, 120s, 2100ms);
  return publish(sky, 120s).reports;
}

inline OldAircraft taxiing_with_no_encoder() {
  OldAircraft aircraft = straight({0, 0, 20}, {0.008, 0, 0});
  aircraft.has_encoder = false;
  return aircraft;
}

}  // namespace wam::engine::test_flights
