// Turns a station's time stamp into network time. This is the only source of an Arrival, and so
// the one place where the 2 s rule is enforced.
//
// Network time is smooth: the tables of two ticks place one reception within a few nanoseconds of
// each other, except when islands join or a clock is found anew. So keep raw receptions, and
// calibrate all of a group with one table.
//
// An island is a set of stations that beacons have tied together in the last 2 s. All islands keep
// within milliseconds of each other, whatever the clocks' own starts, so time can sort receptions
// into groups regardless of island. Only arrivals of one island may be solved together.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "engine/calibration/echo.h"
#include "engine/calibration/noise_by_signal.h"
#include "engine/calibration/sites.h"
#include "engine/calibration/station_rows.h"
#include "engine/time_source.h"
#include "geo/time.h"
#include "radio/reception.h"

namespace wam::engine {

// The promised limit on the time from a station's last accepted clock measurement to a reply.
constexpr Duration kMaxCalibrationAge = 2s;

using IslandId = std::uint32_t;  // Has meaning within one table only.

enum class NoArrival : std::uint8_t {
  kUnknownStation,
  kDisabledStation,
  kNotCalibrated,     // No beacon has tied this clock to another yet.
  kStaleCalibration,  // No beacon measurement was accepted in the 2 s before this reception.
  kFaultyStation,     // Its clock has just jumped, or beacons or aircraft show it far off.
};
constexpr std::size_t kNoArrivalCount = 5;
[[nodiscard]] std::string_view name(NoArrival reason);

// A reception on network time, by a calibration that was under 2 s old.
class Arrival {
 public:
  // With the station's learned bias taken out.
  [[nodiscard]] NetworkTime time() const { return time_; }
  // Of time() against the station's neighbours: receiver noise, clock and what is left of its bias.
  [[nodiscard]] double variance_ns2() const { return variance_ns2_; }
  // The part of that which lasts for seconds, and so does not average out over replies.
  [[nodiscard]] double lasting_ns2() const { return lasting_ns2_; }
  [[nodiscard]] StationIndex station() const { return station_; }
  [[nodiscard]] IslandId island() const { return island_; }
  [[nodiscard]] Duration calibration_age() const { return Duration{age_ns_}; }

 private:
  friend class ClockTable;
  Arrival(NetworkTime time, float noise_ns2, float lasting_ns2, StationIndex station,
          IslandId island, Duration age)
      : time_(time),
        variance_ns2_(noise_ns2 + lasting_ns2),
        lasting_ns2_(lasting_ns2),
        station_(station),
        island_(island),
        age_ns_(static_cast<std::int32_t>(age.count())) {}

  NetworkTime time_;
  float variance_ns2_;
  float lasting_ns2_;
  StationIndex station_;
  IslandId island_;
  std::int32_t age_ns_;
};

// What calibration knows of one clock. A reception seldom needs more than its first cache line.
struct alignas(kCacheLineBytes) StationClock {
  static constexpr std::size_t kRemembered = 8;
  // The margin covers a slow clock, and an age that is rounded up to whole milliseconds.
  static constexpr Duration kOldestAllowed = kMaxCalibrationAge - 2ms;

  // network time = network_at + (1 + rate) * (station time - station_at)
  StationTime station_at;
  NetworkTime network_at;
  double rate = 0;
  // variance = steady + noise * (factor for the signal) + growth * (seconds since measured)^2
  float noise_ns2 = 0;
  float steady_ns2 = 0;
  float growth_ns2_per_s2 = 0;
  IslandId island = 0;
  std::optional<NoArrival> refusal = NoArrival::kNotCalibrated;
  // Accepted beacon measurements since the clock last jumped, newest first.
  std::uint8_t measured_count = 0;
  bool untested = false;  // Aircraft have yet to bear out its survey and its beacons'.
  TimeSource source = TimeSource::kBeacon;
  std::uint16_t utc_doubt_ms = 0;  // How far its island may be from UTC.
  bool utc_unchecked = false;      // That holds only if the quickest hand-overs are prompt.
  std::array<StationTime, kRemembered> measured{};

  [[nodiscard]] bool is_known() const { return network_at.ns != 0; }

  // From the last accepted measurement before `heard`. Empty if that breaks the 2 s rule.
  [[nodiscard]] std::optional<Duration> age_at(StationTime heard) const {
    std::size_t last = 0;
    while (last < measured_count && measured[last] > heard) {
      ++last;
    }
    if (last == measured_count || heard - measured[last] >= kOldestAllowed) {
      return std::nullopt;
    }
    return heard - measured[last];
  }

  // What running on from the newest measurement adds to the variance.
  [[nodiscard]] float coasting_ns2(StationTime heard) const {
    const auto coasted_s = static_cast<float>(to_seconds(heard - measured[0]));
    return growth_ns2_per_s2 * coasted_s * coasted_s;
  }

  // Defined for any time in [0, kLatestTimeNs), and meaningful near `station_at`.
  [[nodiscard]] NetworkTime to_network(StationTime time) const {
    const Duration since = time - station_at;
    return network_at + since +
           Duration{static_cast<std::int64_t>(rate * static_cast<double>(since.count()))};
  }
};

class ClockTable {
 public:
  using Reflectors = boost::container::flat_map<StationIndex, std::vector<Reflector>>;

  // `clocks` is by StationIndex, and so are the other lists unless they are empty.
  ClockTable(std::shared_ptr<const Sites> sites, std::vector<StationClock> clocks,
             const NoiseBySignal& noise = {}, std::vector<Echoes> echoes = {},
             std::vector<Duration> mode_ac_late = {}, Reflectors reflectors = {});

  [[nodiscard]] const Sites& sites() const { return *sites_; }

  [[nodiscard]] std::variant<Arrival, NoArrival> calibrate(const Reception& reception) const {
    return calibrate(reception.station, reception.arrival, reception.signal_centi_dbfs);
  }

  [[nodiscard]] std::variant<Arrival, NoArrival> calibrate(StationId id, StationTime heard,
                                                           std::int16_t signal_centi_dbfs) const {
    const std::optional<StationIndex> station = sites_->index_of(id);
    if (!station) {
      return NoArrival::kUnknownStation;
    }
    return calibrate_at(*station, heard, signal_centi_dbfs);
  }

  [[nodiscard]] std::variant<Arrival, NoArrival> calibrate_at(
      StationIndex station, StationTime heard, std::int16_t signal_centi_dbfs) const {
    const StationClock& clock = clocks_[station];
    if (clock.refusal) {
      return *clock.refusal;
    }
    const std::optional<Duration> age = clock.age_at(heard);
    if (!age) {
      return NoArrival::kStaleCalibration;
    }
    return Arrival(clock.to_network(heard), clock.noise_ns2 * noise_.factor(signal_centi_dbfs),
                   clock.steady_ns2 + clock.coasting_ns2(heard), station, clock.island, *age);
  }

  // By the low bits of the id, so a row may be another station's. Their number is a power of two.
  [[nodiscard]] std::span<const ClockRow> clock_rows() const { return clock_rows_; }
  [[nodiscard]] std::span<const PlaceRow> place_rows() const { return place_rows_; }  // By index.

  // Within a millisecond of what the station's clock read, for a time near this table's.
  [[nodiscard]] StationTime rough_stamp(StationIndex station, NetworkTime time) const {
    return clocks_[station].station_at + (time - clocks_[station].network_at);
  }

  // Starts to fetch from memory what calibrating and placing that station's receptions will need.
  void prefetch_station(StationId id) const {
    if (const std::optional<StationIndex> station = sites_->index_of(id)) {
      prefetch_line(&clocks_[*station]);
      prefetch_line(&(*sites_)[*station]);
    }
  }

  // Standing multipath for an aircraft in the direction of `position`, which an Arrival cannot
  // know of. Take `late_ns` off its time, and add the square of `sigma_ns` to its lasting variance.
  [[nodiscard]] Echo echo_towards(StationIndex station, const Ecef& position) const {
    const Echo faint =
        echoes_.empty() ? Echo{} : echoes_[station][sector_towards(station, position)];
    return reflectors_.empty() ? faint : with_reflectors_of(station, position, faint);
  }
  void prefetch_echoes(StationIndex station) const {
    if (!echoes_.empty()) {
      prefetch_value(echoes_[station]);
    }
  }
  void prefetch_clock(StationIndex station) const { prefetch_line(&clocks_[station]); }
  void prefetch_for_timing(StationIndex station) const {
    prefetch_clock(station);
    prefetch_line(&(*sites_)[station]);
    prefetch_echoes(station);
  }
  [[nodiscard]] std::size_t sector_towards(StationIndex station, const Ecef& position) const {
    const Site& site = (*sites_)[station];
    return sector_of(site.east_north * (position - site.position_ecef_m).cast<float>());
  }

  // By StationIndex: what to take off a Mode A/C stamp before it is calibrated. Usually empty.
  [[nodiscard]] std::span<const Duration> mode_ac_late() const { return mode_ac_late_; }

  // For sorting and for deadlines only: it asks for no fresh calibration, and may be far off if the
  // clock has jumped. Empty if the clock is not known at all.
  [[nodiscard]] std::optional<NetworkTime> rough_time(StationIndex station,
                                                      StationTime heard) const {
    const StationClock& clock = clocks_[station];
    return clock.is_known() ? std::optional(clock.to_network(heard)) : std::nullopt;
  }

  // Whether a reception of this moment would be refused for a reason other than age.
  [[nodiscard]] bool refuses(StationIndex station) const {
    return clocks_[station].refusal.has_value();
  }
  // The part of a reception's variance that the station's next receptions repeat, at the least.
  [[nodiscard]] float steady_ns2(StationIndex station) const { return clocks_[station].steady_ns2; }
  [[nodiscard]] bool is_untested(StationIndex station) const { return clocks_[station].untested; }
  [[nodiscard]] bool is_settled(StationIndex station) const {
    const StationClock& clock = clocks_[station];
    return !clock.untested && clock.source == TimeSource::kBeacon &&
           clock.measured_count == StationClock::kRemembered;
  }
  [[nodiscard]] Duration utc_doubt(StationIndex station) const {
    return clocks_[station].utc_doubt_ms * 1ms;
  }
  [[nodiscard]] bool is_utc_unchecked(StationIndex station) const {
    return clocks_[station].utc_unchecked;
  }
  [[nodiscard]] TimeSource source_of(std::span<const StationId> stations) const;
  [[nodiscard]] IslandId island_of(StationIndex station) const { return clocks_[station].island; }

 private:
  [[nodiscard]] Echo with_reflectors_of(StationIndex station, const Ecef& position,
                                        Echo faint) const;

  std::shared_ptr<const Sites> sites_;
  std::vector<StationClock> clocks_;
  NoiseBySignal noise_;
  std::vector<Echoes> echoes_;
  std::vector<Duration> mode_ac_late_;
  Reflectors reflectors_;
  std::vector<ClockRow> clock_rows_;
  std::vector<PlaceRow> place_rows_;
};

}  // namespace wam::engine
