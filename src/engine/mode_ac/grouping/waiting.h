// A Mode A/C reception that is in no group yet, in twelve bytes. Of its times it has only the low
// bits, since it never waits for long.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/calibration/noise_by_signal.h"
#include "engine/lane_input.h"

namespace wam::engine {

struct Waiting {
  static constexpr int kCodeAt = 20;
  static constexpr int kBandCentiDb = 350;
  static_assert(NoiseBySignal::kBands == 16);

  std::uint32_t at_ns = 0;  // For grouping only: a group is calibrated afresh, with one table.
  std::uint32_t tag = 0;    // From the top: its code, its signal's band and its StationIndex.
  std::uint32_t stamp = 0;  // Twice the station's time, plus 1 with the ident pulse.

  // `arrival` and `time` are the reception's, corrected and calibrated.
  [[nodiscard]] static Waiting of(const ModeAcReception& reception, std::uint32_t station,
                                  StationTime arrival, NetworkTime time) {
    const auto band =
        static_cast<std::uint32_t>(NoiseBySignal::band_of(reception.signal_centi_dbfs));
    return {static_cast<std::uint32_t>(time.ns),
            std::uint32_t{reception.pulses} << kCodeAt | band << 16 | station,
            static_cast<std::uint32_t>(arrival.ns) << 1 |
                static_cast<std::uint32_t>(reception.pulses / kCodeCount)};
  }

  [[nodiscard]] Code code() const { return static_cast<Code>(tag >> kCodeAt); }
  [[nodiscard]] bool ident() const { return stamp % 2 != 0; }
  [[nodiscard]] std::uint16_t station() const { return static_cast<std::uint16_t>(tag); }
  // The strongest of its band, which has the same noise.
  [[nodiscard]] std::int16_t signal_centi_dbfs() const {
    return static_cast<std::int16_t>(-kBandCentiDb * static_cast<int>(tag >> 16 & 0xF));
  }

  // Each is given a time that is within a second or two of its answer.
  [[nodiscard]] Duration after(NetworkTime near) const {
    return Duration{static_cast<std::int32_t>(at_ns - static_cast<std::uint32_t>(near.ns))};
  }
  [[nodiscard]] NetworkTime time(NetworkTime near) const { return near + after(near); }
  [[nodiscard]] StationTime arrival(StationTime near) const {
    return near +
           Duration{static_cast<std::int32_t>(stamp - (static_cast<std::uint32_t>(near.ns) << 1)) >>
                    1};
  }
};

// Many of them. Each column has room past the last.
struct WaitingColumns {
  std::vector<std::uint32_t> at_ns;
  std::vector<std::uint32_t> tag;
  std::vector<std::uint32_t> stamp;
  std::size_t size = 0;

  void make_room(std::size_t more) {
    constexpr std::size_t kOverrun = 16;
    if (const std::size_t room = size + more + kOverrun; at_ns.size() < room) {
      const auto grow = [room](auto&... lists) { (lists.resize(room), ...); };
      grow(at_ns, tag, stamp);
    }
  }
  void set(std::size_t row, const Waiting& waiting) {
    at_ns[row] = waiting.at_ns;
    tag[row] = waiting.tag;
    stamp[row] = waiting.stamp;
  }
  [[nodiscard]] Waiting operator[](std::size_t row) const {
    return {at_ns[row], tag[row], stamp[row]};
  }
};

}  // namespace wam::engine
