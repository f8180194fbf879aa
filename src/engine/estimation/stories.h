// The chance that one fix breaks the promise, summed over the stories of what may be wrong.
#pragma once

#include <Eigen/Core>
#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "engine/packs.h"
#include "engine/solving/solver.h"

namespace wam::engine {

// The promise is of the 95th percentile. That is for a glitch, which spoils one report, and a
// lasting fault spoils many in a row.
constexpr double kWorstGlitchRisk = 0.05;
constexpr double kWorstRisk = 0.01;
// Well under the prior of a wrong survey, so that an untested site gets no benefit of the doubt.
constexpr double kWorstUntestedRisk = 0.0002;

// One story, or a pack of them.
template <class Real>
struct StoryOf {
  Real chance = 0;
  Real evidence = 0;  // The log of the residuals' likelihood ratio.
  Real allowed = kWorstRisk;
  Real lasting = 0;  // Its chance, if it belongs in the ellipse.
  // How far the fix is off: east, north, in its timed height, and in the map's.
  std::array<Real, 4> mean_m{0, 0, 0, 0};
  std::array<Real, 4> spread_m2{0, 0, 0, 0};
  Real across_m2 = 0;  // Between east and north.
};

// Gathers the stories of one fix, and then weighs them all at once. It keeps its memory for the
// next.
class Stories {
 public:
  enum Quantity : std::uint8_t { kPlace, kTimedHeight, kMap, kQuantities };

  static constexpr double kPromisedM = 150;

  struct Sum {
    std::array<std::optional<Doubt>, kQuantities> doubts;
    // The mean square of the error by the likely ones: east and north, and in the two heights.
    Eigen::Matrix2d level_m2 = Eigen::Matrix2d::Zero();
    Eigen::Vector2d heights_m2 = Eigen::Vector2d::Zero();
  };

  void begin(const Eigen::Matrix2d& fix_m2, double noise_m, double height_noise_m);

  // The first `count`, which are of one fault, or of one each.
  void add(const StoryOf<Doubles>& some, int count, std::span<const Fault> faults) {
    if (count_ + Doubles::kSize + Floats::kSize > room_) [[unlikely]] {
      grow();
    }
    float* to = &fields_[count_];
    const auto put = [&to, room = room_](const Doubles& field) {
      using Narrow [[gnu::vector_size(kPackBytes / 2)]] = float;
      const Narrow narrow = __builtin_convertvector(field.all, Narrow);
      std::memcpy(std::exchange(to, to + room), &narrow, sizeof narrow);
    };
    each_field(some, put);
    for (int i = 0; i < Doubles::kSize; ++i) {
      const Fault& fault = faults[std::min<std::size_t>(i, faults.size() - 1)];
      faults_[count_ + i] = fault;
      to[i] = fault.kind == FaultKind::kAltitude ? 0 : 1;  // The timing and the map are right.
    }
    count_ += count;
  }

  // Whether any of these changes the sum: it may miss, or the residuals tell for it.
  [[nodiscard]] bool may_matter(const StoryOf<Doubles>& some) const {
    const auto& [east_m, north_m, timed_m, map_m] = some.mean_m;
    const Doubles off_m =
        sqrt(square(east_m) + square(north_m) + max(square(timed_m), square(map_m)));
    const Doubles spread_m2 = some.spread_m2[0] + some.spread_m2[1] +
                              max(some.spread_m2[2], some.spread_m2[3]) + most_noise_m2_;
    return any_less(0, max(max(some.evidence, some.lasting),
                           off_m + kNoTailSigmas * sqrt(spread_m2) - kPromisedM));
  }

  // Of the place, and of either height.
  [[nodiscard]] double most_noise_m() const { return std::sqrt(most_noise_m2_); }

  [[nodiscard]] Sum sum();

 private:
  static constexpr double kNoTailSigmas = 5;
  // Those of a story, whether it bears on heights, and then for each quantity its part of the risk.
  static constexpr std::size_t kFields = sizeof(StoryOf<float>) / sizeof(float) + 1;
  static constexpr std::size_t kAllFields = kFields + 2 * std::size_t{kQuantities};

  static void each_field(auto& story, const auto& visit) {
    visit(story.evidence);
    visit(story.chance);
    visit(story.allowed);
    visit(story.lasting);
    unrolled<4>([&](int i) { visit(story.mean_m[i]); });
    unrolled<4>([&](int i) { visit(story.spread_m2[i]); });
    visit(story.across_m2);
  }
  struct Miss;

  void grow();
  [[nodiscard]] StoryOf<Floats> pack_at(std::size_t first) const;
  [[nodiscard]] std::array<Miss, kQuantities> misses_of(const StoryOf<Floats>& some) const;
  [[nodiscard]] Doubt chief_of(Quantity quantity, float log_unit, float odds) const;

  Eigen::Matrix2f counts_;  // How much of the fix's error a track that can be reported takes on.
  std::array<float, kQuantities> noise_m2_{};
  double most_noise_m2_ = 0;
  std::size_t count_ = 0;
  std::size_t room_ = 0;
  std::vector<float> fields_;  // Each has `room_` numbers.
  std::vector<Fault> faults_;
};

}  // namespace wam::engine
