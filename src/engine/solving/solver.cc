#include "engine/solving/solver.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "engine/solving/least_squares.h"
#include "engine/solving/limits.h"
#include "engine/solving/propagation.h"
#include "engine/solving/seeds.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr double kSameSiteM = 100;

// The Dead Sea's shore is at -410 m.
constexpr double kLowestM = -600;
// Concorde cruised at 18 km. Balloons reach 120,000 ft, which may be 38 km in warm air.
constexpr double kHighestAircraftM = 25'000;
constexpr double kHighestBalloonM = 40'000;

// The geoid lies up to 106 m below the ellipsoid.
constexpr double kLowestSeaM = -110;
constexpr double kWellAboveM = 1000;
// A height this uncertain does not tell a low aircraft from its mirror image.
constexpr double kLooseHeightM = 200;

// Two minima nearer than this are one, found twice.
constexpr double kSamePlaceM = 150;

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
      if (!failure && (!options_.height || options_.height->sigma_m > kLooseHeightM)) {
        resolve_mirror();
      }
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
      return accept(off > 1 ? best_.chi_square / std::max(squares_.spare(), 1) : 1);
    }
  }

 private:
  [[nodiscard]] double misfit() const {
    return best_.chi_square / kChiSquareLimits[squares_.spare()];
  }

  // Sets `best_`, or says why not. A prior that leads to a grossly bad fit may itself be wrong, so
  // the closed form is then tried too.
  std::optional<NoFix> find_minimum() {
    ambiguous_ = false;
    bool found = options_.prior && squares_.descend(options_.prior->position_ecef_m, best_);
    if (found && misfit() < kGrossMisfit) {
      return std::nullopt;
    }
    const double height_m = options_.height ? options_.height->value_m : kTypicalHeightM;
    const Seeds seeds = closed_form_seeds(group_, squares_.used(), height_m);
    NoFix reason = seeds.empty() ? NoFix::kInconsistent : NoFix::kNotConverged;
    for (const Ecef& seed : seeds) {
      Minimum other;
      if (!squares_.descend(seed, other)) {
        continue;
      }
      if (!plausible(other, group_, squares_.used(), ceiling_for(options_.height))) {
        reason = NoFix::kImplausible;
        continue;
      }
      ambiguous_ = found && rivals(best_, other);
      if (!found || other.chi_square < best_.chi_square) {
        best_ = other;
      }
      found = true;
    }
    return found ? std::nullopt : std::optional(reason);
  }

  // Timing alone fits about as well at the mirror image in the plane of the stations. Aircraft are
  // mostly above that, and the height is believed only if its image is under the sea.
  void resolve_mirror() {
    const double plane_m = std::ranges::min_element(group_, {}, &Timing::time_ns)->station_height_m;
    if (best_.height_m < plane_m) {
      const double climb_m = 2 * (plane_m - best_.height_m) + kWellAboveM;
      Minimum above;
      if (squares_.descend(best_.position + climb_m * best_.axes.row(2).transpose(), above) &&
          above.chi_square < best_.chi_square + kDecisiveChiSquare) {
        best_ = above;
      }
    }
    // The plane may be tilted, so the image may be as high as the highest station makes it.
    const double highest_m =
        std::ranges::max_element(group_, {}, &Timing::station_height_m)->station_height_m;
    if (2 * highest_m - best_.height_m > kLowestSeaM) {
      best_.timed_height.reset();
    }
  }

  [[nodiscard]] bool rivals(const Minimum& a, const Minimum& b) const {
    const double apart_m2 =
        (a.position - b.position).squaredNorm() - square(a.height_m - b.height_m);
    const auto [better, worse] = std::minmax(a.chi_square, b.chi_square);
    const double noise = std::max(1.0, better / std::max(squares_.spare(), 1));
    return apart_m2 > square(kSamePlaceM) && worse - better < kDecisiveChiSquare * noise;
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
    if (ambiguous_) {
      return NoFix::kAmbiguous;
    }
    if (!plausible(best_, group_, squares_.used(), ceiling_for(options_.height))) {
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
               std::ranges::max(group_, {}, &Timing::station_height_m).station_height_m};
  }

  std::span<const Timing> group_;
  const SolveOptions& options_;
  LeastSquares squares_;
  Minimum best_;
  bool ambiguous_ = false;
};

}  // namespace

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
