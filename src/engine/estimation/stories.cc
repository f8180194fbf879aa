#include "engine/estimation/stories.h"

#include <Eigen/LU>
#include <algorithm>

#include "engine/calibration/fit/region_doubts.h"
#include "engine/solving/quad.h"
#include "geo/maths.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/estimation/stories.cc"
#include "engine/each_target.h"
#include "engine/packs-inl.h"

HWY_BEFORE_NAMESPACE();
namespace wam::engine::HWY_NAMESPACE {
namespace {

using enum Stories::Quantity;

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
// one that explains those takes nothing else from the rest.
struct Odds {
  Floats left;    // The share of its chance that each keeps.
  Floats gained;  // In a unit in which none overflows.

  Odds(const StoryOf<Floats>& some, float log_unit) {
    const Floats ratio = quick_exp(some.evidence - if_less(0, some.evidence, log_unit, 0));
    left = if_less(0, some.evidence, 1, ratio);
    gained = if_less(0, some.evidence, some.chance * max(ratio - quick_exp(-log_unit), 0), 0);
  }
};

struct Miss {
  Floats mean_m;
  Floats spread_m2;
};

StoryOf<Floats> pack_at(Stories& stories, std::size_t first) {
  StoryOf<Floats> some;
  each_field(some, [&](Floats& field, int i) { field = Floats::at(stories.field(i) + first); });
  return some;
}

// The promise of a report with a height is in three dimensions, and one fault moves all three.
std::array<Miss, kQuantities> misses_of(const StoryOf<Floats>& some,
                                        const Eigen::Matrix2f& counts) {
  const Floats a = counts(0, 0);
  const Floats b = counts(0, 1);
  const Floats c = counts(1, 1);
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

// What all stories add up to.
template <class Real>
struct Totals {
  Real odds = 0;
  // For each quantity: by the chances that they keep, and by the odds that they gain.
  std::array<Real, 2 * std::size_t{kQuantities}> risks{0, 0, 0, 0, 0, 0};
  std::array<Real, 5> lasting_m2{0, 0, 0, 0, 0};  // As a story's spread, and then across.
};

void add_pack(Stories& stories, std::size_t first, float log_unit, const Floats& usual,
              Totals<Floats>& totals) {
  const StoryOf<Floats> some = pack_at(stories, first);
  const Odds odds(some, log_unit);
  totals.odds += odds.gained;
  const auto misses = misses_of(some, stories.noise().counts);
  const auto chance_of = [&](int i) {
    return chance_of_miss(misses[i].mean_m, misses[i].spread_m2 + stories.noise().variance_m2[i]);
  };
  const Floats aside = chance_of(kPlace);
  const Floats per_allowed = 1 / some.allowed;
  unrolled<kQuantities>([&](int i) {
    // What the place misses by itself is no fault of the height.
    const Floats share =
        per_allowed *
        (i == kPlace ? max(aside - usual, 0) : max(chance_of(i) - aside, 0) * some.of_heights);
    const std::array<Floats, 2> parts{some.chance * odds.left * share, odds.gained * share};
    unrolled<2>([&](int part) {
      totals.risks[2 * i + part] += parts[part];
      parts[part].store(stories.field(kStoryFields + 2 * i + part) + first);
    });
  });
  // Where the residuals tell for it, LastingError widens the ellipse by their misfit.
  const Floats chance = some.lasting * odds.left;
  const Floats likely = if_less(RegionDoubts::kLikely, chance, chance, 0);
  unrolled<4>([&](int i) {
    totals.lasting_m2[i] += likely * (square(some.mean_m[i]) + some.spread_m2[i]);
  });
  totals.lasting_m2[4] += likely * (some.mean_m[0] * some.mean_m[1] + some.across_m2);
}

using Parts = std::array<float, Stories::kWidth>;

float total_of(const Parts& parts) {
  const auto quad_at = [&](std::size_t first) {
    return Quad{parts[first], parts[first + 1], parts[first + 2], parts[first + 3]};
  };
  return total((quad_at(0) + quad_at(4)) + (quad_at(8) + quad_at(12)));
}

Totals<float> totals_of(Stories& stories, float log_unit) {
  const Floats usual = chance_of_miss(0, stories.noise().variance_m2[kPlace]);
  Parts odds;
  std::array<Parts, 2 * std::size_t{kQuantities}> risks;
  std::array<Parts, 5> lasting_m2;
  for (std::size_t part = 0; part < Stories::kWidth; part += Floats::kSize) {
    Totals<Floats> own;
    for (std::size_t first = part; first < stories.size(); first += Stories::kWidth) {
      add_pack(stories, first, log_unit, usual, own);
    }
    own.odds.store(&odds[part]);
    unrolled<risks.size()>([&](int i) { own.risks[i].store(&risks[i][part]); });
    unrolled<lasting_m2.size()>([&](int i) { own.lasting_m2[i].store(&lasting_m2[i][part]); });
  }
  return {total_of(odds), each_of<risks.size()>([&](int i) { return total_of(risks[i]); }),
          each_of<lasting_m2.size()>([&](int i) { return total_of(lasting_m2[i]); })};
}

Doubt chief_of(Stories& stories, Stories::Quantity quantity, float log_unit, float all_odds) {
  const float* const kept = stories.field(kStoryFields + std::size_t{2} * quantity);
  const float* const gained = stories.field(kStoryFields + std::size_t{2} * quantity + 1);
  std::size_t chief = 0;
  float most = 0;
  for (std::size_t i = 0; i < stories.size(); ++i) {
    const float part = kept[i] * all_odds + gained[i];
    chief = part > most ? i : chief;
    most = std::max(most, part);
  }
  const StoryOf<Floats> story = pack_at(stories, chief);
  const Miss miss = misses_of(story, stories.noise().counts).at(quantity);
  const Odds odds(story, log_unit);
  return {stories.faults()[chief],
          std::max<double>(sqrt(square(miss.mean_m) + miss.spread_m2).first(), Stories::kPromisedM),
          (story.chance * odds.left + odds.gained / all_odds).first()};
}

[[gnu::flatten]] Stories::Sum sum_up(Stories& stories) {
  // Those after the last have no chance.
  const StoryOf<Floats> none;
  each_field(none,
             [&](const Floats& field, int i) { field.store(stories.field(i) + stories.size()); });
  Floats most = 0;
  for (std::size_t first = 0; first < stories.size(); first += Floats::kSize) {
    most = max(most, Floats::at(stories.field(0) + first));
  }
  const float log_unit = hn::GetLane(hn::MaxOfLanes(Floats::Tag(), most.all));
  const auto [odds, risks, lasting_m2] = totals_of(stories, log_unit);
  const float all_odds = quick_exp(-log_unit).first() + odds;
  Stories::Sum sum;
  for (const Stories::Quantity each : {kPlace, kTimedHeight, kMap}) {
    const std::size_t kept = std::size_t{2} * each;
    if (risks[kept] + risks[kept + 1] / all_odds > 1) {
      sum.doubts[each] = chief_of(stories, each, log_unit, all_odds);
    }
  }
  sum.level_m2 << lasting_m2[0], lasting_m2[4], lasting_m2[4], lasting_m2[1];
  sum.heights_m2 << lasting_m2[2], lasting_m2[3];
  return sum;
}

}  // namespace
}  // namespace wam::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace wam::engine {
namespace {

// No report is made with more noise than this.
constexpr double kMostNoiseM = 50;
// A fix that is coarser than this counts for little in any position that is reported.
constexpr double kCoarseM = 150;

}  // namespace

HWY_EXPORT(sum_up);

void Stories::begin(const Eigen::Matrix2d& fix_m2, double noise_m, double height_noise_m) {
  const auto in_m2 = [](double sigma_m) {
    return static_cast<float>(maths::square(std::min(sigma_m, kMostNoiseM)));
  };
  noise_ = {
      (Eigen::Matrix2d::Identity() + fix_m2 / maths::square(kCoarseM)).inverse().cast<float>(),
      {in_m2(noise_m), in_m2(height_noise_m), in_m2(kAltimeterSigmaM)}};
  count_ = 0;
}

double Stories::most_noise_m() const {
  return std::sqrt(double{std::ranges::max(noise_.variance_m2)});
}

void Stories::add(const StoryOf<float>& story, const Fault& fault) {
  const std::size_t number = add(1);
  each_field(story, [&](float value, int i) { field(i)[number] = value; });
  faults_[number] = fault;
}

void Stories::grow() {
  const std::size_t room = 2 * room_ + 5 * kWidth;
  std::vector<float> fields((kStoryFields + 2 * std::size_t{kQuantities}) * room);
  for (std::size_t i = 0; i < kStoryFields && count_ > 0; ++i) {
    std::copy_n(field(i), count_, &fields[i * room]);
  }
  fields_ = std::move(fields);
  faults_.resize(room_ = room);
}

Stories::Sum Stories::sum() { return count_ == 0 ? Sum{} : WAM_WIDEST(sum_up)(*this); }

}  // namespace wam::engine
#endif
