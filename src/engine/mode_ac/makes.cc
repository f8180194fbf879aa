#include "engine/mode_ac/makes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// That some stations of a fix are off together, by Makes::Off.
constexpr std::array kTwoMakesChances{0.001, 0.03, 0.5};
// Makes differ by a sample or a pulse, or else by so much that only chance lets them fit together.
constexpr double kOffsetSigmaM = 300;
// A split is ruled out if its offset is under this, with three deviations.
constexpr double kAlikeM = 45;
// The likeliest splits of a fix share that chance, since a make tends to have its own area.
constexpr std::size_t kMostThreats = 8;

// That an offset of kilometres passes the test of one spare measurement, at some other place.
constexpr double kChanceFit = 0.04;
constexpr double kChanceFitOffM = 3000;
// With one fewer to spare, the same stations must fit at two places.
constexpr int kProvingSpare = 3;
constexpr float kElsewhereM = 1500;
constexpr Duration kTrialLasts = 2min;
constexpr std::size_t kMostTrials = 64;

// Calls `visit` with the later stations of each split, and which of `parts` those are. The last
// part is never among them, since only the difference matters.
template <class Visit>
void each_split(std::span<const StationMask> parts, Visit visit) {
  StationMask late = 0;
  for (std::uint32_t step = 1; 2 * step < std::uint32_t{1} << parts.size(); ++step) {
    late ^= parts[std::countr_zero(step)];  // A Gray code.
    visit(late, step ^ step >> 1);
  }
}

bool rules_out(const StampEvidence::Test& test) {
  return std::abs(test.late_m) + 3 / std::sqrt(test.weight) < kAlikeM;
}

// The log of the likelihood ratio for an offset.
double evidence_of(const StampEvidence::Test& test) {
  const double left_m2 = 1 / (1 / square(kOffsetSigmaM) + test.weight);
  return 0.5 * (square(test.weight * test.late_m) * left_m2 +
                maths::log(left_m2 / square(kOffsetSigmaM)));
}

}  // namespace

Makes::Make Makes::make_of(StationId station) const {
  const auto found = makes_.find(station);
  return found != makes_.end() ? found->second : kUnknown;
}

bool Makes::are_alike(Stations stations) const {
  const Make make = make_of(stations.front());
  return make != kUnknown && std::ranges::all_of(stations.subspan(1), [&](StationId station) {
           return make_of(station) == make;
         });
}

// A station of no known make is a part by itself.
Makes::Parts Makes::parts_of(Stations stations, StationMask used) const {
  Parts parts;
  std::vector<Make> makes;
  for (; used != 0; used &= used - 1) {
    const int row = std::countr_zero(used);
    const Make make = make_of(stations[row]);
    if (const auto same = std::ranges::find(makes, make); make != kUnknown && same != makes.end()) {
      parts[same - makes.begin()] |= StationMask{1} << row;
    } else {
      parts.push_back(StationMask{1} << row);
      makes.push_back(make);
    }
  }
  return parts;
}

Makes::Trial& Makes::trial_of(Stations stations, const Plot& plot) {
  if (trials_.size() >= kMostTrials) {
    trials_.erase(
        std::ranges::min_element(trials_, {}, [](const auto& each) { return each.second.last; }));
  }
  Trial& trial = trials_[{stations.begin(), stations.end()}];
  if (std::chrono::abs(plot.time - trial.began) > kTrialLasts) {
    trial = {.began = plot.time, .first_place_ecef_m = plot.position_ecef_m};
  }
  trial.last = plot.time;
  return trial;
}

void Makes::join(StationId one, StationId other) {
  const Make kept = make_of(one) != kUnknown ? make_of(one) : ++last_make_;
  makes_[one] = kept;
  if (const Make ended = std::exchange(makes_[other], kept); ended != kUnknown && ended != kept) {
    for (auto& [station, make] : makes_) {
      make = make == ended ? kept : make;
    }
  }
}

void Makes::learn(Stations stations, const StampResiduals& residuals, const Plot& plot) {
  const Parts parts = parts_of(stations, residuals.used());
  if (parts.size() == 1) {
    return;
  }
  // Lasting errors do not average out, so only the last few plots count.
  Trial& trial = trial_of(stations, plot);
  auto& [visible, pull] = trial.evidence;
  visible = (1 - kUsualLastingShare) * visible + residuals.evidence().visible;
  pull = (1 - kUsualLastingShare) * pull + residuals.evidence().pull;
  if (residuals.spare() < kProvingSpare &&
      (plot.position_ecef_m - trial.first_place_ecef_m).norm() < kElsewhereM) {
    return;
  }
  // For each part, a bit for those that no open split takes from it.
  std::vector<std::uint32_t> together(parts.size(), UINT32_MAX);
  each_split(parts, [&](StationMask late, std::uint32_t side) {
    if (!rules_out(trial.evidence.test(late))) {
      for (std::size_t i = 0; i < parts.size(); ++i) {
        together[i] &= (side >> i & 1U) != 0 ? side : ~side;
      }
    }
  });
  for (std::size_t i = 1; i < parts.size(); ++i) {
    if (const int first = std::countr_zero(together[i]); std::cmp_less(first, i)) {
      join(stations[std::countr_zero(parts[first])], stations[std::countr_zero(parts[i])]);
    }
  }
}

void Makes::forget(Stations stations) {
  for (const StationId station : stations) {
    makes_.erase(station);
  }
  std::erase_if(trials_, [&](const auto& trial) {
    return std::ranges::find_first_of(trial.first, stations) != trial.first.end();
  });
}

void Makes::dissolve(StationId station) {
  std::vector<StationId> members;
  for (const auto& [member, make] : makes_) {
    if (make == make_of(station)) {
      members.push_back(member);
    }
  }
  forget(members);
}

void Makes::add_threats(Stations stations, const StampResiduals& residuals, Off off,
                        Exposure& exposure) const {
  const Parts parts = parts_of(stations, residuals.used());
  std::vector<std::pair<double, StationMask>> splits;  // Each by its smaller side.
  each_split(parts, [&](StationMask late, std::uint32_t /*side*/) {
    const StationMask early = residuals.used() ^ late;
    const StationMask fewer = std::popcount(late) < std::popcount(early) ? late : early;
    // ModeAcStamps weighs one such station, by evidence that holds if all others are sound.
    if (off == Off::kNone && std::has_single_bit(fewer) &&
        make_of(stations[std::countr_zero(fewer)]) == kUnknown) {
      return;
    }
    const double evidence = evidence_of(residuals.evidence().test(fewer));
    splits.emplace_back(std::isfinite(evidence) ? evidence : 0, fewer);
  });
  if (splits.empty()) {
    return;
  }
  const std::span likeliest = std::span(splits).first(std::min(splits.size(), kMostThreats));
  std::ranges::partial_sort(splits, splits.begin() + std::ssize(likeliest), std::greater());

  const double chance = kTwoMakesChances.at(static_cast<std::size_t>(off));
  for (const auto& [evidence, late] : likeliest) {
    Threat& threat = add_stamp_threat(stations, std::countr_zero(late),
                                      chance / static_cast<double>(likeliest.size()), exposure);
    for (StationMask left = late; left != 0; left &= left - 1) {
      threat.spread_m(std::countr_zero(left), 0) = kOffsetSigmaM;
    }
  }
  // Offsets of kilometres are beyond that linear model.
  Threat& far =
      add_stamp_threat(stations, std::countr_zero(splits.front().second), chance, exposure);
  for (int spare = 0; spare < residuals.spare(); ++spare) {
    far.chance *= kChanceFit;
  }
  for (Eigen::Index row = 0; row < far.mean_m.size(); ++row) {
    far.mean_m[row] = kChanceFitOffM * residuals.eastward(row);
  }
}

Threat& add_stamp_threat(std::span<const StationId> stations, std::size_t blamed, double chance,
                         Exposure& exposure) {
  Threat threat{
      {FaultKind::kFrameOffset, stations[blamed], static_cast<std::uint32_t>(SignalKind::kModeAc)},
      chance,
      true};
  threat.mean_m.setZero(std::ssize(stations));
  threat.spread_m.setZero(std::ssize(stations), 3);
  return exposure.threats.emplace_back(threat);
}

}  // namespace wam::engine
