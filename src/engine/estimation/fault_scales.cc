#include "engine/estimation/fault_scales.h"

#include <Eigen/LU>
#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <optional>

#include "engine/calibration/fit/arithmetic.h"

namespace wam::engine {
namespace {

using Eigen::Matrix4d;
using Eigen::Vector4d;
template <int Rows, int Columns>
using Matrix = Eigen::Matrix<double, Rows, Columns>;

// A fault that moves the fix by less than this cannot spoil it.
constexpr double kHarmlessM = 30;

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
    const FixError error{moved_m + strewn_m * test.size,
                         strewn_m * test.left * strewn_m.transpose()};
    if (size.chance <= FeltFaults::kLikely && test.most_evidence() <= 0 &&
        stories.is_harmless(error)) {
      return;
    }
    double evidence = test.evidence();
    // An untested beacon spoils a whole cell. Where waiting is cheap or it is contested, it
    // counts as off in the way that this fix sees least.
    if (fix_.is_wary && size.untested && fault.kind == FaultKind::kBeaconPlace && evidence < 0) {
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
  Matrix<4, Numbers + 1> effect_m_;  // The rows are those of FixError.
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
    if (exposure.open_faults) {
      exposure.open_faults(fix.gain, fix.height_gain, kHarmlessM,
                           [this](const Fault& fault, Sizes sizes, Lateness& lateness) {
                             add(fault, sizes, lateness);
                           });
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

}  // namespace

void weigh_faults(Exposure& exposure, const LinearFix& fix, Stories& stories,
                  Eigen::Matrix4d& lasting_m2) {
  Scales{fix, stories, lasting_m2}.add(exposure);
}

}  // namespace wam::engine
