// For tests: flies Mode S aircraft over a small network with ideal clocks, through one lane.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <random>
#include <vector>

#include "engine/calibration/ideal_context.h"
#include "engine/lane.h"
#include "engine/solving/test_sky.h"
#include "radio/mode_s.h"

namespace wam::engine::test_flights {

constexpr WallTime kStart{1'800'000'000'000'000'000};

// Fills in the last three bytes: parity, overlaid with `overlay`.
inline Frame sealed(Frame frame, Address overlay) {
  const std::uint32_t check = mode_s_parity(frame) ^ overlay;
  for (int i = 0; i < 3; ++i) {
    frame.bytes[frame.size - 1 - i] = static_cast<std::uint8_t>(check >> (8 * i));
  }
  return frame;
}

inline Frame short_frame(int format, std::uint32_t field, Address overlay) {
  return sealed({7,
                 {static_cast<std::uint8_t>(format << 3), static_cast<std::uint8_t>(field >> 16),
                  static_cast<std::uint8_t>(field >> 8), static_cast<std::uint8_t>(field)}},
                overlay);
}

inline Frame all_call(Address address) { return short_frame(11, address, 0); }

inline Frame altitude_reply(Address address, double altitude_m) {
  const auto n = static_cast<std::uint32_t>(std::lround((altitude_m / kMetresPerFoot + 1000) / 25));
  return short_frame(4, (n & 0x7E0) << 2 | (n & 0x10) << 1 | 0x10 | (n & 0xF), address);
}

struct Flight {
  Address address = 0x4CA1B2;
  // East and north in km, and height in m, so many seconds from the start.
  std::function<Eigen::Vector3d(double)> path = [](double s) {
    return Eigen::Vector3d{-10 + 0.15 * s, 4, 3000};
  };
  double height_less_altitude_m = 0;

  [[nodiscard]] Ecef at(WallTime time) const {
    const Eigen::Vector3d local = path(to_seconds(time - kStart));
    return to_ecef(test_sky::place(local.x(), local.y(), local.z()));
  }
};

inline std::vector<Geodetic> eight_stations() {
  using test_sky::place;
  return {place(-40, -30, 20), place(35, -42, 310), place(48, 25, 90), place(-35, 41, 700),
          place(4, -3, 150),   place(90, -8, 5),    place(70, 48, 40), place(-18, -55, 220)};
}

// Other traffic has shown that height is pressure altitude.
inline std::shared_ptr<const HeightMap> calm_weather() {
  std::vector<HeightSample> samples;
  for (int i = 0; i < 100; ++i) {
    const Ecef position = to_ecef(test_sky::place(i % 7 * 10 - 30, i % 5 * 10 - 20, 100.0 * i));
    samples.push_back({position.cast<float>(), 100.0F * static_cast<float>(i), 0, 50 * 50});
  }
  HeightEvidence evidence;
  evidence.add(samples);
  return std::make_shared<const HeightMap>(evidence);
}

// Stations with ids from 1, and an airport of radius 30 km among them.
class Sky {
 public:
  explicit Sky(const std::vector<Geodetic>& stations = eight_stations()) {
    using test_sky::place;
    Network network{.airports = {{"Strait", place(0, 0, 10), 30}}};
    for (const Geodetic& position : stations) {
      network.stations.push_back(
          {static_cast<StationId>(network.stations.size() + 1), "", position});
    }
    network.beacons.push_back({kBeacon, "", place(1, 1, 400)});
    sites_ = std::make_shared<const Sites>(std::make_shared<const Network>(network));
  }

  static constexpr Address kBeacon = 0xBEAC01;

  // What may be changed before replies are sent. A station whose delay is empty hears nothing.
  std::function<std::optional<Duration>(StationId, WallTime)> link = [](StationId, WallTime) {
    return 30ms;
  };
  std::function<void(Context::Parts&)> adjust = [](Context::Parts&) {};
  std::vector<Reception> receptions;

  void send(const Frame& frame, const Ecef& from, WallTime sent) {
    for (const Site& site : sites_->all()) {
      const double ns = test_sky::true_flight_ns(from, site.position_ecef_m) +
                        std::normal_distribution(0.0, 20.0)(random_);
      if (const std::optional<Duration> delay = link(site.id, sent)) {
        receptions.push_back({{sent.ns + std::lround(ns)}, sent + *delay, site.id, -2000, frame});
      }
    }
  }

  // Six replies a second at random times, half of them with the altitude.
  void fly(const Flight& flight, Duration from, Duration to) {
    bool altitude = false;
    for (WallTime time = kStart + from; time < kStart + to; altitude = !altitude) {
      const Ecef position = flight.at(time);
      const double altitude_m = vertical_at(position).height_m - flight.height_less_altitude_m;
      send(altitude ? altitude_reply(flight.address, altitude_m) : all_call(flight.address),
           position, time);
      time = time + 4ms + Duration{std::lround(std::exponential_distribution(6e-9)(random_))};
    }
  }

  // Calls `step` with each tick's context and receptions.
  void each_tick(Duration length,
                 const std::function<void(const Context&, std::span<const Reception>)>& step) {
    std::ranges::stable_sort(receptions, {}, &Reception::delivered);
    auto next = receptions.begin();
    for (Tick tick{1, kStart}; tick.time < kStart + length;
         tick = {tick.number + 1, tick.time + kTickLength}) {
      const auto end = std::ranges::upper_bound(receptions, tick.time, {}, &Reception::delivered);
      Context::Parts parts = ideal_parts(sites_, tick);
      adjust(parts);
      step(Context(parts), {next, end});
      next = end;
    }
  }

  // Everything that the lane gave, added up. `between` is called after each tick.
  LaneOutput run(
      Duration length, const std::function<void(Lane&)>& between = [](Lane&) {}) {
    Lane lane(0);
    LaneOutput all;
    each_tick(length, [&](const Context& context, std::span<const Reception> heard) {
      add(lane.step(context, heard), all);
      between(lane);
    });
    return all;
  }

 private:
  static void add(const LaneOutput& output, LaneOutput& all) {
    const auto append = [](const auto& from, auto& to) {
      to.insert(to.end(), from.begin(), from.end());
    };
    append(output.mode_s.reports, all.mode_s.reports);
    append(output.mode_s.sightings, all.mode_s.sightings);
    append(output.mode_s.withheld, all.mode_s.withheld);
    append(output.mode_s.ended, all.mode_s.ended);
    append(output.mode_s.adsb, all.mode_s.adsb);
    for (const auto& [reason, count] : output.refusals) {
      all.refusals[reason] += count;
    }
  }

  std::shared_ptr<const Sites> sites_;
  std::mt19937_64 random_{7};
};

inline void set_clocks(Sky& sky, const std::function<void(std::vector<StationClock>&)>& change) {
  sky.adjust = [change](Context::Parts& parts) {
    const auto sites = std::make_shared<const Sites>(parts.clocks->sites());
    std::vector<StationClock> clocks = ideal_clocks(*sites, parts.tick.time, 20);
    change(clocks);
    parts.clocks = std::make_shared<const ClockTable>(sites, clocks);
  };
}

inline double error_m(const Report& report, const Flight& flight) {
  return test_sky::horizontal_m(to_ecef({report.lat_e6 * 1e-6, report.lon_e6 * 1e-6, 3000}),
                                to_ecef([&] {
                                  Geodetic truth = to_geodetic(flight.at(report.time));
                                  truth.height_m = 3000;
                                  return truth;
                                }()));
}

}  // namespace wam::engine::test_flights
