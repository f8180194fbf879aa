// Where each target was last shown, found by place. A plain value that serial.h can encode.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/serial.h"
#include "engine/cadence.h"
#include "engine/publishing/track_match.h"

namespace wam::engine {

class ShownPlaces {
 public:
  // A target en route may have let a slot pass.
  static constexpr Duration kShownFor = 2 * slot_length(Airspace::kEnRoute) + kOldestReport;

  // What tells a target from others.
  struct Codes {
    std::optional<std::uint16_t> squawk;
    std::optional<std::int32_t> pressure_alt_ft;
  };

  void add(const Report& report, const Codes& codes);
  void forget(const Target& target);
  void rename(const Target& from, const Target& to);

  // Whether `report` is well off the line on which its own target was last shown.
  [[nodiscard]] bool has_swerved(const Report& report) const;

  // These ask of the other targets that a display still shows at the time of `report`.
  // Whether one is so near that `report` may have been made from its replies.
  [[nodiscard]] bool has_neighbour(const Report& report, std::optional<float> solved_at_m) const;
  // Whether one is so near that its replies mix with another's there.
  [[nodiscard]] bool has_close_neighbour(const Report& report) const;
  // Whether one as near has had no report from `since` on, and may be this aircraft.
  [[nodiscard]] bool has_lost_neighbour(const Report& report, WallTime since) const;
  // Whether one is where `report` is, and states nothing that tells the two apart. An emergency
  // gives way only to the same one.
  [[nodiscard]] bool is_taken(const Report& report) const;
  // Whether such a one is so near that its track may have been there, and may return.
  [[nodiscard]] bool may_be_taken(const Report& report) const;

  void sweep(WallTime now);  // Call it about once a second.

  void write(serial::Writer& writer) const;
  void read(serial::Reader& reader);

 private:
  struct Place {
    Target target;
    WallTime time;
    std::int32_t lat_e6 = 0;
    std::int32_t lon_e6 = 0;
    std::optional<Velocity> velocity;
    Codes codes;

    [[nodiscard]] TrackState state() const;
  };

  // Tries those that may be within `reach_m`, plus the greatest drift.
  template <class Test>
  [[nodiscard]] bool any_around(const Report& report, double reach_m, Test test) const;
  [[nodiscard]] bool has_alike(const Report& report, double within_m) const;

  // By latitude and longitude. Nothing depends on the order of the cells.
  boost::unordered_flat_map<std::int32_t, std::vector<Place>> cells_;
};

}  // namespace wam::engine
