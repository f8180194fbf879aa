#include "engine/calibration/errors/cell_stories.h"

#include <Eigen/LU>
#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/calibration/errors/sampled_reply.h"
#include "engine/calibration/errors/surveys.h"
#include "geo/geodesy.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;
using Fault = CellStory::Fault;

// The map of heights is not used, because it takes up some of the error. Instead, height less
// pressure altitude is a straight line in altitude, with these two unknowns before the fault's.
constexpr Eigen::Index kWeather = 2;
constexpr double kOffsetSigmaM = 300;
constexpr double kHighAltitudeM = 10'000;
constexpr double kOffLineSigmaM = 60;

// Replies have Student's distribution, for their echoes. Faults have Cauchy's, of these scales.
constexpr double kTailFreedom = 4;
constexpr double kShiftScaleM = 20;
constexpr double kEchoScaleM = 9;
constexpr double kMastSigmaM = 60;
// The logarithm of the odds against a late arrival that is no fault of the calibration.
constexpr double kLossOfAnEcho = 3;
constexpr int kMostEchoes = 2;
// As if a chi-square of some 10,000, for a reply that fits nowhere.
constexpr double kLossOfNoFit = 25;

// The first rounds, and the doubt that is left, allow for a fault of any usual size.
constexpr int kOpenRounds = 3;
constexpr double kAnyShiftM = 2000;
constexpr double kAnyEchoM = 150;
constexpr int kMostRounds = 12;
constexpr double kSettledM = 2;
constexpr double kLongestStepM = 10'000;

// The bit of the timing that is most surely later than the others predict.
std::uint32_t latest_of(std::span<const Timing> group, const CrossCheck& check) {
  std::uint32_t latest = 0;
  double most = 0;
  for (std::size_t i = 0; i < group.size(); ++i) {
    if (const auto& own = check.timings[i]; own && check.rows[i].weight > 0) {
      const double sigmas = own->excess / std::sqrt(own->others_variance + group[i].variance_ns2);
      latest = sigmas > most ? 1U << i : latest;
      most = std::max(most, sigmas);
    }
  }
  return latest;
}

struct Mast {
  Ecef position;
  double height_m = 0;
};

// Gauss-Newton, with each reply's own unknowns eliminated. All unknowns are in metres.
class Adjustment {
 public:
  Adjustment(CellStory story, std::span<const CellReply> replies, const BeaconRecord& beacon,
             const Records& records)
      : story_(std::move(story)),
        replies_(replies),
        air_(records.air),
        beacon_(to_ecef(beacon.position)),
        axes_(east_north_up(beacon_)),
        values_(Eigen::VectorXd::Zero(kWeather + unknowns_of_fault())) {
    for (const Correction& correction : story_.corrections) {
      const Geodetic& surveyed = records.stations[correction.station].position;
      masts_.push_back({to_ecef(surveyed), surveyed.height_m});
    }
    for (const CellReply& reply : replies) {
      story_.replies.push_back({reply.roughly_ecef_m.cast<double>()});
    }
    pulls_.resize(replies.size());
  }

  CellStory run() && {
    bool settled = false;
    for (int round = 0;; ++round) {
      open_ = round < kOpenRounds;
      fit_replies();
      if (settled || round == kMostRounds) {
        break;
      }
      const Eigen::VectorXd prior = prior_information(open_);
      const Eigen::VectorXd step =
          -covariance(prior) * (gradient_ + prior.cwiseProduct(values_)).eval();
      if (!step.allFinite()) {
        break;
      }
      move(step);
      settled = !open_ && step.norm() < kSettledM;
    }
    const Eigen::MatrixXd left_m2 = covariance(prior_information(true));
    story_.loss = prior_loss();
    for (std::size_t i = 0; i < replies_.size(); ++i) {
      CellStory::Reply& reply = story_.replies[i];
      story_.loss += reply.loss;
      if (reply.position) {
        const Eigen::MatrixXd level = axes_.topRows<2>() * pulls_[i];
        reply.doubt_m = std::sqrt(std::abs((level * left_m2 * level.transpose()).trace()));
      }
    }
    return std::move(story_);
  }

 private:
  [[nodiscard]] Eigen::Index unknowns_of_fault() const {
    if (story_.fault == Fault::kEchoesOfBeacon) {
      return std::ssize(story_.corrections);
    }
    return is_shift() ? 3 : 0;
  }
  [[nodiscard]] bool is_shift() const {
    return story_.fault == Fault::kBeaconElsewhere || story_.fault == Fault::kStationElsewhere;
  }

  [[nodiscard]] Eigen::VectorXd prior_information(bool open) const {
    Eigen::VectorXd prior = Eigen::VectorXd::Constant(values_.size(), 1 / square(kOffsetSigmaM));
    for (Eigen::Index i = kWeather; i < prior.size(); ++i) {
      if (!is_shift()) {
        prior[i] = open ? 1 / square(kAnyEchoM) : 2 / (square(kEchoScaleM) + square(values_[i]));
      } else {
        prior[i] = 1 / square(i < kWeather + 2 ? kAnyShiftM : kMastSigmaM);
      }
    }
    return prior;
  }

  [[nodiscard]] double prior_loss() const {
    double loss = values_.head<kWeather>().squaredNorm() / square(kOffsetSigmaM) / 2;
    if (is_shift()) {
      return loss + 1.5 * maths::log(1 + story_.shift_m.squaredNorm() / square(kShiftScaleM));
    }
    for (Eigen::Index i = kWeather; i < values_.size(); ++i) {
      loss += maths::log(1 + square(values_[i] / kEchoScaleM));
    }
    return loss;
  }

  [[nodiscard]] Eigen::MatrixXd covariance(const Eigen::VectorXd& prior) const {
    Eigen::MatrixXd information = information_;
    information.diagonal() += prior;
    return information.inverse();
  }

  void move(const Eigen::VectorXd& step) {
    values_ += step;
    if (is_shift()) {
      story_.shift_m = axes_.transpose() * values_.tail<3>();
    }
    for (std::size_t i = 0; i < masts_.size(); ++i) {
      Correction& correction = story_.corrections[i];
      if (story_.fault == Fault::kBeaconElsewhere) {
        correction.add_ns = lengthening_ns(masts_[i].position - beacon_, story_.shift_m);
      } else if (story_.fault == Fault::kEchoesOfBeacon) {
        correction.add_ns = values_[kWeather + static_cast<Eigen::Index>(i)] / kLightMetresPerNs;
      } else if (is_shift() && i == story_.suspect) {
        correction.add_ns = lengthening_ns(beacon_ - masts_[i].position, story_.shift_m);
        correction.shift_m = story_.shift_m;
      }
    }
    for (std::size_t i = 0; i < replies_.size(); ++i) {
      if (auto& position = story_.replies[i].position) {
        *position += bounded(pulls_[i] * step);
      }
    }
  }

  [[nodiscard]] static Eigen::Vector3d bounded(const Eigen::Vector3d& step_m) {
    return step_m * (kLongestStepM / std::max(step_m.norm(), kLongestStepM));
  }

  // How the unknowns change the residual of an arrival at that mast, from that direction.
  void differentiate(std::size_t mast, const Eigen::Vector3d& to_aircraft,
                     Eigen::MatrixXd::RowXpr row) const {
    const Eigen::Vector3d path = masts_[mast].position - beacon_;
    if (story_.fault == Fault::kBeaconElsewhere) {
      row.tail<3>() = axes_ * (story_.shift_m - path).normalized();
    } else if (story_.fault == Fault::kEchoesOfBeacon) {
      row[kWeather + static_cast<Eigen::Index>(mast)] = 1;
    } else if (is_shift() && mast == story_.suspect) {
      row.tail<3>() = axes_ * (to_aircraft + (path + story_.shift_m).normalized());
    }
  }

  void fit_replies() {
    information_.setZero(values_.size(), values_.size());
    gradient_.setZero(values_.size());
    for (std::size_t i = 0; i < replies_.size(); ++i) {
      if (story_.replies[i].position && !fit_reply(replies_[i], story_.replies[i], pulls_[i])) {
        story_.replies[i] = {.misfit = 1e9, .loss = kLossOfNoFit};
      }
    }
  }

  bool fit_reply(const CellReply& reply, CellStory::Reply& told, Eigen::MatrixXd& pull) {
    SampledReply::List<Timing> timings;
    SampledReply::List<std::size_t> masts;
    for (const auto& [station, time_ns, variance_ns2] : reply.arrivals) {
      const auto own =
          std::ranges::lower_bound(story_.corrections, station, {}, &Correction::station);
      if (!own->left_out) {
        const Mast& mast = masts_[masts.emplace_back(own - story_.corrections.begin())];
        timings.push_back({mast.position + own->shift_m, mast.height_m, time_ns + own->add_ns,
                           variance_ns2, std::nullopt, air_});
      }
    }
    if (timings.size() < kFewestArrivals) {
      return false;
    }
    const double high = reply.pressure_alt_m / kHighAltitudeM;
    const double first_flight_ns =
        (*told.position - timings[0].station_ecef_m).norm() / kLightMetresPerNs;
    const std::span<const Timing> group(timings.data(), timings.size());
    const Height height{reply.pressure_alt_m + values_[0] + high * values_[1], kOffLineSigmaM};
    Fix fix{.position_ecef_m = *told.position,
            .sent_ns = timings[0].time_ns - first_flight_ns,
            .used = first_bits(timings.size())};
    CrossCheck check = cross_check(group, height, fix);
    const int spare = check.spare;
    const auto loss_of = [&](const CrossCheck& fit, int echoes) {
      return (spare + kTailFreedom) / 2 *
                 maths::log(1 + std::max(fit.chi_square, 0.0) / kTailFreedom) +
             kLossOfAnEcho * echoes;
    };
    told.loss = loss_of(check, 0);
    for (int echoes = 1;
         !open_ && echoes <= kMostEchoes && echoes < spare && told.loss > kLossOfAnEcho * echoes;
         ++echoes) {
      fix.used &= ~latest_of(group, check);
      CrossCheck without = cross_check(group, height, fix);
      if (!(loss_of(without, echoes) < told.loss)) {
        break;
      }
      check = std::move(without);
      told.loss = loss_of(check, echoes);
    }
    if (!check.step.allFinite() || !check.covariance.allFinite()) {
      return false;
    }

    const Eigen::Index rows = std::ssize(check.rows);
    Eigen::MatrixXd slopes = Eigen::MatrixXd::Zero(rows, values_.size());
    slopes.bottomLeftCorner<1, kWeather>() << 1, high;
    Eigen::MatrixXd absorbed = Eigen::MatrixXd::Zero(4, values_.size());
    const double chi_square = std::max(check.chi_square, 0.0);
    const double trust = (check.spare + kTailFreedom) / (chi_square + kTailFreedom);
    for (Eigen::Index i = 0; i < rows; ++i) {
      const auto& [slope, residual_m, weight] = check.rows[i];
      if (i + 1 < rows) {
        differentiate(masts[i], slope.head<3>(), slopes.row(i));
      }
      const auto own = slopes.row(i);
      information_.noalias() += (trust * weight) * own.transpose() * own;
      gradient_ += (trust * weight * (residual_m - slope.dot(check.step))) * own.transpose();
      absorbed.noalias() += (weight * slope) * own;
    }
    const Eigen::MatrixXd moved = check.covariance.lazyProduct(absorbed);
    information_ -= trust * absorbed.transpose().lazyProduct(moved);
    pull = moved.topRows<3>();

    *told.position += bounded(check.step.head<3>());
    const Eigen::Matrix<double, 2, 3> level = axes_.topRows<2>();
    told.sigma_m = std::sqrt(
        std::abs((level * check.covariance.topLeftCorner<3, 3>() * level.transpose()).trace()));
    told.misfit = chi_square / std::max(check.spare, 1);
    return true;
  }

  CellStory story_;
  std::span<const CellReply> replies_;
  Air air_;
  Ecef beacon_;
  Eigen::Matrix3d axes_;
  std::vector<Mast> masts_;  // As `story_.corrections`, by their surveys.
  bool open_ = true;         // In the first rounds, when a fault would pass for echoes.
  Eigen::VectorXd values_;
  Eigen::MatrixXd information_;
  Eigen::VectorXd gradient_;
  std::vector<Eigen::MatrixXd> pulls_;  // How the unknowns move each reply's place.
};

}  // namespace

CellStory tell(CellStory story, std::span<const CellReply> replies, const BeaconRecord& beacon,
               const Records& records) {
  return Adjustment(std::move(story), replies, beacon, records).run();
}

void place_as_surveyed(CellReply& reply, const Records& records) {
  SampledReply::List<Timing> timings;
  for (const auto& [station, time_ns, variance_ns2] : reply.arrivals) {
    const Geodetic& site = records.stations[station].position;
    timings.push_back(
        {to_ecef(site), site.height_m, time_ns, variance_ns2, std::nullopt, records.air});
  }
  const std::optional<Fix> fix =
      fit_chosen({timings.data(), timings.size()}, first_bits(timings.size()),
                 Height{reply.pressure_alt_m, kOffsetSigmaM});
  // One sound reply in twenty does.
  reply.misfits = !fix || fix->chi_square > fix->spare + 2 * std::sqrt(2 * fix->spare);
  Geodetic above_first = records.stations[reply.arrivals.front().station].position;
  above_first.height_m = std::max<double>(reply.pressure_alt_m, above_first.height_m + 1000);
  reply.roughly_ecef_m = (fix ? fix->position_ecef_m : to_ecef(above_first)).cast<float>();
}

}  // namespace wam::engine
