// The chance that one fix breaks the promise, summed over the stories of what may be wrong.
#pragma once

#include <Eigen/Core>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/solving/solver.h"
#include "engine/wide.h"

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
  Real across_m2 = 0;   // Between east and north.
  Real of_heights = 1;  // 0 if the timing and the map are right.
};

constexpr std::size_t kStoryFields = sizeof(StoryOf<float>) / sizeof(float);

// With each field and its number. The evidence is the first.
void each_field(auto& story, const auto& visit) {
  visit(story.evidence, 0);
  visit(story.chance, 1);
  visit(story.allowed, 2);
  visit(story.lasting, 3);
  unrolled<4>([&](int i) { visit(story.mean_m[i], 4 + i); });
  unrolled<4>([&](int i) { visit(story.spread_m2[i], 8 + i); });
  visit(story.across_m2, 12);
  visit(story.of_heights, 13);
}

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

  // How noise bears on them.
  struct Noise {
    Eigen::Matrix2f counts;  // How much of the fix's error a track that can be reported takes on.
    std::array<float, kQuantities> variance_m2{};
  };

  // The most in a pack. Sums are kept in so many parts, whatever the width of the registers.
  static constexpr std::size_t kWidth = 16;

  void begin(const Eigen::Matrix2d& fix_m2, double noise_m, double height_noise_m);

  void add(const StoryOf<float>& story, const Fault& fault);
  // For so many more, whose fields and faults the caller then sets. Gives the number of the first.
  // There is room for a whole pack after the last.
  std::size_t add(std::size_t count) {
    while (count_ + count + kWidth > room_) {
      grow();
    }
    count_ += count;
    return count_ - count;
  }
  // After a story's own fields come two for each quantity, for its parts of the risk.
  [[nodiscard]] float* field(std::size_t field) { return &fields_[field * room_]; }
  [[nodiscard]] Fault* faults() { return faults_.data(); }

  [[nodiscard]] std::size_t size() const { return count_; }
  [[nodiscard]] const Noise& noise() const { return noise_; }
  // Of the place, and of either height.
  [[nodiscard]] double most_noise_m() const;

  [[nodiscard]] Sum sum();

 private:
  void grow();

  Noise noise_;
  std::size_t count_ = 0;
  std::size_t room_ = 0;
  std::vector<float> fields_;  // Each has `room_` numbers.
  std::vector<Fault> faults_;
};

}  // namespace wam::engine
