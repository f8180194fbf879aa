// A place that one Mode A/C code has lately come from. It has no identity and is never reported: it
// only predicts which receptions belong together, so a wrong one costs time and nothing else.
#pragma once

#include <cstdint>
#include <tuple>

#include "engine/mode_ac/degarbling/search_gate.h"
#include "engine/mode_ac/grouping/burst.h"
#include "engine/solving/solver.h"

namespace wam::engine {

// A plain value that serial.h can encode.
class alignas(kCacheLineBytes) Source {
 public:
  // One turn of an approach radar. Each step of a climb leaves a source behind for this long.
  static constexpr Duration kLasts = 7s;
  // A vaguer source gathers other aircraft's receptions, and the solves that then fail are dear.
  // The blind search finds its replies for less.
  static constexpr float kWidestToleranceM = 600;

  void update(NetworkTime time, const Fix& fix, Air air);

  [[nodiscard]] Duration age() const { return age_ms_ * 1ms; }  // Up to a minute.
  [[nodiscard]] NetworkTime time() const { return time_; }
  [[nodiscard]] Eigen::Vector3f position_at(NetworkTime time) const {
    return position_m_ + seconds_to(time) * velocity_m_per_s_;
  }
  [[nodiscard]] float tolerance_m(NetworkTime time) const {
    // A difference of two arrivals moves by up to twice the aircraft's error, and by their noise.
    constexpr float kSigmas = 3;
    const float seconds = std::abs(seconds_to(time));
    const float drift_m = seconds * (speed_sigma_m_per_s_ + 0.5F * kAccelerationMPerS2 * seconds);
    return kLeastToleranceM + kSigmas * (std::min(sigma_m_, 30.0F) + drift_m);
  }
  [[nodiscard]] Height height(NetworkTime time) const;

  // Supposes that the free reception at `seed` is of this source.
  [[nodiscard]] Sending sending(const Burst& burst, std::uint32_t seed) const {
    const NetworkTime time = burst.ripe().time(seed);
    const Eigen::Vector3f place_m = position_at(time);
    const float path_m = (burst.station_m(seed) - place_m).norm() * slowness_;
    const float flight_ns = std::max(0.0F, std::min<float>(path_m, kFarthestHearingM)) *
                            static_cast<float>(1 / kLightMetresPerNs);
    return {burst.columns().at_ns[seed] - static_cast<std::uint32_t>(flight_ns), place_m, slowness_,
            tolerance_m(time)};
  }

  // Its replies until then add nothing that a report needs.
  [[nodiscard]] bool is_served(NetworkTime time) const {
    return rest_ns_ > 0 && time - time_ < Duration{rest_ns_};
  }
  void rest(Duration length) { rest_ns_ = static_cast<std::uint32_t>(length.count()); }
  // In its first pass after a silence. It may then have come upon a neighbour with the same code,
  // and so may the aircraft's track, which needs the plots of both.
  [[nodiscard]] bool is_just_found(NetworkTime time) const {
    return time - time_ + found_ms_ * 1ms < kBeamPass;
  }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.time_, self.rest_ns_, self.age_ms_, self.found_ms_, self.position_m_,
                    self.velocity_m_per_s_, self.speed_sigma_m_per_s_, self.sigma_m_,
                    self.height_m_, self.height_sigma_m_, self.slowness_);
  }

  static constexpr float kLeastToleranceM = 60;

 private:
  static constexpr float kAccelerationMPerS2 = 3;  // A gentle turn.

  [[nodiscard]] float seconds_to(NetworkTime time) const {
    return 1e-9F * static_cast<float>((time - time_).count());
  }

  NetworkTime time_;
  std::uint32_t rest_ns_ = 0;  // These three are counted from that time.
  std::uint16_t age_ms_ = 0;
  std::uint16_t found_ms_ = 0;
  Eigen::Vector3f position_m_ = Eigen::Vector3f::Zero();
  Eigen::Vector3f velocity_m_per_s_ = Eigen::Vector3f::Zero();  // Level.
  float speed_sigma_m_per_s_ = 150;
  float sigma_m_ = 0;
  float height_m_ = 0;
  float height_sigma_m_ = 0;
  float slowness_ = 1;
};
static_assert(sizeof(Source) == kCacheLineBytes);

}  // namespace wam::engine
