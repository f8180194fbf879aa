#include "engine/mode_s/mode_s_sketch.h"

#include <algorithm>

#include "engine/mode_ac/tracking/neighbour.h"

namespace wam::engine {
namespace {

// Four turns of an approach radar. Older replies say little about a turning aircraft.
constexpr Duration kGlimpseLasts = 18s;
constexpr std::size_t kMostGlimpses = 16;
constexpr std::size_t kMostTimings = 4;
constexpr Duration kFitEvery = 400ms;
constexpr Duration kSettledFor = 1200ms;  // By a sighting with a velocity.
constexpr std::size_t kMostHyperbolas = 3;
// One reply may have its address from a bit error, and three may fit a wrong place.
constexpr std::size_t kSureGlimpses = 4;

// A vaguer sighting would lay claim to its neighbours' replies.
constexpr double kWorstSigmaM = 400;
constexpr double kKnownVelocityMPerS = 25;
// For so long a velocity is worth passing on, even in a turn.
constexpr Duration kVelocityLasts = 3s;
constexpr double kAgreeingVariances = 6;  // Of both axes together, so 3.5 standard deviations.

Ecef position_of(const Sighting& sighting) {
  return Eigen::Vector3f(sighting.position_ecef_m.data()).cast<double>();
}

}  // namespace

void ModeSSketch::add(const Frame& frame, WallTime heard, std::span<const Timing> timings,
                      bool address_is_sure) {
  if (heard < heard_) {
    return;
  }
  heard_ = heard;
  heard_surely_ = address_is_sure ? heard : heard_surely_;
  has_news_ |= heights_.last_altitude().ns == 0 && mode_s_altitude(frame);
  heights_.hear(frame, heard);
  if (const auto squawk = mode_s_squawk(frame)) {
    has_news_ |= squawk != squawk_;
    squawk_ = squawk;
    squawk_time_ = heard;
  }
  if (!timings.empty()) {
    heard_at_ = floats(timings.front().station_ecef_m);
  }
  if (timings.size() < 2) {
    return;
  }
  std::erase_if(hyperbolas_,
                [&](const Hyperbola& old) { return heard - old.time > kGlimpseLasts; });
  if (hyperbolas_.size() >= kMostHyperbolas) {
    hyperbolas_.erase(hyperbolas_.begin());
  }
  has_news_ |= hyperbolas_.empty();
  hyperbolas_.push_back(
      {heard, floats(timings[0].station_ecef_m), floats(timings[1].station_ecef_m),
       static_cast<float>((timings[1].time_ns - timings[0].time_ns) * kLightMetresPerNs)});
  if (address_is_sure) {
    std::erase_if(glimpses_, [&](const Glimpse& old) { return heard - old.time > kGlimpseLasts; });
    if (glimpses_.size() >= kMostGlimpses) {
      glimpses_.erase(glimpses_.begin());
    }
    timings = timings.first(std::min(timings.size(), kMostTimings));
    glimpses_.push_back({heard, {timings.begin(), timings.end()}});
    grown_ = true;
  }
}

std::optional<std::int32_t> ModeSSketch::pressure_alt_ft(WallTime time) const {
  return heights_.believed(time).pressure_alt_ft(time);
}

std::optional<Code> ModeSSketch::squawk() const {
  return heard_ - squawk_time_ < kIdentityLasts ? squawk_ : std::nullopt;
}

std::optional<Motion> ModeSSketch::fit(const Context& context, const ModeSTrack* track) const {
  const WallTime time = glimpses_.back().time;
  MotionClues clues{glimpses_, heights_.believed(time)};
  if (track != nullptr && std::chrono::abs(time - track->last_fix()) < kGlimpseLasts) {
    clues.track = &track->filter();
    clues.seed = track->filter().position_at(time);
  } else if (last_) {
    clues.seed = position_of(*last_);
  }
  clues.regional_offset =
      regional_offset(context, clues.seed.value_or(glimpses_.back().timings.front().station_ecef_m),
                      pressure_alt_ft(heights_.last_altitude()).value_or(0) * kMetresPerFoot);
  return fit_motion(clues);
}

std::optional<Sighting> ModeSSketch::sight(const Context& context, Address address,
                                           const ModeSTrack* track) {
  const bool settled =
      last_ && last_->velocity_ecef_m_per_s && context.tick().time - last_->time < kSettledFor;
  if (!grown_ || settled || glimpses_.empty() ||
      std::chrono::abs(context.tick().time - tried_) < kFitEvery) {
    return std::nullopt;
  }
  tried_ = context.tick().time;
  grown_ = false;
  // Only a track has the timing to check an altitude by.
  if (track != nullptr && (track->heights().disbelieves() ||
                           track->heights().last_altitude() > heights_.last_altitude())) {
    heights_ = track->heights();
  }
  if (track != nullptr && track->claims().squawk_time() >= squawk_time_) {
    squawk_ = track->claims().squawk(heard_);
    squawk_time_ = track->claims().squawk_time();
  }
  const std::optional<Motion> motion = fit(context, track);
  last_.reset();
  if (!motion || major_sigma_m(motion->place.covariance_m2) > kWorstSigmaM) {
    return std::nullopt;
  }
  const Ecef& position = motion->place.position_ecef_m;
  last_ = {
      .target = track != nullptr ? track->target() : Target{TargetKind::kModeS, address, 0},
      .time = motion->time,
      .position_ecef_m = floats(position),
      .sigma_m = static_cast<float>(major_sigma_m(motion->place.covariance_m2)),
      .pressure_alt_ft = pressure_alt_ft(motion->time),
      .squawk = squawk(),
      .squawk_time = squawk_time_,
      .confirmed = glimpses_.size() >= kSureGlimpses || (track != nullptr && track->confirmed())};
  last_->confirmed &= track == nullptr || !track->is_ambiguous();
  if (motion->velocity_sigma_m_per_s < kKnownVelocityMPerS) {
    last_->velocity_ecef_m_per_s =
        floats(motion->velocity_ecef_m_per_s +
               heights_.believed(motion->time).climb_m_per_s().value_or(0) * position.normalized());
  }
  return last_;
}

std::optional<Rumour> ModeSSketch::rumour(Address address) {
  const std::optional<std::int32_t> altitude_ft = pressure_alt_ft(heights_.last_altitude());
  // Noise makes up an address at one station, but not twice.
  const bool real = heard_ - heard_surely_ < kGlimpseLasts &&
                    (!hyperbolas_.empty() || (altitude_ft && squawk_ && heard_at_));
  if (last_ || !real || (!has_news_ && heard_ - rumoured_ < kFitEvery)) {
    return std::nullopt;
  }
  rumoured_ = heard_;
  has_news_ = false;
  return Rumour{
      {TargetKind::kModeS, address, 0}, heard_, altitude_ft, squawk(), hyperbolas_, *heard_at_};
}

std::optional<SignOfLife> ModeSSketch::sign_of_life(Address address, const ModeSTrack* track) {
  if (!heard_at_ || heard_ == signed_ || (track == nullptr && glimpses_.empty())) {
    return std::nullopt;
  }
  signed_ = heard_;
  return SignOfLife{track != nullptr ? track->target() : Target{TargetKind::kModeS, address, 0},
                    heard_, *heard_at_};
}

void ModeSSketch::complete(const ModeSTrack& track, Sighting& sighting) const {
  if (squawk_time_ > sighting.squawk_time) {
    sighting.squawk = squawk();
    sighting.squawk_time = squawk_time_;
  }
  if (!sighting.pressure_alt_ft && !track.heights().disbelieves()) {
    sighting.pressure_alt_ft = pressure_alt_ft(sighting.time);
  }
  if (!sighting.velocity_ecef_m_per_s && last_ && sighting.time - last_->time < kVelocityLasts) {
    sighting.velocity_ecef_m_per_s = last_->velocity_ecef_m_per_s;
  }
}

bool ModeSSketch::bears_out(WallTime sent, const Fix& fix) const {
  if (!last_ || glimpses_.size() < 2) {
    return false;
  }
  const TrackEstimate expected = ModeSNeighbour{.last = *last_}.predict(sent);
  const Eigen::Vector2d miss_m = east_north_up(fix.position_ecef_m).topRows<2>() *
                                 (fix.position_ecef_m - expected.position_ecef_m);
  return miss_m.squaredNorm() <
         kAgreeingVariances * (expected.covariance_m2 + fix.covariance_m2).trace();
}

bool ModeSSketch::expired(WallTime now) const {
  return std::chrono::abs(now - heard_) > kGlimpseLasts;
}

}  // namespace wam::engine
