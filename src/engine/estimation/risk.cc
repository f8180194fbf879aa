#include "engine/estimation/risk.h"

#include <Eigen/LU>
#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <numbers>
#include <optional>

#include "engine/calibration/fit/arithmetic.h"
#include "engine/calibration/sources/clock_errors.h"
#include "engine/estimation/track_filter.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using Eigen::Matrix2d;
using Eigen::Matrix3d;
using Eigen::Matrix4d;
using Eigen::Vector3d;
using Eigen::Vector4d;
using maths::square;
template <int Rows, int Columns>
using Matrix = Eigen::Matrix<double, Rows, Columns>;

constexpr double kPromisedM = 150;
// The promise is of the 95th percentile. That is for a glitch, which spoils one report, and a
// lasting fault spoils many in a row.
constexpr double kWorstGlitchRisk = 0.05;
constexpr double kWorstRisk = 0.01;
// Well under the prior of a wrong survey, so that an untested site gets no benefit of the doubt.
constexpr double kWorstUntestedRisk = 0.0002;

// No report is made with more noise than this.
constexpr double kMostNoiseM = 50;
// Fixes that are coarser than these count for little in any position or height that is reported.
constexpr double kCoarseM = 150;
constexpr double kCoarseHeightM = 300;
// What is known of the height of an aircraft that gives no altitude.
constexpr double kOwnHeightM = 2000;
// One echo can lift an aircraft on the ground by kilometres. The others must deny that by so much.
constexpr double kAloftSigmas = 3;
// A fault that moves the fix by less than this cannot spoil it.
constexpr double kHarmlessM = 30;
// An ellipse leaves a circle about as often as its major axis would with this share of the minor's
// variance added.
constexpr double kMinorShare = 0.6;

// Of a clock's own lasting variance. The fit's covariance has the rest, as the noise of its paths.
// The trials are in journal/gate-on-risk.md.
constexpr double kOwnShare = 0.45;
// Faint echoes show in no clock, and in aircraft's residuals only as far as stations are to spare.
// This is each station's variance by them, times that number.
constexpr double kFaintEchoesM2 = 9;
// The weather takes up an echo of up to 18 m at the station that a height leans on most. A height
// is given while three deviations are within the promise, so with this one no such echo spoils it.
constexpr double kUnseenEchoSigmaM = 6;
// The air on one path is not quite that of the whole network.
constexpr double kLocalAir = 20e-6;
// Clocks share their beacons, so their errors average away over no more stations than this.
constexpr double kMostIndependentClocks = 10;

// What may be wrong with any one measurement, whatever is known of its source: an echo, or a fault
// that has only just begun.
struct Glitch {
  double sigma_m;
  double chance;
};
constexpr std::array<Glitch, 3> kGlitches{{{30, 2e-2}, {200, 1e-3}, {2000, 1e-4}}};
// Under this chi-square, the residuals add nothing to the odds of any.
constexpr double kQuietChiSquare = 4;
// That a station which the solver left out had a glitch of just that size.
constexpr double kLogChanceOfLeavingOut = -7;
constexpr double kLogEarlyShare = -3;  // Most glitches are echoes, which are late.
constexpr int kSpareToTellWhich = 4;

constexpr double kNoTailSigmas = 5;

// The normal distribution's upper tail, to within 0.00015 (Bowling and others, 2009).
constexpr int kStepsInASigma = 64;
constexpr int kTailSteps = 2 * static_cast<int>(kNoTailSigmas) * kStepsInASigma;
const auto kTails = []() noexcept {
  std::array<float, kTailSteps + 2> tails{};
  for (int step = 0; step < kTailSteps; ++step) {
    const double x = static_cast<double>(step) / kStepsInASigma - kNoTailSigmas;
    tails[step] = static_cast<float>(1 / (1 + maths::exp(x * (1.5976 + 0.070566 * x * x))));
  }
  return tails;
}();

double tail(double sigmas) {
  const double steps =
      std::min<double>(kTailSteps, std::max(0.0, (sigmas + kNoTailSigmas) * kStepsInASigma));
  const auto step = static_cast<int>(steps);
  return kTails[step] + (steps - step) * (kTails[step + 1] - kTails[step]);
}

bool cannot_miss(double mean_m, double variance_m2) {
  const double room_m = kPromisedM - std::abs(mean_m);
  return room_m > 0 && square(room_m) > square(kNoTailSigmas) * variance_m2;
}

// At most 0.06 under the logarithm: a number's bits give the chord between two powers of two.
double log_from_below(double x) {
  return static_cast<double>(std::bit_cast<std::int64_t>(x) - std::bit_cast<std::int64_t>(1.0)) *
         (std::numbers::ln2 * 0x1p-52);
}

double chance_of_miss(double mean_m, double variance_m2) {
  if (cannot_miss(mean_m, variance_m2)) {
    return 0;
  }
  const double per_sigma = 1 / std::sqrt(variance_m2);
  return tail((kPromisedM - mean_m) * per_sigma) + tail((kPromisedM + mean_m) * per_sigma);
}

// What the residuals of a fix can show, for one choice of weights. All is linear about the fix.
struct Residuals {
  ByStation<1> weight;       // Per square metre.
  double height_weight = 0;  // Of the height that was given.
  double height_pull = 0;
  ByStation<1> pull;   // Each residual times its weight.
  ByStation<4> slope;  // By east, north, up and the send time, times the weight.
  Matrix4d covariance_m2 = Matrix4d::Zero();
  double chi_square = 0;  // But for a constant.

  // Moves the fix to where these weights put it.
  void fit(const ByStation<4>& rows, const ByStation<1>& late_m) {
    slope = weight.asDiagonal() * rows;
    Matrix4d information = rows.transpose().lazyProduct(slope);
    information(2, 2) += height_weight;
    covariance_m2 = information.inverse();
    const Vector4d gradient =
        slope.transpose().lazyProduct(late_m) + height_pull * Vector4d::UnitZ();
    const Vector4d step_m = covariance_m2 * gradient;
    pull = weight.cwiseProduct(late_m);
    chi_square = pull.dot(late_m) - gradient.dot(step_m);
    pull -= slope.lazyProduct(step_m);
    height_pull -= height_weight * step_m.z();
  }
};

struct LinearFix {
  Residuals used;
  std::optional<Residuals> all;  // If the solver left stations out.
  double timed_weight = 0;
  double least_timed_weight = 0;  // Without the station that tells most.
  Eigen::Vector2d by_height_m;  // What an error of one standard deviation in the given height does.
  // Metres east and north, and in the height by timing alone, for each metre of lateness.
  ByStation<3> gain;
  Vector3d height_gain;  // The same for the height that was given.
  bool will_be_sampled;
  double suspicion = 1;  // A factor on the chance of each untested place.
  int left_out;

  // The log of the odds that no station needed leaving out.
  [[nodiscard]] double evidence_for_all() const {
    return 0.5 * (used.chi_square - all.value().chi_square) - left_out * kLogChanceOfLeavingOut;
  }

  [[gnu::flatten, gnu::noinline]] LinearFix(const Fix& fix, std::span<const Timing> timings,
                                            bool mode_ac, double map_m2)
      : will_be_sampled(!mode_ac && !fix.height_is_own), left_out(fix.left_out) {
    const Eigen::Index count = std::ssize(timings);
    const Matrix3d axes = rough_axes(fix.position_ecef_m);
    ByStation<4> rows(count, 4);
    ByStation<1> late_m(count);
    ByStation<1> weight(count);
    used.weight.resize(count);
    for (Eigen::Index i = 0; i < count; ++i) {
      const Timing& timing = timings[i];
      const Vector3d away_m = fix.position_ecef_m - timing.station_ecef_m;
      const double range_m = std::max(away_m.norm(), 1.0);
      rows.row(i) << (axes * away_m / range_m).transpose(), 1;
      late_m[i] = (timing.time_ns - fix.sent_ns) * kLightMetresPerNs -
                  radio_path_m(range_m, timing.station_height_m, fix.height.value_m, timing.air);
      weight[i] = 1 / (timing.variance_ns2 * square(kLightMetresPerNs));
      used.weight[i] = (fix.used >> i & 1U) != 0 ? weight[i] : 0;
    }
    // With a height weighed by 1, the variance of the height shows the timing's own weight.
    Matrix4d information = rows.transpose().lazyProduct((used.weight.asDiagonal() * rows).eval());
    information(2, 2) += 1;
    const Vector4d with_height_m2 = information.inverse().col(2);
    const Vector4d upward = with_height_m2 / with_height_m2.z();
    timed_weight = std::max(1 / with_height_m2.z() - 1, 0.0);
    const double given = std::max(1 / square(fix.height.sigma_m) - timed_weight, 0.0);
    by_height_m = upward.head<2>() * (std::sqrt(given) / (given + timed_weight));
    // What a track took from this same timing would follow any fault, and so tests none.
    const double most =
        1 / (fix.height_is_own ? square(kOwnHeightM) : map_m2 + square(kAltimeterSigmaM));
    used.height_weight = std::min(given, most);
    used.height_pull =
        -used.weight.cwiseProduct(late_m).dot(rows.col(2)) * (given > most ? most / given : 1);
    if (used.weight != weight) {
      all = {weight, used.height_weight, used.height_pull};
      all->fit(rows, late_m);
    }
    used.fit(rows, late_m);
    const Matrix4d level_m2 =
        used.covariance_m2 - used.covariance_m2(2, 2) * upward * upward.transpose();
    double most_by_one = 0;
    for (Eigen::Index i = 0; i < count; ++i) {
      const Vector4d slope = used.slope.row(i);
      most_by_one =
          std::max(most_by_one, square(slope.dot(upward)) /
                                    std::max(weight[i] - slope.dot(level_m2 * slope), 1e-12));
    }
    least_timed_weight = std::max(timed_weight - most_by_one, 0.0);
    gain.resize(count, 3);
    gain.leftCols<2>() = used.slope.lazyProduct(used.covariance_m2.leftCols<2>());
    gain.col(2) = used.slope.lazyProduct(upward) / (timed_weight + 1 / square(kCoarseHeightM));
    height_gain << used.height_weight * used.covariance_m2.col(2).head<2>(), 0;
  }
};

// How far a fix is off in one story: east, north, in its timed height, and in the map's.
struct Error {
  Vector4d mean_m;
  Matrix4d spread_m2;
};

// Sums the risks of all stories, each weighed by its chance given the residuals.
class Stories {
 public:
  enum Quantity : std::uint8_t { kPlace, kTimedHeight, kMap, kQuantities };

  Stories(const Matrix2d& fix_m2, double noise_m, double height_noise_m)
      : counts_((Matrix2d::Identity() + fix_m2 / square(kCoarseM)).inverse()),
        noise_m2_(square(std::min(noise_m, kMostNoiseM))),
        height_noise_m2_(square(std::min(height_noise_m, kMostNoiseM))),
        usual_risk_(chance_of_miss(0, noise_m2_)) {}

  // Such a story changes nothing, unless the residuals tell for it.
  [[nodiscard]] bool is_harmless(const Error& error) const {
    const auto& [mean_m, spread_m2] = error;
    return cannot_miss(
        std::sqrt(mean_m.head<2>().squaredNorm() + mean_m.tail<2>().cwiseAbs2().maxCoeff()),
        spread_m2(0, 0) + spread_m2(1, 1) +
            std::max({noise_m2_, spread_m2(2, 2) + height_noise_m2_,
                      spread_m2(3, 3) + square(kAltimeterSigmaM)}));
  }

  // `evidence` is the log of the residuals' likelihood ratio.
  [[gnu::noinline]] void add(const Fault& fault, double chance, double evidence, double allowed,
                             const Error& error) {
    if (evidence > log_unit_) {
      const double scale = maths::exp(log_unit_ - evidence);
      log_unit_ = evidence;
      one_ *= scale;
      odds_ *= scale;
      for (Sum& sum : sums_) {
        sum.gained *= scale;
      }
    }
    // Several faults may be true at once. They compete for what the residuals add to their odds,
    // and one that explains those takes nothing else from the rest.
    const double ratio = quick_exp(std::max(evidence - (evidence > 0 ? log_unit_ : 0), -100.0));
    const double kept = evidence > 0 ? chance : chance * ratio;
    const double gained = evidence > 0 ? chance * std::max(ratio - one_, 0.0) : 0;
    odds_ += gained;
    const auto add_to = [&](Sum& sum, double mean_m, double spread_m2, double noise_m2,
                            double usual) {
      const double share =
          std::max(chance_of_miss(mean_m, spread_m2 + noise_m2) - usual, 0.0) / allowed;
      sum.kept += kept * share;
      sum.gained += gained * share;
      sum.largest *= 1 - gained / odds_;
      if (const double part = (kept + gained / odds_) * share; part > sum.largest) {
        sum.largest = part;
        sum.chief = {fault, std::max(std::sqrt(square(mean_m) + spread_m2), kPromisedM)};
      }
    };
    const auto& [mean_m, spread_m2] = error;
    const Matrix2d aside_m2 = counts_ * spread_m2.topLeftCorner<2, 2>() * counts_;
    const double level_m = (counts_ * mean_m.head<2>()).norm();
    const double level_m2 =
        kMinorShare * aside_m2.trace() + (1 - kMinorShare) * square(major_sigma_m(aside_m2));
    add_to(sums_[kPlace], level_m, level_m2, noise_m2_, usual_risk_);
    // The promise of a report with a height is in three dimensions, and one fault moves all three.
    // What the place misses by itself is no fault of the height.
    const double aside = chance_of_miss(level_m, level_m2 + noise_m2_);
    add_to(sums_[kTimedHeight], maths::hypot(level_m, mean_m[2]), level_m2 + spread_m2(2, 2),
           height_noise_m2_, aside);
    add_to(sums_[kMap], maths::hypot(level_m, mean_m[3]), level_m2 + spread_m2(3, 3),
           square(kAltimeterSigmaM), aside);
  }

  [[nodiscard]] std::optional<Doubt> doubt_of(Quantity quantity) const {
    const Sum& sum = sums_.at(quantity);
    return sum.kept + sum.gained / odds_ > 1 ? std::optional(sum.chief) : std::nullopt;
  }
  [[nodiscard]] double doubt_m2(Quantity quantity) const {
    return square(doubt_of(quantity).value_or(Doubt{}).off_m);
  }

 private:
  // As shares of the risk that is allowed.
  struct Sum {
    double kept = 0;
    double gained = 0;
    double largest = 0;
    Doubt chief;
  };

  Matrix2d counts_;  // How much of the fix's error a track that can be reported takes on.
  double noise_m2_;
  double height_noise_m2_;
  double usual_risk_;
  double log_unit_ = 0;  // Gained odds are in this unit, so that none overflows.
  double one_ = 1;
  double odds_ = 1;
  std::array<Sum, kQuantities> sums_;
};

// A fault has one number or three. Its sizes share all the work that goes by stations.
template <int Numbers>
class Weighed {
 public:
  struct Size {
    double chance = 0;
    bool untested = false;
    Matrix<Numbers, 1> mean_m;
    Matrix<Numbers, Numbers> spread_m;
  };

  Weighed(const Lateness& lateness, const LinearFix& fix) : lateness_(lateness), fix_(fix) {
    const Terms map_m = terms_of(lateness.map_m);
    Matrix<3, Numbers + 1> moved_m = fix.height_gain * map_m;
    for (const auto& [row, late_m] : lateness.rows) {
      moved_m += fix.gain.row(row).transpose() * terms_of(late_m);
    }
    effect_m_ << moved_m, map_m;
  }

  // Adds to `lasting_m2` what this size does to the mean square of the error.
  void add(const Fault& fault, const Size& size, Stories& stories, Matrix4d& lasting_m2) {
    Value mean_m;
    mean_m << size.mean_m, 1;
    const Square& spread_m = size.spread_m;
    const Vector4d moved_m = effect_m_ * mean_m;
    const Matrix<4, Numbers> strewn_m = effect_m_.template leftCols<Numbers>() * spread_m;
    if (moved_m.norm() + 2 * strewn_m.norm() < kHarmlessM) {
      if (size.chance > FeltFaults::kLikely) {
        lasting_m2 +=
            size.chance * (moved_m * moved_m.transpose() + strewn_m * strewn_m.transpose());
      }
      return;
    }
    if (!by_used_) {
      by_used_ = seen_by(fix_.used);
    }
    Test test(*by_used_, mean_m, spread_m);
    // The stations that were left out may be just those that show the fault.
    if (fix_.all) {
      if (!by_all_) {
        by_all_ = seen_by(*fix_.all);
      }
      Test with_all(*by_all_, mean_m, spread_m);
      with_all.fit += fix_.evidence_for_all();
      if (with_all.most_evidence() > test.most_evidence() - kLogSlack &&
          with_all.evidence() > test.evidence()) {
        test = with_all;
      }
    }
    const Error error{moved_m + strewn_m * test.size, strewn_m * test.left * strewn_m.transpose()};
    if (size.chance <= FeltFaults::kLikely && test.most_evidence() <= 0 &&
        stories.is_harmless(error)) {
      return;
    }
    double evidence = test.evidence();
    // An untested beacon spoils a whole cell. Where the fit will soon have this aircraft's replies,
    // waiting is cheap, and the beacon counts as off in the way that this fix sees least.
    if (fix_.will_be_sampled && size.untested && fault.kind == FaultKind::kBeaconPlace &&
        evidence < 0) {
      evidence = std::min(test.fit, 0.0);
    }
    const double suspicion = size.untested && fault.dimensions() == 3 ? fix_.suspicion : 1;
    stories.add(fault, std::min(suspicion * size.chance, 1.0), evidence,
                size.untested ? kWorstUntestedRisk : kWorstRisk, error);
    if (size.chance > FeltFaults::kLikely) {
      // Where the residuals tell for it, LastingError widens the ellipse by their misfit.
      const double chance = size.chance * quick_exp(std::clamp(evidence, -100.0, 0.0));
      if (chance > FeltFaults::kLikely) {
        lasting_m2 += chance * (error.mean_m * error.mean_m.transpose() + error.spread_m2);
      }
    }
  }

 private:
  using Terms = Matrix<1, Numbers + 1>;  // The slopes, and then the offset.
  using Value = Matrix<Numbers + 1, 1>;  // The numbers, and then 1.
  using Square = Matrix<Numbers, Numbers>;

  static constexpr double kLogSlack = 0.03;

  // For a value x, the log of the residuals' likelihood ratio is pull x - x visible x / 2.
  struct Seen {
    Matrix<Numbers + 1, Numbers + 1> visible;
    Value pull;
  };

  // What the residuals say of one size, and of its standard normal numbers.
  struct Test {
    Matrix<Numbers, 1> size;
    Square left;
    double fit = 0;        // The evidence, before it loses by the values that they rule out.
    double narrowing = 1;  // The square of that loss.

    Test(const Seen& seen, const Value& mean_m, const Square& spread_m) {
      const Value unexplained = seen.pull - seen.visible * mean_m;
      const Square sharpness =
          Square::Identity() +
          spread_m.transpose() * seen.visible.template topLeftCorner<Numbers, Numbers>() * spread_m;
      const Matrix<Numbers, 1> gradient =
          spread_m.transpose() * unexplained.template head<Numbers>();
      left = sharpness.inverse();
      size = left * gradient;
      fit = 0.5 * ((seen.pull + unexplained).dot(mean_m) + gradient.dot(size));
      narrowing = std::max(sharpness.determinant(), 1.0);
    }
    [[nodiscard]] double evidence() const { return fit - 0.5 * quick_log(narrowing); }
    [[nodiscard]] double most_evidence() const { return fit - 0.5 * log_from_below(narrowing); }
  };

  static Terms terms_of(const Eigen::RowVector4d& all) {
    Terms terms;
    terms << all.head<Numbers>(), all[3];
    return terms;
  }

  [[nodiscard]] Seen seen_by(const Residuals& residuals) const {
    const Terms map_m = terms_of(lateness_.map_m);
    Seen seen{residuals.height_weight * map_m.transpose() * map_m,
              residuals.height_pull * map_m.transpose()};
    Matrix<4, Numbers + 1> moved = Vector4d::UnitZ() * (residuals.height_weight * map_m);
    for (const auto& [row, all] : lateness_.rows) {
      const Terms late_m = terms_of(all);
      moved += residuals.slope.row(row).transpose() * late_m;
      seen.visible += (residuals.weight[row] * late_m).transpose() * late_m;
      seen.pull += residuals.pull[row] * late_m.transpose();
    }
    seen.visible -= moved.transpose() * residuals.covariance_m2 * moved;
    return seen;
  }

  const Lateness& lateness_;
  const LinearFix& fix_;
  Matrix<4, Numbers + 1> effect_m_;  // The rows are those of Error.
  std::optional<Seen> by_used_;
  std::optional<Seen> by_all_;
};

// Weighs each size of each fault into the stories, and into the mean square of the error.
struct Scales {
  using Sizes = std::span<const RegionDoubts::Size>;

  const LinearFix& fix;
  Stories& stories;
  Matrix4d& lasting_m2;

  // `by` turns the fault's value into the one number that `lateness` has a slope for.
  [[gnu::flatten, gnu::noinline]] void add_as_one(const Fault& fault, Sizes sizes,
                                                  const Eigen::RowVector3d& by,
                                                  const Lateness& lateness) const {
    Weighed<1> weighed(lateness, fix);
    for (const auto& [chance, untested, mean_m, spread_m] : sizes) {
      weighed.add(fault,
                  {chance, untested, by * mean_m.cast<double>(),
                   Matrix<1, 1>((by * spread_m.cast<double>()).norm())},
                  stories, lasting_m2);
    }
  }

  [[gnu::flatten, gnu::noinline]] void add_as_three(const Fault& fault, Sizes sizes,
                                                    const Lateness& lateness) const {
    Weighed<3> weighed(lateness, fix);
    for (const auto& [chance, untested, mean_m, spread_m] : sizes) {
      weighed.add(fault, {chance, untested, mean_m.cast<double>(), spread_m.cast<double>()},
                  stories, lasting_m2);
    }
  }

  void add(const Fault& fault, Sizes sizes, Lateness& lateness) const {
    const auto has_one_slope = [](const Eigen::RowVector4d& all) {
      return all[1] == 0 && all[2] == 0;
    };
    if (lateness.rows.size() == 1 && lateness.map_m.isZero(0)) {
      auto slopes = lateness.rows[0].late_m.head<3>();
      const Eigen::RowVector3d by = slopes;
      slopes = Eigen::RowVector3d::UnitX();
      add_as_one(fault, sizes, by, lateness);
    } else if (has_one_slope(lateness.map_m) &&
               std::ranges::all_of(lateness.rows, has_one_slope, &Lateness::Row::late_m)) {
      add_as_one(fault, sizes, Eigen::RowVector3d::UnitX(), lateness);
    } else {
      add_as_three(fault, sizes, lateness);
    }
  }

  [[gnu::flatten, gnu::noinline]] void add_local(const FeltFaults& faults, int row,
                                                 double gain) const {
    const Lateness lateness{{{row, Eigen::RowVector4d::UnitX()}}, Eigen::RowVector4d::Zero()};
    std::optional<Weighed<1>> weighed;
    faults.each_local(row, kHarmlessM / gain, [&](const RegionDoubts::Local& local) {
      (weighed ? *weighed : weighed.emplace(lateness, fix))
          .add(local.fault,
               {local.chance, local.untested, Matrix<1, 1>(local.mean_m),
                Matrix<1, 1>(local.sigma_m)},
               stories, lasting_m2);
    });
  }

  void add(const Threat& threat) const {
    Lateness lateness{.map_m = threat.map_m};
    for (int row = 0; row < threat.mean_m.size(); ++row) {
      Eigen::RowVector4d late_m;
      late_m << threat.spread_m.row(row), threat.mean_m[row];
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

  void add(Exposure& exposure) const {
    const ByStation<1> gains = fix.gain.rowwise().norm();
    exposure.faults.select(gains, std::sqrt(1 + fix.height_gain.squaredNorm()), kHarmlessM);
    for (const Threat& threat : exposure.threats) {
      add(threat);
    }
    for (int row = 0; row < gains.size(); ++row) {
      add_local(exposure.faults, row, gains[row]);
    }
    Lateness lateness;
    while (const RegionDoubts::Live* const live = exposure.faults.next(lateness)) {
      add(live->fault, live->sizes, lateness);
    }
  }
};

// The fit has no Mode A/C plots. Those that tell against a station's stamps tell as much against
// any untested place.
double suspicion_by_plots(std::span<const Threat> threats) {
  double chance = kModeAcOffsetChance;
  for (const Threat& threat : threats) {
    if (threat.fault.kind == FaultKind::kFrameOffset) {
      chance = std::max(chance, threat.chance);
    }
  }
  return chance / kModeAcOffsetChance;
}

// `visible` is the information that the residuals hold about that measurement's error.
void add_glitches(const Fault& fault, double pull, double visible, const Vector3d& gain,
                  double evidence, Stories& stories) {
  const Vector4d effect(gain.x(), gain.y(), gain.z(), 0);
  for (const Glitch& glitch : kGlitches) {
    const double sharpness = 1 + square(glitch.sigma_m) * std::max(visible, 0.0);
    const double left_m2 = square(glitch.sigma_m) / sharpness;
    const double fit = evidence + 0.5 * square(pull) * left_m2;
    const Error error{effect * (left_m2 * pull), left_m2 * effect * effect.transpose()};
    if (fit > 0.5 * log_from_below(sharpness) || !stories.is_harmless(error)) {
      stories.add(fault, glitch.chance, fit - 0.5 * quick_log(sharpness), kWorstGlitchRisk, error);
    }
  }
}

// `evidence` is for the residuals of `fix` with no glitch at all, against the solver's own account.
void add_glitches(const LinearFix& linear, const Residuals& fix, double evidence,
                  std::span<const StationId> stations, Stories& stories) {
  for (Eigen::Index i = 0; i < std::ssize(stations); ++i) {
    const Vector4d slope = fix.slope.row(i);
    if (linear.used.weight[i] > 0) {
      add_glitches({FaultKind::kScatter, stations[i]}, fix.pull[i],
                   fix.weight[i] - slope.dot(fix.covariance_m2 * slope), linear.gain.row(i),
                   evidence + (&fix != &linear.used && fix.pull[i] < 0 ? kLogEarlyShare : 0),
                   stories);
    }
  }
}

}  // namespace

Risk risk_of(const Fix& fix, std::span<const Timing> timings, std::span<const StationId> stations,
             bool mode_ac, Exposure& exposure) {
  LinearFix linear(fix, timings, mode_ac, exposure.map_m2);
  linear.suspicion = suspicion_by_plots(exposure.threats);
  Matrix4d lasting_m2 = Matrix4d::Zero();  // Its rows are those of Error.
  lasting_m2.topLeftCorner<3, 3>() =
      linear.gain.transpose().lazyProduct(exposure.covariance_m2.lazyProduct(linear.gain).eval());
  lasting_m2(3, 3) = exposure.map_m2;
  const double own_share =
      kOwnShare * std::max(std::popcount(fix.used) / kMostIndependentClocks, 1.0);
  auto level_m2 = lasting_m2.topLeftCorner<2, 2>();
  for (Eigen::Index i = 0; i < std::ssize(timings); ++i) {
    const Timing& timing = timings[i];
    const double lasting_ns2 =
        timing.lasting_ns2.value_or(kUsualLastingShare * timing.variance_ns2);
    const Eigen::Vector2d gain = linear.gain.row(i).head<2>();
    const double clock_m2 =
        std::max(lasting_ns2 * square(kLightMetresPerNs) - exposure.own_m2[i], 0.0);
    const double air_m2 =
        square(kLocalAir) * (fix.position_ecef_m - timing.station_ecef_m).squaredNorm();
    level_m2 += (own_share * clock_m2 + air_m2) * gain * gain.transpose();
  }
  // The next fixes are solved at the same height, right or wrong.
  level_m2 += linear.by_height_m * linear.by_height_m.transpose();

  Stories stories(fix.covariance_m2, major_sigma_m(0.5 * (fix.covariance_m2 + level_m2)),
                  0.5 * fix.height.sigma_m);
  // For the ellipse only, since the stories have them as threats.
  const auto aside = linear.gain.leftCols<2>();
  level_m2 += kFaintEchoesM2 / std::clamp(fix.spare, 2, 6) * aside.transpose().lazyProduct(aside);
  lasting_m2(2, 2) += square(kUnseenEchoSigmaM) * linear.gain.col(2).cwiseAbs2().maxCoeff();
  Scales{linear, stories, lasting_m2}.add(exposure);
  if (!mode_ac && fix.chi_square > kQuietChiSquare) {
    const Residuals& used = linear.used;
    add_glitches(linear, used, 0, stations, stories);
    add_glitches({FaultKind::kAltitude}, used.height_pull,
                 used.height_weight - square(used.height_weight) * used.covariance_m2(2, 2),
                 linear.height_gain, 0, stories);
  }
  // Among few stations, the one that was left out may be sound, and the echo another's.
  if (linear.all && fix.spare < kSpareToTellWhich) {
    add_glitches(linear, *linear.all, linear.evidence_for_all(), stations, stories);
  }
  // Of the many ways to leave out more stations than are then to spare, some fit by chance.
  if (fix.left_out > std::max(fix.spare, 1)) {
    const Fault fault{FaultKind::kScatter, stations[std::countr_one(fix.used)]};
    stories.add(fault, 1, 0, kWorstGlitchRisk,
                {2 * kPromisedM * Vector4d::UnitX(), Matrix4d::Zero()});
  }
  for (const RivalDatum& datum : exposure.datums) {
    stories.add(datum.fault, datum.chance, 0, kWorstRisk,
                {datum.off_m * Vector4d(1, 1, 0, 0).normalized(), Matrix4d::Zero()});
  }
  const double counted = linear.timed_weight / (linear.timed_weight + 1 / square(kCoarseHeightM));
  Risk risk{.lasting_m2 = level_m2, .of_place = stories.doubt_of(Stories::kPlace)};
  risk.timed_height_m2 =
      (std::max(lasting_m2(2, 2), 0.0) + stories.doubt_m2(Stories::kTimedHeight)) /
      square(std::max(counted, 0.01));
  risk.mapped_height_m2 = lasting_m2(3, 3) + stories.doubt_m2(Stories::kMap);
  // Ranges go by the square of the height, so its slope here overstates the way down twofold.
  risk.is_aloft = fix.timed_height && 0.5 * (fix.timed_height->value_m - fix.level_m) *
                                              std::sqrt(linear.least_timed_weight) >
                                          kAloftSigmas;
  return risk;
}

Exposure& exposure_of(const Fix& fix, std::span<const StationId> stations, SignalKind kind,
                      const Context& context) {
  thread_local Exposure exposure;
  context.doubts().expose(context.sites(), stations, fix.position_ecef_m, kind, exposure);
  if (const ClockErrors* const errors = context.clock_errors()) {
    errors->add_to(exposure, fix, stations, context.sites());
  }
  return exposure;
}

}  // namespace wam::engine
