// Seeded randomness. Every aircraft, station and kind of fault draws from a stream of its own, so
// a run depends neither on the number of threads nor on how long it goes on.
#pragma once

#include <boost/random/normal_distribution.hpp>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <numbers>

namespace wam::sim {

constexpr double kPi = std::numbers::pi;
constexpr double kRadiansPerDegree = kPi / 180;

enum class Stream : std::uint8_t {
  kMap,
  kWeather,
  kLayout,
  kStart,
  kFaults,
  kRoutes,
  kAircraft,
  kBeacon,
  kShadow,
  kReceiver,
  kClock,
  kLink,
  kParty,
  kQuirk,
  kSatellites,
  kDetection,
};

// SplitMix64: eight bytes of state, so it is cheap to start one for each thing simulated.
class Random {
 public:
  using result_type = std::uint64_t;

  Random(std::uint64_t seed, Stream stream, std::uint64_t index = 0)
      : state_(mix(mix(mix(seed + kStep) + static_cast<std::uint64_t>(stream)) + index)) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }
  result_type operator()() { return mix(state_ += kStep); }

  double unit() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  double uniform(double low, double high) { return low + (high - low) * unit(); }
  double log_uniform(double low, double high) { return low * std::pow(high / low, unit()); }
  double normal(double sigma) { return sigma * boost::random::normal_distribution<>()(*this); }
  double exponential(double mean) { return -mean * std::log(1 - unit()); }
  double angle() { return uniform(0, 2 * kPi); }
  double sign() { return chance(0.5) ? 1 : -1; }
  bool chance(double probability) { return unit() < probability; }
  std::size_t below(std::size_t count) { return (*this)() % count; }

  template <class Container>
  const auto& pick(const Container& choices) {
    return choices[below(choices.size())];
  }

 private:
  static constexpr std::uint64_t kStep = 0x9E3779B97F4A7C15;

  static std::uint64_t mix(std::uint64_t z) {
    z = (z ^ (z >> 30)) * 0xBF58476D1CE4E5B9;
    z = (z ^ (z >> 27)) * 0x94D049BB133111EB;
    return z ^ (z >> 31);
  }

  std::uint64_t state_;
};

}  // namespace wam::sim
