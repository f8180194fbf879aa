#include "engine/calibration/sources/open_fault.h"

#include <Eigen/Cholesky>
#include <algorithm>
#include <array>
#include <cmath>

#include "engine/calibration/fit/arithmetic.h"

namespace wam::engine {
namespace {

using Size = OpenFault::Size;

constexpr double kRuledOut = 1e-6;
constexpr double kLeastLog = -100;
constexpr double kGrossM = 1000;
// Whoever surveyed one site wrongly may have done so with a given other.
constexpr double kChanceOfTwo = 4e-5;
constexpr std::array<double, 3> kSigmasOfTwoM{100, 300, 1000};

template <int Numbers>
struct Normal {
  using Vector = Eigen::Matrix<double, Numbers, 1>;
  using Matrix = Eigen::Matrix<double, Numbers, Numbers>;

  Vector mean_m = Vector::Zero();
  Matrix spread_m = Matrix::Zero();

  // Turns a prior into what follows from the evidence. Returns the log of the likelihood ratio.
  double learn(const Matrix& information, const Vector& pull) {
    const Vector unexplained = pull - information.lazyProduct(mean_m);
    const Matrix sharpness = Matrix::Identity() + spread_m.transpose().lazyProduct(
                                                      information.lazyProduct(spread_m).eval());
    const Matrix root = sharpness.llt().matrixU();
    for (int column = 0; column < Numbers; ++column) {
      for (int earlier = 0; earlier < column; ++earlier) {
        spread_m.col(column) -= root(earlier, column) * spread_m.col(earlier);
      }
      spread_m.col(column) /= root(column, column);
    }
    const Vector sigmas = spread_m.transpose().lazyProduct(unexplained);
    const double fit = 0.5 * ((pull + unexplained).dot(mean_m) + sigmas.squaredNorm());
    mean_m += spread_m.lazyProduct(sigmas);
    return fit - quick_log(root.diagonal().prod());
  }
};

struct Weighed {
  std::size_t fault = 0;
  Size size;  // With the prior's chance.
  double log_ratio = 0;
};

template <int Numbers>
double learn(Size& size, const Eigen::Matrix3d& information, const Eigen::Vector3d& pull) {
  Normal<Numbers> value{size.mean_m.head<Numbers>(),
                        size.spread_m.topLeftCorner<Numbers, Numbers>()};
  const double log_ratio =
      value.learn(information.topLeftCorner<Numbers, Numbers>(), pull.head<Numbers>());
  size.mean_m.head<Numbers>() = value.mean_m;
  size.spread_m.topLeftCorner<Numbers, Numbers>() = value.spread_m;
  return log_ratio;
}

double learn(const Fault& fault, Size& size, const Eigen::Matrix3d& information,
             const Eigen::Vector3d& pull) {
  return fault.dimensions() == 3 ? learn<3>(size, information, pull)
                                 : learn<1>(size, information, pull);
}

// Two places that are both wrong, as sizes of the first.
void weigh_two(std::span<const OpenFault> all, std::span<const FaultEvidence* const> evidence,
               std::size_t one, std::size_t other, const Eigen::Matrix3d& shared,
               std::vector<Weighed>& stories) {
  Normal<6>::Matrix information;
  information << evidence[one]->information, shared, shared.transpose(),
      evidence[other]->information;
  Normal<6>::Vector pull;
  pull << evidence[one]->pull, evidence[other]->pull;
  const std::span<const FaultSize> sizes = sizes_of(FaultKind::kStationPlace);
  for (const double sigma_m : kSigmasOfTwoM) {
    const auto size = std::ranges::find(sizes, sigma_m, &FaultSize::sigma_m) - sizes.begin();
    Normal<6> both;
    auto& [mean_m, spread_m] = both;
    spread_m.topLeftCorner<3, 3>() = all[one].sizes[size].spread_m;
    spread_m.bottomRightCorner<3, 3>() = all[other].sizes[size].spread_m;
    const double log_ratio = both.learn(information, pull);
    // The last three columns have all of the second's spread, and what goes with it of the first's.
    stories.push_back(
        {other,
         {kChanceOfTwo, mean_m.tail<3>(), spread_m.bottomRightCorner<3, 3>(),
          OpenFault::Second{all[one].fault, mean_m.head<3>(), spread_m.topRightCorner<3, 3>()}},
         log_ratio});
  }
}

std::vector<Weighed> weigh_each(std::span<const OpenFault> all,
                                std::span<const FaultEvidence* const> evidence) {
  std::vector<Weighed> stories;
  stories.reserve(all.size() * sizes_of(FaultKind::kStationPlace).size());
  for (std::size_t i = 0; i < all.size(); ++i) {
    for (const Size& prior : all[i].sizes) {
      Weighed& story = stories.emplace_back(Weighed{i, prior});
      story.log_ratio =
          learn(all[i].fault, story.size, evidence[i]->information, evidence[i]->pull);
    }
    for (const auto& [fault, shared] : evidence[i]->shared) {
      const std::size_t other =
          std::ranges::lower_bound(all, fault, {}, &OpenFault::fault) - all.begin();
      weigh_two(all, evidence, i, other, shared, stories);
      weigh_two(all, evidence, other, i, shared.transpose(), stories);
    }
  }
  return stories;
}

double ratio(double log) { return quick_exp(std::max(log, kLeastLog)); }

void keep(const Size& size, double factor, OpenFault& open) {
  if (const double chance = size.chance * factor; chance > kRuledOut) {
    open.sizes.emplace_back(size).chance = chance;
    open.largest_m = std::max(open.largest_m, size.mean_m.norm() + size.spread_m.norm());
    open.is_likely = open.is_likely || chance >= FeltFaults::kLikely;
    open.is_gross = open.is_gross || (chance > FeltFaults::kLikely &&
                                      (size.mean_m - open.allowed_m).norm() > kGrossM);
  }
}

}  // namespace

double weigh_together(std::span<OpenFault> all, std::span<const FaultEvidence* const> evidence) {
  std::vector<Weighed> stories = weigh_each(all, evidence);
  double log_unit = 0;  // Odds are in this unit, so that none overflows.
  for (const Weighed& story : stories) {
    log_unit = std::max(log_unit, story.log_ratio);
  }
  double odds = ratio(-log_unit);
  for (auto& [fault, size, log_ratio] : stories) {
    size.chance *= ratio(log_ratio - log_unit);
    odds += size.second ? size.chance / 2 : size.chance;
  }
  const double none = ratio(-log_unit) / odds;

  std::vector<Size> priors;
  for (std::size_t i = 0; i < all.size(); ++i) {
    priors.clear();
    priors.swap(all[i].sizes);
    all[i].sizes.reserve(priors.size() + 1);
    // If another fault explains the misfits, this one may be there too, as far as it is unseen.
    for (Size& size : priors) {
      if (size.chance * (1 - none) > kRuledOut) {
        const double log_ratio =
            learn(all[i].fault, size, evidence[i]->information, Eigen::Vector3d::Zero());
        keep(size, (1 - none) * ratio(log_ratio), all[i]);
      }
    }
  }
  for (const Weighed& story : stories) {
    keep(story.size, 1 / odds, all[story.fault]);
  }
  return none;
}

}  // namespace wam::engine
