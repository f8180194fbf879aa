#include "engine/calibration/fit/live_faults.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <map>

#include "engine/calibration/fit/reflectors.h"

namespace wam::engine {
namespace {

constexpr double kLeastChance = 2e-5;
constexpr double kLogOddsOfACreep =
    -5;  // So that a fix is right 199 times in 200, even during one.
constexpr double kLogOddsIfItStirs = -4.5;
constexpr std::size_t kFewestToShowACreep = 6;
// No fix that is sharp enough to publish is moved 150 m by this.
constexpr double kHarmlessM = 8;
// A site is untested while its place is this uncertain, if it is wrong at all.
constexpr double kUntestedM = 40;
// So is a direction from a station, where replies have hardly narrowed an echo of the middle size.
constexpr double kUntestedEchoM = 25;
constexpr float kChanceAtLarge = 0.01F;
// The smallest echo also stands for those that are too faint for the fit to adopt, which one sector
// in fifty has.
constexpr double kTimesForFaint = 15;
constexpr double kMostForFaint = 0.04;
// The air on a path of 100 km.
constexpr double kAirM = 25;

double odds_of(const Branch& branch) { return quick_exp(std::min(branch.log_odds, 50.0)); }

// The adjustment's columns that bear on a fix.
std::vector<int> kept_columns(const Adjustment& adjustment, RegionDoubts& doubts) {
  std::vector<int> columns;
  for (const SurveyedSite& station : adjustment.evidence().stations) {
    columns.push_back(static_cast<int>(columns.size()));
    doubts.stations.push_back(station.id);
    doubts.sites.push_back(station.site);
  }
  columns.push_back(adjustment.air_column());
  columns.push_back(adjustment.air_column() + 1);
  const std::vector<AdoptedFault>& faults = adjustment.story().faults;
  for (std::size_t index = 0; index < faults.size(); ++index) {
    const Fault& fault = faults[index].fault;
    if (fault.is_of_an_aircraft()) {
      doubts.false_altitudes.push_back(fault.subject);
    } else if (fault.is_of_a_station() && fault.kind != FaultKind::kPathEcho &&
               !fault.is_random()) {
      doubts.adopted.push_back(fault);
      for (int axis = 0; axis < fault.dimensions(); ++axis) {
        columns.push_back(adjustment.fault_column(index) + axis);
      }
    }
  }
  return columns;
}

// These may be of any size, and are there from the day that a site is installed.
bool needs_a_test(const Fault& fault) {
  return fault.dimensions() == 3 || fault.kind == FaultKind::kFrameOffset;
}

// An onset's chance is low for want of replies, and a rival's is only a linear guess. Neither has
// been put to the test.
bool is_untested(const Candidate& candidate, const Branch& branch) {
  if (candidate.began_in) {
    return !candidate.fault.is_random();
  }
  if (candidate.instead_of) {
    return candidate.instead_of != candidate.fault;
  }
  if (candidate.fault.kind == FaultKind::kSectorEcho) {
    return branch.spread_m.norm() > kUntestedEchoM;
  }
  return needs_a_test(candidate.fault) && branch.spread_m.norm() > kUntestedM;
}

RegionDoubts::Size size_of(const Candidate& candidate, const Branch& branch, double all_odds) {
  const bool is_faint = candidate.fault.kind == FaultKind::kSectorEcho && branch.size == 0 &&
                        !candidate.began_in && !candidate.instead_of;
  const double chance = odds_of(branch) / all_odds;
  return {
      static_cast<float>(
          is_faint ? std::max(chance, std::min(kTimesForFaint * chance, kMostForFaint)) : chance),
      is_untested(candidate, branch), branch.mean_m.cast<float>(), branch.spread_m.cast<float>()};
}

// For a fault that has misled the fit in nothing.
void add_direct(const Candidate& candidate, const std::vector<Branch>& branches, double all_odds,
                RegionDoubts& doubts) {
  RegionDoubts::Live live{candidate.fault, true};
  for (const Branch& branch : branches) {
    live.sizes.push_back(size_of(candidate, branch, all_odds));
  }
  doubts.add_direct(live);
}

// `column` is counted from the last bias on.
double metres_for_each(Eigen::Index column) { return column == 0 || column == 1 ? kAirM : 1; }

// Those of `columns` that some size may move by a metre.
[[gnu::flatten]] std::vector<int> may_feel(const Effect& effect, std::span<const Branch> branches,
                                           std::span<const int> columns, std::ptrdiff_t stations) {
  Eigen::Matrix3d squares_m2 = Eigen::Matrix3d::Zero();
  for (const Branch& branch : branches) {
    squares_m2 += 3 * (branch.mean_m * branch.mean_m.transpose() +
                       branch.spread_m * branch.spread_m.transpose());
  }
  std::vector<int> felt;
  felt.reserve(columns.size());
  for (int i = 0; i < std::ssize(columns); ++i) {
    const Eigen::Vector3d slope = effect.slopes.row(columns[i]);
    const double offset = effect.offset[columns[i]];
    const double scale = metres_for_each(i - stations);
    if (scale * scale * (3 * offset * offset + slope.dot(squares_m2 * slope)) > 1) {
      felt.push_back(i);
    }
  }
  return felt;
}

// A creep that has not been found has no known beginning. With the wrong one, the replies show only
// part of its way, so it may have gone as far again. One that has been found has lost its replies,
// and an aircraft that hardly moves leaves too few.
std::vector<Branch> with_benefit(const Candidate& candidate, const Adjustment& adjustment) {
  const Story& story = adjustment.story();
  const std::size_t replies = adjustment.evidence().replies.size();
  const bool stirs =
      candidate.fault.kind == FaultKind::kBeaconPlace &&
      (story.stirring.contains(candidate.fault) || (replies > 0 && replies < kFewestToShowACreep));
  const double benefit =
      stirs && !candidate.began_in && !candidate.is_another_size() ? 2 : candidate.log_benefit();
  std::vector<Branch> branches = candidate.branches;
  for (Branch& branch : branches) {
    branch.log_odds +=
        std::clamp((stirs ? kLogOddsIfItStirs : kLogOddsOfACreep) - branch.log_odds, 0.0, benefit);
    if (benefit > 0 && !stirs) {
      branch.spread_m *=
          std::sqrt(1 + 2 * branch.mean_m.squaredNorm() / branch.spread_m.squaredNorm());
    }
  }
  return branches;
}

// A large region adopts no faint fault: the biases and the map of echoes have taken it up. Dozens
// of candidates explain each one, and as likely faults they would all widen the same fixes. A
// beacon can go a kilometre and move no clock by more than it wanders, so it is judged by `late_m`,
// the most that it does to any.
void hold_if_faint(const Candidate& candidate, const Adjustment& adjustment, double all_odds,
                   double late_m, Branch& branch) {
  constexpr double kFaintM = 25;
  const bool is_faint = (branch.mean_m.norm() < kFaintM && branch.spread_m.norm() < kFaintM) ||
                        (candidate.fault.kind == FaultKind::kBeaconPlace && late_m < 2 * kFaintM);
  if (is_faint && discounts_the_faint(adjustment) && !candidate.instead_of &&
      !candidate.fault.is_random()) {
    branch.log_odds = std::min(branch.log_odds, quick_log(kMostForFaint * all_odds));
  }
}

void add_live(const Candidate& candidate, double all_odds, const Weighing& weighing,
              const std::vector<int>& columns, const Adjustment& adjustment, RegionDoubts& doubts) {
  std::vector<Branch> branches = with_benefit(candidate, adjustment);
  const int weather_column = adjustment.weather_column();
  std::erase_if(branches, [&](const Branch& one) {
    return odds_of(one) < kLeastChance * all_odds ||
           (!candidate.instead_of && one.mean_m.norm() + one.spread_m.norm() < kHarmlessM);
  });
  if (branches.empty()) {
    return;
  }
  const auto stations = std::ssize(doubts.stations);
  if (candidate.cross.empty() && !candidate.instead_of &&
      (!candidate.began_in || candidate.fault.is_random())) {
    for (Branch& branch : branches) {
      hold_if_faint(candidate, adjustment, all_odds, HUGE_VAL, branch);
    }
    add_direct(candidate, branches, all_odds, doubts);
    return;
  }
  Effect effect = weighing.effect_of(candidate);
  // What all clocks share moves no fix.
  centre_on_the_median(effect.offset.head(stations));
  for (int axis = 0; axis < candidate.fault.dimensions(); ++axis) {
    centre_on_the_median(effect.slopes.col(axis).head(stations));
  }
  RegionDoubts::Live live{candidate.fault,
                          candidate.fault.is_of_a_station() &&
                              candidate.fault.kind != FaultKind::kPathEcho &&
                              (!candidate.is_another_size() || candidate.fault.is_random())};
  live.weather << effect.slopes.middleRows<Story::kWeatherTerms>(weather_column).cast<float>(),
      effect.offset.segment<Story::kWeatherTerms>(weather_column).cast<float>();
  const std::vector<int> felt = may_feel(effect, branches, columns, stations);
  std::vector<double> worst_m(columns.size());
  for (Branch& branch : branches) {
    double largest_m = live.is_direct ? branch.mean_m.norm() + branch.spread_m.norm() : 0;
    for (const int i : felt) {
      const Eigen::RowVector3d slope = effect.slopes.row(columns[i]);
      const double size_m = metres_for_each(i - stations) *
                            (std::abs(effect.offset[columns[i]] + slope.dot(branch.mean_m)) +
                             (slope * branch.spread_m).norm());
      worst_m[i] = std::max(worst_m[i], size_m);
      largest_m = std::max(largest_m, size_m);
    }
    if (largest_m > kHarmlessM) {
      hold_if_faint(candidate, adjustment, all_odds, largest_m, branch);
      live.sizes.push_back(size_of(candidate, branch, all_odds));
    }
  }
  if (live.sizes.empty()) {
    return;
  }
  boost::container::small_vector<std::uint32_t, 16> moved;
  boost::container::small_vector<RegionDoubts::Effect, 16> effects;
  for (int i = 0; i < std::ssize(columns); ++i) {
    const bool is_its_own =
        i < stations && live.is_direct && live.fault.strikes(doubts.stations[i], doubts.sites[i]);
    if (worst_m[i] > RegionDoubts::kNegligibleM || is_its_own) {
      moved.push_back(i);
      effects.push_back({static_cast<float>(effect.offset[columns[i]]),
                         effect.slopes.row(columns[i]).transpose().cast<float>()});
    }
  }
  doubts.add(live, {moved.data(), moved.size()}, {effects.data(), effects.size()});
}

// Whether it may delay a fix on any path, in spite of the story. A new reflector passes for any
// fault of its station. Only its own region can leave a station of the rim out for its stamps.
bool may_be_at_large(const AdoptedFault& adopted, const Adjustment& adjustment) {
  const Fault& fault = adopted.fault;
  const bool is_of_stamps = fault.kind == FaultKind::kFrameOffset ||
                            fault.kind == FaultKind::kLevelSlope ||
                            fault.kind == FaultKind::kScatter;
  // For what is taken for a reflection, replies can tell which paths are sound.
  return !may_be_a_reflection(adopted) &&
         (fault.kind == FaultKind::kSectorEcho ||
          (fault.is_of_a_station() && adjustment.story().has_changed(fault.subject)) ||
          (is_of_stamps && !adjustment.evidence().site_of(fault)->own));
}

void add_faults_at_large(const Adjustment& adjustment, RegionDoubts& doubts) {
  for (const AdoptedFault& adopted : adjustment.story().faults) {
    const Fault& fault = adopted.fault;
    const double size_m = fault.is_random() ? adopted.prior().sigma_m : adopted.value_m.norm();
    if (size_m > kUntestedM && may_be_at_large(adopted, adjustment)) {
      RegionDoubts::Size echo{kChanceAtLarge, true, Eigen::Vector3f::Zero(),
                              Eigen::Matrix3f::Zero()};
      echo.spread_m(0, 0) = static_cast<float>(size_m);
      doubts.add_direct({{FaultKind::kScatter, fault.subject, 0, fault.of_site}, true, {echo}});
    }
  }
}

// The stations that may hear some senders much later than others. A misfit often shows that of
// several alike, and the story has only one of them.
class Reflections {
 public:
  explicit Reflections(const Adjustment& adjustment) : adjustment_(adjustment) {
    // The replies that showed it begin have been dropped.
    constexpr double kUsualM = 250;
    const Story& story = adjustment.story();
    for (const auto& [fault, suspicion] : story.suspects) {
      if (fault.kind == FaultKind::kSectorEcho && suspicion.is_chief &&
          story.stirring.contains(fault) && story.find(fault) == nullptr &&
          adjustment.evidence().site_of(fault) != nullptr) {
        note({.fault = fault, .value_m = {kUsualM, 0, 0}}, 1);
      }
    }
  }

  void note(const Candidate& candidate, double all_odds) {
    for (const Branch& branch : candidate.branches) {
      if (branch.size && branch.log_ratio > 0 && !candidate.is_another_size()) {
        note({candidate.fault, *branch.size, branch.mean_m}, odds_of(branch) / all_odds);
      }
    }
  }

  void add_to(RegionDoubts& doubts) const {
    for (const AdoptedFault& adopted : adjustment_.story().faults) {
      add(adopted, 1, doubts);
    }
    for (const auto& [station, rivals] : unadopted_) {
      add(rivals.best, rivals.chance, doubts);
    }
  }

 private:
  struct Rivals {
    double chance = 0;
    double best_chance = 0;
    AdoptedFault best;
  };

  void note(const AdoptedFault& echo, double chance) {
    if (may_be_a_reflection(echo)) {
      Rivals& own = unadopted_[{echo.fault.subject, echo.value_m.x() > 0}];
      own = chance > own.best_chance ? Rivals{own.chance, chance, echo} : own;
      own.chance += chance;
    }
  }

  void add(const AdoptedFault& echo, double chance, RegionDoubts& doubts) const {
    constexpr double kShareOfOtherPaths = 0.3;
    constexpr double kLeastThatMatters = 1e-3;
    // Ample to withhold what it could spoil, and too little to widen an ellipse.
    constexpr double kMostChance = 0.04;
    if (chance > kLeastThatMatters && may_be_a_reflection(echo)) {
      const RegionDoubts::Reflection reflection{
          static_cast<float>(std::min(kShareOfOtherPaths * chance, kMostChance)),
          static_cast<float>(echo.size_m()), tested_paths(echo, adjustment_)};
      for (const int station : adjustment_.evidence().struck_by(echo.fault)) {
        doubts.unknowns[station].reflections.push_back(reflection);
      }
    }
  }

  const Adjustment& adjustment_;
  std::map<std::pair<StationId, bool>, Rivals> unadopted_;  // By whether aircraft are late.
};

}  // namespace

RegionDoubts live_faults(const Adjustment& adjustment, const Weighing& weighing) {
  RegionDoubts doubts;
  const std::vector<int> columns = kept_columns(adjustment, doubts);
  for (std::size_t one = 0; one < columns.size(); ++one) {
    for (std::size_t other = 0; other <= one; ++other) {
      doubts.covariance.push_back(weighing.covariance()(columns[one], columns[other]));
    }
  }
  const int weather = adjustment.weather_column();
  doubts.centre = adjustment.centre();
  doubts.weather_m2 =
      weighing.covariance().block<Story::kWeatherTerms, Story::kWeatherTerms>(weather, weather);
  doubts.unknowns.resize(columns.size());

  for (std::size_t station = 0; station < doubts.stations.size(); ++station) {
    if (const auto* aside = adjustment.story().aside_of(adjustment.evidence().stations[station])) {
      doubts.covariance[station * (station + 3) / 2] += aside->variance_m2;
    }
  }
  add_faults_at_large(adjustment, doubts);

  // The rivals of one fault exclude each other, and so do the sizes of any.
  std::map<Fault, double> rivals_odds;
  const auto odds_of_all = [](const Candidate& candidate) {
    double odds = 0;
    for (const Branch& branch : candidate.branches) {
      odds += odds_of(branch);
    }
    return odds;
  };
  for (const Candidate& candidate : weighing.candidates()) {
    if (candidate.instead_of) {
      rivals_odds[*candidate.instead_of] += odds_of_all(candidate);
    }
  }
  Reflections reflections(adjustment);
  for (const Candidate& candidate : weighing.candidates()) {
    if (!candidate.fault.is_of_an_aircraft() ||
        (candidate.instead_of && !candidate.instead_of->is_of_an_aircraft())) {
      const double all_odds =
          1 + (candidate.instead_of ? rivals_odds[*candidate.instead_of] : odds_of_all(candidate));
      add_live(candidate, all_odds, weighing, columns, adjustment, doubts);
      reflections.note(candidate, all_odds);
    }
  }
  reflections.add_to(doubts);
  return doubts;
}

}  // namespace wam::engine
