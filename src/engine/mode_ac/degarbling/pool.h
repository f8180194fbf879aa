// The Mode A/C receptions of the last seconds that no aircraft is known to have sent, of all codes
// together. A plain value that serial.h can encode. Start another when the network
// description changes.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/context.h"
#include "engine/mode_ac/grouping/plotting.h"
#include "engine/mode_ac/mode_ac_output.h"

namespace wam::engine {

// How many receptions the lanes fail to group, around one aircraft.
enum class Garbling : std::uint8_t {
  kSlight,
  kHeavy,  // A plot may well hold a neighbour's reception.
  kThick,  // An aircraft may give no plot for many seconds.
};

class Pool {
 public:
  // A turn of an approach radar and half another.
  static constexpr Duration kMemory = 8s;

  // For one station. Replies last 21 us, so it can read no more than a few thousand a second.
  static constexpr std::size_t kMostKept = 30'000;

  // Leftovers a second at the third busiest station that hears an aircraft
  // (journal/garbled-replies.md).
  static constexpr float kHeavyInflowPerS = 100;
  static constexpr float kThickInflowPerS = 120;

  struct Entry {
    NetworkTime time;
    float variance_ns2 = 0;
    std::uint16_t calibration_age_ms = 0;
    std::uint16_t pulses = 0;  // Its code, and kClaimed. An entry then takes 16 bytes.

    static constexpr std::uint16_t kClaimed = kCodeCount;
    [[nodiscard]] Code code() const { return pulses % kClaimed; }
    [[nodiscard]] bool claimed() const { return pulses >= kClaimed; }
  };

  // Names an entry until the next call of begin_tick() or add().
  struct Place {
    StationIndex station = 0;
    std::uint32_t row = 0;

    auto operator<=>(const Place&) const = default;
  };

  void begin_tick(const Context& context);
  // Both ignore a reception that it holds already.
  void add(std::span<const Leftover> leftovers, const Context& context);
  void add(const Plot& plot, const Context& context);

  [[nodiscard]] std::span<const Entry> at(StationIndex station) const {
    return stations_[station].entries;  // By rising time.
  }
  [[nodiscard]] const Entry& operator[](Place place) const { return at(place.station)[place.row]; }
  [[nodiscard]] Leftover leftover_at(Place place) const;
  // The row of the station's first entry that is not before `time`.
  [[nodiscard]] std::uint32_t first_from(StationIndex station, NetworkTime time) const;
  // The same, where that is known to be `row` or a little after.
  [[nodiscard]] std::uint32_t first_from(StationIndex station, NetworkTime time,
                                         std::uint32_t row) const;

  void claim(std::span<const Place> places);
  void claim(const Plot& plot, const Context& context);
  // Whether most of its receptions are.
  [[nodiscard]] bool is_claimed(const Plot& plot, const Context& context) const;

  // How many leftovers a second the lanes have lately had from the station.
  [[nodiscard]] float inflow_per_s(StationIndex station) const {
    return stations_[station].inflow_per_s;
  }
  [[nodiscard]] float most_inflow_per_s() const;
  [[nodiscard]] Garbling garbling_around(const Plot& plot) const;

  // The time of the station's oldest entry that was added since the last call of mark_read().
  [[nodiscard]] std::optional<NetworkTime> oldest_news(StationIndex station) const {
    return stations_[station].oldest_news;
  }
  void mark_read();

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.stations_);
  }

 private:
  struct Station {
    std::vector<Entry> entries;
    float inflow_per_s = 0;
    std::optional<NetworkTime> oldest_news;
  };

  bool insert(const Leftover& leftover, NetworkTime now);
  [[nodiscard]] std::optional<Place> find(const Leftover& leftover) const;

  std::vector<Station> stations_;  // By StationIndex.
};

}  // namespace wam::engine
