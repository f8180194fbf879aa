#include "engine/calibration/fit/live_faults.h"

#include <algorithm>
#include <map>

#include "engine/calibration/order_statistics.h"
#include "geo/maths.h"

#define KN(n, d) ([]{static const double v = getenv(n) ? atof(getenv(n)) : (d); return v;}()) //DBG
namespace wam::engine {
namespace {

constexpr double kLeastChance = 2e-5;
constexpr double kLogOddsOfACreep = -9;  // About those before any reply.
// No fix that is sharp enough to publish is moved 150 m by the first. The second is left out of a
// fault's effects.
constexpr double kHarmlessM = 8;
constexpr double kNegligibleM = 1.5;
// A site is untested while its place is this uncertain, if it is wrong at all.
constexpr double kUntestedM = 40;
constexpr float kChanceAtLarge = 0.01F;
// The smallest echo also stands for those that are too faint for the fit to adopt, which one sector
// in fifty has.
constexpr double kTimesForFaint = 15;
constexpr double kMostForFaint = 0.04;
// The air on a path of 100 km.
constexpr double kAirM = 25;

double odds_of(const Branch& branch) { return maths::exp(std::min(branch.log_odds, 50.0)); }

// The adjustment's columns that bear on a fix.
std::vector<int> kept_columns(const Adjustment& adjustment, RegionDoubts& doubts) {
  std::vector<int> columns;
  for (const SurveyedSite& station : adjustment.evidence().stations) {
    columns.push_back(static_cast<int>(columns.size()));
    doubts.stations.push_back(station.id);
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

// What all clocks share moves no fix.
void centre_on_the_median(Eigen::Ref<Eigen::VectorXd> biases) {
  std::vector<double> all(biases.begin(), biases.end());
  biases.array() -= all.empty() ? 0 : median(all);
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
  const auto station = std::ranges::lower_bound(doubts.stations, candidate.fault.subject);
  RegionDoubts::Live& live = doubts.direct[station - doubts.stations.begin()].emplace_back(
      RegionDoubts::Live{candidate.fault, true});
  for (const Branch& branch : branches) {
    live.sizes.push_back(size_of(candidate, branch, all_odds));
  }
}

// `column` is counted from the last bias on.
double metres_for_each(Eigen::Index column) { return column == 0 || column == 1 ? kAirM : 1; }

void add_live(const Candidate& candidate, double all_odds, const Weighing& weighing,
              const std::vector<int>& columns, int weather_column, RegionDoubts& doubts) {
  std::vector<Branch> branches = candidate.branches;
  for (Branch& branch : branches) {
    branch.log_odds += std::clamp(KN("FL",kLogOddsOfACreep) - branch.log_odds, 0.0, candidate.log_benefit());
  }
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
    add_direct(candidate, branches, all_odds, doubts);
    return;
  }
  Effect effect = weighing.effect_of(candidate);
  centre_on_the_median(effect.offset.head(stations));
  for (int axis = 0; axis < candidate.fault.dimensions(); ++axis) {
    centre_on_the_median(effect.slopes.col(axis).head(stations));
  }
  RegionDoubts::Live live{
      candidate.fault,
      candidate.fault.is_of_a_station() && candidate.fault.kind != FaultKind::kPathEcho &&
          (candidate.instead_of != candidate.fault || candidate.fault.is_random())};
  live.weather << effect.slopes.middleRows<Story::kWeatherTerms>(weather_column).cast<float>(),
      effect.offset.segment<Story::kWeatherTerms>(weather_column).cast<float>();
  std::vector<double> worst_m(columns.size());
  for (const Branch& branch : branches) {
    double largest_m = live.is_direct ? branch.mean_m.norm() + branch.spread_m.norm() : 0;
    for (int i = 0; i < std::ssize(columns); ++i) {
      const Eigen::RowVector3d slope = effect.slopes.row(columns[i]);
      const double size_m = metres_for_each(i - stations) *
                            (std::abs(effect.offset[columns[i]] + slope.dot(branch.mean_m)) +
                             (slope * branch.spread_m).norm());
      worst_m[i] = std::max(worst_m[i], size_m);
      largest_m = std::max(largest_m, size_m);
    }
    if (largest_m > kHarmlessM) {
      live.sizes.push_back(size_of(candidate, branch, all_odds));
    }
  }
  if (live.sizes.empty()) {
    return;
  }
  const auto index = static_cast<std::uint32_t>(doubts.live.size());
  for (int i = 0; i < std::ssize(columns); ++i) {
    const bool is_its_own =
        i < stations && live.is_direct && doubts.stations[i] == live.fault.subject;
    if (worst_m[i] > kNegligibleM || is_its_own) {
      doubts.effects[i].push_back({index, static_cast<float>(effect.offset[columns[i]]),
                                   effect.slopes.row(columns[i]).transpose().cast<float>()});
    }
  }
  doubts.live.push_back(std::move(live));
}

// Whether it may delay a fix in spite of the story. Nobody knows where a reflector ends, and a new
// one passes for a move of its station. A station of the rim is corrected by its own region, which
// may have none of the replies that show the fault.
bool may_be_at_large(const Fault& fault, const Adjustment& adjustment) {
  return fault.kind == FaultKind::kSectorEcho ||
         (fault.kind == FaultKind::kStationPlace &&
          adjustment.story().has_stirred(fault.subject)) ||
         (fault.is_of_a_station() && !adjustment.evidence().site_of(fault)->own);
}

void add_faults_at_large(const Adjustment& adjustment, RegionDoubts& doubts) {
  for (const AdoptedFault& adopted : adjustment.story().faults) {
    const Fault& fault = adopted.fault;
    const double size_m = fault.is_random() ? adopted.prior().sigma_m : adopted.value_m.norm();
    if (size_m > kUntestedM && may_be_at_large(fault, adjustment)) {
      RegionDoubts::Size echo{kChanceAtLarge, true, Eigen::Vector3f::Zero(),
                              Eigen::Matrix3f::Zero()};
      echo.spread_m(0, 0) = static_cast<float>(size_m);
      doubts.direct[*Evidence::find(adjustment.evidence().stations, fault.subject)].push_back(
          {{FaultKind::kScatter, fault.subject}, true, {echo}});
    }
  }
}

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
  doubts.effects.resize(columns.size());
  doubts.direct.resize(doubts.stations.size());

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
  for (const Candidate& candidate : weighing.candidates()) {
    if (!candidate.fault.is_of_an_aircraft() ||
        (candidate.instead_of && !candidate.instead_of->is_of_an_aircraft())) {
      add_live(
          candidate,
          1 + (candidate.instead_of ? rivals_odds[*candidate.instead_of] : odds_of_all(candidate)),
          weighing, columns, weather, doubts);
    }
  }
  return doubts;
}

}  // namespace wam::engine
