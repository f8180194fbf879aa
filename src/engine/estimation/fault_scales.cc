#include "engine/estimation/fault_scales.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>

namespace wam::engine {
namespace {

// A fault cannot spoil a fix if its mean plus two deviations, and the fix's noise, are less than
// this together. One that is less than the second never can.
constexpr double kHarmlessWithNoiseM = 75;
constexpr double kHarmlessM = 30;

constexpr int kWidth = Doubles::kSize;

// Four sizes are weighed side by side: of one fault, or of faults that each delay one station. A
// fault's value has one number or three, and what follows from it is a sum of that many terms and
// an offset.
template <std::size_t Rows>
using Column = std::array<Doubles, Rows>;
template <std::size_t Rows, std::size_t Columns>
using Matrix = std::array<Column<Columns>, Rows>;

// Of `term(0)`, `term(1)` and so on.
template <int Count>
Doubles sum_of(const auto& term) {
  return [&]<int... Each>(std::integer_sequence<int, Each...> /*all*/) {
    return (... + term(Each));
  }(std::make_integer_sequence<int, Count>());
}

template <int Count>
auto each_of(const auto& value_at) {
  return [&]<int... Each>(std::integer_sequence<int, Each...> /*all*/) {
    return std::array<decltype(value_at(0)), Count>{value_at(Each)...};
  }(std::make_integer_sequence<int, Count>());
}

template <int Numbers>
struct Sizes {
  Doubles chance;
  Doubles untested;  // 1 or 0.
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

// The terms of one fault's lateness lie side by side here: three slopes, and then the offset.
struct SumsOfRows {
  Column<4> visible;
  Doubles pull;

  SumsOfRows(const Lateness& lateness, const Residuals& residuals) {
    const Doubles map_m = Doubles::at(lateness.map_m.data());
    const Doubles by_map = residuals.height_weight * map_m;
    visible = each_of<4>([&](int i) { return lateness.map_m[i] * by_map; });
    pull = residuals.height_pull * map_m;
    Column<4> moved{0, 0, by_map, 0};
    for (const Lateness::Row& each : lateness.rows) {
      const Doubles late_m = Doubles::at(each.late_m.data());
      const Doubles weighted = residuals.weight[each.row] * late_m;
      unrolled<4>([&](int i) {
        moved[i] += residuals.slope(each.row, i) * late_m;
        visible[i] += each.late_m[i] * weighted;
      });
      pull += residuals.pull[each.row] * late_m;
    }
    unrolled<4>([&](int k) {
      const Doubles step =
          sum_of<4>([&](int i) { return residuals.covariance_m2(i, k) * moved[i]; });
      unrolled<4>([&](int i) { visible[i] -= moved[k][i] * step; });
    });
  }
};

template <int Numbers>
Column<Numbers + 1> terms_in(const Doubles& side_by_side) {
  return each_of<Numbers + 1>([&](int i) { return Doubles(side_by_side[i < Numbers ? i : 3]); });
}

template <int Numbers>
Seen<Numbers> seen_in(const Lateness& lateness, const Residuals& residuals) {
  const SumsOfRows sums(lateness, residuals);
  return {each_of<Numbers + 1>(
              [&](int i) { return terms_in<Numbers>(sums.visible[i < Numbers ? i : 3]); }),
          terms_in<Numbers>(sums.pull)};
}

// A lane beyond the last repeats it.
template <int Numbers>
Sizes<Numbers> side_by_side(std::span<const RegionDoubts::Size> some) {
  const auto own =
      each_of<kWidth>([&](int i) { return &some[std::min<std::size_t>(i, some.size() - 1)]; });
  const auto each = [&](const auto& field) {
    return Doubles::of([&](int lane) { return field(*own[lane]); });
  };
  Sizes<Numbers> sizes{each([](const auto& size) { return size.chance; }),
                       each([](const auto& size) { return size.untested; })};
  unrolled<Numbers>([&](int i) {
    sizes.mean_m[i] = each([i](const auto& size) { return size.mean_m[i]; });
    const auto row = each_of<3>(
        [&](int j) { return each([=](const auto& size) { return size.spread_m(i, j); }); });
    if constexpr (Numbers == 1) {
      sizes.spread_m[i] = {sqrt(sum_of<3>([&](int j) { return square(row[j]); }))};
    } else {
      sizes.spread_m[i] = row;
    }
  });
  return sizes;
}

struct Scales {
  const LinearFix& fix;
  Stories& stories;
  double harmless_m = std::max(kHarmlessWithNoiseM - stories.most_noise_m(), kHarmlessM);

  // The rows of `effect_m` are those of a story's mean. `seen_by` gives a Seen for some residuals.
  template <int Numbers>
  void add(const Sizes<Numbers>& sizes, const Matrix<4, Numbers + 1>& effect_m, const auto& seen_by,
           int count, std::span<const Fault> faults) const {
    const auto moved_m = each_of<4>([&](int i) { return sizes.at_mean(effect_m[i]); });
    auto strewn_m = each_of<4>([&](int i) { return sizes.slopes(effect_m[i]); });
    const auto product = [&](int i, int j, const Column<Numbers>& by) {
      return sum_of<Numbers>([&](int k) { return strewn_m[i][k] * strewn_m[j][k] * by[k]; });
    };
    const auto as_it_is = each_of<Numbers>([](int /*i*/) { return Doubles(1); });
    StoryOf<Doubles> story{.lasting = if_less(FeltFaults::kLikely, sizes.chance, sizes.chance, 0),
                           .mean_m = moved_m,
                           .spread_m2 = each_of<4>([&](int i) { return product(i, i, as_it_is); }),
                           .across_m2 = product(0, 1, as_it_is)};
    const Doubles reach_m = sqrt(sum_of<4>([&](int i) { return square(moved_m[i]); })) +
                            2 * sqrt(sum_of<4>([&](int i) { return story.spread_m2[i]; }));
    if (any_less(harmless_m, reach_m)) {
      Test<Numbers> test(seen_by(fix.used), sizes);
      // The stations that were left out may be just those that show the fault.
      if (fix.all) {
        Test<Numbers> with_all(seen_by(*fix.all), sizes);
        with_all.fit += fix.evidence_for_all();
        with_all.evidence += fix.evidence_for_all();
        test.keep_the_likelier(with_all);
      }
      // An untested beacon spoils a whole cell. Where waiting is cheap or it is contested, it
      // counts as off in the way that this fix sees least.
      if (fix.is_wary && faults[0].kind == FaultKind::kBeaconPlace) {
        test.evidence = if_less(sizes.untested * test.evidence, 0, min(test.fit, 0), test.evidence);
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
      const double suspicion = faults[0].dimensions() == 3 ? fix.suspicion : 1;
      set(story.chance, min(sizes.chance * if_less(0, sizes.untested, suspicion, 1), 1));
      set(story.evidence, test.evidence);
      story.allowed = if_less(0, sizes.untested, kWorstUntestedRisk, kWorstRisk);
    } else if (!any_less(0, story.lasting)) {
      return;
    }
    stories.add(story, count, faults);
  }

  template <int Numbers>
  void add_as(const Fault& fault, std::span<const RegionDoubts::Size> sizes,
              const Lateness& lateness) const {
    const Doubles map_m = Doubles::at(lateness.map_m.data());
    auto moved_m = each_of<3>([&](int i) { return fix.height_gain[i] * map_m; });
    for (const Lateness::Row& each : lateness.rows) {
      unrolled<3>(
          [&](int i) { moved_m[i] += fix.gain(each.row, i) * Doubles::at(each.late_m.data()); });
    }
    const auto effect_m =
        each_of<4>([&](int i) { return terms_in<Numbers>(i < 3 ? moved_m[i] : map_m); });
    for (std::size_t first = 0; first < sizes.size(); first += kWidth) {
      add(side_by_side<Numbers>(sizes.subspan(first)), effect_m,
          [&](const Residuals& residuals) { return seen_in<Numbers>(lateness, residuals); },
          std::min(static_cast<int>(sizes.size() - first), kWidth), {&fault, 1});
    }
  }

  void add(const Fault& fault, std::span<const RegionDoubts::Size> sizes,
           const Lateness& lateness) const {
    bool has_three = lateness.map_m[1] != 0 || lateness.map_m[2] != 0;
    for (auto each = lateness.rows.begin(); !has_three && each != lateness.rows.end(); ++each) {
      has_three = each->late_m[1] != 0 || each->late_m[2] != 0;
    }
    run_widest<kPackBytes>([&](auto /*bytes*/) {
      has_three ? add_as<3>(fault, sizes, lateness) : add_as<1>(fault, sizes, lateness);
    });
  }

  void add(std::span<const FeltFaults::Local> some) const {
    const auto own =
        each_of<kWidth>([&](int i) { return some[std::min<std::size_t>(i, some.size() - 1)]; });
    const auto each = [&](const auto& field) {
      return Doubles::of([&](int lane) { return field(*own[lane].size, own[lane].row); });
    };
    Sizes<1> sizes{};
    sizes.chance = each([](const auto& size, int) { return size.chance; });
    sizes.untested = each([](const auto& size, int) { return size.untested; });
    sizes.mean_m[0] = each([](const auto& size, int) { return size.mean_m; });
    sizes.spread_m[0][0] = each([](const auto& size, int) { return size.sigma_m; });
    const auto effect_m = each_of<4>([&](int i) {
      return Column<2>{i < 3 ? each([&](const auto&, int row) { return fix.gain(row, i); }) : 0, 0};
    });
    const auto seen_by = [&](const Residuals& residuals) {
      return Seen<1>{
          {{{each([&](const auto&, int row) { return residuals.visible[row]; }), 0}, {0, 0}}},
          {each([&](const auto&, int row) { return residuals.pull[row]; }), 0}};
    };
    add(sizes, effect_m, seen_by, std::min(static_cast<int>(some.size()), kWidth),
        each_of<kWidth>([&](int lane) { return own[lane].size->fault; }));
  }

  void add(const Threat& threat) const {
    Lateness lateness{.map_m = threat.map_m};
    for (int row = 0; row < threat.mean_m.size(); ++row) {
      const Eigen::RowVector4d late_m(threat.spread_m(row, 0), threat.spread_m(row, 1),
                                      threat.spread_m(row, 2), threat.mean_m[row]);
      if (!late_m.isZero(0)) {
        lateness.rows.push_back({row, late_m});
      }
    }
    boost::container::small_vector<RegionDoubts::Size, 8> sizes;
    const FaultSize itself{.chance = threat.chance, .sigma_m = 1};
    for (const FaultSize& size : threat.sizes.empty() ? std::span(&itself, 1) : threat.sizes) {
      sizes.push_back({static_cast<float>(size.chance), threat.untested, Eigen::Vector3f::Zero(),
                       static_cast<float>(size.sigma_m) * Eigen::Matrix3f::Identity()});
    }
    add(threat.fault, {sizes.data(), sizes.size()}, lateness);
  }
};

}  // namespace

void weigh_faults(Exposure& exposure, const LinearFix& fix, Stories& stories) {
  const Scales scales{fix, stories};
  exposure.faults.select(fix.gain.rowwise().norm(), std::sqrt(1 + fix.height_gain.squaredNorm()),
                         scales.harmless_m);
  for (const Threat& threat : exposure.threats) {
    scales.add(threat);
  }
  if (exposure.open_faults) {
    exposure.open_faults(fix.gain, fix.height_gain, scales.harmless_m,
                         [&](const Fault& fault, auto sizes, const Lateness& lateness) {
                           scales.add(fault, sizes, lateness);
                         });
  }
  run_widest<kPackBytes>([&, all = exposure.faults.local()](auto /*bytes*/) {
    for (std::size_t first = 0; first < all.size(); first += kWidth) {
      scales.add(all.subspan(first));
    }
  });
  Lateness lateness;
  while (const RegionDoubts::Live* const live = exposure.faults.next(lateness)) {
    scales.add(live->fault, live->sizes, lateness);
  }
}

}  // namespace wam::engine
