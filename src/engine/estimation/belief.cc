#include "engine/estimation/belief.h"

#include <algorithm>
#include <array>

#include "engine/estimation/height_filter.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// The density of random jerk in straight flight, and what a turn adds as its acceleration swings.
constexpr double kSteadyJerkM2PerS5 = 0.01;
constexpr double kTurnJerkPerS = 0.05;
// A turn begins or ends so often, and changes the acceleration by about so much.
constexpr double kTurnsPerS = 0.02;
constexpr double kTurnMPerS2 = 3;
// At each pass, the chance that every account is off by about so much, and the chance of another
// aircraft that near: one to ten square kilometres.
constexpr double kLostChance = 1e-3;
constexpr double kLostM = 100;
constexpr double kLostMPerS = 15;
constexpr double kNeighbourChance = 6e-3;

// The figures from here on are from journal/garbled-replies.md.
constexpr std::size_t kMostAccounts = 6;
constexpr double kLeastWeight = 1e-4;
constexpr double kLeastWeightToBranch = 0.02;
constexpr double kAlikeDivergence = 12;
// A neighbour's reception that fits does so again at the radar's next pulse, so the odds of a
// pass's later replies count only to this power.
constexpr double kRepeatPower = 0.4;
constexpr double kLeastOdds = 0.1;
// A search takes this multiple of the covariance, and this share of a sudden turn.
constexpr double kSearchWidening = 1.5;
constexpr double kSearchTurnShare = 0.15;
// The error of an altitude is the same at the next pass.
constexpr double kAltitudeWidening = 1.5;

// What may have become of one account.
struct Outcome {
  double weight = 0;
  const Kinematics* parent = nullptr;
  Agreement agreement;  // No members if the reply is not this aircraft's.
};

Kinematics::Vector variances(double place_m, double up_m, double speed_m_per_s) {
  return Kinematics::Vector{place_m, place_m, up_m, speed_m_per_s, speed_m_per_s, 4, 2, 2}
      .cwiseAbs2();
}

// The member, other than the first, that the position hangs on most.
std::ptrdiff_t key_cue(std::span<const Cue> cues, const Agreement& agreement) {
  std::size_t key = 0;
  double most = -1;
  for (std::size_t i = 1; i < cues.size(); ++i) {
    const Eigen::Vector3d off = cues[i].direction - cues[0].direction;
    const double leverage = off.dot(agreement.covariance_m2 * off) / cues[i].variance_m2;
    if ((agreement.members >> i & 1U) != 0 && leverage > most) {
      most = leverage;
      key = i;
    }
  }
  return static_cast<std::ptrdiff_t>(key);
}

// The best agreement for an aircraft that is `off_m` from where the cues suppose it, and the best
// without the key cue of that. Their odds include the first cue's.
boost::container::static_vector<Agreement, 2> agreements(Cues cues, const Eigen::Vector3d& off_m,
                                                         const Eigen::Matrix3d& covariance_m2) {
  for (Cue& cue : cues.all) {
    cue.sent_m -= cue.direction.dot(off_m);
  }
  boost::container::static_vector<Agreement, 2> found;
  while (found.size() < 2) {
    const std::span<const Cue> all(cues.all.data(), cues.all.size());
    const double least = std::max(kLeastOdds, found.empty() ? 0 : kLeastWeight * found[0].odds);
    Agreement agreement = best_agreement(all, covariance_m2, least / cues.first_odds, 2);
    if (agreement.members == 0) {
      break;
    }
    cues.all.erase(cues.all.begin() + key_cue(all, agreement));
    agreement.odds *= cues.first_odds;
    found.push_back(agreement);
  }
  return found;
}

void absorb(Belief::Account& into, const Belief::Account& other) {
  into.weight += other.weight;
  into.motion.absorb(other.motion, other.weight / into.weight);
}

// The likeliest few, with those that are alike as one.
std::vector<Belief::Account> likeliest(std::vector<Outcome>& outcomes) {
  std::ranges::stable_sort(outcomes, std::greater{}, &Outcome::weight);
  std::vector<Belief::Account> accounts;
  accounts.reserve(kMostAccounts);
  for (const auto& [weight, parent, agreement] : outcomes) {
    if (weight < kLeastWeight * outcomes.front().weight) {
      break;
    }
    const Belief::Account child{
        weight, agreement.members == 0 ? *parent
                                       : parent->given(agreement.shift_m, agreement.covariance_m2)};
    const auto twin = std::ranges::find_if(accounts, [&](const Belief::Account& kept) {
      return kept.motion.divergence(child.motion) < kAlikeDivergence;
    });
    if (twin != accounts.end()) {
      absorb(*twin, child);
    } else if (accounts.size() < kMostAccounts) {
      accounts.push_back(child);
    }
  }
  return accounts;
}

}  // namespace

Belief::Belief(WallTime time, Ecef origin, const Kinematics& motion)
    : time_(time), origin_(std::move(origin)), accounts_{{1, motion}} {
  sum_up();
}

Belief::Belief(const TrackFilter& filter, std::optional<Height> height)
    : time_(filter.time()), origin_(filter.estimate().position_ecef_m) {
  constexpr double kKnownSpeedSigmaMPerS = 8;
  constexpr double kAnySpeedSigmaMPerS = 100;

  const std::optional<Eigen::Vector2d> velocity = filter.velocity_m_per_s();
  Kinematics motion;
  motion.mean.z() = height ? height->value_m - vertical_at(origin_).height_m : 0;
  motion.mean.segment<2>(3) = velocity.value_or(Eigen::Vector2d::Zero());
  motion.covariance.diagonal() = variances(10, height ? height->sigma_m : kLooseHeightSigmaM,
                                           velocity ? kKnownSpeedSigmaMPerS : kAnySpeedSigmaMPerS);
  motion.covariance.topLeftCorner<2, 2>() += filter.estimate().covariance_m2;
  accounts_ = {{1, motion}};
  sum_up();
}

double Belief::update(WallTime time, const Cues& cues) {
  const bool new_pass = time - pass_began_ > kBeamPass;
  pass_began_ = new_pass ? time : pass_began_;
  const double seconds = to_seconds(time - std::exchange(time_, time));
  advance(seconds, new_pass);

  const Eigen::Vector3d about_m = east_north_up(origin_) * (cues.about - origin_);
  std::vector<Outcome> outcomes;
  outcomes.reserve(3 * accounts_.size() + 1);
  const auto counted = [new_pass](double odds) {
    return new_pass ? odds : maths::exp(kRepeatPower * maths::log(odds));
  };
  const auto agreements_of = [&](const Kinematics& motion) {
    return agreements(cues, motion.mean.head<3>() - about_m,
                      motion.covariance.topLeftCorner<3, 3>());
  };
  // A reply from somewhere near may be of this aircraft, if it is lost, but more often is not.
  Kinematics lost = overall_;
  lost.advance(seconds);
  lost.covariance.diagonal() += variances(kLostM, kLostM, kLostMPerS);
  double another = 1;
  if (const auto nearby = agreements_of(lost); !nearby.empty()) {
    another += kNeighbourChance * nearby.front().odds;
    outcomes.push_back({new_pass ? kLostChance * nearby.front().odds : 0, &lost, nearby.front()});
  }
  double odds = kLeastWeight * kLeastOdds;
  for (const auto& [weight, motion] : accounts_) {
    outcomes.push_back({weight * counted(another), &motion});
    for (const Agreement& agreement : agreements_of(motion)) {
      odds += weight * agreement.odds;
      outcomes.push_back({weight * counted(agreement.odds), &motion, agreement});
    }
  }
  accounts_ = likeliest(outcomes);
  sum_up();
  return odds;
}

// Between passes, each account may have begun or ended a turn.
void Belief::advance(double seconds, bool new_pass) {
  const std::size_t count = accounts_.size();
  accounts_.reserve(new_pass ? 2 * count : 0);
  for (std::size_t i = 0; i < count; ++i) {
    Kinematics& motion = accounts_[i].motion;
    motion.advance(seconds);
    motion.allow_climb(seconds, kClimbNoiseM2PerS3 * seconds);
    motion.allow_turn(seconds, seconds * (kSteadyJerkM2PerS5 +
                                          kTurnJerkPerS * motion.mean.tail<2>().squaredNorm()));
    if (new_pass && accounts_[i].weight > kLeastWeightToBranch) {
      accounts_.push_back({accounts_[i].weight * kTurnsPerS * seconds, motion});
      accounts_.back().motion.allow_turn(seconds, square(kTurnMPerS2));
    }
  }
}

void Belief::on_altitude(Height height) {
  const Height up{height.value_m - vertical_at(origin_).height_m,
                  kAltitudeWidening * height.sigma_m};
  for (Account& account : accounts_) {
    account.motion.measure_up(up);
  }
  sum_up();
}

// Scales the weights to a sum of 1, and moves the origin to the mean.
void Belief::sum_up() {
  Account all = accounts_.front();
  for (const Account& account : std::span(accounts_).subspan(1)) {
    absorb(all, account);
  }
  overall_ = all.motion;
  for (Account& account : accounts_) {
    account.weight /= all.weight;
    account.motion.mean.head<3>() -= overall_.mean.head<3>();
  }
  origin_ += east_north_up(origin_).transpose() * overall_.mean.head<3>();
  overall_.mean.head<3>().setZero();
}

void Belief::aim(Quest& quest, WallTime middle) const {
  const double seconds = to_seconds(middle - time_);
  overall_.aim(quest, origin_, seconds);
  quest.covariance_m2 *= kSearchWidening;
  quest.covariance_m2.diagonal().array() +=
      kSearchTurnShare * square(0.5 * kTurnMPerS2 * seconds * seconds);
}

void Belief::copy_to(TrackFilter& filter) const {
  constexpr std::array kLevel{0, 1, 3, 4, 6, 7};
  filter.assume(time_, origin_, overall_.mean(kLevel).tail<4>(),
                overall_.covariance(kLevel, kLevel));
}

}  // namespace wam::engine
