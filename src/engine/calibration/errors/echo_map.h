// Standing multipath: a reflector makes one station late for the aircraft in one direction.
//
// Each sector of the horizon weighs two stories, "nothing here" and "a delay of its own", by Bayes'
// rule. A clear sector therefore adds no noise of estimation, and a lone echo convinces nobody.
#pragma once

#include <Eigen/Core>
#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/serial.h"
#include "engine/calibration/errors/source.h"

namespace wam::engine {

constexpr std::size_t kSectorCount = 24;

// Of about equal width, round from east through north.
[[nodiscard]] inline std::size_t sector_of(const Eigen::Vector2f& east_north) {
  const float sum = std::abs(east_north.x()) + std::abs(east_north.y());
  const float across = sum > 0 && sum < 1e30F ? east_north.x() / sum : 1;
  const float quarters = east_north.y() >= 0 ? 1 - across : 3 + across;
  return static_cast<std::size_t>(quarters * (kSectorCount / 4.0F)) % kSectorCount;
}

// What to take off an arrival from one sector, and the standard deviation of what is left.
struct Echo {
  std::int16_t late_ns = 0;
  std::uint16_t sigma_ns = 0;

  bool operator==(const Echo&) const = default;
};
using Echoes = std::array<Echo, kSectorCount>;

class EchoMap {
 public:
  // `late_ns` has had no Echo taken off, and `variance_ns2` is what it would have in a clear
  // sector.
  void learn(std::size_t sector, double late_ns, double variance_ns2, SourceId source);

  [[nodiscard]] const Echoes& echoes() const { return echoes_; }
  // How many sectors more likely than not have a delay.
  [[nodiscard]] int count() const;
  // Whether another sample from there is likely to change much.
  [[nodiscard]] bool in_question() const { return in_question_ != 0; }

  // Of the sectors that have had a sample.
  struct Roughness {
    double sum_ns2 = 0;  // The squares of their delays.
    double sectors = 0;
    std::vector<double> stations_ns2;  // What each gave to the sum.

    // Reflectors at one or two stations say nothing of the others.
    [[nodiscard]] double mean_ns2() const;
  };
  void add_to(Roughness& roughness) const;
  // With the doubt of sectors that have had few samples, where the mean square of a delay is that.
  [[nodiscard]] Echoes echoes_amid(float roughness_ns2) const;

  void write(serial::Writer& writer) const;
  void read(serial::Reader& reader);

 private:
  static constexpr std::uint16_t kFirstSigmaNs = 150;

  struct Sector {
    // The delay, if there is one.
    std::int16_t late_ns = 0;
    std::uint16_t sigma_ns = kFirstSigmaNs;
    std::int16_t evidence = 0;  // The logarithm of the likelihood ratio, in eighths.
    SourceId source = 0;        // Of the last sample.
  };

  void conclude(std::size_t sector);

  std::array<Sector, kSectorCount> sectors_;
  Echoes echoes_;                             // These follow from `sectors_`.
  std::array<float, kSectorCount> tested_{};  // From 0 to 1.
  std::uint32_t in_question_ = 0;
};

}  // namespace wam::engine
