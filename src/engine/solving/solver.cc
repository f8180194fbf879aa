#include "engine/solving/solver.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "engine/solving/least_squares.h"
#include "engine/solving/limits.h"
#include "engine/solving/propagation.h"
#include "engine/solving/seeds.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr double kSameSiteM = 100;

// Concorde cruised at 18 km. Balloons reach 120,000 ft, which may be 38 km in warm air.
constexpr double kHighestAircraftM = 25'000;
constexpr double kHighestBalloonM = 40'000;

constexpr double kWellAboveM = 1000;
// A height this uncertain does not tell a low aircraft from its mirror image.
constexpr double kLooseHeightM = 200;

// Either of two minima that are nearer than this keeps the promise of accuracy.
constexpr double kSamePlaceM = 150;
// An image that is no farther aside is taken for the aircraft, whichever a track has followed.
constexpr double kStraightAboveM = 30;
// The closed form's misfit may be so many times that of the minimum beside it.
constexpr double kClosedFormSlack = 50;

// Residuals of some hundreds of metres: more than noise or multipath explain.
constexpr double kGrossMisfit = 100;

// Where stations can be spared, one that is this far out is dropped although the whole passes the
// test. That costs a sound station in 400, and catches most echoes that would move the fix.
constexpr double kEchoScore = 8;
// A prior this sharp is worth a spare measurement in telling which station is bad.
constexpr double kTellingPriorM = 30;

const std::array<double, kMostArrivals> kChiSquareLimits = [] {
  std::array<double, kMostArrivals> limits{};
  for (std::size_t spare = 0; spare < limits.size(); ++spare) {
    limits[spare] = chi_square_limit(static_cast<int>(spare));
  }
  return limits;
}();

bool enough_sites(std::span<const Timing> group, std::uint32_t used) {
  std::array<const Ecef*, kFewestArrivals> sites{};
  std::size_t count = 0;
  for (std::size_t i = 0; i < group.size() && count < kFewestArrivals; ++i) {
    const Ecef& station = group[i].station_ecef_m;
    const auto near = [&](const Ecef* site) {
      return (*site - station).squaredNorm() < square(kSameSiteM);
    };
    if ((used >> i & 1U) != 0 && std::none_of(sites.begin(), sites.begin() + count, near)) {
      sites[count++] = &station;
    }
  }
  return count == kFewestArrivals;
}

// A wrong station is more common than a balloon, so one is found only where it is looked for.
double ceiling_for(const std::optional<Height>& given) {
  constexpr double kAboveTrafficM = 20'000;
  return given && given->value_m > kAboveTrafficM ? kHighestBalloonM : kHighestAircraftM;
}

bool plausible(const Minimum& minimum, std::span<const Timing> group, std::uint32_t used,
               double ceiling_m) {
  const double doubt_m = 3 * std::sqrt(minimum.covariance_m2(2, 2));
  if (minimum.height_m + doubt_m < kLowestM || minimum.height_m - doubt_m > ceiling_m) {
    return false;
  }
  const double own_reach_m = reach_m(minimum.height_m + doubt_m);
  for (std::size_t i = 0; i < group.size(); ++i) {
    const double range_m = group[i].time_ns * kLightMetresPerNs - minimum.sent_m;
    if ((used >> i & 1U) != 0 && range_m > own_reach_m &&
        range_m > own_reach_m + reach_m(group[i].station_height_m)) {
      return false;
    }
  }
  return true;
}

// One call of solve().
class Search {
 public:
  Search(std::span<const Timing> group, const SolveOptions& options)
      : group_(group), options_(options), squares_(group, options.height) {}

  std::variant<Fix, NoFix> run() {
    for (int excluded = 0;; ++excluded) {
      const std::optional<NoFix> failure = find_minimum();
      const double off = failure ? kGrossMisfit : misfit();
      if (excluded < options_.most_exclusions && exclude(culprit(!failure, off))) {
        continue;
      }
      if (failure) {
        return *failure;
      }
      if (off > options_.worst_misfit) {
        return NoFix::kInconsistent;
      }
      // If the rest still misfit, those that were left out were only the worst of many that
      // scatter, and the best of so many choices shows far less than that scatter.
      const double trimmed = square(std::max(excluded, 1));
      return accept(off > 1 ? trimmed * best_.chi_square / std::max(squares_.spare(), 1) : 1);
    }
  }

 private:
  struct Second {
    Ecef position;
    bool is_expected = false;
  };

  [[nodiscard]] double misfit() const {
    return best_.chi_square / kChiSquareLimits[squares_.spare()];
  }

  [[nodiscard]] bool is_height_loose() const {
    return !options_.height || options_.height->sigma_m > kLooseHeightM;
  }

  [[nodiscard]] bool could_fly(const Minimum& minimum) const {
    return plausible(minimum, group_, squares_.used(), ceiling_for(options_.height));
  }

  // Sets `best_` and `rival_`, or says why not. A prior that leads to a grossly bad fit may itself
  // be wrong, so the closed form is then tried too.
  std::optional<NoFix> find_minimum() {
    rival_.reset();
    bool found = options_.prior && squares_.descend(options_.prior->position_ecef_m, best_);
    expected_ = found;
    NoFix reason = NoFix::kInconsistent;
    if (!found || misfit() >= kGrossMisfit) {
      const double height_m = options_.height ? options_.height->value_m : kTypicalHeightM;
      const Seeds seeds = closed_form_seeds(group_, squares_.used(), height_m);
      reason = seeds.empty() ? reason : NoFix::kNotConverged;
      for (const Ecef& seed : seeds) {
        Minimum other;
        if (!squares_.descend(seed, other)) {
          continue;
        }
        if (!could_fly(other)) {
          reason = NoFix::kImplausible;
        } else if (std::exchange(found, true)) {
          compare(other);
        } else {
          best_ = other;
        }
      }
    }
    if (!found) {
      return reason;
    }
    try_other_root();
    if (is_height_loose()) {
      resolve_mirror();
    }
    return std::nullopt;
  }

  // Nearly always the closed form shows that it cannot fit, and there is no search.
  void try_other_root() {
    const std::optional<OtherRoot> root = squares_.other_root(best_);
    Minimum other;
    if (root && root->misfit < kClosedFormSlack * (best_.chi_square + kDecisiveChiSquare) &&
        (!is_height_loose() || vertical_at(root->position).height_m > kLowestM - kWellAboveM) &&
        squares_.descend(root->position, other) && could_fly(other)) {
      compare(other);
    }
  }

  // Timing alone fits about as well at the mirror image in the plane of the stations. Aircraft are
  // mostly above that, and the height is believed only if its image is under the sea.
  void resolve_mirror() {
    const double plane_m = std::ranges::min_element(group_, {}, &Timing::time_ns)->station_height_m;
    if (best_.height_m < plane_m) {
      const double climb_m = 2 * (plane_m - best_.height_m) + kWellAboveM;
      Minimum above;
      if (squares_.descend(best_.position + climb_m * best_.axes.row(2).transpose(), above)) {
        compare(above, !expected_ || aside_m2(above) < square(kStraightAboveM));
      }
    }
    const double highest_m =
        std::ranges::max_element(group_, {}, &Timing::station_height_m)->station_height_m;
    // A tilted plane puts the image elsewhere, and the other root is then that.
    const double doubt_m = 2 * std::sqrt(best_.covariance_m2(2, 2));
    if (may_be_mirror_image(best_.height_m, highest_m) ||
        (rival_ && is_below(rival_->position, kLowestSeaM - doubt_m))) {
      best_.timed_height.reset();
    }
  }

  // Whether `place` is well below `best_`, and above `floor_m`.
  [[nodiscard]] bool is_below(const Ecef& place, double floor_m) const {
    const double height_m = vertical_at(place).height_m;
    return height_m > floor_m && height_m < best_.height_m - kWellAboveM;
  }

  // Of two that both fit it keeps `other` if that is `favoured`, then the prior's, then the better.
  void compare(const Minimum& other, bool favoured = false) {
    const double noise =
        std::max(1.0, std::min(best_.chi_square, other.chi_square) / std::max(squares_.spare(), 1));
    const double lead = (best_.chi_square - other.chi_square) / noise;
    // The ground is only a guess, so it gives way to the timing.
    const double floor_m = lead < kDecisiveChiSquare
                               ? std::ranges::min(group_, {}, &Timing::ground_m).ground_m
                               : kLowestM;
    const auto is_buried = [&](const Minimum& minimum) {
      return is_height_loose() && minimum.height_m < floor_m;
    };
    const bool buried = is_buried(best_) && !is_buried(other);
    if (lead <= -kDecisiveChiSquare || (is_buried(other) && !is_buried(best_))) {
      return;
    }
    const bool decisive = lead >= kDecisiveChiSquare || buried;
    const bool distinct = !is_within_error(other);
    if (decisive || favoured || (!expected_ && lead > 0)) {
      if (distinct && !buried && (expected_ || !decisive)) {
        note_rival(other, {best_.position, expected_});
      } else if (distinct) {
        rival_.reset();
      }
      expected_ = expected_ && !distinct;
      best_ = other;
    } else if (distinct) {
      note_rival(best_, {other.position, false});
    }
  }

  // Whether it is `best_`, found twice, or so near that the error of that covers it.
  [[nodiscard]] bool is_within_error(const Minimum& other) const {
    const Eigen::Vector3d apart_m = best_.axes * (other.position - best_.position);
    const Eigen::Vector3d variance_m2 = best_.covariance_m2.diagonal();
    return apart_m.head<2>().squaredNorm() <
               std::min(variance_m2.head<2>().sum(), square(kSamePlaceM)) &&
           square(apart_m.z()) < variance_m2.z();
  }

  [[nodiscard]] double aside_m2(const Minimum& other) const {
    return (best_.axes.topRows<2>() * (other.position - best_.position)).squaredNorm();
  }

  // Of several, the one that is farthest aside counts.
  void note_rival(const Minimum& from, const Second& second) {
    const auto aside_m2 = [&](const Second& one) {
      return (from.axes.topRows<2>() * (one.position - from.position)).squaredNorm();
    };
    const bool was_expected = second.is_expected || (rival_ && rival_->is_expected);
    if (!rival_ || aside_m2(second) > aside_m2(*rival_)) {
      rival_ = second;
    }
    rival_->is_expected = was_expected;
  }

  // One spare measurement shows that something is wrong. It takes two, or a prior, to show what.
  std::optional<std::size_t> culprit(bool found, double off) {
    if (options_.prior && off >= kGrossMisfit) {
      if (const auto wild = squares_.wildest_at(options_.prior->position_ecef_m)) {
        return wild;
      }
    }
    const bool guided = options_.prior && options_.prior->sigma_m < kTellingPriorM;
    const int spare = squares_.spare() + (guided ? 1 : 0);
    if (!found || spare < (off > 1 ? 2 : 3)) {
      return std::nullopt;
    }
    return squares_.suspect_at(best_, guided ? options_.prior : std::nullopt,
                               off > 1 ? 0 : kEchoScore);
  }

  bool exclude(std::optional<std::size_t> arrival) {
    if (!arrival || !enough_sites(group_, squares_.used() & ~(1U << *arrival))) {
      return false;
    }
    squares_.leave_out(*arrival);
    return true;
  }

  [[nodiscard]] std::variant<Fix, NoFix> accept(double inflation) {
    const Eigen::Matrix2d covariance_m2 = best_.covariance_m2.topLeftCorner<2, 2>() * inflation;
    // The trace settles most cases without a root.
    if (covariance_m2.trace() > square(options_.worst_sigma_m) &&
        major_sigma_m(covariance_m2) > options_.worst_sigma_m) {
      return inflation > 1 ? NoFix::kInconsistent : NoFix::kPoorGeometry;
    }
    std::optional<Rival> rival;
    if (rival_) {
      rival = {(best_.axes * (rival_->position - best_.position)).cast<float>(),
               rival_->is_expected};
      if (!expected_ && !rival->is_expected && rival->offset_m.head<2>().norm() > kSamePlaceM) {
        return NoFix::kAmbiguous;
      }
    }
    if (!could_fly(best_)) {
      return NoFix::kImplausible;
    }
    if (best_.timed_height && inflation != 1) {
      best_.timed_height->sigma_m *= std::sqrt(inflation);
    }
    return Fix{best_.position,
               covariance_m2,
               {best_.height_m, std::sqrt(best_.covariance_m2(2, 2) * inflation)},
               best_.timed_height,
               best_.sent_m * (1 / kLightMetresPerNs),
               best_.chi_square,
               squares_.spare(),
               squares_.used(),
               squares_.lasting_share(),
               static_cast<int>(group_.size()) - squares_.used_count(),
               std::ranges::max(group_, {}, &Timing::station_height_m).station_height_m,
               rival};
  }

  std::span<const Timing> group_;
  const SolveOptions& options_;
  LeastSquares squares_;
  Minimum best_;
  bool expected_ = false;  // The prior led to `best_`.
  std::optional<Second> rival_;
};

}  // namespace

bool may_be_mirror_image(double height_m, double level_m) {
  return 2 * level_m - height_m > kLowestSeaM;
}

std::variant<Fix, NoFix> solve(std::span<const Timing> group, const SolveOptions& options) {
  group = group.first(std::min(group.size(), kMostArrivals));
  if (!enough_sites(group, ~0U)) {
    return NoFix::kTooFewStations;
  }
  return Search(group, options).run();
}

double major_sigma_m(const Eigen::Matrix2d& covariance_m2) {
  const double half_gap = 0.5 * (covariance_m2(0, 0) - covariance_m2(1, 1));
  return std::sqrt(0.5 * covariance_m2.trace() + maths::hypot(half_gap, covariance_m2(0, 1)));
}

}  // namespace wam::engine
