#include "engine/estimation/fault_scales.h"

#include <algorithm>
#include <vector>

#include "engine/side_by_side.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/estimation/fault_scales.cc"
#include "engine/each_target.h"
#include "engine/packs-inl.h"

HWY_BEFORE_NAMESPACE();
namespace wam::engine::HWY_NAMESPACE {
namespace {

constexpr std::size_t kWidth = Doubles::kSize;

// What may be wrong with any one measurement, whatever is known of its source.
struct Glitch {
  double sigma_m;
  double chance;
};
constexpr std::array<Glitch, 3> kGlitches{{{30, 2e-2}, {200, 1e-3}, {2000, 1e-4}}};

// Sizes are weighed side by side, whatever their faults. A fault's value has one number or three,
// and what follows from it is a sum of that many terms and an offset.
template <std::size_t Rows>
using Column = std::array<Doubles, Rows>;
template <std::size_t Rows, std::size_t Columns>
using Matrix = std::array<Column<Columns>, Rows>;

template <int Numbers>
struct Sizes {
  Doubles chance;
  Doubles untested;  // 1 or 0.
  Doubles kind;      // Its FaultKind.
  Column<Numbers> mean_m;
  Matrix<Numbers, Numbers> spread_m;  // The value is the mean, plus this times normal numbers.

  [[nodiscard]] Doubles at_mean(const Column<Numbers + 1>& terms) const {
    return terms[Numbers] + sum_of<Numbers>([&](int i) { return terms[i] * mean_m[i]; });
  }
  // For each of those normal numbers.
  [[nodiscard]] Column<Numbers> slopes(const auto& terms) const {
    return each_of<Numbers>(
        [&](int j) { return sum_of<Numbers>([&](int i) { return terms[i] * spread_m[i][j]; }); });
  }
};

// For a value x, the log of the residuals' likelihood ratio is pull x - x visible x / 2.
template <int Numbers>
struct Seen {
  Matrix<Numbers + 1, Numbers + 1> visible;
  Column<Numbers + 1> pull;
};

// What the residuals say of each size, and of its normal numbers.
template <int Numbers>
struct Test {
  Doubles fit;  // The evidence, before it loses by the values that they rule out.
  Doubles evidence;
  // The numbers' information is L D L'. These are L below its diagonal, the inverse of D, and the
  // gradient through the inverse of L.
  Matrix<Numbers, Numbers> lower;
  Column<Numbers> left;
  Column<Numbers> gradient;

  Test(const Seen<Numbers>& seen, const Sizes<Numbers>& sizes) {
    const auto unexplained =
        each_of<Numbers + 1>([&](int i) { return seen.pull[i] - sizes.at_mean(seen.visible[i]); });
    const auto half = each_of<Numbers>([&](int i) { return sizes.slopes(seen.visible[i]); });
    Matrix<Numbers, Numbers> sharpness = each_of<Numbers>(
        [&](int j) { return sizes.slopes(each_of<Numbers>([&](int i) { return half[i][j]; })); });
    gradient = reduced_as(sharpness, sizes.slopes(unexplained));
    fit = 0.5 * (sizes.at_mean(seen.pull) + sizes.at_mean(unexplained) +
                 sum_of<Numbers>([&](int i) { return square(gradient[i]) * left[i]; }));
    evidence += fit;
  }

  [[nodiscard]] Column<Numbers> reduced(Column<Numbers> values) const {
    unrolled<Numbers>([&](int i) {
      unrolled<Numbers>([&](int j) {
        if (j < i) {
          values[i] -= lower[i][j] * values[j];
        }
      });
    });
    return values;
  }

  void keep_the_likelier(const Test& other) {
    const auto keep = [&](Doubles& own, const Doubles& rival) {
      own = if_less(evidence, other.evidence, rival, own);
    };
    unrolled<Numbers>([&](int i) {
      unrolled<Numbers>([&](int j) { keep(lower[i][j], other.lower[i][j]); });
      keep(left[i], other.left[i]);
      keep(gradient[i], other.gradient[i]);
    });
    keep(fit, other.fit);
    keep(evidence, other.evidence);
  }

 private:
  // Factors the prior's information and `added` together.
  Column<Numbers> reduced_as(Matrix<Numbers, Numbers>& added, const Column<Numbers>& values) {
    Doubles narrowing = 1;
    unrolled<Numbers>([&](int j) {
      const Doubles pivot = max(1 + added[j][j], 1);
      narrowing = narrowing * pivot;
      left[j] = 1 / pivot;
      unrolled<Numbers>([&](int i) {
        lower[i][j] = i > j ? added[i][j] * left[j] : 0;
        unrolled<Numbers>([&](int k) {
          if (k > j && k <= i) {
            added[i][k] -= lower[i][j] * added[k][j];
          }
        });
      });
    });
    evidence = -0.5 * quick_log(narrowing);
    return reduced(values);
  }
};

// 1 where `kinds` has that one, and otherwise 0.
Doubles is(FaultKind kind, const Doubles& kinds) {
  return if_less(square(kinds - static_cast<double>(kind)), 1, 1, 0);
}

void store(const StoryOf<Doubles>& some, std::size_t first, Stories& stories) {
  each_field(some,
             [&](const Doubles& field, int i) { store_narrowed(field, stories.field(i) + first); });
}

// The rows of `effect_m` are those of a story's mean. `seen_by(0)` gives a Seen for the stations
// that were used, and `seen_by(1)` for all.
template <int Numbers>
StoryOf<Doubles> story_of(const Sizes<Numbers>& sizes, const Matrix<4, Numbers + 1>& effect_m,
                          const auto& seen_by, const LinearFix& fix, double harmless_m) {
  const auto moved_m = each_of<4>([&](int i) { return sizes.at_mean(effect_m[i]); });
  auto strewn_m = each_of<4>([&](int i) { return sizes.slopes(effect_m[i]); });
  const auto product = [&](int i, int j, const Column<Numbers>& by) {
    return sum_of<Numbers>([&](int k) { return strewn_m[i][k] * strewn_m[j][k] * by[k]; });
  };
  const auto as_it_is = each_of<Numbers>([](int /*i*/) { return Doubles(1); });
  StoryOf<Doubles> story{.allowed = if_less(0, sizes.untested, kWorstUntestedRisk, kWorstRisk),
                         .lasting = if_less(FeltFaults::kLikely, sizes.chance, sizes.chance, 0),
                         .mean_m = moved_m,
                         .spread_m2 = each_of<4>([&](int i) { return product(i, i, as_it_is); }),
                         .across_m2 = product(0, 1, as_it_is),
                         .of_heights = 1 - is(FaultKind::kAltitude, sizes.kind)};
  const Doubles reach_m = sqrt(sum_of<4>([&](int i) { return square(moved_m[i]); })) +
                          2 * sqrt(sum_of<4>([&](int i) { return story.spread_m2[i]; }));
  if (!any_less(harmless_m, reach_m)) {
    return story;
  }
  Test<Numbers> test(seen_by(0), sizes);
  // The stations that were left out may be just those that show the fault.
  if (fix.all) {
    Test<Numbers> with_all(seen_by(1), sizes);
    with_all.fit += fix.evidence_for_all();
    with_all.evidence += fix.evidence_for_all();
    test.keep_the_likelier(with_all);
  }
  // An untested beacon spoils a whole cell. Where waiting is cheap or it is contested, it counts as
  // off in the way that this fix sees least.
  const Doubles of_beacon = sizes.untested * is(FaultKind::kBeaconPlace, sizes.kind);
  if (fix.is_wary) {
    test.evidence = if_less(of_beacon * test.evidence, 0, min(test.fit, 0), test.evidence);
  }
  const auto set = [&](Doubles& field, const Doubles& value) {
    field = if_less(harmless_m, reach_m, value, field);
  };
  unrolled<4>([&](int i) {
    strewn_m[i] = test.reduced(strewn_m[i]);
    set(story.mean_m[i], moved_m[i] + sum_of<Numbers>([&](int k) {
                           return strewn_m[i][k] * test.left[k] * test.gradient[k];
                         }));
    set(story.spread_m2[i], product(i, i, test.left));
  });
  set(story.across_m2, product(0, 1, test.left));
  const Doubles of_place = of_beacon + sizes.untested * is(FaultKind::kStationPlace, sizes.kind);
  set(story.chance, min(sizes.chance * if_less(0, of_place, fix.suspicion, 1), 1));
  set(story.evidence, test.evidence);
  return story;
}

// Of that quad and those after it.
Column<4> columns_from(const Quad& first) {
  hn::Vec<Doubles::FloatTag> a;
  hn::Vec<Doubles::FloatTag> b;
  hn::Vec<Doubles::FloatTag> c;
  hn::Vec<Doubles::FloatTag> d;
  hn::LoadInterleaved4(Doubles::FloatTag(), reinterpret_cast<const float*>(&first), a, b, c, d);
  return {widened(a), widened(b), widened(c), widened(d)};
}

// What a fix makes of each fault's terms, whatever its size: the effect, and then a Seen for each
// set of residuals.
class FaultSums {
 public:
  FaultSums(const Latenesses& all, const LinearFix& fix, std::vector<double>& memory)
      : all_(all), stride_((all.faults().size() / Latenesses::kWidth + 2) * Latenesses::kWidth) {
    memory.resize(std::max(memory.size(), (kSeen + 2 * kSeenFields) * stride_));
    fields_ = memory.data();
    for (int set = 0; set < (fix.all ? 2 : 1); ++set) {
      for (std::size_t first = 0; first < all.faults().size(); first += kWidth) {
        sum(first, fix, set);
      }
    }
  }

  // For the pack of sizes that begins with that one. Their faults lie within one pack too.
  void choose(std::size_t first_size) {
    const hn::RebindToSigned<Doubles::Tag> tag;
    const std::int64_t* const owners = all_.owners() + first_size;
    first_ = static_cast<std::size_t>(*owners);
    lanes_ = (hn::LoadU(tag, owners) - hn::Set(tag, *owners)) & hn::Set(tag, kWidth - 1);
  }
  [[nodiscard]] Matrix<4, 4> effect_m() const {
    return each_of<4>([&](int i) { return each_of<4>([&](int j) { return chosen(4 * i + j); }); });
  }
  [[nodiscard]] Seen<3> seen(int set) const {
    const int first = kSeen + set * kSeenFields;
    return {each_of<4>([&](int i) {
              return each_of<4>([&](int j) { return chosen(first + in_triangle(i, j)); });
            }),
            each_of<4>([&](int i) { return chosen(first + kPull + i); })};
  }

 private:
  static constexpr int kSeen = 16;
  static constexpr int kPull = 10;
  static constexpr int kSeenFields = kPull + 4;

  static constexpr int in_triangle(int i, int j) {
    return i < j ? j * (j + 1) / 2 + i : i * (i + 1) / 2 + j;
  }

  [[nodiscard]] Doubles chosen(int field) const {
    const Doubles all = Doubles::at(fields_ + field * stride_ + first_);
    return Doubles(hn::TableLookupLanes(all.all, hn::IndicesFromVec(Doubles::Tag(), lanes_)));
  }

  [[nodiscard]] Column<4> late_m(std::size_t first, std::size_t row) const {
    return columns_from(all_.at(all_.place_of(first), row));
  }

  // The map counts as one more measurement, of the height alone.
  void sum(std::size_t first, const LinearFix& fix, int set) {
    const Residuals& residuals = set == 0 ? fix.used : *fix.all;
    const auto put = [&](int field, const Doubles& value) {
      value.store(fields_ + field * stride_ + first);
    };
    const int seen = kSeen + set * kSeenFields;
    const Column<4> map_m = late_m(first, all_.map_row());
    Column<4> pull = each_of<4>([&](int i) { return residuals.height_pull * map_m[i]; });
    Matrix<4, 4> moved{};  // By the unknown, and then the term.
    Column<kPull> visible{};
    const auto add_visible = [&](const Column<4>& terms, double weight) {
      unrolled<4>([&](int i) {
        const Doubles weighted = weight * terms[i];
        unrolled<4>([&](int j) {
          if (j <= i) {
            visible[in_triangle(i, j)] += weighted * terms[j];
          }
        });
      });
    };
    add_visible(map_m, residuals.height_weight);
    for (std::size_t row = 0; row < all_.map_row(); ++row) {
      const auto at = static_cast<Eigen::Index>(row);
      const Column<4> terms = late_m(first, row);
      add_visible(terms, residuals.weight[at]);
      unrolled<4>([&](int i) {
        pull[i] += residuals.pull[at] * terms[i];
        unrolled<4>([&](int k) { moved[k][i] += residuals.slope(at, k) * terms[i]; });
      });
    }
    unrolled<4>([&](int i) {
      put(seen + kPull + i, pull[i]);
      if (set == 0) {
        put(8 + i, sum_of<4>([&](int k) { return fix.timed_gain[k] * moved[k][i]; }));
        put(12 + i, map_m[i]);
      }
      moved[2][i] += residuals.height_weight * map_m[i];
      const Column<4> step_m = each_of<4>([&](int k) {
        return sum_of<4>([&](int l) { return residuals.covariance_m2(l, k) * moved[l][i]; });
      });
      if (set == 0) {
        put(i, step_m[0]);
        put(4 + i, step_m[1]);
      }
      unrolled<4>([&](int j) {
        if (j <= i) {
          put(seen + in_triangle(i, j), visible[in_triangle(i, j)] - sum_of<4>([&](int k) {
                                          return moved[k][j] * step_m[k];
                                        }));
        }
      });
    });
  }

  const Latenesses& all_;
  std::size_t stride_;
  double* fields_;
  std::size_t first_ = 0;
  hn::Vec<hn::RebindToSigned<Doubles::Tag>> lanes_;
};

[[gnu::flatten]] void weigh_listed(const Latenesses& all, const LinearFix& fix, double harmless_m,
                                   Stories& stories) {
  thread_local std::vector<double> memory;
  FaultSums sums(all, fix, memory);
  const std::size_t count = all.size_count();
  const std::size_t first_story = stories.add(count);
  for (std::size_t i = 0; i < count; ++i) {
    stories.faults()[first_story + i] = all.faults()[all.owners()[i]];
  }
  for (std::size_t first = 0; first < count; first += kWidth) {
    const auto parts = each_of<Latenesses::kSizeParts>(
        [&](int part) { return columns_from(all.size_part(first, part)); });
    const auto number = [&](int i) { return parts[1 + i / 4][i % 4]; };
    const Sizes<3> sizes{parts[0][1], parts[0][2], parts[0][0], each_of<3>(number),
                         each_of<3>([&](int i) {
                           return each_of<3>([&](int j) { return number(3 + 3 * j + i); });
                         })};
    sums.choose(first);
    const auto seen_by = [&](int set) { return sums.seen(set); };
    store(story_of(sizes, sums.effect_m(), seen_by, fix, harmless_m), first_story + first, stories);
  }
}

[[gnu::flatten]] void weigh_local(std::span<const FeltFaults::Local> all, const LinearFix& fix,
                                  double harmless_m, Stories& stories) {
  enum Field : std::uint8_t { kChance, kUntested, kMean, kSigma, kGain };
  constexpr int kSeen = kGain + 3;
  thread_local SideBySide<double, kSeen + 4> memory;
  auto& records = memory;
  records.clear();
  const std::size_t first_story = stories.add(all.size());
  const Residuals& second = fix.all ? *fix.all : fix.used;
  for (const auto [size, row] : all) {
    stories.faults()[first_story + records.size()] = size->fault;
    records.push_back({size->chance, size->untested ? 1.0 : 0.0, size->mean_m, size->sigma_m,
                       fix.gain(row, 0), fix.gain(row, 1), fix.gain(row, 2), fix.used.visible[row],
                       fix.used.pull[row], second.visible[row], second.pull[row]});
  }
  for (std::size_t first = 0; first < all.size(); first += kWidth) {
    const auto field = [&](int number) { return Doubles::at(records.at(first, number)); };
    const Sizes<1> sizes{field(kChance),
                         field(kUntested),
                         static_cast<double>(FaultKind::kDelay),
                         {field(kMean)},
                         {{{field(kSigma)}}}};
    const auto effect_m = each_of<4>([&](int i) {
      return Column<2>{i < 3 ? field(kGain + i) : 0, 0};
    });
    const auto seen_by = [&](int set) {
      return Seen<1>{{{{field(kSeen + 2 * set), 0}, {0, 0}}}, {field(kSeen + 2 * set + 1), 0}};
    };
    store(story_of(sizes, effect_m, seen_by, fix, harmless_m), first_story + first, stories);
  }
}

[[gnu::flatten]] void weigh_measurements(std::span<const GlitchTest> all, Stories& stories) {
  enum Field : std::uint8_t { kPull, kVisible, kEvidence, kOfHeights, kGain };
  thread_local SideBySide<double, kGain + 3> memory;
  auto& records = memory;
  records.clear();
  for (const auto& [fault, pull, visible, evidence, gain] : all) {
    records.push_back({pull, visible, evidence, fault.kind == FaultKind::kAltitude ? 0.0 : 1.0,
                       gain.x(), gain.y(), gain.z()});
  }
  for (const Glitch& glitch : kGlitches) {
    const std::size_t first_story = stories.add(all.size());
    for (std::size_t i = 0; i < all.size(); ++i) {
      stories.faults()[first_story + i] = all[i].fault;
    }
    for (std::size_t first = 0; first < all.size(); first += kWidth) {
      const auto field = [&](int number) { return Doubles::at(records.at(first, number)); };
      const double size_m2 = glitch.sigma_m * glitch.sigma_m;
      const Doubles sharpness = 1 + size_m2 * max(field(kVisible), 0);
      const Doubles left_m2 = size_m2 / sharpness;
      StoryOf<Doubles> story{.chance = glitch.chance,
                             .evidence = field(kEvidence) + 0.5 * (square(field(kPull)) * left_m2 -
                                                                   quick_log(sharpness)),
                             .allowed = kWorstGlitchRisk,
                             .across_m2 = left_m2 * field(kGain) * field(kGain + 1),
                             .of_heights = field(kOfHeights)};
      unrolled<3>([&](int i) {
        story.mean_m[i] = field(kGain + i) * left_m2 * field(kPull);
        story.spread_m2[i] = left_m2 * square(field(kGain + i));
      });
      store(story, first_story + first, stories);
    }
  }
}

}  // namespace
}  // namespace wam::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace wam::engine {

HWY_EXPORT(weigh_listed);
HWY_EXPORT(weigh_local);
HWY_EXPORT(weigh_measurements);

void weigh_faults(const Latenesses& all, const LinearFix& fix, double harmless_m,
                  Stories& stories) {
  WAM_WIDEST(weigh_listed)(all, fix, harmless_m, stories);
}

void weigh_faults(std::span<const FeltFaults::Local> all, const LinearFix& fix, double harmless_m,
                  Stories& stories) {
  WAM_WIDEST(weigh_local)(all, fix, harmless_m, stories);
}

void weigh_glitches(std::span<const GlitchTest> all, Stories& stories) {
  WAM_WIDEST(weigh_measurements)(all, stories);
}

}  // namespace wam::engine
#endif
