#include "engine/mode_ac/degarbling/agreement.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "engine/mode_ac/degarbling/pair.h"
#include "engine/mode_ac/mode_ac_output.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Timing errors have a long tail, so their density is Student's t with seven degrees of freedom.
constexpr double kFreedom = 7;
constexpr double kPeakDensity = 0.385;
constexpr double kGate2 = 16;  // In squared standard deviations.

constexpr int kMostUpdates = 150;

// `miss2` is in squared standard deviations, and `weight` is one over the variance.
double density(double miss2, double weight) {
  return kPeakDensity * std::sqrt(weight) /
         maths::square(maths::square(1 + miss2 * (1 / kFreedom)));
}

// The state is the shift of the position, and the error of the first cue. It is held as two pairs,
// which the processor works on at once.
struct Four {
  Pair low;
  Pair high;

  [[nodiscard]] double operator[](std::size_t i) const { return i < 2 ? low[i] : high[i - 2]; }
  [[nodiscard]] double dot(const Four& other) const {
    const Pair sums = low * other.low + high * other.high;
    return sums[0] + sums[1];
  }
  [[nodiscard]] Four plus(const Four& other, double times) const {
    return {low + other.low * times, high + other.high * times};
  }
};

struct Branch {
  Four state{};
  std::array<Four, 4> covariance{};
  double odds = 1;
  std::uint32_t members = 0;
  std::uint32_t stations = 0;
  std::size_t count = 1;
};

class Search {
 public:
  Search(const Cues& cues, const Branch& root, double least_odds, std::size_t fewest)
      : count_(cues.all.size()), fewest_(fewest) {
    best_.odds = least_odds;
    const Cue& first = cues.all.front();
    // A cue that is worth far more than the rest leaves every branch hope until it has been tried.
    const bool last_first = cues.all.back().source == Cue::kInterrogation;
    for (std::size_t i = 1; i < count_; ++i) {
      const Cue& cue = !last_first ? cues.all[i] : cues.all[i > 1 ? i - 1 : count_ - 1];
      const Eigen::Vector3d off = cue.direction - first.direction;
      steps_[i] = {{Pair{off.x(), off.y()}, Pair{off.z(), -1}},
                   cue.sent_m - first.sent_m,
                   cue.variance_m2,
                   cue.worth_m * kPeakDensity,
                   1,
                   1U << cue.source,
                   cue.station_bit};
    }
    if (last_first || count_ > kMostHearings) {
      put_best_first(root, last_first ? 2 : 1);
    }
    steps_[count_].hope = 1;
    for (std::size_t i = count_ - 1; i > 0; --i) {
      Step& step = steps_[i];
      step.hope = steps_[i + 1].hope * std::max(step.peak_m / std::sqrt(step.variance_m2), 1.0);
    }
  }

  void grow(const Branch& branch, std::size_t from) {
    if (branch.count >= fewest_ && branch.odds > best_.odds) {
      best_ = branch;
    }
    if (branch.count >= kMostHearings + (branch.members >> Cue::kInterrogation)) {
      return;
    }
    for (std::size_t i = from; i < count_; ++i) {
      if (branch.count + count_ - i < fewest_ || branch.odds * steps_[i].hope <= best_.odds ||
          updates_ >= kMostUpdates) {
        return;
      }
      if ((branch.stations & steps_[i].station_bit) == 0) {
        try_with(branch, i);
      }
    }
  }

  [[nodiscard]] Agreement best() const {
    const auto& [east, north, up, own] = best_.covariance;
    return {
        best_.odds,
        best_.members,
        {best_.state[0], best_.state[1], best_.state[2]},
        Eigen::Matrix3d{
            {east[0], east[1], east[2]}, {east[1], north[1], north[2]}, {east[2], north[2], up[2]}},
        updates_};
  }

 private:
  // A cue after the first.
  struct Step {
    Four row;  // How it depends on the state.
    double later_m;
    double variance_m2;
    double peak_m;
    double hope;  // The most that it and those after it could add.
    std::uint32_t member_bit;
    std::uint32_t station_bit;
  };

  static Four pull_of(const Branch& branch, const Step& step) {
    const auto& [east, north, up, own] = branch.covariance;
    return Four{-own.low, -own.high}
        .plus(east, step.row[0])
        .plus(north, step.row[1])
        .plus(up, step.row[2]);
  }

  // In a crowd many cues are strangers'. If those that fit the root best are tried first, the first
  // branch is nearly the best, and bounds the rest. Those that are far off are not tried at all.
  void put_best_first(const Branch& root, std::size_t from) {
    constexpr double kHopeless2 = 25;  // In squared standard deviations.

    std::array<Step, kMostCues> kept;
    std::array<double, kMostCues> promises;
    std::size_t count = 0;
    for (const Step& step : std::span(steps_).first(count_).subspan(std::min(from, count_))) {
      const double variance_m2 = step.row.dot(pull_of(root, step)) + step.variance_m2;
      if (const double miss_m2 = maths::square(step.later_m); miss_m2 < kHopeless2 * variance_m2) {
        const double weight = 1 / variance_m2;
        promises[count] = std::max(0.0, step.peak_m * density(miss_m2 * weight, weight));
        kept[count++] = step;
      }
    }
    for (std::size_t i = 0; i < count; ++i) {
      std::size_t rank = from;
      for (std::size_t j = 0; j < i; ++j) {
        rank += static_cast<std::size_t>(promises[j] >= promises[i]);
      }
      for (std::size_t j = i + 1; j < count; ++j) {
        rank += static_cast<std::size_t>(promises[j] > promises[i]);
      }
      steps_[rank] = kept[i];
    }
    count_ = std::min(from, count_) + count;
  }

  void try_with(const Branch& branch, std::size_t i) {
    const Step& step = steps_[i];
    const auto& [east, north, up, own] = branch.covariance;
    ++updates_;
    const Four pull = pull_of(branch, step);
    const double variance_m2 = step.row.dot(pull) + step.variance_m2;
    const double miss_m = step.later_m - step.row.dot(branch.state);
    if (miss_m * miss_m > kGate2 * variance_m2) {
      return;
    }
    const double weight = 1 / variance_m2;
    const double odds = branch.odds * step.peak_m * std::sqrt(weight) /
                        maths::square(maths::square(1 + miss_m * miss_m * weight * (1 / kFreedom)));
    if (odds * steps_[i + 1].hope > best_.odds) {
      grow({branch.state.plus(pull, miss_m * weight),
            {east.plus(pull, -weight * pull[0]), north.plus(pull, -weight * pull[1]),
             up.plus(pull, -weight * pull[2]), own.plus(pull, -weight * pull[3])},
            odds,
            branch.members | step.member_bit,
            branch.stations | step.station_bit,
            branch.count + 1},
           i + 1);
    }
  }

  std::size_t count_;
  std::size_t fewest_;
  std::array<Step, kMostCues + 2> steps_;
  Branch best_;
  int updates_ = 0;
};

}  // namespace

Cues Cues::moved_by(const Eigen::Vector3d& off_m) const {
  Cues moved = *this;
  for (Cue& cue : moved.all) {
    cue.sent_m -= cue.direction.dot(off_m);
  }
  const std::span<Cue> agreed(moved.all.data(), grouped);
  const auto median = std::ranges::find_if(agreed, [&](const Cue& cue) {
    std::size_t earlier = 0;  // Summed, since count_if() branches.
    for (const Cue& other : agreed) {
      earlier += static_cast<std::size_t>(other.sent_m < cue.sent_m);
    }
    return earlier == (agreed.size() - 1) / 2;
  });
  if (median != agreed.end()) {
    std::iter_swap(agreed.begin(), median);
  }
  return moved;
}

double timing_density(double miss_m, double variance_m2) {
  return density(miss_m * miss_m / variance_m2, 1 / variance_m2);
}

Agreement best_agreement(const Cues& cues, const Eigen::Matrix3d& covariance_m2, double least_odds,
                         std::size_t fewest) {
  const Cue& first = cues.all.front();
  Branch root{
      .odds = cues.first_odds, .members = 1U << first.source, .stations = first.station_bit};
  for (Eigen::Index i = 0; i < 3; ++i) {
    root.covariance.at(i) = {Pair{covariance_m2(i, 0), covariance_m2(i, 1)},
                             Pair{covariance_m2(i, 2), 0}};
  }
  root.covariance[3].high[1] = first.variance_m2;
  Search search(cues, root, least_odds, fewest);
  search.grow(root, 1);
  return search.best();
}

}  // namespace wam::engine
