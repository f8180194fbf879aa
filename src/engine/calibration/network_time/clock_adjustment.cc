#include "engine/calibration/network_time/clock_adjustment.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <cmath>
#include <numeric>
#include <random>
#include <ranges>
#include <utility>

#include "engine/calibration/order_statistics.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr std::uint32_t kNone = ~0U;

constexpr double kOldestTieNs = to_ns(kOldestTie);
// An older tie may be about to lapse, so aircraft start to measure it.
constexpr double kOldestInPartNs = to_ns(1s);
// A late link's measurements join nothing, but keep its own station calibrated for its late
// replies.
constexpr Duration kOldestReading = 4s;
// The table is used for replies from some 100 ms before it is made until the next one.
constexpr Duration kUsualMeasurementAge = 150ms;

// A beacon's own error shows by half in each residual, so it is four times their square.
constexpr double kCellMisfitWeight = 4;
// A filter's variance is against the other hearers' mean, which has a little error too.
constexpr double kOwnFactor = 1.1;
// Each draw costs one solve. A station's figure is the mean over them and four neighbouring cells.
constexpr int kErrorDraws = 6;
// Typical of the ties that traffic_ties.h accepts.
constexpr double kTrafficTieNs = 25;
// The error that the oscillator's wander causes is the same on all of a station's paths, so a
// second beacon does not lessen it. It is a quarter of a filter's variance just after a
// measurement, and more by the time that the table is used.
constexpr double kWanderShare = 0.4;

// Cauchy's weight: a difference of this many standard deviations counts half.
constexpr double kHalfWeightSigmas = 2.5;
// Huber's: up to this many count in full.
constexpr double kFullWeightSigmas = 1.5;
// The fit is repeated with new weights until no cell moves by more than the noise.
constexpr int kMostRounds = 6;
constexpr double kSettledNs = 30;
// With fewer paths, a change in one would pass for a move of their cell.
constexpr std::size_t kFewestToShowAMove = 3;
// Each of a station's beacons is compared with this many others, which bounds the work.
constexpr std::size_t kMostBridgesPerReading = 3;

// Huber's keeps pulling however far off, so bridges that agree prevail over one that came first.
double huber_weight(double difference, double variance) {
  return 1 / std::max(variance, std::sqrt(variance) * std::abs(difference) / kFullWeightSigmas);
}

double cauchy_weight(double difference, double variance) {
  return 1 / (variance + square(difference / kHalfWeightSigmas));
}

double robust_weight(bool seconded, double difference, double variance) {
  return seconded ? huber_weight(difference, variance) : cauchy_weight(difference, variance);
}

// An error that all of a beacon's paths share is only its cell's place. That is left over when an
// echo has come and gone on half of them, and the other half have learned its end.
void centre_path_biases(BeaconRecord& beacon) {
  const auto is_witness = [](const Path& path) { return path.locked && path.bias.misfit_ns2 > 0; };
  auto witnesses = beacon.cell.paths() | std::views::filter(is_witness);
  if (beacon.shift || std::ranges::distance(witnesses) < 2) {
    return;
  }
  std::vector<double> biases_ns;
  for (const Path& path : witnesses) {
    biases_ns.push_back(path.bias.ns);
  }
  const double common_ns = median(biases_ns);
  const auto shares_it = [&](double ns) {
    return std::abs(ns - common_ns) < PathBias::kGrossNs / 2;
  };
  if (shares_it(0) || 3 * std::ranges::count_if(biases_ns, shares_it) < 2 * std::ssize(biases_ns)) {
    return;
  }
  for (Path& path : witnesses) {
    path.bias.ns -= common_ns;
  }
  beacon.to_network.fraction_ns += common_ns;
}

}  // namespace

void ClockAdjustment::collect_readings(Records& records, WallTime tick_time, NetworkTime now) {
  const auto is_live = [&](const Path& path) {
    return path.locked && path.accepted_at && tick_time - *path.accepted_at < kOldestReading;
  };
  first_reading_.assign(records.stations.size() + 2, 0);
  for (const BeaconRecord& beacon : records.beacons) {
    for (const Path& path : beacon.cell.paths()) {
      first_reading_[path.index + 2] += is_live(path) ? 1 : 0;
    }
  }
  std::partial_sum(first_reading_.begin(), first_reading_.end(), first_reading_.begin());
  readings_.resize(first_reading_.back());
  first_reading_.pop_back();

  for (GraphFit::Node node = 0; node < records.beacons.size(); ++node) {
    BeaconRecord& beacon = records.beacons[node];
    if (beacon.generation != beacon.cell.generation()) {
      beacon.generation = beacon.cell.generation();
      beacon.to_network = {CellTime{tick_time.ns}, now};
    }
    beacon.to_network.anchor_at(beacon.to_network.from + (now - beacon.to_network.to));
    for (Path& path : beacon.cell.paths()) {
      if (is_live(path)) {
        const double age_ns =
            std::max(-beacon.to_network.ns_after(now, path.filter.map(path.accepted_arrival)),
                     to_ns(tick_time - *path.accepted_at));
        readings_[first_reading_[path.index + 1]++] = {&path, node, age_ns};
      }
    }
  }
}

void ClockAdjustment::collect_hearers(const Records& records, WallTime tick_time) {
  hearers_.clear();
  for (StationIndex station = 0; station + 1 < first_reading_.size(); ++station) {
    const std::span<Reading> all(readings_.data() + first_reading_[station],
                                 readings_.data() + first_reading_[station + 1]);
    if (all.empty()) {
      continue;
    }
    const Reading newest = *std::ranges::min_element(all, {}, &Reading::age_ns);
    // A cell whose scale has stepped back would otherwise seem too old ever to be placed again.
    for (Reading& reading : all) {
      const Duration apart =
          std::chrono::abs(newest.path->accepted_arrival - reading.path->accepted_arrival);
      const double by_stamps_ns =
          std::max(newest.age_ns + to_ns(apart), to_ns(tick_time - *reading.path->accepted_at));
      reading.age_ns = reading.age_ns < kOldestTieNs ? reading.age_ns : by_stamps_ns;
    }
    const StationRecord& record = records.stations[station];
    const bool mixed = record.watch.is_mixed(tick_time);
    const auto stale = std::ranges::remove_if(all, [&](const Reading& reading) {
      return (mixed || reading.age_ns >= kOldestTieNs) && reading.path != newest.path;
    });
    const Duration since = tick_time - *newest.path->accepted_at + kUsualMeasurementAge;
    hearers_.push_back({station, newest.path->accepted_arrival + since,
                        all.first(all.size() - stale.size()), record.may_bridge(),
                        to_seconds(since)});
  }
}

// Where most of a beacon's paths disagree with their stations' other beacons, it is the beacon.
void ClockAdjustment::weigh_cells(const Records& records) {
  cell_misfits_ns2_.clear();
  for (const BeaconRecord& beacon : records.beacons) {
    scratch_ns_.clear();
    for (const Path& path : beacon.cell.paths()) {
      if (path.locked && path.bias.misfit_ns2 > 0) {
        scratch_ns_.push_back(path.bias.misfit_ns2);
      }
    }
    cell_misfits_ns2_.push_back(
        scratch_ns_.empty() ? 0 : ranked(scratch_ns_, (scratch_ns_.size() - 1) / 2));
  }
}

void ClockAdjustment::read(const Records& records, NetworkTime now) {
  for (const Hearer& hearer : hearers_) {
    for (Reading& reading : hearer.readings) {
      const Path& path = *reading.path;
      const auto& to_network = records.beacons[reading.beacon].to_network;
      const double in_cell_ns = path.filter.map.ns_after(to_network.from, hearer.at);
      reading.ns = to_network.ns_after(now, to_network.from) + (1 + to_network.rate) * in_cell_ns +
                   path.flight_ns + path.bias.ns;
      reading.rate = path.filter.map.rate + to_network.rate * (1 + path.filter.map.rate);
      reading.filter_ns2 = path.filter.variance_ns2(hearer.at);
      reading.variance_ns2 = reading.filter_ns2 + path.bias.variance_ns2() +
                             kCellMisfitWeight * cell_misfits_ns2_[reading.beacon];
      reading.rate_variance_ns2_per_s2 = path.filter.rate_variance_ns2_per_s2(hearer.at);
    }
  }
}

// A new filter's rate is a guess. If cells hung on that alone, the fit would take its error for the
// biases of all of their stations. They stay apart instead, and aircraft tie them.
void ClockAdjustment::drop_vague_readings() {
  constexpr double kVaguestTieNs = 250;
  for (Hearer& hearer : hearers_) {
    const double most_ns2 =
        std::max(std::ranges::min(hearer.readings, {}, &Reading::filter_ns2).filter_ns2,
                 square(kVaguestTieNs));
    const auto vague = std::ranges::remove_if(
        hearer.readings, [&](const Reading& reading) { return reading.filter_ns2 > most_ns2; });
    hearer.readings = hearer.readings.first(hearer.readings.size() - vague.size());
  }
}

void ClockAdjustment::collect_bridges(std::size_t beacon_count) {
  bridges_.clear();
  edges_.clear();
  for (const Hearer& hearer : hearers_) {
    const std::span<const Reading> own =
        hearer.readings.first(hearer.bridges ? hearer.readings.size() : 1);
    const double share =
        2.0 / static_cast<double>(std::min(own.size(), kMostBridgesPerReading + 1));
    for (std::size_t i = 0; i < own.size(); ++i) {
      for (std::size_t j = i + 1; j < own.size() && j <= i + kMostBridgesPerReading; ++j) {
        bridges_.push_back({&own[i], &own[j], share});
        edges_.emplace_back(own[i].beacon, own[j].beacon);
      }
    }
  }
  fit_.plan(beacon_count, edges_);
}

// A station that is no bridge may hear cells that nothing else joins.
void ClockAdjustment::drop_foreign_readings() {
  for (Hearer& hearer : hearers_) {
    if (!hearer.bridges) {
      const GraphFit::Node root = fit_.root_of(hearer.readings.front().beacon);
      const auto foreign = std::ranges::remove_if(hearer.readings, [&](const Reading& reading) {
        return fit_.root_of(reading.beacon) != root;
      });
      hearer.readings = hearer.readings.first(hearer.readings.size() - foreign.size());
    }
  }
}

// Marks each bridge that another between the same two cells agrees with. Most agree with the first
// that they are compared with.
void ClockAdjustment::find_seconders() {
  last_of_pair_.assign(fit_.pair_count(), kNone);
  earlier_of_pair_.resize(bridges_.size());
  for (std::uint32_t i = 0; i < bridges_.size(); ++i) {
    earlier_of_pair_[i] = std::exchange(last_of_pair_[fit_.pair_of(i)], i);
  }
  for (std::uint32_t i = 0; i < bridges_.size(); ++i) {
    Bridge& one = bridges_[i];
    for (std::uint32_t j = last_of_pair_[fit_.pair_of(i)]; j != kNone && !one.seconded;
         j = earlier_of_pair_[j]) {
      const Bridge& other = bridges_[j];
      const double apart_ns = one.from->ns - one.to->ns - (other.from->ns - other.to->ns);
      one.seconded = j != i && std::abs(apart_ns) < PathBias::kGrossNs;
    }
  }
}

double ClockAdjustment::place_cells(Records& records, NetworkTime now) {
  differences_.clear();
  for (const auto& [from, to, share, seconded] : bridges_) {
    const double rate = from->rate - to->rate;
    const double variance = from->rate_variance_ns2_per_s2 + to->rate_variance_ns2_per_s2;
    differences_.push_back({rate, share * robust_weight(seconded, rate * 1e9, variance)});
  }
  scratch_rates_ = fit_.solve(differences_);

  differences_.clear();
  for (const auto& [from, to, share, seconded] : bridges_) {
    const double turn = scratch_rates_[from->beacon] - scratch_rates_[to->beacon];
    const double ns = from->ns - to->ns + turn * from->ns;
    differences_.push_back(
        {ns, share * robust_weight(seconded, ns, from->variance_ns2 + to->variance_ns2)});
  }
  const std::vector<double>& offsets_ns = fit_.solve(differences_);

  double largest_ns = 0;
  for (std::size_t beacon = 0; beacon < records.beacons.size(); ++beacon) {
    auto& map = records.beacons[beacon].to_network;
    map.fraction_ns += offsets_ns[beacon] + scratch_rates_[beacon] * map.ns_after(now, map.from);
    map.rate += scratch_rates_[beacon] * (1 + map.rate);
    largest_ns = std::max(largest_ns, std::abs(offsets_ns[beacon]));
  }
  for (const Hearer& hearer : hearers_) {
    for (Reading& reading : hearer.readings) {
      reading.ns += offsets_ns[reading.beacon] + scratch_rates_[reading.beacon] * reading.ns;
      reading.rate += scratch_rates_[reading.beacon] * (1 + reading.rate);
    }
  }
  return largest_ns;
}

// Two cells side by side may be joined only by a long chain of single stations, whose errors add
// up. So made-up errors of each bridge's size are put through the same fit, as Hutchinson's
// estimator does, to see how far they move each cell against those around it.
void ClockAdjustment::find_placing_errors(const Records& records) {
  std::vector<bool> heard(records.beacons.size());
  for (const Hearer& hearer : hearers_) {
    for (const Reading& reading : hearer.readings) {
      heard[reading.beacon] = true;
    }
  }
  scratch_ns_.clear();
  for (const Bridge& bridge : bridges_) {
    scratch_ns_.push_back(
        std::sqrt((bridge.from->filter_ns2 + bridge.to->filter_ns2) / bridge.share));
  }
  placing_ns2_.assign(records.beacons.size(), 0);
  std::minstd_rand signs;  // NOLINT(cert-msc32-c,cert-msc51-cpp): every node must draw the same.
  for (int draw = 0; draw < kErrorDraws; ++draw) {
    for (std::size_t i = 0; i < bridges_.size(); ++i) {
      differences_[i].value =
          signs() > std::minstd_rand::max() / 2 ? scratch_ns_[i] : -scratch_ns_[i];
    }
    const std::vector<double>& errors_ns = fit_.solve_again(differences_);
    for (GraphFit::Node cell = 0; cell < records.beacons.size(); ++cell) {
      const std::vector<std::uint32_t>& around = records.beacons[cell].neighbours;
      // Half of the variance between two cells is each one's.
      const double weight = 0.5 / (kErrorDraws * static_cast<double>(around.size()));
      for (const GraphFit::Node other : around) {
        const bool joined = fit_.root_of(other) == fit_.root_of(cell);
        const double apart_ns = joined ? errors_ns[cell] - errors_ns[other] : kTrafficTieNs;
        placing_ns2_[cell] += heard[other] ? weight * square(apart_ns) : 0;
      }
    }
  }
}

void ClockAdjustment::find_islands(std::size_t beacon_count) {
  std::vector<std::uint32_t> island_of_root(beacon_count, kNone);
  islands_.clear();
  for (const Hearer& hearer : hearers_) {
    std::uint32_t& island = island_of_root[fit_.root_of(hearer.readings.front().beacon)];
    if (island == kNone) {
      island = static_cast<std::uint32_t>(islands_.size());
      islands_.emplace_back();
    }
    islands_[island].stations.push_back(hearer.station);
  }
  for (GraphFit::Node beacon = 0; beacon < beacon_count; ++beacon) {
    if (const std::uint32_t island = island_of_root[fit_.root_of(beacon)]; island != kNone) {
      islands_[island].beacons.push_back(beacon);
    }
  }
}

void ClockAdjustment::find_parts(Records& records) {
  boost::disjoint_sets_with_storage<> parts(records.beacons.size());
  for (const Bridge& bridge : bridges_) {
    if (std::max(bridge.from->age_ns, bridge.to->age_ns) < kOldestInPartNs) {
      parts.union_set(bridge.from->beacon, bridge.to->beacon);
    }
  }
  std::vector<bool> used(records.beacons.size());
  for (const Hearer& hearer : hearers_) {
    const Reading& newest = *std::ranges::min_element(hearer.readings, {}, &Reading::age_ns);
    const auto part = static_cast<PartId>(parts.find_set(newest.beacon));
    records.stations[hearer.station].adjusted->part = part;
    used[part] = true;
  }
  part_count_ = static_cast<std::size_t>(std::ranges::count(used, true));
}

AdjustedClock ClockAdjustment::combine(const Hearer& hearer, NetworkTime now) const {
  const auto variance_ns2 = [](const Reading& reading) {
    return reading.variance_ns2 + reading.path->bias.misfit_ns2;
  };
  const Reading& best = hearer.bridges
                            ? *std::ranges::min_element(hearer.readings, {}, variance_ns2)
                            : hearer.readings.front();
  double weight = 0;
  double moment = 0;
  double rate_weight = 0;
  double rate_moment = 0;
  double noise_ns2 = 0;
  double independent_ns2 = 0;
  double common_ns = 0;
  double placing_ns2 = 0;
  for (const Reading& reading : hearer.readings) {
    const double off_ns = reading.ns - best.ns;
    const double own = cauchy_weight(off_ns / 2, variance_ns2(reading));
    weight += own;
    moment += own * off_ns;
    const double off_rate = reading.rate - best.rate;
    const double own_rate = cauchy_weight(off_rate * 1e9 / 2, reading.rate_variance_ns2_per_s2);
    rate_weight += own_rate;
    rate_moment += own_rate * off_rate;
    independent_ns2 += own * own * reading.filter_ns2;
    common_ns += own * std::sqrt(reading.filter_ns2);
    placing_ns2 += own * placing_ns2_[reading.beacon];
    noise_ns2 += own * reading.path->filter.noise_ns2;
  }
  const double growth_ns2_per_s2 = 2 / rate_weight + best.path->filter.wander_ns2_per_s3 / 2;
  const double at_ns2 =
      ((1 - kWanderShare) * independent_ns2 + kWanderShare * square(common_ns)) / square(weight);
  // The table adds the growth since the last measurement, so it must not be in here too.
  const double offset_ns2 =
      std::max(at_ns2 - growth_ns2_per_s2 * square(hearer.coasted_s), at_ns2 / 3);
  const double ns = best.ns + moment / weight;
  for (Reading& reading : hearer.readings) {
    reading.residual_ns =
        hearer.readings.size() > 1 ? std::optional(ns - reading.ns) : std::nullopt;
  }
  return {.map = {hearer.at, now, ns, best.rate + rate_moment / rate_weight},
          .offset_ns2 = static_cast<float>(kOwnFactor * offset_ns2 + placing_ns2 / weight),
          .growth_ns2_per_s2 = static_cast<float>(growth_ns2_per_s2),
          .noise_ns2 = static_cast<float>(noise_ns2 / weight)};
}

// The cell of a misplaced beacon has no good place, and wanders among its bridges. Its paths'
// errors are steady against each other all the same, and learning them brings it to rest.
void ClockAdjustment::learn_path_biases(std::size_t beacon_count) {
  learning_ = false;
  std::vector<std::vector<double>> moves_ns(beacon_count);
  for (const Hearer& hearer : hearers_) {
    for (const Reading& reading : hearer.readings) {
      if (reading.residual_ns && std::abs(reading.path->bias.rest_ns) > PathBias::kGrossNs) {
        moves_ns[reading.beacon].push_back(*reading.residual_ns - reading.path->bias.rest_ns);
      }
    }
  }
  for (const Hearer& hearer : hearers_) {
    for (const Reading& reading : hearer.readings) {
      std::vector<double>& moves = moves_ns[reading.beacon];
      const bool follows = reading.residual_ns && moves.size() >= kFewestToShowAMove;
      reading.path->bias.learn(reading.residual_ns.value_or(0), follows ? median(moves) : 0);
      learning_ = learning_ || reading.path->bias.steady_rounds > 0;
    }
  }
}

const std::vector<Island>& ClockAdjustment::adjust(Records& records, WallTime tick_time,
                                                   NetworkTime now) {
  collect_readings(records, tick_time, now);
  collect_hearers(records, tick_time);
  weigh_cells(records);
  read(records, now);
  drop_vague_readings();
  collect_bridges(records.beacons.size());
  drop_foreign_readings();
  find_seconders();
  for (int round = 0; round < kMostRounds; ++round) {
    if (place_cells(records, now) <= kSettledNs) {
      break;
    }
  }
  find_islands(records.beacons.size());
  find_placing_errors(records);

  previous_.clear();
  for (StationRecord& station : records.stations) {
    previous_.push_back(std::exchange(station.adjusted, std::nullopt));
  }
  for (const Hearer& hearer : hearers_) {
    records.stations[hearer.station].adjusted = combine(hearer, now);
  }
  learn_path_biases(records.beacons.size());
  for (BeaconRecord& beacon : records.beacons) {
    centre_path_biases(beacon);
  }
  find_parts(records);
  number_islands(islands_, records);
  for (const Island& island : islands_) {
    keep_smooth(records, island, previous_, now);
  }
  return islands_;
}

}  // namespace wam::engine
