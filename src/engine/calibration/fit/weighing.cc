#include "engine/calibration/fit/weighing.h"

#include <Eigen/LU>
#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <ranges>
#include <utility>

#include "geo/maths.h"

#define KN(n, d) ([]{static const double v = getenv(n) ? atof(getenv(n)) : (d); return v;}()) //DBG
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

void sort(std::vector<Branch>& branches) {
  std::ranges::stable_sort(branches, std::greater{}, &Branch::log_odds);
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
      cross_(covariance_.rows(), Eigen::Vector3d::Zero()) {
  std::map<Address, std::vector<Row>> altitudes;
  for (std::size_t block = 0; block < evidence_.replies.size(); ++block) {
    int row = 0;
    for (const StoredHearing& hearing : evidence_.replies[block].hearings) {
      hearings_[hearing.index].push_back({block, row++});
    }
    altitudes[evidence_.replies[block].aircraft].push_back({block, row});
    log_likelihoods_.push_back(blocks_[block].log_likelihood());
  }
  for (std::size_t path = 0; path < evidence_.paths.size(); ++path) {
    paths_[*Evidence::find(evidence_.stations, evidence_.paths[path].station)].push_back(
        {evidence_.replies.size() + path});
  }
  for (std::size_t index = 0; index < adjustment.story().faults.size(); ++index) {
    weigh_adopted(index);
  }
  for (std::size_t station = 0; station < evidence_.stations.size(); ++station) {
    weigh_station(station);
  }
  for (std::size_t beacon = 0; beacon < evidence_.beacons.size(); ++beacon) {
    weigh_beacon(beacon);
  }
  for (const auto& [aircraft, rows] : altitudes) {
    entries_.clear();
    add_entries({FaultKind::kAltitudeOffset, aircraft}, rows, Eigen::Vector3d::Zero());
    weigh_standing({FaultKind::kAltitudeOffset, aircraft});
    weigh_random({FaultKind::kAltitude, aircraft}, rows);
  }
  std::vector<std::pair<double, std::size_t>> order;
  order.reserve(candidates_.size());
  for (const Candidate& candidate : candidates_) {
    order.emplace_back(-candidate.log_odds(), order.size());
  }
  std::ranges::sort(order);
  std::vector<Candidate> unsorted = std::exchange(candidates_, {});
  for (const auto& [odds, index] : order) {
    candidates_.push_back(std::move(unsorted[index]));
  }
}

// In the order of the sizes. `log_odds` is added to each.
std::vector<Branch> Weighing::branches_of(const Fault& fault, const Parabola& parabola,
                                          double log_odds) const {
  std::vector<Branch> branches;
  for (const FaultSize& size : sizes_of(fault.kind)) {
    const FaultPrior prior = prior_of(fault, size, evidence_, adjustment_.story());
    const Eigen::Matrix3d& spread = prior.spread_m;
    const Eigen::Vector3d held = parabola.information * prior.mean_m;
    const Eigen::LLT<Eigen::Matrix3d> factors(Eigen::Matrix3d::Identity() +
                                              spread.transpose() * parabola.information * spread);
    Branch& branch = branches.emplace_back(Branch{static_cast<std::uint8_t>(branches.size())});
    const Eigen::Matrix3d root = factors.matrixU();
    branch.spread_m = spread * root.inverse();
    const Eigen::Vector3d sigmas = branch.spread_m.transpose() * (parabola.gradient - held);
    branch.mean_m = prior.mean_m + branch.spread_m * sigmas;
    branch.log_ratio = (parabola.gradient - held / 2).dot(prior.mean_m) + sigmas.squaredNorm() / 2 -
                       maths::log(root.diagonal().prod());
    const bool sound = factors.info() == Eigen::Success && std::isfinite(branch.log_ratio) &&
                       size.allows(branch.mean_m);
    branch.log_odds = sound ? log_odds + prior.log_chance + branch.log_ratio : 2 * kLeastLogOdds;
  }
  return branches;
}

void Weighing::keep(Candidate candidate) {
  std::erase_if(candidate.branches, [&](const Branch& branch) {
    return !(branch.log_odds > kLeastLogOdds - candidate.log_benefit()) ||
           (candidate.began_in && branch.log_ratio < kLeastOnsetLogRatio &&
            !is_a_creep(candidate, branch));
  });
  if (!candidate.branches.empty()) {
    sort(candidate.branches);
    candidates_.push_back(std::move(candidate));
  }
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
  Candidate other{own.fault, own.fault, std::nullopt, branches_of(own.fault, parabola, 0)};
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
  const auto weigh = [&](const Fault& fault, std::span<const Row> replies) {
    entries_.clear();
    add_entries(fault, replies, Eigen::Vector3d::Zero());
    add_entries(fault, paths_[station], Eigen::Vector3d::Zero());
    weigh_standing(fault);
    weigh_onset(fault, paths_[station]);
  };
  for (const Fault& fault : std::initializer_list<Fault>{
           {FaultKind::kStationPlace, id},
           {FaultKind::kDelay, id},
           {FaultKind::kLevelSlope, id},
           {FaultKind::kFrameOffset, id, static_cast<std::uint32_t>(SignalKind::kShort)},
           {FaultKind::kFrameOffset, id, static_cast<std::uint32_t>(SignalKind::kLong)}}) {
    weigh(fault, hearings);
  }
  for (const Row& path : paths_[station]) {
    weigh({FaultKind::kPathEcho, id, *blocks_[path.block].sights[0].beacon}, {});
  }
  std::vector<Row> from_there;
  for (std::uint32_t direction = 0; direction < kEchoDirections; ++direction) {
    from_there.clear();
    std::ranges::copy_if(hearings, std::back_inserter(from_there), [&](const Row& at) {
      return echo_covers(direction, evidence_.replies[at.block].hearings[at.row].sector);
    });
    weigh_echo({FaultKind::kSectorEcho, id, direction}, from_there, station);
  }
  weigh_random({FaultKind::kScatter, id}, hearings);
}

// Most are not there, and have too few of their station's replies to have moved any unknown.
void Weighing::weigh_echo(const Fault& fault, std::span<const Row> rows, std::size_t station) {
  constexpr double kTellingSigmas = 2.5;
  constexpr std::size_t kFewIsOneIn = 4;
  entries_.clear();
  add_entries(fault, rows, Eigen::Vector3d::Zero());
  Parabola parabola;
  bool is_telling = false;
  for (const Entry& entry : std::views::reverse(entries_)) {
    add({&entry, 1}, 1, parabola);
    is_telling = is_telling || square(parabola.gradient.x()) >
                                   square(kTellingSigmas) * parabola.information(0, 0);
  }
  if (is_telling || kFewIsOneIn * rows.size() > hearings_[station].size() ||
      std::ranges::any_of(adopted_,
                          [&](const Adopted& one) { return one.fault.subject == fault.subject; })) {
    weigh_standing(fault);
    weigh_onset(fault, {});
  } else if (fault.detail < kSectorCount) {  // The narrow ones stand for the wide.
    keep({.fault = fault, .branches = branches_of(fault, parabola, 0)});
  }
}

void Weighing::weigh_beacon(std::size_t beacon) {
  const Fault fault{FaultKind::kBeaconPlace, evidence_.beacons[beacon].id};
  entries_.clear();
  for (const std::vector<Row>& paths : paths_) {
    add_entries(fault, paths, Eigen::Vector3d::Zero());
  }
  std::vector<Row> paths(entries_.size());
  std::ranges::transform(entries_, paths.begin(), &Entry::at);
  weigh_standing(fault);
  weigh_onset(fault, paths);
}

void Weighing::add_entries(const Fault& fault, std::span<const Row> rows,
                           const Eigen::Vector3d& more) {
  for (const Row& at : rows) {
    const Eigen::Vector3d slope = slope_of(fault, blocks_[at.block].sights[at.row]) + more;
    if (!slope.isZero()) {
      entries_.push_back({at, slope});
    }
  }
}

// `share` is how much of the fault's value the block has.
void Weighing::add(std::span<const Entry> of_one_block, double share, Parabola& parabola) const {
  const Block& block = blocks_[of_one_block.front().at.block];
  for (const Entry& one : of_one_block) {
    const Eigen::Vector3d slope = share * block.trust * one.slope;
    Eigen::Vector3d weighted = Eigen::Vector3d::Zero();
    for (const Entry& other : of_one_block) {
      weighted += block.weights(one.at.row, other.at.row) * other.slope;
    }
    parabola.gradient += block.pulls[one.at.row] * slope;
    parabola.information.noalias() += share * slope * weighted.transpose();
  }
}

void Weighing::add_with_cross(std::span<const Entry> of_one_block, double share,
                              Parabola& parabola) {
  add(of_one_block, share, parabola);
  const Block& block = blocks_[of_one_block.front().at.block];
  for (const Entry& entry : of_one_block) {
    const Eigen::Vector3d slope = share * block.trust * entry.slope;
    for (const Term& term : block.terms) {
      cross_[term.column] += block.weights(term.row, entry.at.row) * term.factor * slope;
    }
  }
}

// What the unknowns would take up is no evidence. Gives the candidate what is in `cross_`.
Weighing::Parabola Weighing::less_the_unknowns(Parabola parabola, Candidate& candidate) const {
  for (int column = 0; column < std::ssize(cross_); ++column) {
    if (cross_[column] != Eigen::Vector3d::Zero()) {
      candidate.columns.push_back(column);
      candidate.cross.push_back(cross_[column]);
    }
  }
  for (std::size_t one = 0; one < candidate.columns.size(); ++one) {
    const double* const covariances = &covariance_(0, candidate.columns[one]);
    Eigen::Vector3d moved = Eigen::Vector3d::Zero();
    for (std::size_t other = 0; other < candidate.columns.size(); ++other) {
      moved += covariances[candidate.columns[other]] * candidate.cross[other];
    }
    parabola.information -= candidate.cross[one] * moved.transpose();
  }
  return parabola;
}

// Of `entries_`, which are each of another block.
void Weighing::weigh_standing(const Fault& fault) {
  if (adjustment_.story().find(fault) != nullptr) {
    return;
  }
  Parabola parabola;
  std::ranges::fill(cross_, Eigen::Vector3d::Zero());
  for (const Entry& entry : entries_) {
    add_with_cross({&entry, 1}, 1, parabola);
  }
  Candidate candidate{fault};
  parabola = less_the_unknowns(parabola, candidate);
  candidate.branches = branches_of(fault, parabola, 0);
  weigh_rivals(candidate, parabola, 0);
  keep(std::move(candidate));
}

// How far the estimate of the adopted fault has been moved by each unit of the candidate.
Eigen::Matrix3d Weighing::on_adopted(const Adopted& adopted, const Candidate& candidate) const {
  Eigen::Matrix3d moved = Eigen::Matrix3d::Zero();
  for (int axis = 0; axis < adopted.fault.dimensions(); ++axis) {
    for (std::size_t i = 0; i < candidate.columns.size(); ++i) {
      moved.row(axis) +=
          covariance_(candidate.columns[i], adopted.column + axis) * candidate.cross[i];
    }
  }
  return moved;
}

// A rival explains much of the same evidence as a fault that was adopted.
void Weighing::weigh_rivals(const Candidate& candidate, const Parabola& parabola, double log_share) {
  const auto best = [](const std::vector<Branch>& branches) {
    return std::ranges::max(branches, {}, &Branch::log_odds).log_odds;
  };
  for (const Adopted& adopted : adopted_) {
    const Eigen::Matrix3d moved = on_adopted(adopted, candidate);
    const Eigen::Vector3d pull = moved.transpose() * (adopted.information * adopted.value_m);
    if (pull.isZero(1e-4)) {
      continue;
    }
    const Parabola without{parabola.information + moved.transpose() * adopted.information * moved,
                           parabola.gradient + pull};
    std::vector<Branch> branches = branches_of(candidate.fault, without, log_share - adopted.log_odds);
    if (best(branches) - best(candidate.branches) > -adopted.log_odds / 2) {
      keep({candidate.fault, adopted.fault, candidate.began_in, std::move(branches), candidate.columns,
            candidate.cross, candidate.shifts});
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

// A site moves at a steady speed, and the value is where it has got to. Any other fault is a step.
void Weighing::weigh_onset(const Fault& fault, std::span<const Row> paths) {
  const std::vector<ClockShift> shifts = shifts_of(fault, paths);
  entries_.clear();
  for (const auto& [station, slope] : shifts) {
    add_entries(fault, hearings_[station], slope);
  }
  if (entries_.empty()) {
    return;
  }
  const auto block_of = [](const Entry& entry) { return entry.at.block; };
  std::ranges::stable_sort(entries_, std::greater{}, block_of);
  const auto age_of = [&](const Entry& entry) {
    return evidence_.time - evidence_.replies[entry.at.block].time;
  };
  const bool moves = fault.dimensions() == 3;
  const bool stirs = moves && adjustment_.story().stirring.contains(fault);
  const double log_share =
      (stirs ? kLogStirringShare : kLogOnsetShare) - adjustment_.story().log_suspicion(fault);
  // A site that was seen to change may be moving yet, though no older reply is left to show it.
  const Duration longest =
      std::clamp<Duration>(age_of(entries_.back()), stirs ? kShortestCreep : 0s, kLongestOnset);
  Parabola lately;
  auto next = entries_.begin();
  for (Duration span = kShortestOnset; span <= longest; span *= 2) {
    if (moves || next == entries_.begin()) {
      lately = {};
      std::ranges::fill(cross_, Eigen::Vector3d::Zero());
      next = entries_.begin();
    }
    while (next != entries_.end() && age_of(*next) < span) {
      const auto last =
          std::ranges::upper_bound(next, entries_.end(), next->at.block, std::greater{}, block_of);
      const double grown = moves ? std::min(to_seconds(span - age_of(*next)) /
                                                to_seconds(std::min(span, kLongestCreep)),
                                            1.0)
                                 : 1;
      add_with_cross({std::exchange(next, last), last}, grown, lately);
    }
    if (moves || next != entries_.begin()) {
      Candidate candidate{.fault = fault, .began_in = span, .shifts = shifts};
      const Parabola parabola = less_the_unknowns(lately, candidate);
      candidate.branches = branches_of(fault, parabola, log_share);
      if (KN("RV",0) && (KN("RV",0)==1 || !fault.is_of_a_station()) && moves && span >= kShortestCreep) {
        weigh_rivals(candidate, parabola, log_share);
      }
      keep(std::move(candidate));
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
  standing.columns = stations_beside(rows, evidence_);
  const std::size_t oldest =
      rows.empty() ? 0 : evidence_.band_of(evidence_.replies[rows.front().block]);
  std::vector<Candidate> onsets;
  for (std::size_t band = 0; band < oldest && (KN("AO",1) || fault.is_of_a_station()); ++band) {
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
  keep(std::move(standing));
  for (Candidate& onset : onsets) {
    onset.shifts = shifts_of(fault, {});
    keep(std::move(onset));
  }
}

Effect Weighing::effect_of(const Candidate& candidate) const {
  const Eigen::Index columns = covariance_.rows();
  Effect effect{Eigen::VectorXd::Zero(columns), Eigen::MatrixX3d::Zero(columns, 3)};
  for (const auto& [station, slope] : candidate.shifts) {
    effect.slopes.row(station) = slope;
  }
  for (std::size_t i = 0; i < candidate.cross.size(); ++i) {
    for (int axis = 0; axis < candidate.fault.dimensions(); ++axis) {
      effect.slopes.col(axis) -= candidate.cross[i][axis] * covariance_.col(candidate.columns[i]);
    }
  }
  const auto adopted = std::ranges::find(adopted_, candidate.instead_of, &Adopted::fault);
  if (adopted != adopted_.end()) {
    Eigen::MatrixX3d follows = Eigen::MatrixX3d::Zero(columns, 3);
    follows.leftCols(adopted->fault.dimensions()) =
        covariance_.middleCols(adopted->column, adopted->fault.dimensions());
    follows = follows.lazyProduct(adopted->information).eval();
    effect.offset = -follows.lazyProduct(adopted->value_m);
    effect.slopes +=
        follows.lazyProduct(candidate.fault == adopted->fault ? Eigen::Matrix3d::Identity()
                                                              : on_adopted(*adopted, candidate));
  }
  return effect;
}

}  // namespace wam::engine
