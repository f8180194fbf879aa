// When a target's next report is due. Time is cut into slots of 1 s near airports and 5 s
// elsewhere, and the first fix in each slot is reported. A timer restarted at each report would
// instead slip by the wait for the next reply, and leave slots empty. A plain value that serial.h
// can encode.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <tuple>

#include "engine/calibration/sites.h"
#include "engine/tick.h"
#include "geo/time.h"

namespace wam::engine {

enum class Airspace : std::uint8_t { kTerminal, kEnRoute };

constexpr Duration slot_length(Airspace airspace) {
  return airspace == Airspace::kTerminal ? 1s : 5s;
}

// The 1 s rate reaches this far beyond an airport's radius, so that the slot in which an aircraft
// crosses the edge is served whichever side it is counted on: a second of flight, and our error.
[[nodiscard]] inline Airspace airspace_at(const Ecef& position, const Sites& sites,
                                          std::optional<double> speed_m_per_s = std::nullopt) {
  constexpr double kFastestMPerS = 550;
  constexpr double kPromisedM = 150;
  const double margin_m =
      std::min(speed_m_per_s.value_or(kFastestMPerS), kFastestMPerS) + kPromisedM;
  return sites.near_airport(position, margin_m) ? Airspace::kTerminal : Airspace::kEnRoute;
}

// Between a target's reports: two steps of ASTERIX's 1/128 s, so that time rises after rounding.
constexpr Duration kLeastSpacing = 16ms;

class Cadence {
 public:
  Cadence() = default;
  // `key` (an address or a track's id) shifts the slots, to spread the reports over time.
  explicit Cadence(std::uint32_t key) : phase_(key % 20 * 250ms) {}

  // A reply sent at or after this time is to be reported.
  [[nodiscard]] WallTime next_due(Airspace airspace) const {
    if (last_.ns == 0) {
      return last_;
    }
    const Duration slot = slot_length(airspace);
    const Duration into_slot = (Duration{last_.ns} + 5s - phase_) % slot;
    return std::max(last_ - into_slot + slot, last_ + kLeastSpacing);
  }

  [[nodiscard]] bool due(WallTime sent, Airspace airspace) const {
    return sent >= next_due(airspace);
  }

  void reported(WallTime sent) { last_ = sent; }
  [[nodiscard]] WallTime last_report() const { return last_; }  // Zero before the first.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.phase_, self.last_);
  }

 private:
  Duration phase_{};
  WallTime last_;
};

}  // namespace wam::engine
