// One account of a region: the faults that it has, and the values of all that is unknown.
#pragma once

#include <Eigen/Core>
#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "engine/calibration/echo.h"
#include "engine/calibration/fit/evidence.h"
#include "engine/solving/propagation.h"

namespace wam::engine {

// Receivers are built for Mode S, and many a make stamps Mode A/C at another point.
[[nodiscard]] inline Fault mode_ac_offset_of(StationId station) {
  return {FaultKind::kFrameOffset, station, static_cast<std::uint32_t>(SignalKind::kModeAc)};
}
[[nodiscard]] inline bool is_a_mode_ac_offset(const Fault& fault) {
  return fault == mode_ac_offset_of(fault.subject);
}

struct AdoptedFault {
  Fault fault;
  std::uint8_t size = 0;  // In sizes_of().
  Eigen::Vector3d value_m = Eigen::Vector3d::Zero();
  bool is_rough = false;  // A place whose prior is Story::survey_m instead. See survey.h.

  [[nodiscard]] const FaultSize& prior() const { return sizes_of(fault.kind)[size]; }
  [[nodiscard]] double size_m() const {
    return fault.is_random() ? prior().sigma_m : value_m.norm();
  }
};

struct StationStory {
  double bias_m = 0;       // By which its clock is late.
  bool is_edited = false;  // An edit has moved it far, and replies have yet to test it there.
  // These two are read from what the fit leaves unexplained.
  std::optional<float> noise_m2;
  Echoes echoes{};
  WallTime drifts_until;  // After a change, the bias may go on changing at a steady rate.
  double drift_m_per_s = 0;
};

// What replies that were dropped after a change had shown. The weather outlasts a site's fault, and
// would otherwise take up much of it.
struct KnownWeather {
  static constexpr int kTerms = 7;

  WallTime until;
  Eigen::Matrix<double, kTerms, 1> mean_m;
  Eigen::Matrix<double, kTerms, kTerms> information;
};

// A fault is likelier to be there, since the evidence of a change was dropped.
struct Suspicion {
  WallTime until;
  bool is_chief = false;  // It explained that change about as well as any.
  bool is_known = false;  // It is a reflector that was proved once. Hills do not move.
};

struct Story {
  static constexpr int kWeatherTerms = KnownWeather::kTerms;
  static constexpr Duration kSuspectedFor = 24h;
  static constexpr Duration kKnownFor = 24h * 365;
  static constexpr Duration kStirsFor = 3min;

  struct Aside {
    Eigen::Vector3d by_m = Eigen::Vector3d::Zero();
    float variance_m2 = 0;  // Of that, along a level axis.
  };

  std::vector<AdoptedFault> faults;
  std::map<StationId, StationStory> stations;
  Eigen::Matrix<double, kWeatherTerms, 1> weather_m = decltype(weather_m)::Zero();
  std::optional<KnownWeather> known_weather;
  // The two parts of Air less the reference atmosphere's, in its refractivity at sea level.
  Eigen::Vector2d air = Eigen::Vector2d::Zero();
  NoiseBySignal noise;
  float roughness_m2 = 0;  // The mean square of the standing echoes.
  std::map<Fault, Suspicion> suspects;
  std::map<Fault, WallTime> stirring;  // Until then it is likelier to be growing.
  double survey_m = 0;            // If all sites are off their surveys: by so much along each axis.
  std::map<Fault, Aside> asides;  // And each by this, besides any fault.

  [[nodiscard]] const AdoptedFault* find(const Fault& fault) const {
    const auto at = std::ranges::find(faults, fault, &AdoptedFault::fault);
    return at != faults.end() ? &*at : nullptr;
  }
  // Null if there is none.
  [[nodiscard]] const Aside* aside_of(const SurveyedSite& site,
                                      FaultKind kind = FaultKind::kStationPlace) const {
    const auto at = asides.find(Fault{kind, site.id}.at(site.site));
    return at != asides.end() ? &at->second : nullptr;
  }
  [[nodiscard]] bool doubts_altitude(Address aircraft) const {
    return find({FaultKind::kAltitudeOffset, aircraft}) != nullptr ||
           find({FaultKind::kAltitude, aircraft}) != nullptr;
  }
  [[nodiscard]] double log_suspicion(const Fault& fault) const;
  // Whether it may be changing, or was the chief suspect of a change.
  [[nodiscard]] bool has_changed(StationId station) const;
  void suspect(const Fault& fault, WallTime now) {
    suspects[fault].until = std::max(suspects[fault].until, now + kSuspectedFor);
  }
  // In place of any of its site that it overlaps.
  void know(const Fault& reflector, WallTime now);
  void stir(const Fault& fault, WallTime now) { stirring[fault] = now + kStirsFor; }
  void drop(const Fault& fault) {
    std::erase_if(faults, [&](const AdoptedFault& each) { return each.fault == fault; });
  }
};

[[nodiscard]] inline Air air_of(const Eigen::Vector2d& departure) {
  return {static_cast<float>(1 + departure.x()),
          static_cast<float>(refractivity(0.0) * departure.y())};
}

}  // namespace wam::engine
