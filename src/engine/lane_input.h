// One lane's receptions of one tick, split by mode, with no more than the lane needs of each.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "radio/mode_ac.h"

namespace wam::engine {

struct ModeSInput {
  struct Copy {
    StationTime arrival;
    StationId station = 0;
    std::uint32_t frame = 0;  // Its place in `frames`.
    std::int16_t signal_centi_dbfs = 0;
  };

  std::vector<Frame> frames;  // One may be there more than once. None is a beacon's.
  std::vector<Copy> copies;
};

struct ModeAcReception {
  StationTime arrival;
  StationId station = 0;
  std::int16_t signal_centi_dbfs = 0;
  std::uint16_t pulses = 0;  // The code, plus kCodeCount with the ident pulse.

  bool operator==(const ModeAcReception&) const = default;

  [[nodiscard]] Code code() const { return pulses % kCodeCount; }
  [[nodiscard]] static std::uint16_t pulses_of(const Frame& frame) {
    return mode_ac_code(frame) + (mode_ac_ident(frame) ? kCodeCount : 0);
  }
};

// Both lists may hold repeats, and may be late by any amount.
struct LaneInput {
  ModeSInput mode_s;
  std::vector<ModeAcReception> mode_ac;

  LaneInput() = default;
  explicit LaneInput(std::span<const Reception> receptions) { append(receptions); }

  [[nodiscard]] std::size_t size() const { return mode_s.copies.size() + mode_ac.size(); }
  void append(std::span<const Reception> receptions);
  void clear();  // Keeps the memory.
};

}  // namespace wam::engine
