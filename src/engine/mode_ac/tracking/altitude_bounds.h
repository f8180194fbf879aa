// Between which pressure altitudes an aircraft must be. Garbling only adds pulses, so a reply rules
// out the levels that have a pulse which it lacks, and leaves open all whose code it holds. A plain
// value that serial.h can encode.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "engine/mode_ac/degarbling/code_reading.h"

namespace wam::engine {

// Whether `code` is what `altitude` reads as when a wingman's, 200 to 400 ft away, falls on it.
[[nodiscard]] bool is_sum_of_levels(Code code, Code altitude);

class AltitudeBounds {
 public:
  // `reading` is believed to be its altitude. `ft_per_s` is the fastest that it may climb or
  // descend, unless its readings show more.
  void hear(const CodeReading& reading, WallTime time, double ft_per_s);

  [[nodiscard]] std::optional<std::int32_t> last_read_ft() const {
    return gillham_altitude_ft(code_);
  }
  // `expected_ft`, or else the last that was read, if it is within 200 ft of both bounds. One that
  // has just been read clearly comes first.
  [[nodiscard]] std::optional<std::int32_t> safe_ft(std::int32_t expected_ft, WallTime time,
                                                    double ft_per_s) const;
  // How far it may be from the last that was read, but for rounding.
  [[nodiscard]] double doubt_ft(WallTime time, double ft_per_s) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.time_, self.code_, self.receptions_, self.lowest_ft_, self.highest_ft_,
                    self.support_, self.since_, self.since_ft_, self.seen_ft_per_s_, self.clean_);
  }

 private:
  void note_climb(std::int32_t read_ft, WallTime time);
  void allow_for_wingman(bool is_clean);
  [[nodiscard]] double farthest_ft(std::int32_t from_ft, WallTime time, double ft_per_s) const;

  WallTime time_;
  Code code_ = 0;
  std::uint8_t receptions_ = 0;  // That have read just that code, up to the number that is needed.
  std::int32_t lowest_ft_ = 0;   // Of the levels that it may have sent at `time_`.
  std::int32_t highest_ft_ = 0;
  std::uint8_t support_ = 0;  // As `receptions_`, of all its codes since the last leap.
  // Its last rate of climb or descent, and where the measuring of the next began.
  float seen_ft_per_s_ = 0;
  WallTime since_;
  std::int32_t since_ft_ = 0;
  Code clean_ = 0;  // The last that was read clearly and is no sum, while all since have held it.
};

}  // namespace wam::engine
