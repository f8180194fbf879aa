// Measures how much later each station stamps Mode A/C than Mode S, so that lanes can take it out.
//
// A Mode S aircraft also answers in Mode C. Within a tenth of a second it has hardly moved, so the
// time from one reply to the other is the same at every station, but for their offsets. That needs
// no position, no survey and no common clock. Each pair of stations keeps the difference that
// several aircraft agree on, and least squares joins the pairs. journal/mode-ac-offsets.md has the
// trials. A plain value that serial.h can encode.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "engine/calibration/reply_sampler.h"
#include "radio/mode_ac.h"

namespace wam::engine {

class ModeAcOffsets {
 public:
  // A Mode A/C reception of the sample.
  void hear(const Reception& reception, const Sites& sites, WallTime now);
  // `samples` are by frame and then by time. Call it about ten times a second.
  void study(std::span<const ReplySample> samples, const ClockTable& table, WallTime now);
  // Puts in force what has been measured. About once a second. False if late() is as before.
  [[nodiscard]] bool review(const Sites& sites);

  [[nodiscard]] bool has_measured(StationId station) const;
  // By StationIndex, against the middle station. Empty if all stamp alike.
  [[nodiscard]] std::vector<Duration> late(const Sites& sites) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.levels_, self.replies_, self.pairs_, self.late_);
  }

 private:
  using Offsets = boost::container::flat_map<StationId, Duration>;
  struct Level {
    Code code = 0;
    StationId station = 0;
    StationTime arrival;
    WallTime came;
  };
  // A Mode S reply, which waits for the Mode C replies that follow it.
  struct Reply {
    Address aircraft = 0;
    Code code = 0;
    WallTime came;
    std::vector<std::pair<StationId, StationTime>> arrivals;
  };
  // From the Mode S reply to a Mode C reply, at one station.
  struct Shift {
    Duration time;
    StationId station = 0;
  };
  // The second station's offset less the first's, by a running majority.
  struct Pair {
    float mean_ns = 0;
    float weight = 0;  // Per square nanosecond.
    std::uint8_t lead = 0;
    std::array<Address, 3> aircraft{};  // Different ones that have agreed, or zeros.

    void vote(double apart_ns, double own_weight, Address by);
    [[nodiscard]] bool is_known() const;
  };

  [[nodiscard]] std::vector<Shift> shifts_of(const Reply& reply, const ClockTable& table) const;
  [[nodiscard]] Offsets fit(const Sites& sites) const;
  [[nodiscard]] static bool has_three_alike(std::span<const Shift> run, const Sites& sites);
  [[nodiscard]] static bool is_from_elsewhere(const Reply& reply, std::span<const Shift> run,
                                              const ClockTable& table);
  void measure(const Reply& reply, const ClockTable& table);

  std::vector<std::vector<Level>> levels_;  // By StationIndex, which an edit may have changed.
  std::vector<Reply> replies_;
  boost::container::flat_map<std::pair<StationId, StationId>, Pair> pairs_;
  Offsets late_;
};

}  // namespace wam::engine
