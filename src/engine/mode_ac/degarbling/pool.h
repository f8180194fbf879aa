// The Mode A/C receptions of the last seconds that no aircraft is known to have sent, of all codes
// together. A plain value that serial.h can encode. Start another when the network
// description changes.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/serial.h"
#include "engine/calibration/context.h"
#include "engine/mode_ac/grouping/plotting.h"
#include "engine/mode_ac/mode_ac_output.h"
#include "engine/prefetch.h"

namespace wam::engine {

// The receptions that the lanes fail to group, at the third busiest station of a reply. An aircraft
// far from a crowd may share a station or two with it, and is not hidden by that.
struct Clutter {
  // From this much on, an aircraft may give the lanes no plot for many seconds.
  static constexpr float kThickPerS = 120;

  float per_s = 0;
  float pooled_per_s = 0;  // Nothing where the stations are not pooled.

  // This decides what is spent, and never what is believed.
  [[nodiscard]] bool worth_searching() const { return pooled_per_s > kThickPerS; }
};

class Pool {
 public:
  // A turn of an approach radar and half another.
  static constexpr Duration kMemory = 8s;

  // For one station. Replies last 21 us, so it can read no more than a few thousand a second.
  static constexpr std::size_t kMostKept = 30'000;

  struct Entry {
    NetworkTime time;
    float variance_ns2 = 0;
    std::uint16_t calibration_age_ms = 0;
    std::uint16_t pulses = 0;  // Its code, and these two. An entry then takes 16 bytes.

    static constexpr std::uint16_t kIdent = kCodeCount;
    static constexpr std::uint16_t kClaimed = 2 * kCodeCount;
    [[nodiscard]] Code code() const { return pulses % kCodeCount; }
    [[nodiscard]] bool claimed() const { return pulses >= kClaimed; }
  };

  // Names an entry until the next call of begin_tick() or add().
  struct Place {
    StationIndex station = 0;
    std::uint32_t row = 0;

    auto operator<=>(const Place&) const = default;
  };

  // `stations` are those that leftovers come from. Unless one `needs_memory`, it keeps only what
  // is young enough for a report.
  void begin_tick(std::span<const StationIndex> stations,
                  const std::function<bool(StationIndex)>& needs_memory, const Context& context);
  // Ignores a reception that it holds already. A plot goes in only where the clutter is such that
  // neighbours search. Returns how many there was no room for.
  [[nodiscard]] std::size_t add(std::span<const Leftover> leftovers,
                                std::span<const Plot* const> plots, const Context& context);

  [[nodiscard]] std::span<const Entry> at(StationIndex station) const {
    return stations_[station].entries;  // By rising time.
  }
  [[nodiscard]] const Entry& operator[](Place place) const { return at(place.station)[place.row]; }
  [[nodiscard]] Leftover leftover_at(Place place) const;
  // The row of the station's first entry that is not before `time`.
  [[nodiscard]] std::uint32_t first_from(StationIndex station, NetworkTime time) const;
  // The same, where that is likely to be near `row`.
  [[nodiscard]] std::uint32_t first_from(StationIndex station, NetworkTime time,
                                         std::uint32_t row) const;

  [[nodiscard]] std::optional<Place> find(const Leftover& leftover) const;
  void claim(Place place) { stations_[place.station].entries[place.row].pulses |= Entry::kClaimed; }

  // How many leftovers a second the lanes have lately had from the station.
  [[nodiscard]] float inflow_per_s(StationIndex station) const {
    return stations_[station].inflow_per_s;
  }
  // Whether any station's is over Clutter::kThickPerS. In most tiles none ever is.
  [[nodiscard]] bool has_thick_inflow() const { return thick_stations_ > 0; }
  [[nodiscard]] Clutter clutter_at(const Group& group) const;

  // If not, no two entries from then on at one station are so close that they may be of one reply.
  [[nodiscard]] bool has_pair_from(NetworkTime time) const { return newest_pair_ >= time; }

  // The time of the station's oldest entry that was added since the last call of mark_read().
  [[nodiscard]] std::optional<NetworkTime> oldest_news(StationIndex station) const {
    return stations_[station].oldest_news;
  }
  [[nodiscard]] bool has_news() const { return !with_news_.empty(); }
  void mark_read();

  // Start to fetch from memory what is known of a station, and once that is there, its newest
  // entry.
  void prefetch_station(StationIndex station) const;
  void prefetch_newest(StationIndex station) const;

  // Only the stations that have had a leftover take room.
  void write(serial::Writer& writer) const;
  void read(serial::Reader& reader);

 private:
  struct alignas(kCacheLineBytes) Station {
    std::vector<Entry> entries;
    float inflow_per_s = 0;
    float clutter_per_s = 0;
    std::optional<NetworkTime> oldest_news;
  };

  enum class Inserted : std::uint8_t { kYes, kUnwanted, kNoRoom };
  Inserted insert(const Leftover& leftover, NetworkTime now);
  void set_inflow(Station& station, float per_s);

  std::vector<Station> stations_;  // By StationIndex.
  std::vector<StationIndex> with_news_;
  int thick_stations_ = 0;
  NetworkTime newest_pair_;
};

}  // namespace wam::engine
