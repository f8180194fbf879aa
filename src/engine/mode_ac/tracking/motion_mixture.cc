#include "engine/mode_ac/tracking/motion_mixture.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>

#include "engine/estimation/height_filter.h"
#include "engine/estimation/track_filter.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;
using Component = MotionMixture::Component;

// The density of random jerk in straight flight, and what a turn adds as its acceleration swings.
constexpr double kSteadyJerkM2PerS5 = 0.01;
constexpr double kTurnJerkPerS = 0.05;

constexpr std::size_t kMostComponents = 6;
constexpr double kLeastWeight = 1e-4;
constexpr double kLeastWeightToBranch = 0.02;
constexpr double kAlikeDivergence = 12;
// A neighbour's reception that fits does so again at the radar's next pulse, so the odds of a
// pass's later replies count only to this power (journal/garbled-replies.md).
constexpr double kRepeatPower = 0.4;
// The error of an altitude is the same at the next pass.
constexpr double kAltitudeWidening = 1.5;

// What may have become of one component.
struct Outcome {
  double weight = 0;
  const Kinematics* parent = nullptr;
  Agreement agreement;  // No members if the reply is not this aircraft's.
};
using Outcomes = boost::container::small_vector<Outcome, 24>;

double jerk_m2_per_s5(const Kinematics& motion) {
  return kSteadyJerkM2PerS5 + kTurnJerkPerS * motion.mean.tail<2>().squaredNorm();
}

Component after(const Manoeuvre& manoeuvre, double seconds, Component component) {
  component.weight *= manoeuvre.chance(seconds);
  Kinematics& motion = component.motion;
  motion.allow_turn(seconds, square(manoeuvre.acceleration_m_per_s2));
  motion.allow_swerve(seconds, square(manoeuvre.swerve_m_per_s) * Eigen::Vector3d{1, 1, 0.1} +
                                   Eigen::Vector3d{0, 0, square(manoeuvre.pull_m_per_s)});
  motion.covariance.diagonal().head<3>().array() += square(manoeuvre.jump_m);
  return component;
}

// The member, other than the first, that the position hangs on most.
std::ptrdiff_t key_cue(const Cues& cues, const Agreement& agreement) {
  std::size_t key = 0;
  double most = -1;
  for (std::size_t i = 1; i < cues.all.size(); ++i) {
    const Eigen::Vector3d off = cues.all[i].direction - cues.all[0].direction;
    const double leverage = off.dot(agreement.covariance_m2 * off) / cues.all[i].variance_m2;
    if ((agreement.members >> cues.all[i].source & 1U) != 0 && leverage > most) {
      most = leverage;
      key = i;
    }
  }
  return static_cast<std::ptrdiff_t>(key);
}

// The likeliest few, with those that are alike as one.
std::vector<Component> likeliest(Outcomes& outcomes) {
  std::ranges::stable_sort(outcomes, std::greater{}, &Outcome::weight);
  std::vector<Component> components;
  components.reserve(kMostComponents);
  for (const auto& [weight, parent, agreement] : outcomes) {
    if (weight < kLeastWeight * outcomes.front().weight) {
      break;
    }
    const Kinematics child = agreement.members == 0
                                 ? *parent
                                 : parent->given(agreement.shift_m, agreement.covariance_m2);
    const auto twin = std::ranges::find_if(components, [&](const Component& kept) {
      return kept.motion.divergence(child) < kAlikeDivergence;
    });
    if (twin != components.end()) {
      twin->weight += weight;
      twin->motion.absorb(child, weight / twin->weight);
    } else if (components.size() < kMostComponents) {
      components.push_back({weight, child});
    }
  }
  return components;
}

}  // namespace

double Manoeuvre::chance(double seconds) const {
  return per_s * (std::abs(seconds) + to_seconds(kBeamPass));
}

Eigen::Vector3d Manoeuvre::spread_m2(double seconds) const {
  const double swerve_m2 = square(swerve_m_per_s * seconds) / 3;
  const double level_m2 = square(acceleration_m_per_s2 * seconds * seconds) / 20 + swerve_m2;
  return Eigen::Vector3d{level_m2, level_m2, 0.1 * swerve_m2 + square(pull_m_per_s * seconds) / 3}
             .array() +
         square(jump_m);
}

MotionMixture::MotionMixture(WallTime time, Ecef origin, const Kinematics& motion)
    : time_(time), origin_(std::move(origin)), components_{{1, motion}} {
  sum_up();
}

void MotionMixture::update(WallTime time, const Cues& cues, double other_odds) {
  const bool new_pass = time - pass_began_ > kBeamPass;
  pass_began_ = new_pass ? time : pass_began_;
  advance(to_seconds(time - std::exchange(time_, time)), new_pass);

  const Eigen::Vector3d about_m = rough_axes(origin_) * (cues.about - origin_);
  const auto counted = [&](double odds) {
    return new_pass ? odds / other_odds : maths::exp(kRepeatPower * maths::log(odds / other_odds));
  };
  Outcomes outcomes;
  double best = 0;  // The greatest weight so far, were no odds discounted.
  for (const auto& [weight, motion] : components_) {
    outcomes.push_back({weight, &motion});
    best = std::max(best, weight * other_odds);
    // With all receptions that agree, and without the one that it leans on most.
    Cues rest = cues.moved_by(motion.mean.head<3>() - about_m);
    for (int tries = weight > kLeastWeightToBranch ? 2 : 1; tries > 0; --tries) {
      const Agreement agreement =
          best_agreement(rest, motion.covariance.topLeftCorner<3, 3>(),
                         std::max(kLeastWeight * best / weight, 0.1 * other_odds), 2);
      if (agreement.members == 0) {
        break;
      }
      best = std::max(best, weight * agreement.odds);
      outcomes.push_back({weight * counted(agreement.odds), &motion, agreement});
      rest.all.erase(rest.all.begin() + key_cue(rest, agreement));
    }
  }
  components_ = likeliest(outcomes);
  sum_up();
}

// Between passes each component may have begun or ended a turn, and all may be far off.
void MotionMixture::advance(double seconds, bool new_pass) {
  const auto fly = [seconds](Kinematics& motion) {
    motion.advance(seconds);
    motion.allow_swerve(seconds, {0, 0, kClimbNoiseM2PerS3 * seconds});
    motion.allow_turn(seconds, seconds * jerk_m2_per_s5(motion));
  };
  const std::size_t count = components_.size();
  components_.reserve(new_pass ? 2 * count + 2 : 0);
  for (std::size_t i = 0; i < count; ++i) {
    fly(components_[i].motion);
    if (new_pass && components_[i].weight > kLeastWeightToBranch) {
      components_.push_back(after(kTurn, seconds, components_[i]));
    }
  }
  if (new_pass) {
    fly(overall_);
    components_.push_back(after(kHardTurn, seconds, {1, overall_}));
    if (seconds > kShortestPullS) {
      components_.push_back(after(kPull, seconds, {1, overall_}));
    }
  }
}

void MotionMixture::on_altitude(Height height) {
  const Height up{height.value_m - vertical_at(origin_).height_m,
                  kAltitudeWidening * height.sigma_m};
  for (Component& component : components_) {
    component.motion.measure_up(up);
  }
  sum_up();
}

// Scales the weights to a sum of 1, and moves the origin to the mean.
void MotionMixture::sum_up() {
  double sum = components_.front().weight;
  overall_ = components_.front().motion;
  for (const Component& component : std::span(components_).subspan(1)) {
    sum += component.weight;
    overall_.absorb(component.motion, component.weight / sum);
  }
  for (Component& component : components_) {
    component.weight /= sum;
    component.motion.mean.head<3>() -= overall_.mean.head<3>();
  }
  origin_ += rough_axes(origin_).transpose() * overall_.mean.head<3>();
  overall_.mean.head<3>().setZero();
}

Forecast MotionMixture::predict(WallTime time) const {
  const double seconds = to_seconds(time - time_);
  Forecast prediction = overall_.predict(origin_, seconds);
  const double cubed_s3 = std::abs(seconds) * square(seconds);
  prediction.covariance_m2.diagonal().head<2>().array() +=
      jerk_m2_per_s5(overall_) * cubed_s3 * square(seconds) / 20;
  prediction.covariance_m2(2, 2) += kClimbNoiseM2PerS3 * cubed_s3 / 3;
  return prediction;
}

}  // namespace wam::engine
