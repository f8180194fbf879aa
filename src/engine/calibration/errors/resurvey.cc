#include "engine/calibration/errors/resurvey.h"

#include <Eigen/LU>
#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "engine/calibration/errors/echo_map.h"
#include "engine/calibration/order_statistics.h"
#include "geo/geodesy.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;
using Finding = Resurvey::Finding;

constexpr std::size_t kUnknowns = 4;  // The shift and the offset.
constexpr int kRounds = 8;
constexpr int kRoundsIfFar = 24;
constexpr double kDegreesOfFreedom = 4;
// An echo can only lengthen a path, so one that is too short has fewer excuses.
constexpr double kDegreesOfFreedomIfShort = 20;
constexpr double kSigmasPerMedianDeviation = 1.48;
// Holds a direction that the lengths do not reveal near the survey, loosely.
constexpr double kPriorSigmaM = 1000;
// Across the map that widens with a misfit beyond this, which a shift of some 300 m gives.
constexpr double kMisfitOfPriorSigma = 10;
constexpr double kSigmasToRaise = 3;
// The geoid, or a forgotten mast. A region whose biases are still being mended mimics far more.
constexpr double kUsualHeightErrorM = 100;

// Natural logarithms of likelihood ratios.
constexpr double kEvidenceForFeet = 10;
constexpr double kEvidenceForElsewhere = 18;
// Many lengths make even a slight gain significant, such as a neighbour's bias could give.
constexpr double kSlightGain = 0.15;
// A story has to explain the lengths nearly down to the noise, or most of a gross error.
constexpr double kMostMisfit = 1.8;
constexpr double kGrossImprovement = 8;
// Standing multipath also depends on direction. It fits a shift only roughly, and it changes the
// lengths by a standard deviation of some 20 m at most.
constexpr double kLeastShiftM = 40;
constexpr double kLeastEffectM = 25;
// A height in feet may do less, if no free fit is better than chance makes it nine times in ten.
constexpr double kFreeFitsChanceGain = 3.1;
constexpr double kFreeFitsShare = 0.03;  // Of a gross error, which upsets the neighbours too.
// What is not known of the air bends the lengths to far stations as a wrong height does.
constexpr double kMostByAirM = 3.5;

constexpr std::size_t kWidestReflector = kSectorCount / 4;
constexpr double kLongestDetourM = 200;

struct Story {
  Eigen::Vector3d shift_m = Eigen::Vector3d::Zero();
  double offset_m = 0;
  double misfit = 0;
  double loss = 0;  // The negative logarithm of its likelihood.
  Eigen::Matrix4d covariance_m2 = Eigen::Matrix4d::Zero();  // Of a free fit's shift and offset.
};

// The negative logarithm of a likelihood under Student's t, for the price of few logarithms.
struct Loss {
  double freedom = 0;
  double product = 1;
  double sum = 0;

  void add(double sigmas) {
    product *= 1 + square(sigmas) / freedom;
    if (product > 1e200) {
      sum += maths::log(std::exchange(product, 1));
    }
  }
  [[nodiscard]] double total() const { return (freedom + 1) / 2 * (sum + maths::log(product)); }
};

double lengthening_m(const PathLength& length, const Eigen::Vector3d& shift_m) {
  const Eigen::Vector3d far_end = length.far_end_m.cast<double>();
  return (far_end - shift_m).norm() - far_end.norm();
}

// `fitted` is how many of the residuals a fit could have made zero.
Story tell(std::span<const PathLength> lengths, const Eigen::Vector3d& shift_m, std::size_t fitted,
           std::optional<double> offset_m = std::nullopt) {
  std::vector<double> residuals;
  residuals.reserve(lengths.size());
  for (const PathLength& length : lengths) {
    residuals.push_back(length.excess_m - lengthening_m(length, shift_m));
  }
  std::vector<double> sigmas = residuals;
  Story story{shift_m, offset_m ? *offset_m : median(sigmas)};
  Loss if_long{kDegreesOfFreedom};
  Loss if_short{kDegreesOfFreedomIfShort};
  for (std::size_t i = 0; i < lengths.size(); ++i) {
    const double off_m = residuals[i] - story.offset_m;
    sigmas[i] = std::abs(off_m) / std::sqrt(lengths[i].variance_m2);
    (off_m > 0 ? if_long : if_short).add(sigmas[i]);
  }
  story.loss = if_long.total() + if_short.total();
  story.misfit = kSigmasPerMedianDeviation * ranked(sigmas, (sigmas.size() + fitted) / 2);
  return story;
}

// The vertical at the story's place, and how much higher than the survey that is.
std::pair<Eigen::Vector3d, double> rise_of(const Story& story, const Geodetic& surveyed) {
  const Vertical vertical = vertical_at(to_ecef(surveyed) + story.shift_m);
  return {vertical.up, vertical.height_m - surveyed.height_m};
}

// Nearly level paths say little of height, so the survey's stands unless they contradict it.
Story keep_level(std::span<const PathLength> lengths, const Story& story,
                 const Geodetic& surveyed) {
  const auto [up, raised_m] = rise_of(story, surveyed);
  const Eigen::Vector4d with_height = story.covariance_m2.leftCols<3>() * up;
  const double height_m2 = up.dot(with_height.head<3>());
  if (!(square(raised_m) < square(kSigmasToRaise) * height_m2)) {
    return story;
  }
  const Eigen::Vector4d step = -with_height * (raised_m / height_m2);
  const Story level =
      tell(lengths, story.shift_m + step.head<3>(), kUnknowns, story.offset_m + step[3]);
  return level.loss < story.loss + square(kSigmasToRaise) / 2 ? level : story;
}

// Gauss-Newton, with weights that tighten as the misfit falls.
Story fit_anywhere(std::span<const PathLength> lengths, Story story, const Geodetic& surveyed,
                   double height_sigma_m) {
  const Ecef origin = to_ecef(surveyed);
  const double level_sigma_m = kPriorSigmaM * std::max(1.0, story.misfit / kMisfitOfPriorSigma);
  for (int round = 0; round < (level_sigma_m > kPriorSigmaM ? kRoundsIfFar : kRounds); ++round) {
    const Vertical vertical = vertical_at(origin + story.shift_m);
    const Eigen::Matrix3d upright = vertical.up * vertical.up.transpose();
    const Eigen::Matrix3d level = (Eigen::Matrix3d::Identity() - upright) / square(level_sigma_m);
    Eigen::Matrix4d information = Eigen::Matrix4d::Zero();
    information.topLeftCorner<3, 3>() = level + upright / square(height_sigma_m);
    Eigen::Vector4d gradient;
    gradient << vertical.up * (surveyed.height_m - vertical.height_m) / square(height_sigma_m) -
                    level * story.shift_m,
        0;
    for (const PathLength& length : lengths) {
      Eigen::Vector4d slope;
      slope << (story.shift_m - length.far_end_m.cast<double>()).normalized(), 1;
      const double residual_m =
          length.excess_m - lengthening_m(length, story.shift_m) - story.offset_m;
      const double weight = 1 / (length.variance_m2 * square(std::max(story.misfit, 1.0)) +
                                 square(residual_m) / kDegreesOfFreedom);
      information += (weight * slope) * slope.transpose();
      gradient += weight * residual_m * slope;
    }
    const Eigen::Matrix4d covariance = information.inverse();
    const Eigen::Vector4d step = covariance * gradient;
    if (!step.allFinite()) {
      break;
    }
    story = tell(lengths, story.shift_m + step.head<3>(), kUnknowns, story.offset_m + step[3]);
    story.covariance_m2 = covariance;
    if (step.norm() < 1) {
      break;
    }
  }
  return story;
}

// The standard deviation of what the shift does to the lengths.
double effect_m(std::span<const PathLength> lengths, const Eigen::Vector3d& shift_m) {
  double sum = 0;
  double sum_of_squares = 0;
  for (const PathLength& length : lengths) {
    const double change_m = lengthening_m(length, shift_m);
    sum += change_m;
    sum_of_squares += square(change_m);
  }
  const auto count = static_cast<double>(lengths.size());
  return std::sqrt(std::max(sum_of_squares / count - square(sum / count), 0.0));
}

bool beats(const Story& story, const Story& as_surveyed, double evidence) {
  const double slight = kSlightGain * as_surveyed.loss;
  return story.shift_m.norm() > kLeastShiftM && story.loss < as_surveyed.loss - evidence - slight &&
         story.misfit < std::max(kMostMisfit, as_surveyed.misfit / kGrossImprovement);
}

Resurvey find(Finding finding, const Story& story) {
  return {finding, story.shift_m, story.offset_m, story.misfit, story.loss};
}

// Of one that covers `width` sectors from `first`. Empty if their paths have no such detour.
std::optional<double> loss_of_reflector(std::span<const PathLength> lengths,
                                        const Geodetic& surveyed, std::size_t first,
                                        std::size_t width) {
  const Eigen::Matrix<float, 2, 3> level =
      east_north_up(to_ecef(surveyed)).topRows<2>().cast<float>();
  const auto is_behind = [&](const PathLength& length) {
    return (sector_of(level * length.far_end_m) + kSectorCount - first) % kSectorCount < width;
  };
  std::vector<double> behind_m;
  std::vector<double> clear_m;
  for (const PathLength& length : lengths) {
    (is_behind(length) ? behind_m : clear_m).push_back(length.excess_m);
  }
  const double detour_m =
      behind_m.empty() || clear_m.empty() ? 0 : median(behind_m) - median(clear_m);
  if (detour_m <= 0 || detour_m > kLongestDetourM) {
    return std::nullopt;
  }
  std::vector<PathLength> direct(lengths.begin(), lengths.end());
  for (PathLength& length : direct) {
    length.excess_m -= is_behind(length) ? static_cast<float>(detour_m) : 0;
  }
  return tell(direct, Eigen::Vector3d::Zero(), 2).loss;
}

}  // namespace

Resurvey resurvey(std::span<const PathLength> lengths, const Geodetic& surveyed,
                  double height_sigma_m) {
  if (lengths.size() < kUnknowns) {
    return {};
  }
  const Story as_surveyed = tell(lengths, Eigen::Vector3d::Zero(), 1);
  // Sound lengths lose about a half each.
  if (as_surveyed.loss < 0.3 * static_cast<double>(lengths.size()) + kEvidenceForFeet) {
    return find(Finding::kAsSurveyed, as_surveyed);
  }
  const Eigen::Vector3d up = vertical_at(to_ecef(surveyed)).up;
  const Story in_feet = tell(lengths, up * surveyed.height_m * (kMetresPerFoot - 1), 1);
  const Story anywhere = lengths.size() >= kUnknowns + 2
                             ? fit_anywhere(lengths, as_surveyed, surveyed, height_sigma_m)
                             : as_surveyed;

  const double feet_effect_m = effect_m(lengths, in_feet.shift_m);
  const double allowance =
      kFreeFitsChanceGain + (feet_effect_m > kLeastEffectM ? kFreeFitsShare * as_surveyed.loss : 0);
  if (beats(in_feet, as_surveyed, kEvidenceForFeet) && feet_effect_m > kMostByAirM &&
      in_feet.loss < anywhere.loss + allowance) {
    return find(Finding::kElsewhere, in_feet);
  }
  if (beats(anywhere, as_surveyed, kEvidenceForElsewhere) &&
      effect_m(lengths, anywhere.shift_m) > kLeastEffectM) {
    const Story kept = keep_level(lengths, anywhere, surveyed);
    const double against_height = square(rise_of(kept, surveyed).second / kUsualHeightErrorM) / 2;
    if (beats(anywhere, as_surveyed, kEvidenceForElsewhere + against_height)) {
      return find(Finding::kElsewhere, kept);
    }
  }
  const bool none_better =
      std::min(in_feet.loss, anywhere.loss) > as_surveyed.loss - kEvidenceForFeet;
  return none_better && as_surveyed.misfit < kMostMisfit
             ? find(Finding::kAsSurveyed, as_surveyed)
             : Resurvey{.loss = std::min({as_surveyed.loss, in_feet.loss, anywhere.loss})};
}

bool may_be_a_reflector(std::span<const PathLength> lengths, const Geodetic& surveyed,
                        const Resurvey& found) {
  for (std::size_t first = 0; first < kSectorCount; ++first) {
    for (std::size_t width = 1; width <= kWidestReflector; ++width) {
      const std::optional<double> loss = loss_of_reflector(lengths, surveyed, first, width);
      if (loss && *loss < found.loss + kFreeFitsChanceGain) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace wam::engine
