// What aircraft reveal about one station beyond its clock: a bias that the beacon paths leave, its
// real noise, and whether it stands where the survey says.
#pragma once

#include <Eigen/Core>
#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "engine/calibration/errors/cross_check.h"
#include "engine/calibration/errors/echo_map.h"
#include "engine/calibration/errors/resurvey.h"
#include "geo/time.h"

namespace wam::engine {

// One arrival from an aircraft against the other stations of its reply.
struct Residual {
  Discrepancy late_ns;
  double variance_ns2 = 0;        // That the clock table gave the arrival.
  double noise_ns2 = 0;           // The part of that which is StationErrors::noise_ns2.
  double beacon_noise_ns2 = 0;    // What beacons say that it should be.
  Eigen::Vector3d to_aircraft_m;  // From the surveyed site.

  bool firm = false;  // Whether the fix is good enough to survey by.
  std::size_t sector = 0;
  Echo echo;  // Already taken off `late_ns`, and in `variance_ns2`.
  SourceId source = 0;

  [[nodiscard]] double sigmas() const;
};

struct StationErrors {
  // Two surveys of a metre or two, and some standing multipath on the beacon paths.
  static constexpr float kFirstBiasNs2 = 12 * 12;

  double bias_ns = 0;  // By which its arrivals are late.
  float bias_ns2 = kFirstBiasNs2;
  std::optional<float> noise_ns2;  // Empty until aircraft have been heard.
  float trend = 0;                 // The recent mean of Residual::sigmas(), and of its square.
  float energy = 1;
  SourceId last_source = 0;
  std::uint8_t repeats = 0;  // Its samples in a row after the first, up to a limit.
  std::uint16_t samples = 0;
  WallTime sampled_at;
  EchoMap echo_map;

  // Where it really is, along the ECEF axes. Its arrivals are solved from there.
  std::optional<Eigen::Vector3d> shift_m;
  std::optional<Eigen::Vector3d> proposed_shift_m;  // By the last check alone.
  std::vector<PathLength> lengths;  // While the survey is new or in question. Oldest first.
  std::uint16_t new_lengths = 0;

  void learn(const Residual& residual);
  // For a residual that is too far off to learn from. It may still show where the station is.
  void keep_length(const Residual& residual);

  void move_bias(double ns);
  // The fit of the biases has kept only this share of what replies had told it.
  void fade_certainty(double kept);
  void forget_bias() {
    bias_ns = 0;
    bias_ns2 = kFirstBiasNs2;
    lengths.clear();
  }

  [[nodiscard]] bool survey_is_due() const;
  // Returns whether `shift_m` has changed. A faulty station learns no other way, so it also
  // gets its bias here. `found` is by `lengths`.
  bool take_survey(const Resurvey& found, double beacon_noise_ns2, bool faulty);

  // Whether aircraft fit it much worse than its beacons do.
  [[nodiscard]] bool is_troubled(double beacon_noise_ns2) const;
  // Whether it has had as many samples as it remembers.
  [[nodiscard]] bool is_seasoned() const;
  // Whether it has much to learn still.
  [[nodiscard]] bool is_unsettled() const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.bias_ns, self.bias_ns2, self.noise_ns2, self.trend, self.energy,
                    self.last_source, self.repeats, self.samples, self.sampled_at, self.echo_map,
                    self.shift_m, self.proposed_shift_m, self.lengths, self.new_lengths);
  }
};

// A station is not used from farther off its survey: 95% ellipses then held as little as 82%.
constexpr double kFarAwayM = 5000;

// Residuals count for no more than this, because multipath gives them a heavy tail.
constexpr double kMostResidualSigmas = 3;

}  // namespace wam::engine
