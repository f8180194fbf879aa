#include "engine/estimation/stories.h"

#include <Eigen/LU>
#include <algorithm>

#include "engine/calibration/fit/doubts.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// No report is made with more noise than this.
constexpr double kMostNoiseM = 50;
// A fix that is coarser than this counts for little in any position that is reported.
constexpr double kCoarseM = 150;
// An ellipse leaves a circle about as often as its major axis would with this share of the minor's
// variance added.
constexpr float kMinorShare = 0.6F;

// The normal distribution's upper tail, to within 0.00015 (Bowling and others, 2009), is one over
// this.
Floats one_in(const Floats& sigmas) {
  constexpr float kMostSigmas = 7;
  const Floats x = min(kMostSigmas, max(-kMostSigmas, sigmas));
  return 1 + quick_exp(x * (1.5976F + 0.070566F * x * x));
}

Floats chance_of_miss(const Floats& mean_m, const Floats& variance_m2) {
  const Floats per_sigma = 1 / sqrt(variance_m2);
  const Floats near = one_in((Stories::kPromisedM - mean_m) * per_sigma);
  const Floats far = one_in((Stories::kPromisedM + mean_m) * per_sigma);
  return (near + far) / (near * far);
}

// Several faults may be true at once. They compete for what the residuals add to their odds, and
// one that explains those takes nothing else from the rest. Gives the share of its chance that each
// keeps, and the odds that it gains, in a unit in which none overflows.
std::pair<Floats, Floats> odds_of(const StoryOf<Floats>& some, float log_unit) {
  const Floats ratio = quick_exp(some.evidence - if_less(0, some.evidence, log_unit, 0));
  const Floats gained = some.chance * max(ratio - quick_exp(Floats(-log_unit)), 0);
  return {if_less(0, some.evidence, 1, ratio), if_less(0, some.evidence, gained, 0)};
}

}  // namespace

struct Stories::Miss {
  Floats mean_m;
  Floats spread_m2;
};

void Stories::begin(const Eigen::Matrix2d& fix_m2, double noise_m, double height_noise_m) {
  const auto in_m2 = [](double sigma_m) {
    return static_cast<float>(maths::square(std::min(sigma_m, kMostNoiseM)));
  };
  counts_ =
      (Eigen::Matrix2d::Identity() + fix_m2 / maths::square(kCoarseM)).inverse().cast<float>();
  noise_m2_ = {in_m2(noise_m), in_m2(height_noise_m), in_m2(kAltimeterSigmaM)};
  most_noise_m2_ = std::ranges::max(noise_m2_);
  count_ = 0;
}

void Stories::grow() {
  const std::size_t room = 2 * room_ + 10 * std::size_t{Floats::kSize};
  std::vector<float> fields(kAllFields * room);
  for (std::size_t field = 0; field < kFields && count_ > 0; ++field) {
    std::copy_n(&fields_[field * room_], count_, &fields[field * room]);
  }
  fields_ = std::move(fields);
  faults_.resize(room_ = room);
}

StoryOf<Floats> Stories::pack_at(std::size_t first) const {
  StoryOf<Floats> some;
  const float* from = &fields_[first];
  each_field(some, [&](Floats& field) { field = Floats::at(std::exchange(from, from + room_)); });
  return some;
}

// The promise of a report with a height is in three dimensions, and one fault moves all three.
std::array<Stories::Miss, Stories::kQuantities> Stories::misses_of(
    const StoryOf<Floats>& some) const {
  const Floats a = counts_(0, 0);
  const Floats b = counts_(0, 1);
  const Floats c = counts_(1, 1);
  const auto& [east_m, north_m, timed_m, map_m] = some.mean_m;
  const auto& [east_m2, north_m2, timed_m2, map_m2] = some.spread_m2;
  const Floats first_east = a * east_m2 + b * some.across_m2;
  const Floats first_north = a * some.across_m2 + b * north_m2;
  const Floats xx = first_east * a + first_north * b;
  const Floats xy = first_east * b + first_north * c;
  const Floats yy = b * (b * east_m2 + 2 * c * some.across_m2) + c * c * north_m2;
  const Floats level_m2 = (1 + kMinorShare) / 2 * (xx + yy) +
                          (1 - kMinorShare) * sqrt(square(0.5F * (xx - yy)) + square(xy));
  const Floats off_m2 = square(a * east_m + b * north_m) + square(b * east_m + c * north_m);
  return {{{sqrt(off_m2), level_m2},
           {sqrt(off_m2 + square(timed_m)), level_m2 + timed_m2},
           {sqrt(off_m2 + square(map_m)), level_m2 + map_m2}}};
}

Doubt Stories::chief_of(Quantity quantity, float log_unit, float odds) const {
  const float* const chances = &fields_[(kFields + std::size_t{2} * quantity) * room_];
  const auto part_of = [&](std::size_t i) { return chances[i] + chances[room_ + i] / odds; };
  std::size_t chief = 0;
  for (std::size_t i = 1; i < count_; ++i) {
    chief = part_of(i) > part_of(chief) ? i : chief;
  }
  const StoryOf<Floats> story = pack_at(chief);
  const Miss miss = misses_of(story).at(quantity);
  const auto [left, gained] = odds_of(story, log_unit);
  return {faults_[chief],
          std::max<double>(sqrt(square(miss.mean_m) + miss.spread_m2)[0], kPromisedM),
          (story.chance * left + gained / odds)[0]};
}

Stories::Sum Stories::sum() {
  Sum sum;
  if (count_ == 0) {
    return sum;
  }
  run_widest<kPackBytes>([&](auto /*bytes*/) {
    // Those after the last have no chance.
    float* to = &fields_[count_];
    const StoryOf<Floats> none;
    each_field(none, [&](const Floats& field) { field.store(std::exchange(to, to + room_)); });
    Floats(0).store(to);
    Floats most = 0;
    for (std::size_t first = 0; first < count_; first += Floats::kSize) {
      most = max(most, Floats::at(&fields_[first]));
    }
    float log_unit = 0;
    unrolled<Floats::kSize>([&](int i) { log_unit = std::max(log_unit, most[i]); });
    const Floats usual = chance_of_miss(0, noise_m2_[kPlace]);
    Floats odds = 0;
    std::array<Floats, 2 * std::size_t{kQuantities}> risks{0, 0, 0, 0, 0, 0};
    std::array<Floats, 5> lasting_m2{0, 0, 0, 0, 0};
    for (std::size_t first = 0; first < count_; first += Floats::kSize) {
      const StoryOf<Floats> some = pack_at(first);
      const std::pair own = odds_of(some, log_unit);
      const Floats& left = own.first;
      const Floats& gained = own.second;
      odds += gained;
      const auto misses = misses_of(some);
      const auto chance_of = [&](int i) {
        return chance_of_miss(misses[i].mean_m, misses[i].spread_m2 + noise_m2_[i]);
      };
      const Floats aside = chance_of(kPlace);
      const Floats per_allowed = 1 / some.allowed;
      const Floats of_heights = Floats::at(&fields_[(kFields - 1) * room_ + first]) * per_allowed;
      unrolled<kQuantities>([&](int i) {
        // What the place misses by itself is no fault of the height.
        const Floats share = i == kPlace ? max(aside - usual, 0) * per_allowed
                                         : max(chance_of(i) - aside, 0) * of_heights;
        const std::array parts{some.chance * left * share, gained * share};
        unrolled<2>([&](int part) {
          risks[2 * i + part] += parts[part];
          parts[part].store(&fields_[(kFields + 2 * i + part) * room_ + first]);
        });
      });
      // Where the residuals tell for it, LastingError widens the ellipse by their misfit.
      const Floats likely =
          if_less(FeltFaults::kLikely, some.lasting * left, some.lasting * left, 0);
      unrolled<4>(
          [&](int i) { lasting_m2[i] += likely * (square(some.mean_m[i]) + some.spread_m2[i]); });
      lasting_m2[4] += likely * (some.mean_m[0] * some.mean_m[1] + some.across_m2);
    }
    const float all_odds = quick_exp(Floats(-log_unit))[0] + odds.sum();
    for (const Quantity each : {kPlace, kTimedHeight, kMap}) {
      const std::size_t kept = std::size_t{2} * each;
      if (risks[kept].sum() + risks[kept + 1].sum() / all_odds > 1) {
        sum.doubts[each] = chief_of(each, log_unit, all_odds);
      }
    }
    sum.level_m2 << lasting_m2[0].sum(), lasting_m2[4].sum(), lasting_m2[4].sum(),
        lasting_m2[1].sum();
    sum.heights_m2 << lasting_m2[2].sum(), lasting_m2[3].sum();
  });
  return sum;
}

}  // namespace wam::engine
