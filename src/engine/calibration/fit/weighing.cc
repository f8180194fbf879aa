#include "engine/calibration/fit/weighing.h"

#include <Eigen/LU>
#include <algorithm>
#include <array>
#include <bit>
#include <boost/dynamic_bitset.hpp>
#include <ranges>
#include <utility>

#include "base/contains.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// That a fault has begun in one span of time, for each time that it has stood for long. That errs
// high on purpose, since replies are few. The trials are in journal/faults-that-begin.md.
const double kLogOnsetShare = maths::log(3e-2);
const double kLogStirringShare = maths::log(1.5);  // For a site that has shown signs of moving.
// An onset that the replies tell for by less is left to the gate's glitches, unless it is a creep.
constexpr double kLeastOnsetLogRatio = 1;
// Each span is twice the one before.
constexpr Duration kShortestOnset = 1s;
constexpr Duration kLongestOnset = 1024s;
// At a few metres a second, a site does no harm in less than the first, and has arrived after the
// second.
constexpr Duration kShortestCreep = 8s;
constexpr Duration kLongestCreep = 128s;

// Once the newest replies tell against a fault by this much, older ones are not asked.
constexpr double kHopeless = -25;

// Whether it is of the size that a few metres a second give in its span.
bool is_a_creep(const Candidate& onset, const Branch& branch) {
  if (onset.fault.dimensions() < 3) {
    return false;
  }
  const double sigma_m = sizes_of(onset.fault.kind)[*branch.size].sigma_m;
  return (sigma_m == 100 && *onset.began_in >= kShortestCreep &&
          *onset.began_in <= kLongestCreep / 2) ||
         (sigma_m == 300 && *onset.began_in >= 4 * kShortestCreep);
}

std::vector<int> stations_beside(std::span<const Weighing::Row> rows, const Evidence& evidence) {
  std::vector<bool> is_beside(evidence.stations.size());
  for (const Weighing::Row& at : rows) {
    for (const StoredHearing& hearing : evidence.replies[at.block].hearings) {
      is_beside[hearing.index] = true;
    }
  }
  std::vector<int> stations;
  for (int station = 0; station < std::ssize(is_beside); ++station) {
    if (is_beside[station]) {
      stations.push_back(station);
    }
  }
  return stations;
}

template <class Batch>
Four slopes_of(const Batch& batch, const Sight& sight) {
  const Eigen::Vector3d first = slope_of(batch.front().fault(), sight);
  const auto lane = [&](std::size_t i, double otherwise) {
    return i < batch.size() ? slope_of(batch[i].fault(), sight).x() : otherwise;
  };
  return {Two{first.x(), lane(1, first.y())}, Two{lane(2, first.z()), lane(3, 0)}};
}

Eigen::Vector3d part_of(const Four& all, const Fault& fault, std::size_t lane) {
  return fault.dimensions() == 3 ? Eigen::Vector3d(all[0], all[1], all[2])
                                 : Eigen::Vector3d(all[lane], 0, 0);
}

Parabola part_of(const Parabolas& all, const Fault& fault, std::size_t lane) {
  Parabola own{.gradient = part_of(all.gradient, fault, lane)};
  for (int axis = 0; axis < fault.dimensions(); ++axis) {
    own.information.col(axis) = part_of(all.information.at(lane + axis), fault, lane);
  }
  return own;
}

struct Spans {
  Duration over{};
  Duration up_to{};
};

// Those in which a fault may have begun. A place has no `lane`.
Spans spans_of(std::span<const Entry> newest_first, std::span<const Duration> ages,
               std::optional<std::size_t> lane, bool stirs) {
  const auto acts = [&](const Entry& entry) { return !lane || entry.slopes[*lane] != 0; };
  const auto newest = std::ranges::find_if(newest_first, acts);
  if (newest == newest_first.end()) {
    return {};
  }
  const Duration oldest =
      ages[std::find_if(newest_first.rbegin(), newest_first.rend(), acts)->block];
  // A site that was seen to change may be moving yet, though no older reply is left to show it.
  return {lane ? ages[newest->block] : 0s,
          std::clamp<Duration>(oldest, stirs ? kShortestCreep : 0s, kLongestOnset)};
}

double least_log_odds(const Candidate& candidate) {
  return Weighing::kLeastLogOdds - candidate.log_benefit();
}

// Returns whether any branch is left.
bool prune(Candidate& candidate) {
  std::erase_if(candidate.branches, [&](const Branch& branch) {
    return !(branch.log_odds > least_log_odds(candidate)) ||
           (candidate.began_in && branch.log_ratio < kLeastOnsetLogRatio &&
            !is_a_creep(candidate, branch));
  });
  return !candidate.branches.empty();
}

}  // namespace

Story Candidate::applied_to(Story story) const {
  const AdoptedFault* const before = story.find(fault);
  const Eigen::Vector3d value_m = before != nullptr ? before->value_m : Eigen::Vector3d::Zero();
  story.drop(fault);
  story.drop(instead_of.value_or(fault));
  if (const auto size = branches.front().size) {
    story.faults.push_back({fault, *size, value_m});
  }
  return story;
}

Weighing::Weighing(const Adjustment& adjustment)
    : adjustment_(adjustment),
      evidence_(adjustment.evidence()),
      blocks_(adjustment.blocks()),
      covariance_(adjustment.covariance()),
      clock_shifts_(evidence_, adjustment.components()),
      hearings_(evidence_.stations.size()),
      paths_(evidence_.stations.size()),
      tally_(covariance_),
      clock_slopes_(evidence_.stations.size()),
      rows_touched_(evidence_.replies.size()) {
  const auto replies = static_cast<std::uint32_t>(evidence_.replies.size());
  std::vector<std::pair<Address, std::uint32_t>> senders;
  for (std::uint32_t block = 0; block < replies; ++block) {
    const StoredReply& reply = evidence_.replies[block];
    int row = 0;
    for (const StoredHearing& hearing : reply.hearings) {
      hearings_[hearing.index].push_back({block, row++});
    }
    senders.emplace_back(reply.aircraft, block);
    log_likelihoods_.push_back(blocks_[block].log_likelihood());
    ages_.push_back(evidence_.time - reply.time);
  }
  std::vector<std::vector<Row>> cells(evidence_.beacons.size());
  for (std::uint32_t block = replies; block < blocks_.size(); ++block) {
    paths_[blocks_[block].stations[0]].push_back({block});
    cells[*Evidence::find(evidence_.beacons, *blocks_[block].sights[0].beacon)].push_back({block});
  }
  for (std::size_t index = 0; index < adjustment.story().faults.size(); ++index) {
    weigh_adopted(index);
  }
  for (std::size_t station = 0; station < evidence_.stations.size(); ++station) {
    weigh_station(station);
  }
  for (std::size_t beacon = 0; beacon < cells.size(); ++beacon) {
    weigh(std::array{Fault{FaultKind::kBeaconPlace, evidence_.beacons[beacon].id}}, {},
          cells[beacon]);
  }
  std::ranges::sort(senders);
  std::vector<Row> altitudes;
  for (auto next = senders.begin(); next != senders.end(); altitudes.clear()) {
    const Address aircraft = next->first;
    for (; next != senders.end() && next->first == aircraft; ++next) {
      altitudes.push_back({next->second, blocks_[next->second].timed});
    }
    weigh(std::array{Fault{FaultKind::kAltitudeOffset, aircraft}}, altitudes, {});
    weigh_random({FaultKind::kAltitude, aircraft}, altitudes);
  }
  std::vector<std::pair<double, std::size_t>> order;
  order.reserve(candidates_.size());
  for (const Candidate& candidate : candidates_) {
    order.emplace_back(-candidate.log_odds(), order.size());
  }
  std::ranges::sort(order);
  std::vector<Candidate> unsorted = std::exchange(candidates_, {});
  candidates_.reserve(order.size());
  for (const auto& [odds, index] : order) {
    candidates_.push_back(std::move(unsorted[index]));
  }
}

void Weighing::keep(Candidate candidate) {
  if (prune(candidate)) {
    std::ranges::sort(candidate.branches, {},
                      [](const Branch& one) { return std::pair(-one.log_odds, one.size); });
    candidates_.push_back(std::move(candidate));
  }
}

// `lane` is its place in the batch that `tally_` has.
void Weighing::keep_tallied(Candidate candidate, std::size_t lane,
                            std::span<const ClockShift> shifts) {
  if (!prune(candidate)) {
    return;
  }
  candidate.shifts.assign(shifts.begin(), shifts.end());
  candidate.columns.reserve(tally_.columns().size());
  candidate.cross.reserve(tally_.columns().size());
  for (std::size_t i = 0; i < tally_.columns().size(); ++i) {
    if (const Eigen::Vector3d cross = part_of(tally_.cross()[i], candidate.fault, lane);
        cross != Eigen::Vector3d::Zero()) {
      candidate.columns.push_back(tally_.columns()[i]);
      candidate.cross.push_back(cross);
    }
  }
  keep(std::move(candidate));
}

// What the evidence says of it is what the adjustment says, less its prior.
void Weighing::weigh_adopted(std::size_t index) {
  const AdoptedFault& own = adjustment_.story().faults[index];
  const int size = own.fault.dimensions();
  if (size == 0) {
    return;
  }
  Adopted adopted{own.fault, adjustment_.fault_column(index), own.value_m};
  const FaultPrior prior = prior_of(own.fault, own.prior(), evidence_, adjustment_.story());
  const auto inverse = [&](const auto& matrix) {
    Eigen::Matrix3d padded = Eigen::Matrix3d::Identity();
    padded.topLeftCorner(size, size) = matrix.topLeftCorner(size, size);
    padded = padded.inverse().eval();
    padded.bottomRightCorner(3 - size, 3 - size).setZero();
    return padded;
  };
  adopted.information = inverse(covariance_.block(adopted.column, adopted.column, size, size));
  const Eigen::Matrix3d by_prior = inverse((prior.spread_m * prior.spread_m.transpose()).eval());
  const Parabola parabola{adopted.information - by_prior,
                          adopted.information * own.value_m - by_prior * prior.mean_m};
  Candidate other{own.fault, own.fault, std::nullopt,
                  Odds(own.fault, evidence_, adjustment_.story()).branches(parabola)};
  adopted.log_odds = other.branches[own.size].log_odds;
  other.branches[own.size] = {};
  for (Branch& branch : other.branches) {
    branch.log_odds -= adopted.log_odds;
  }
  for (int column = 0; column < std::ssize(evidence_.stations); ++column) {
    const SurveyedSite& station = evidence_.stations[column];
    if (own.fault.is_of_a_station() && station.id == own.fault.subject) {
      other.columns.push_back(column);
    }
  }
  adopted_.push_back(adopted);
  keep(std::move(other));
}

void Weighing::weigh_station(std::size_t station) {
  const StationId id = evidence_.stations[station].id;
  const std::vector<Row>& hearings = hearings_[station];
  const std::vector<Row>& paths = paths_[station];
  weigh(std::array{Fault{FaultKind::kStationPlace, id}}, hearings, paths);
  weigh(std::to_array<Fault>(
            {{FaultKind::kDelay, id},
             {FaultKind::kLevelSlope, id},
             {FaultKind::kFrameOffset, id, static_cast<std::uint32_t>(SignalKind::kShort)},
             {FaultKind::kFrameOffset, id, static_cast<std::uint32_t>(SignalKind::kLong)}}),
        hearings, paths);
  std::vector<Fault> echoes;
  echoes.reserve(paths.size());
  for (const Row& path : paths) {
    echoes.push_back({FaultKind::kPathEcho, id, *blocks_[path.block].sights[0].beacon});
  }
  weigh(echoes, {}, paths);
  weigh_echoes(station);
  weigh_random({FaultKind::kScatter, id}, hearings);
}

// Most are not there, and have too few of their station's replies to have moved any unknown.
void Weighing::weigh_echoes(std::size_t station) {
  constexpr double kTellingSigmas = 2.5;
  constexpr std::size_t kFewIsOneIn = 4;
  static constexpr auto kDirectionsOver = [] {
    std::array<std::uint64_t, kSectorCount> bits{};
    for (std::size_t sector = 0; sector < kSectorCount; ++sector) {
      for (std::uint32_t direction = 0; direction < kEchoDirections; ++direction) {
        bits.at(sector) |= echo_covers(direction, sector) ? std::uint64_t{1} << direction : 0;
      }
    }
    return bits;
  }();
  struct Sums {
    double information = 0;
    double gradient = 0;
    std::size_t count = 0;
    bool is_telling = false;
  };
  std::array<Sums, kEchoDirections> all{};
  for (const auto& [index, row] : std::views::reverse(hearings_[station])) {
    const Block& block = blocks_[index];
    for (auto bits = kDirectionsOver.at(block.sights[row].sector); bits != 0; bits &= bits - 1) {
      Sums& sums = all[std::countr_zero(bits)];
      sums.information += block.trust * block.weights(row, row);
      sums.gradient += block.trust * block.pulls[row];
      sums.is_telling |= square(sums.gradient) > square(kTellingSigmas) * sums.information;
      ++sums.count;
    }
  }
  const StationId id = evidence_.stations[station].id;
  const bool is_faulty =
      std::ranges::any_of(adopted_, [&](const Adopted& one) { return one.fault.subject == id; });
  std::vector<Fault> weighty;
  for (std::uint32_t direction = 0; direction < kEchoDirections; ++direction) {
    const Fault fault{FaultKind::kSectorEcho, id, direction};
    const Sums& sums = all.at(direction);
    if (sums.is_telling || kFewIsOneIn * sums.count > hearings_[station].size() || is_faulty) {
      weighty.push_back(fault);
    } else if (direction < kSectorCount) {  // The narrow ones stand for the wide.
      Parabola parabola{.gradient = {sums.gradient, 0, 0}};
      parabola.information(0, 0) = sums.information;
      keep({.fault = fault,
            .branches =
                Odds(fault, evidence_, adjustment_.story()).branches(parabola, 0, kLeastLogOdds)});
    }
  }
  weigh(weighty, hearings_[station], {});
}

// Of one site or aircraft. `rows` and `paths` have all the measurements that they act on.
void Weighing::weigh(std::span<const Fault> faults, std::span<const Row> rows,
                     std::span<const Row> paths) {
  Batch batch;
  for (const Fault& fault : faults) {
    batch.emplace_back(fault, evidence_, adjustment_.story());
    if (batch.size() == Batch::static_capacity || &fault == &faults.back()) {
      weigh_standing(batch, rows, paths);
      if (!fault.is_of_an_aircraft()) {
        weigh_onsets(batch, paths);
      }
      batch.clear();
    }
  }
}

void Weighing::weigh_standing(const Batch& batch, std::span<const Row> rows,
                              std::span<const Row> paths) {
  tally_.clear();
  for (const std::span<const Row> some : {rows, paths}) {
    for (const auto& [block, row] : some) {
      const Entry entry{block, row, slopes_of(batch, blocks_[block].sights[row])};
      if (!entry.slopes.is_zero()) {
        tally_.add(blocks_[block], {&entry, 1});
      }
    }
  }
  const Parabolas all = tally_.parabolas();
  for (std::size_t lane = 0; lane < batch.size(); ++lane) {
    const Fault& fault = batch[lane].fault();
    if (adjustment_.story().find(fault) == nullptr) {
      const Parabola parabola = part_of(all, fault, lane);
      weigh_rivals(batch[lane], parabola, lane);
      keep_tallied({.fault = fault, .branches = batch[lane].branches(parabola, 0, kLeastLogOdds)},
                   lane);
    }
  }
}

// A rival explains much of the same evidence as a fault that was adopted.
void Weighing::weigh_rivals(const Odds& odds, const Parabola& parabola, std::size_t lane) {
  const auto best = [](const std::vector<Branch>& branches) {
    return std::ranges::max(branches, {}, &Branch::log_odds).log_odds;
  };
  for (const Adopted& adopted : adopted_) {
    // How far the estimate of the adopted fault has been moved by each unit of the rival.
    Eigen::Matrix3d moved = Eigen::Matrix3d::Zero();
    for (int axis = 0; axis < adopted.fault.dimensions(); ++axis) {
      moved.row(axis) = part_of(tally_.moved(adopted.column + axis), odds.fault(), lane);
    }
    const Eigen::Vector3d pull = moved.transpose() * (adopted.information * adopted.value_m);
    if (pull.isZero(1e-4)) {
      continue;
    }
    const Parabola without{parabola.information + moved.transpose() * adopted.information * moved,
                           parabola.gradient + pull};
    std::vector<Branch> branches = odds.branches(without, -adopted.log_odds, kLeastLogOdds);
    if (!branches.empty() &&
        best(branches) - best(odds.branches(parabola)) > -adopted.log_odds / 2) {
      keep_tallied({odds.fault(), adopted.fault, std::nullopt, std::move(branches)}, lane);
    }
  }
}

// The stations whose hearings it changes. Their clocks follow what it does to its `paths`.
std::vector<ClockShift> Weighing::shifts_of(const Fault& fault, std::span<const Row> paths) const {
  std::vector<PathChange> changes;
  for (const Row& path : paths) {
    if (const auto slope = slope_of(fault, blocks_[path.block].sights[0]); !slope.isZero()) {
      changes.push_back({path.block - evidence_.replies.size(), slope});
    }
  }
  std::vector<ClockShift> shifts = clock_shifts_.after(changes);
  if (fault.is_of_a_station()) {
    const auto own = static_cast<int>(*Evidence::find(evidence_.stations, fault.subject));
    if (!std::ranges::binary_search(shifts, own, {}, &ClockShift::station)) {
      shifts.push_back({own, Eigen::Vector3d::Zero()});
    }
  }
  return shifts;
}

// Sets `entries_` to the hearings of the stations in `shifts`, the newest first.
void Weighing::list_entries(const Batch& batch, std::span<const std::vector<ClockShift>> shifts) {
  std::vector<int> stations;
  for (std::size_t lane = 0; lane < batch.size(); ++lane) {
    for (const auto& [station, slope] : shifts[lane]) {
      if (!contains(stations, station)) {
        stations.push_back(station);
        clock_slopes_[station] = {};
      }
      std::copy_n(slope.data(), batch[lane].fault().dimensions(), &clock_slopes_[station].at(lane));
    }
  }
  boost::dynamic_bitset<> is_touched(ages_.size());  // Counted from the newest.
  for (const int station : stations) {
    for (const auto& [block, row] : hearings_[station]) {
      is_touched[ages_.size() - 1 - block] = true;
      rows_touched_[block] |= 1U << row;
    }
  }
  entries_.clear();
  for (auto i = is_touched.find_first(); i < ages_.size(); i = is_touched.find_next(i)) {
    const auto index = static_cast<std::uint32_t>(ages_.size() - 1 - i);
    const Block& block = blocks_[index];
    for (unsigned rows = std::exchange(rows_touched_[index], 0); rows != 0; rows &= rows - 1) {
      const int row = std::countr_zero(rows);
      Four slopes = four_at(clock_slopes_[block.stations[row]].data());
      if (evidence_.stations[block.stations[row]].id == batch.front().fault().subject) {
        slopes += slopes_of(batch, block.sights[row]);
      }
      if (!slopes.is_zero()) {
        entries_.push_back({index, row, slopes});
      }
    }
  }
}

// A site moves at a steady speed, and the value is where it has got to. Any other fault is a step.
void Weighing::weigh_onsets(const Batch& batch, std::span<const Row> paths) {
  const Story& story = adjustment_.story();
  const bool moves = batch.front().fault().dimensions() == 3;
  const bool stirs = moves && story.stirring.contains(batch.front().fault());
  std::array<std::vector<ClockShift>, Batch::static_capacity> shifts;
  for (std::size_t lane = 0; lane < batch.size(); ++lane) {
    shifts.at(lane) = shifts_of(batch[lane].fault(), paths);
  }
  list_entries(batch, shifts);

  std::array<Spans, Batch::static_capacity> limits{};
  for (std::size_t lane = 0; lane < batch.size(); ++lane) {
    limits.at(lane) = spans_of(entries_, ages_, moves ? std::nullopt : std::optional(lane), stirs);
  }
  const Duration longest = std::ranges::max(limits, {}, &Spans::up_to).up_to;
  const double log_share = stirs ? kLogStirringShare : kLogOnsetShare;

  tally_.clear(moves);
  Parabolas lately;
  auto next = entries_.begin();
  for (Duration span = kShortestOnset; span <= longest; span *= 2) {
    const double ramp_s = to_seconds(std::min(span, kLongestCreep));
    if (moves) {
      tally_.grow(std::min(to_seconds(span / 2) / ramp_s, 1.0));
    }
    const auto first = next;
    while (next != entries_.end() && ages_[next->block] < span) {
      const std::uint32_t block = next->block;
      const auto last =
          std::find_if(next, entries_.end(), [&](const Entry& one) { return one.block != block; });
      tally_.add(blocks_[block], {std::exchange(next, last), last},
                 std::min(to_seconds(span - ages_[block]) / ramp_s, 1.0));
    }
    if (next != (moves ? entries_.begin() : first)) {
      lately = tally_.parabolas();
    }
    for (std::size_t lane = 0; lane < batch.size(); ++lane) {
      if (span > limits.at(lane).over && span <= limits.at(lane).up_to) {
        Candidate onset{.fault = batch[lane].fault(), .began_in = span};
        onset.branches = batch[lane].branches(part_of(lately, onset.fault, lane),
                                              log_share - story.log_suspicion(onset.fault),
                                              least_log_odds(onset));
        keep_tallied(std::move(onset), lane, shifts.at(lane));
      }
    }
  }
}

void Weighing::weigh_random(const Fault& fault, std::span<const Row> rows) {
  const Story& story = adjustment_.story();
  const AdoptedFault* const adopted = story.find(fault);
  const auto log_chance = [&](const FaultSize& size) {
    return prior_of(fault, size, evidence_, story).log_chance;
  };
  Candidate standing{fault, adopted != nullptr ? std::optional(fault) : std::nullopt};
  const std::size_t oldest =
      rows.empty() ? 0 : evidence_.band_of(evidence_.replies[rows.front().block]);
  std::vector<Candidate> onsets;
  onsets.reserve(oldest);
  for (std::size_t band = 0; band < oldest; ++band) {
    onsets.push_back({fault, standing.instead_of, end_of_band(band)});
  }

  const std::span<const FaultSize> sizes = sizes_of(fault.kind);
  const double present_m2 = adopted != nullptr ? square(adopted->prior().sigma_m) : 0;
  const double present_log_chance = adopted != nullptr ? log_chance(adopted->prior()) : 0;
  for (std::size_t size = 0; size < sizes.size(); ++size) {
    const bool ends = adopted != nullptr && adopted->size == size;
    const double sigma_m = ends ? 0 : sizes[size].sigma_m;
    Branch branch{ends ? std::nullopt : std::optional<std::uint8_t>(size)};
    branch.spread_m(0, 0) = sigma_m;
    auto newest = rows.rbegin();
    for (std::size_t band = 0; band < kAgeBands; ++band) {
      for (; newest != rows.rend() && branch.log_ratio > kHopeless &&
             evidence_.band_of(evidence_.replies[newest->block]) == band;
           ++newest) {
        branch.log_ratio += blocks_[newest->block].gain_if_widened(
            newest->row, square(sigma_m) - present_m2, log_likelihoods_[newest->block]);
      }
      if (band < onsets.size()) {
        branch.log_odds = branch.log_ratio + log_chance(sizes[size]) + kLogOnsetShare;
        onsets[band].branches.push_back(branch);
      }
    }
    branch.log_odds = branch.log_ratio + (ends ? 0 : log_chance(sizes[size])) - present_log_chance;
    standing.branches.push_back(branch);
  }
  if (prune(standing)) {
    standing.columns = stations_beside(rows, evidence_);
    keep(std::move(standing));
  }
  for (Candidate& onset : onsets) {
    onset.shifts = shifts_of(fault, {});
    keep(std::move(onset));
  }
}

Effect Weighing::effect_of(const Candidate& candidate) const {
  const Eigen::Index columns = covariance_.rows();
  Effect effect{Eigen::VectorXd::Zero(columns), Eigen::MatrixX3d::Zero(columns, 3)};
  std::vector<ScaledColumn> terms(candidate.cross.size());
  for (int axis = 0; axis < candidate.fault.dimensions(); ++axis) {
    for (std::size_t i = 0; i < terms.size(); ++i) {
      terms[i] = {candidate.columns[i], -candidate.cross[i][axis]};
    }
    sum_columns(covariance_, terms, effect.slopes.col(axis));
  }
  for (const auto& [station, slope] : candidate.shifts) {
    effect.slopes.row(station) += slope;
  }
  const auto adopted = std::ranges::find(adopted_, candidate.instead_of, &Adopted::fault);
  if (adopted != adopted_.end()) {
    const int size = adopted->fault.dimensions();
    Eigen::MatrixX3d follows = Eigen::MatrixX3d::Zero(columns, 3);
    follows.leftCols(size) = covariance_.middleCols(adopted->column, size);
    follows = follows.lazyProduct(adopted->information).eval();
    effect.offset = -follows.lazyProduct(adopted->value_m);
    Eigen::Matrix3d moved = Eigen::Matrix3d::Identity();
    if (candidate.fault != adopted->fault) {
      moved.topRows(size) = -effect.slopes.middleRows(adopted->column, size);
    }
    effect.slopes += follows.lazyProduct(moved);
  }
  return effect;
}

}  // namespace wam::engine
