#include "engine/mode_ac/grouping/source.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "engine/mode_ac/grouping/clustering.h"
#include "engine/mode_ac/tracking/crossing.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr double kAccelerationMPerS2 = 3;  // A gentle turn.
constexpr double kClimbMPerS = 15;
constexpr double kLeastHeightSigmaM = 150;

// A difference of two arrivals moves by up to twice the aircraft's error, and by their own noise.
constexpr double kToleranceSigmas = 3;
constexpr double kLeastToleranceM = 60;

struct Implied {
  double sent_m = 0;
  std::uint32_t place = 0;
  std::uint32_t ear = 0;  // Its station's place among the ears.

  auto operator<=>(const Implied&) const = default;
};

// When each reception at `ears` was sent, if from `position`. Valid until the next call.
std::span<Implied> implied_by(const Burst& burst, std::span<const StationIndex> ears,
                              const Eigen::Vector3f& position, double slowness) {
  thread_local std::vector<Implied> room;
  if (room.size() <= burst.size()) {
    room.resize(burst.size() + 1);
  }
  Implied* const first = room.data();
  Implied* next = first;
  // With no branch on how many each ear has, which would be mispredicted.
  for (std::uint32_t ear = 0; ear < ears.size(); ++ear) {
    const std::uint32_t last = burst.last_at(ears[ear]);
    next->place = last;
    next->ear = ear;
    next += static_cast<std::size_t>(last != Burst::kNowhere);
  }
  std::array<double, Source::kMostEars> paths_m;
  for (const Implied& one : std::span(first, next)) {
    paths_m[one.ear] = (burst.station_of(one.place) - position).norm() * slowness;
  }
  for (Implied* one = first; one != next; ++one) {
    const std::uint32_t place = one->place;
    one->sent_m = burst.at_m(place) - paths_m[one->ear];
    next->place = burst.before(place);
    next->ear = one->ear;
    next += static_cast<std::size_t>(burst.before(place) != Burst::kNowhere);
  }
  return {first, next};
}

// Sorts those of `all` that may be in a cluster. Valid until the next call.
std::span<const Implied> clustered(std::span<Implied> all, double window_m) {
  constexpr std::size_t kMostComparedInPairs = 12;
  if (all.size() > kMostComparedInPairs) {
    thread_local std::vector<Implied> some;
    list_clustered(all, window_m, Source::kFewestAgreeing, some);
    return some;
  }
  // Each one's rank is the number before it, which needs no branch.
  thread_local std::array<Implied, kMostComparedInPairs> sorted;
  std::array<std::uint8_t, kMostComparedInPairs> ranks{};
  std::size_t close_pairs = 0;
  for (std::size_t i = 1; i < all.size(); ++i) {
    std::uint8_t rank = 0;
    for (std::size_t j = 0; j < i; ++j) {
      const double apart_m = all[i].sent_m - all[j].sent_m;
      close_pairs += static_cast<std::size_t>(std::abs(apart_m) < window_m);
      rank += static_cast<std::uint8_t>(!(apart_m < 0));
      ranks[j] += static_cast<std::uint8_t>(apart_m < 0);
    }
    ranks[i] = rank;
  }
  if (close_pairs < Source::kFewestAgreeing) {
    return {};
  }
  for (std::size_t i = 0; i < all.size(); ++i) {
    sorted[ranks[i]] = all[i];
  }
  return std::span(sorted).first(all.size());
}

// Each station counts once, and by how closely it agrees. Or a vague source, whose window holds
// more receptions of others, would claim before a sharp one.
double support_for(double sent_m, std::span<const Implied> agreeing) {
  std::array<double, Source::kMostEars> best{};
  for (const Implied& one : agreeing) {
    best[one.ear] =
        std::max(best[one.ear], 1 / (1 + square((one.sent_m - sent_m) / kLeastToleranceM)));
  }
  return std::accumulate(best.begin(), best.end(), 0.0);
}

}  // namespace

void Source::update(NetworkTime time, const Fix& fix, const Group& group) {
  const double sigma_m = major_sigma_m(fix.covariance_m2);
  if (time_.ns != 0) {
    // A Kalman step on velocity alone. The position is always that of the last fix.
    const double seconds = to_seconds(time - time_);
    const Eigen::Vector3d up = fix.position_ecef_m.normalized();
    Eigen::Vector3d miss_m = fix.position_ecef_m - position_at(time);
    miss_m -= up * up.dot(miss_m);
    const double variance = square(speed_sigma_m_per_s_) + square(kAccelerationMPerS2) * seconds;
    const double noise_m2 = square(sigma_m) + square(sigma_m_);
    const double gain = variance * seconds / (variance * square(seconds) + noise_m2);
    velocity_m_per_s_ += (gain * miss_m).cast<float>();
    speed_sigma_m_per_s_ = static_cast<float>(std::sqrt(variance * (1 - gain * seconds)));
  }
  began_ = time_.ns == 0 ? time : began_;
  found_ = time - std::max(time_, served_until_ - 1s) > kShortestCrossing ? time : found_;
  time_ = time;
  position_m_ = fix.position_ecef_m.cast<float>();
  sigma_m_ = static_cast<float>(sigma_m);
  height_m_ = static_cast<float>(fix.height.value_m);
  height_sigma_m_ = static_cast<float>(fix.height.sigma_m);

  const auto old_ears = ears_;
  ears_.clear();
  for (std::size_t i = 0; i < std::min(group.size(), kMostEars); ++i) {
    ears_.push_back(group[i].station);
  }
  for (const StationIndex ear : old_ears) {
    if (ears_.size() < kMostEars && std::ranges::find(ears_, ear) == ears_.end()) {
      ears_.push_back(ear);
    }
  }
}

bool Source::is_just_found(NetworkTime time) const { return time - found_ < kBeamPass; }

Ecef Source::position_at(NetworkTime time) const {
  return position_m_.cast<double>() + to_seconds(time - time_) * velocity_m_per_s_.cast<double>();
}

double Source::tolerance_m(NetworkTime time) const {
  const double seconds = std::abs(to_seconds(time - time_));
  const double drift_m = seconds * (speed_sigma_m_per_s_ + 0.5 * kAccelerationMPerS2 * seconds);
  return kLeastToleranceM + kToleranceSigmas * (std::min(sigma_m_, 30.0F) + drift_m);
}

Height Source::height(NetworkTime time) const {
  return {height_m_,
          height_sigma_m_ + kLeastHeightSigmaM + kClimbMPerS * std::abs(to_seconds(time - time_))};
}

Guess Source::guess(const Heard& heard, Air air) const {
  const Ecef position = position_at(heard.time);
  const double path_m =
      (heard.site->position_ecef_m - position).norm() * slowness_from(height_m_, air);
  return {position, height_m_, heard.at_m - path_m, tolerance_m(heard.time)};
}

std::size_t Source::find_signs(const Burst& burst, std::vector<Sign>& signs) {
  const double window_m = tolerance_m(burst.epoch());
  if (window_m > kWidestToleranceM) {
    return 0;
  }
  const std::span<Implied> all = implied_by(burst, ears(), position_at(burst.epoch()).cast<float>(),
                                            slowness_from(height_m_, burst.air()));
  const std::span<const Implied> sent = clustered(all, window_m);
  for (std::size_t first = 0; first + kFewestAgreeing <= sent.size(); ++first) {
    std::size_t end = first + 1;
    while (end < sent.size() && sent[end].sent_m - sent[first].sent_m < window_m) {
      ++end;
    }
    if (end - first >= kFewestAgreeing) {
      const std::span<const Implied> agreeing = sent.subspan(first, end - first);
      const Implied& middle = agreeing[agreeing.size() / 2];
      signs.push_back({support_for(middle.sent_m, agreeing), middle.place, this});
      first = end - 1;
    }
  }
  return all.size();
}

}  // namespace wam::engine
