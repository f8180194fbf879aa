// Finds the aircraft whose ADS-B lies nearer to our position than a false one, yet where no lag
// could put it. One of them means little, and most of an area that one side is shifted. A plain
// value that serial.h can encode.
#pragma once

#include <optional>
#include <tuple>

#include "engine/report.h"
#include "engine/target_table.h"

namespace wam::engine {

class AdsbOffsets {
 public:
  void add(const Publication& publication);  // For every tick.
  void forget_old(WallTime now);

  [[nodiscard]] bool is_offset(const Report& report) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.aircraft_);
  }

 private:
  struct Place {
    WallTime time;
    std::int32_t lat_e6 = 0;
    std::int32_t lon_e6 = 0;
  };

  struct Aircraft {
    Target target;
    Place claimed;
    Place ours;
    Velocity velocity;
    std::optional<WallTime> offset_at;  // If the last comparison said so.

    void compare();
  };

  TargetTable<Aircraft> aircraft_;
};

}  // namespace wam::engine
