#include "engine/mode_ac/tracking/substance.h"

#include <algorithm>
#include <cmath>

#include "engine/mode_ac/tracking/neighbour.h"
#include "engine/mode_ac/tracking/track_score.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// What a pass with a sure reply adds, and how that falls with the logarithm of the track's error.
constexpr double kOfPass = 2;
constexpr double kUsualSigmaM = 10;
constexpr double kOfPrecision = 2.5;
constexpr double kLeastOfPass = 0.7;
constexpr double kMostOfPass = 3.5;
// An aircraft has about so many more sure passes in a second than a phantom.
constexpr double kLossPerS = 0.07;

// So that neither a slow start nor a long past counts for more than a few passes.
constexpr double kLeast = -2;
constexpr double kMost = 8;

// A track that turns up so far from where it was heading may have come upon another aircraft.
// In a formation it takes less: the nearest member with a track may be two places away.
constexpr double kLeapM = 250;
constexpr double kShareOfRoom = 0.4;
constexpr double kLeastLeapM = 60;

// In the thickest crowd. A phantom often lives on one mode's replies, and then has no squawk.
constexpr double kMostNeeded = 4.5;
constexpr double kMostNeededWithNoSquawk = 7;

}  // namespace

void Substance::on_sure_reply(WallTime began, WallTime time, const Forecast& place, double room_m) {
  const Ecef reckoned = position_ecef_m_.cast<double>() +
                        to_seconds(time - counted_) * velocity_m_per_s_.cast<double>();
  if (level_distance_m2(place.position, reckoned) >
      maths::square(std::clamp(kShareOfRoom * room_m, kLeastLeapM, kLeapM))) {
    doubt();
  }
  if (time - counted_ < TrackScore::kOneWitness) {
    return;
  }
  const double sigma_m = std::sqrt(place.level_m2());
  const double waited_s = to_seconds(time - std::max(began, counted_));
  const double before = std::max(evidence_ - kLossPerS * waited_s, kLeast);
  const double gain = std::clamp(kOfPass - kOfPrecision * maths::log(sigma_m / kUsualSigmaM),
                                 kLeastOfPass, kMostOfPass);
  evidence_ = static_cast<float>(std::min(before + gain, kMost));
  counted_ = time;
  position_ecef_m_ = place.position.cast<float>();
  velocity_m_per_s_ = place.velocity_m_per_s.cast<float>();
}

void Substance::on_evident_reply() { evidence_ = kMost; }

void Substance::doubt() {
  evidence_ = std::min(evidence_, 0.0F);
  proved_ = false;
}

bool Substance::judge(double crowding, bool has_squawk) {
  const double most_needed = has_squawk ? kMostNeeded : kMostNeededWithNoSquawk;
  proved_ = evidence_ >= kLeast + (most_needed - kLeast) * crowding / (1 + crowding);
  return proved_;
}

}  // namespace wam::engine
