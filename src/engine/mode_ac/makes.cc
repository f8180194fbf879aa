#include "engine/mode_ac/makes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <boost/range/adaptor/indirected.hpp>
#include <cmath>
#include <utility>

#include "base/contains.h"
#include "engine/calibration/fit/arithmetic.h"
#include "engine/mode_ac/tracking/neighbour.h"
#include "engine/select.h"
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
// Only replies that fit become plots, so an offset that shows at all is larger than it seems.
constexpr double kUnseenM = 14;
// The likeliest splits of a fix share that chance, since a make tends to have its own area.
constexpr std::size_t kMostThreats = 8;

// That an offset of kilometres passes the test of one spare measurement, at some other place.
constexpr double kChanceFit = 0.04;
constexpr double kChanceFitOffM = 3000;
// With one fewer to spare, the same stations must fit at two places.
constexpr int kProvingSpare = 3;
constexpr float kElsewhereM = 1500;
// What calibration leaves of a station's errors in all directions alike.
constexpr double kLastingSigmaM = 3;
constexpr std::size_t kMostTrials = 64;

// Calls `visit` with the later stations of each split, which of `parts` those are, and its test.
// The last part is never among them, since only the difference matters. Each split differs from the
// one before by one part (a Gray code), so its test follows from that one's.
template <class Visit>
void each_split(std::span<const StationMask> parts, const StampEvidence& evidence, Visit visit) {
  StampEvidence::Square members = StampEvidence::Square::Zero();
  for (Eigen::Index part = 0; part < std::ssize(parts); ++part) {
    for (StationMask left = parts[part]; left != 0; left &= left - 1) {
      members(std::countr_zero(left), part) = 1;
    }
  }
  const auto count = std::ssize(parts);
  const auto of_parts = members.leftCols(count);
  StampEvidence::Square visible = StampEvidence::Square::Zero();
  visible.topLeftCorner(count, count) = of_parts.transpose().lazyProduct(
      Eigen::Matrix<double, kMostHearings, Eigen::Dynamic, 0, kMostHearings, kMostHearings>(
          evidence.visible.lazyProduct(of_parts)));
  const StampEvidence::Column pull = members.transpose().lazyProduct(evidence.pull);

  StationMask late = 0;
  StampEvidence::Column shared = StampEvidence::Column::Zero();  // Of each part with those.
  double weight = 0;
  double sum = 0;
  for (std::uint32_t step = 1; 2 * step < std::uint32_t{1} << parts.size(); ++step) {
    const int part = std::countr_zero(step);
    late ^= parts[part];
    const double sign = (late & parts[part]) != 0 ? 1 : -1;
    weight += 2 * sign * shared[part] + visible(part, part);
    sum += sign * pull[part];
    shared += sign * visible.col(part);
    visit(late, step ^ step >> 1, StampEvidence::Test::of(sum, weight));
  }
}

bool rules_out(const StampEvidence::Test& test) {
  return std::abs(test.late_m) + 3 / std::sqrt(test.weight) < kAlikeM &&
         std::abs(test.late_m) < kUnseenM;
}

// The offset of a split, given a test of it.
struct Offset {
  double left_m2;
  double mean_m;
  double evidence;  // The log of the likelihood ratio, against no offset.

  explicit Offset(const StampEvidence::Test& test)
      : left_m2(1 / (1 / square(kOffsetSigmaM) + test.weight)),
        mean_m(test.weight * test.late_m * left_m2),
        evidence(0.5 * (square(mean_m) / left_m2 + quick_log(left_m2 / square(kOffsetSigmaM)))) {}
};

bool is_near(const Eigen::Vector3f& place_ecef_m, const Ecef& other) {
  return level_distance_m2(place_ecef_m.cast<double>(), other) < square(kElsewhereM);
}

}  // namespace

Makes::Make Makes::make_of(StationId station) const {
  const auto found =
      makes_.nth(count_before(makes_.sequence(), station, &std::pair<StationId, Make>::first));
  return found != makes_.end() && found->first == station ? found->second : kUnknown;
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
  const auto same = std::ranges::find_if(trials_, [&](const Trial& trial) {
    return std::ranges::equal(trial.stations, stations) &&
           is_near(trial.place_ecef_m, plot.position());
  });
  if (same != trials_.end()) {
    std::rotate(same, same + 1, trials_.end());
    return trials_.back();
  }
  if (trials_.size() >= kMostTrials) {
    trials_.erase(trials_.begin());
  }
  return trials_.emplace_back(Trial{{stations.begin(), stations.end()}, plot.position_ecef_m});
}

// A second place is one more test of offsets of kilometres.
int Makes::tests_of(Stations stations, const StampResiduals& residuals) const {
  const bool fitted_elsewhere = std::ranges::any_of(trials_, [&](const Trial& trial) {
    for (StationMask left = residuals.used(); left != 0; left &= left - 1) {
      if (!contains(trial.stations, stations[std::countr_zero(left)])) {
        return false;
      }
    }
    return !is_near(trial.place_ecef_m, residuals.place());
  });
  return residuals.spare() + static_cast<int>(fitted_elsewhere);
}

// A trial bears on no split unless it has a station outside the largest part.
std::vector<const Makes::Trial*> Makes::trials_of_splits(Stations stations,
                                                         std::span<const Make> makes) const {
  constexpr std::size_t kBits = 4096;  // Ids that share one only cost time.

  const Make usual = *std::ranges::max_element(
      makes, {}, [&](Make make) { return make == kUnknown ? 0 : std::ranges::count(makes, make); });
  std::bitset<kBits> outside;
  for (std::size_t row = 0; row < stations.size(); ++row) {
    if (makes[row] == kUnknown) {
      outside.set(stations[row] % kBits);
    }
  }
  for (const auto& [station, make] : makes_) {
    if (make != usual && make != kUnknown && contains(makes, make)) {
      outside.set(station % kBits);
    }
  }
  std::vector<const Trial*> bearing;
  for (const Trial& trial : trials_) {
    if (std::ranges::any_of(trial.stations, [&](StationId one) { return outside[one % kBits]; })) {
      bearing.push_back(&trial);
    }
  }
  return bearing;
}

// Of all trials together. Another station counts with one of its make, or else may be off by
// itself.
StampEvidence Makes::evidence_on(Stations stations) const {
  boost::container::static_vector<Make, kMostHearings> makes;
  std::ranges::transform(stations, std::back_inserter(makes),
                         [&](StationId station) { return make_of(station); });
  const auto row_of = [&](StationId station) {
    const auto row = std::ranges::find(stations, station) - stations.begin();
    const Make make = row == std::ssize(stations) ? make_of(station) : kUnknown;
    return make != kUnknown ? std::ranges::find(makes, make) - makes.begin() : row;
  };
  StampEvidence all;
  const std::vector<const Trial*> bearing =
      trials_of_splits(stations, {makes.data(), makes.size()});
  for (const Trial& trial : bearing | boost::adaptors::indirected) {
    boost::container::static_vector<std::pair<Eigen::Index, Eigen::Index>, kMostHearings> shared;
    boost::container::static_vector<Eigen::Index, kMostHearings> others;
    for (Eigen::Index i = 0; i < std::ssize(trial.stations); ++i) {
      if (const auto row = row_of(trial.stations[i]); row < std::ssize(stations)) {
        shared.emplace_back(i, row);
      } else {
        others.push_back(i);
      }
    }
    if (shared.size() < kFewestArrivals) {
      continue;
    }
    StampEvidence own = trial.evidence;
    for (const Eigen::Index other : others) {
      own.allow_for(other, kChanceFitOffM);
    }
    for (const auto& [i, row] : shared) {
      all.pull[row] += own.pull[i];
      for (const auto& [j, column] : shared) {
        all.visible(row, column) += own.visible(i, j);
      }
    }
  }
  for (Eigen::Index row = 0; row < std::ssize(stations); ++row) {
    all.allow_for(row, kLastingSigmaM);
  }
  return all;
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
  auto& [visible, pull] = trial_of(stations, plot).evidence;
  visible = (1 - kUsualLastingShare) * visible + residuals.evidence().visible;
  pull = (1 - kUsualLastingShare) * pull + residuals.evidence().pull;
  if (tests_of(stations, residuals) < kProvingSpare) {
    return;
  }
  const StampEvidence evidence = evidence_on(stations);
  // For each part, a bit for those that no open split takes from it.
  std::vector<std::uint32_t> together(parts.size(), UINT32_MAX);
  each_split(parts, evidence,
             [&](StationMask /*late*/, std::uint32_t side, const StampEvidence::Test& test) {
               if (!rules_out(test)) {
                 for (std::size_t i = 0; i < parts.size(); ++i) {
                   together[i] &= (side >> i & 1U) != 0 ? side : ~side;
                 }
               }
             });
  bool has_joined = false;
  for (std::size_t i = 1; i < parts.size(); ++i) {
    if (const int first = std::countr_zero(together[i]); std::cmp_less(first, i)) {
      join(stations[std::countr_zero(parts[first])], stations[std::countr_zero(parts[i])]);
      has_joined = true;
    }
  }
  if (has_joined) {
    std::erase_if(trials_, [&](const Trial& trial) { return are_alike(trial.stations); });
  }
}

void Makes::dissolve(Stations stations) {
  std::vector<StationId> members(stations.begin(), stations.end());
  for (const StationId station : stations) {
    const Make ended = make_of(station);
    for (auto& [member, make] : makes_) {
      if (make == ended && make != kUnknown) {
        members.push_back(member);
        make = kUnknown;
      }
    }
  }
  std::erase_if(trials_, [&](const Trial& trial) {
    return std::ranges::find_first_of(trial.stations, members) != trial.stations.end();
  });
}

void Makes::add_threats(Stations stations, const StampResiduals& residuals, Off off,
                        Exposure& exposure) const {
  const Parts parts = parts_of(stations, residuals.used());
  const StampEvidence earlier = evidence_on(stations);
  const StampEvidence all{earlier.visible + residuals.evidence().visible,
                          earlier.pull + residuals.evidence().pull};
  const bool has_all = std::cmp_equal(std::popcount(residuals.used()), stations.size());
  std::vector<std::pair<double, StationMask>> splits;  // Each by its smaller side.
  each_split(
      parts, all, [&](StationMask late, std::uint32_t /*side*/, const StampEvidence::Test& test) {
        const StationMask early = residuals.used() ^ late;
        const StationMask fewer = std::popcount(late) < std::popcount(early) ? late : early;
        // Either side has the same test, unless a third part was left out.
        const double evidence = Offset(fewer == late || has_all ? test : all.test(fewer)).evidence;
        splits.emplace_back(std::isfinite(evidence) ? evidence : 0, fewer);
      });
  if (splits.empty()) {
    return;
  }
  const std::span likeliest = std::span(splits).first(std::min(splits.size(), kMostThreats));
  std::ranges::partial_sort(splits, splits.begin() + std::ssize(likeliest), std::greater());

  const double chance = kTwoMakesChances.at(static_cast<std::size_t>(off));
  for (const auto& [evidence, late] : likeliest) {
    const Offset offset(earlier.test(late));
    const double odds = chance / static_cast<double>(likeliest.size()) *
                        maths::exp(std::min(offset.evidence, 50.0));
    Threat& threat =
        add_stamp_threat(stations, std::countr_zero(late), odds / (1 + odds), exposure);
    for (StationMask left = late; left != 0; left &= left - 1) {
      threat.mean_m[std::countr_zero(left)] = offset.mean_m;
      threat.spread_m(std::countr_zero(left), 0) = std::sqrt(offset.left_m2);
    }
  }
  // Offsets of kilometres are beyond that linear model.
  Threat& far =
      add_stamp_threat(stations, std::countr_zero(splits.front().second), chance, exposure);
  for (int tests = tests_of(stations, residuals); tests > 0; --tests) {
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
