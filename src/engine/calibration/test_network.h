// For tests: stations on a grid with imperfect clocks, beacons among them, and aircraft above,
// feeding a Calibrator. It knows the truth, so it can say how far off the calibration is.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <vector>

#include "engine/calibration/calibrator.h"
#include "engine/calibration/context.h"
#include "engine/calibration/time_map.h"
#include "engine/mode_s/test_flights.h"
#include "engine/routing.h"
#include "engine/solving/propagation.h"

namespace wam::engine {

struct GridPlan {
  int columns = 8;  // Stations, 40 km apart.
  int rows = 4;
  int beacon_every = 2;  // Columns and rows.
  double beacon_range_km = 75;
  Duration beacon_period = 400ms;
  double beacon_jitter = 0.2;  // Of the period, either way.
  double beacon_loss = 0.05;
  double noise_ns = 20;
  double wander_ns2_per_s3 = 1;
  bool free_running = false;    // Any start and up to 100 ppm, with stamps in steps of 83 ns.
  int replies_per_tick = 0;     // From aircraft, and all of them sampled.
  double long_frame_share = 0;  // Of those.
  double reply_range_km = 80;
  std::function<double(const Geodetic&)> height_less_altitude_m = [](const Geodetic&) { return 0; };
  std::uint64_t seed = 1;
  Air air;
};

struct GridStation {
  Geodetic position;  // The true one.
  // stamp = true time + start + offset_ns + rate * (true time since the last tick)
  Duration start{};
  double offset_ns = 0;
  double rate = 0;
  double noise_ns = 0;
  Duration link_delay{};
  Duration wall_error{};  // Of its agent.
  Duration held_until{};  // Its agent sends nothing before this, and then all at once.
  bool on = true;
  // Changes the reception, or adds more to the vector.
  std::function<void(Reception&, std::vector<Reception>&)> fault;
  std::function<double(const Geodetic& sender)> echo_ns;
};

struct GridBeacon {
  Geodetic position;  // The true one.
  Duration next{};
  bool on = true;
};

// An aircraft that stays, so that its errors repeat.
struct GridFlight {
  Address address = 0;
  std::function<Geodetic(double seconds)> position;
  double altitude_error_m = 0;
};

class GridNetwork {
 public:
  static constexpr WallTime kEpoch{1'800'000'000'000'000'000};
  static constexpr Address kFirstBeacon = 0xF00001;
  static constexpr double kDegreesApart = 0.36;

  explicit GridNetwork(GridPlan grid = {}) : plan(std::move(grid)), random_(plan.seed) {
    for (int i = 0; i < plan.columns * plan.rows; ++i) {
      add_station(i % plan.columns, i / plan.columns);
    }
    for (int row = 0; row + 1 < plan.rows; row += plan.beacon_every) {
      for (int column = 0; column + 1 < plan.columns; column += plan.beacon_every) {
        const auto address = static_cast<Address>(kFirstBeacon + beacons.size());
        beacons.push_back({place(column + 0.5, row + 0.5, 400), between(0ns, plan.beacon_period)});
        described.beacons.push_back({address, "", beacons.back().position});
      }
    }
  }

  [[nodiscard]] static Geodetic place(double column, double row, double height_m) {
    return {row * kDegreesApart, 179 + column * kDegreesApart, height_m};
  }

  // Hands the calibrator `described`, as an operator's edit would.
  void edit() {
    ++described.revision;
    network_ = std::make_shared<const Network>(described);
  }

  void switch_beacons(bool on) {
    for (GridBeacon& beacon : beacons) {
      beacon.on = on;
    }
  }

  // Before the first run: all happens so much later.
  void begin_at(Duration time) {
    now_ = time;
    for (GridBeacon& beacon : beacons) {
      beacon.next += time;
    }
  }

  void run(Duration duration) {
    if (!network_) {
      edit();
    }
    for (const Duration end = now_ + duration; now_ < end;) {
      send_beacons();
      send_replies();
      send_flights();
      advance_clocks();
      CommonInput input = deliver();
      tick_ = {tick_.number + 1, kEpoch + now_};
      context = calibrator.step(tick_, network_, input);
      if (on_tick) {
        on_tick(tick_, network_, input);
      }
    }
  }

  // What a noiseless receiver would stamp at `ago` before the last tick.
  [[nodiscard]] StationTime stamp(std::size_t index, Duration ago) const {
    return stamp_ns(stations[index], -to_ns(ago));
  }

  [[nodiscard]] std::variant<Arrival, NoArrival> probe(std::size_t index,
                                                       Duration ago = 100ms) const {
    return context->clocks().calibrate(id_of(index), stamp(index, ago), kSignal);
  }
  [[nodiscard]] bool usable(std::size_t index) const { return probe(index).index() == 0; }
  [[nodiscard]] std::size_t usable_count() const {
    std::size_t count = 0;
    for (std::size_t index = 0; index < stations.size(); ++index) {
      count += usable(index) ? 1 : 0;
    }
    return count;
  }

  // The largest disagreement between usable stations of one island that stand side by side.
  [[nodiscard]] double worst_error_ns() const {
    double worst_ns = 0;
    const auto columns = static_cast<std::size_t>(plan.columns);
    for (std::size_t index = 0; index < stations.size(); ++index) {
      worst_ns = std::max(
          {worst_ns, (index + 1) % columns == 0 ? 0 : disagreement_ns(index, index + 1),
           index + columns < stations.size() ? disagreement_ns(index, index + columns) : 0});
    }
    return worst_ns;
  }
  [[nodiscard]] double disagreement_ns(std::size_t one, std::size_t other) const {
    const auto first = probe(one);
    const auto second = probe(other);
    const auto* a = std::get_if<Arrival>(&first);
    const auto* b = std::get_if<Arrival>(&second);
    return a != nullptr && b != nullptr && a->island() == b->island()
               ? std::abs(to_ns(a->time() - b->time()))
               : 0;
  }
  [[nodiscard]] Duration utc_error(std::size_t index) const {
    return std::chrono::abs(context->to_utc(std::get<Arrival>(probe(index)).time()) -
                            (tick_.time - 100ms));
  }

  [[nodiscard]] const StationHealth& health(std::size_t index) const {
    return context->health().stations[index];
  }
  [[nodiscard]] std::vector<std::size_t> named() const {
    std::vector<std::size_t> all;
    for (std::size_t index = 0; index < context->health().stations.size(); ++index) {
      if (is_fault(health(index).verdict)) {
        all.push_back(index);
      }
    }
    return all;
  }

  [[nodiscard]] static StationId id_of(std::size_t index) {
    return static_cast<StationId>(3 * index + 2);
  }

  GridPlan plan;
  Network described;  // Change it before the first run, or call edit().
  std::vector<GridStation> stations;
  std::vector<GridBeacon> beacons;
  std::vector<GridFlight> flights;  // Each sends its height as its altitude, twice a second.
  Calibrator calibrator;
  std::shared_ptr<const Context> context;
  std::function<void(const Tick&, const std::shared_ptr<const Network>&, const CommonInput&)>
      on_tick;
  std::function<void(const Geodetic& sender, std::span<const Reception>)> on_reply;

 private:
  static constexpr std::int16_t kSignal = -2000;

  double between(double low, double high) {
    return std::uniform_real_distribution(low, high)(random_);
  }
  Duration between(Duration low, Duration high) {
    return round_ns(between(to_ns(low), to_ns(high)));
  }
  double normal() { return std::normal_distribution()(random_); }

  void add_station(int column, int row) {
    GridStation station{
        place(column + between(-0.2, 0.2), row + between(-0.2, 0.2), between(100, 300))};
    station.start =
        plan.free_running ? between(1s, 1000h) - Duration{kEpoch.ns} : between(-3ms, 3ms);
    station.rate = plan.free_running ? between(-100e-6, 100e-6) : between(-20e-9, 20e-9);
    station.noise_ns = plan.noise_ns * between(0.5, 1.5);
    station.link_delay = between(10ms, 80ms);
    described.stations.push_back({id_of(stations.size()), "", station.position});
    stations.push_back(station);
  }

  [[nodiscard]] StationTime stamp_ns(const GridStation& station, double after_tick_ns) const {
    return StationTime{kEpoch.ns} + now_ + station.start +
           round_ns(after_tick_ns * (1 + station.rate) + station.offset_ns);
  }

  void send(const Frame& frame, const Geodetic& from, Duration at, double range_km, bool beacon) {
    const Ecef sender = to_ecef(from);
    std::vector<Reception> heard;
    for (std::size_t index = 0; index < stations.size(); ++index) {
      const GridStation& station = stations[index];
      if (!station.on || std::abs(station.position.lat_deg - from.lat_deg) > range_km / 100 ||
          std::abs(station.position.lon_deg - from.lon_deg) > range_km / 80) {
        continue;
      }
      const double distance_m = (to_ecef(station.position) - sender).norm();
      if (distance_m > range_km * 1000 || between(0, 1) < plan.beacon_loss) {
        continue;
      }
      const double late_ns =
          flight_time_ns(distance_m, from.height_m, station.position.height_m, plan.air) +
          station.noise_ns * normal() + (station.echo_ns ? station.echo_ns(from) : 0);
      Reception reception{stamp_ns(station, to_ns(at - now_) + late_ns),
                          kEpoch + at + station.link_delay,
                          id_of(index),
                          kSignal,
                          frame,
                          beacon};
      if (plan.free_running) {
        reception.arrival.ns -= reception.arrival.ns * 3 % 250 / 3;
      }
      if (station.fault) {
        station.fault(reception, heard);
      }
      heard.push_back(reception);
    }
    if (on_reply) {
      on_reply(from, heard);
    }
    for (const Reception& reception : heard) {
      const Duration held_until = stations[reception.station / 3].held_until;
      in_transit_.emplace(std::max(reception.delivered, kEpoch + held_until), reception);
    }
  }

  void send_beacons() {
    for (std::size_t index = 0; index < beacons.size(); ++index) {
      GridBeacon& beacon = beacons[index];
      while (beacon.next < now_ + kTickLength) {
        if (beacon.on) {
          send(test_flights::all_call(kFirstBeacon + static_cast<Address>(index)), beacon.position,
               beacon.next, plan.beacon_range_km, true);
        }
        beacon.next +=
            round_ns(to_ns(plan.beacon_period) * (1 + plan.beacon_jitter * between(-1, 1)));
      }
    }
  }

  void send_replies() {
    for (int i = 0; i < plan.replies_per_tick; ++i) {
      const double altitude_m = between(600, 11500);
      Geodetic at =
          place(between(-0.3, plan.columns - 0.7), between(-0.3, plan.rows - 0.7), altitude_m);
      at.height_m += plan.height_less_altitude_m(at) + 15 * normal();
      const Duration sent = now_ + between(0ns, kTickLength);
      const auto address = static_cast<Address>(between(1, 0xE00000));
      Frame frame = test_flights::altitude_reply(address, altitude_m);
      if (address % 100 < 100 * plan.long_frame_share) {
        frame = test_flights::sealed({14, {20 << 3, 0, frame.bytes[2], frame.bytes[3]}}, address);
      }
      send(frame, at, sent, plan.reply_range_km, false);
    }
  }

  void send_flights() {
    constexpr std::size_t kTicksApart = 20;
    for (std::size_t i = tick_.number % kTicksApart; i < flights.size(); i += kTicksApart) {
      const Geodetic at = flights[i].position(to_seconds(now_));
      send(test_flights::altitude_reply(flights[i].address,
                                        at.height_m + flights[i].altitude_error_m),
           at, now_, 80, false);
    }
  }

  void advance_clocks() {
    for (GridStation& station : stations) {
      station.offset_ns += station.rate * to_ns(kTickLength);
      station.rate += 1e-9 * std::sqrt(plan.wander_ns2_per_s3 * to_seconds(kTickLength)) * normal();
    }
    now_ += kTickLength;
  }

  CommonInput deliver() {
    CommonInput input;
    const auto due = in_transit_.upper_bound(kEpoch + now_);
    for (auto at = in_transit_.begin(); at != due; ++at) {
      Reception& reception = input.receptions.emplace_back(at->second);
      reception.delivered = reception.delivered + stations[reception.station / 3].wall_error;
      input.batches.push_back({.station = reception.station,
                               .count = 1,
                               .last_arrival = reception.arrival,
                               .last_delivered = reception.delivered});
    }
    in_transit_.erase(in_transit_.begin(), due);
    return input;
  }

  std::mt19937_64 random_;
  std::shared_ptr<const Network> network_;
  Duration now_{};
  Tick tick_;
  std::multimap<WallTime, Reception> in_transit_;
};

}  // namespace wam::engine
