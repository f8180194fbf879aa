// The part of Weighing for faults with a value that have only lately begun.
#include <Eigen/LU>
#include <algorithm>

#include "engine/calibration/fit/weighing.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

const double kLogStirringShare = maths::log(1.5);  // For a site that has shown signs of moving.

// Among so many stations, an onset that is unlikely and small is not listed. The gate already
// allows for a glitch and for a faint echo of that size at every station.
constexpr std::size_t kManyStations = 200;
constexpr double kFaintLogOdds = -7;
constexpr double kFaintM = 45;

constexpr double kMostWanderM = 100;

bool is_faint(const Branch& branch) {
  return branch.log_odds < kFaintLogOdds && branch.mean_m.norm() + branch.spread_m.norm() < kFaintM;
}

// The replies of a span share each clock's error, so however many they are, they tell a value no
// better than `wander_m2`.
Parabola blurred(const Parabola& own, double wander_m2) {
  const Eigen::Matrix3d left =
      (Eigen::Matrix3d::Identity() + wander_m2 * own.information).inverse();
  return {left * own.information, left * own.gradient};
}

}  // namespace

const double Weighing::kLogOnsetShare = maths::log(3e-2);

// Wander may explain what tells for an onset, but does not bring back one that is ruled out.
std::vector<Branch> Weighing::Batch::Member::branches(const Parabola& parabola, double log_odds,
                                                      double least) const {
  std::vector<Branch> all = odds.branches(parabola, log_odds, least);
  if (wander_m2 == 0 ||
      std::ranges::none_of(all, [](const Branch& one) { return one.log_ratio > 0; })) {
    return all;
  }
  std::vector<Branch> kept;
  for (const Branch& wide : odds.branches(blurred(parabola, wander_m2), log_odds, least)) {
    if (const auto sharp = std::ranges::find(all, wide.size, &Branch::size); sharp != all.end()) {
      kept.push_back(std::min(*sharp, wide, [](const Branch& one, const Branch& other) {
        return one.log_odds < other.log_odds;
      }));
    }
  }
  return kept;
}

bool Weighing::Batch::may_begin_in(Duration span) const {
  return std::ranges::any_of(members, [&](const Member& one) { return one.may_begin_in(span); });
}

Weighing::Batch::Member Weighing::member_for(const Fault& fault, std::span<const Row> paths) const {
  const Story& story = adjustment_.story();
  const bool moves = fault.dimensions() == 3;
  Batch::Member member{.odds = {fault, evidence_, story},
                       .shifts = shifts_of(fault, paths),
                       .stirs = moves && story.stirring.contains(fault),
                       .wander_m2 = discounts_the_faint(adjustment_) ? square(kMostWanderM) : 0};
  for (const ClockShift& shift : member.shifts) {
    if (const std::vector<Row>& rows = hearings_[shift.station]; !rows.empty()) {
      const SurveyedSite& site = evidence_.stations[shift.station];
      const double slope = fault.kind != FaultKind::kPathEcho && fault.strikes(site.id, site.site)
                               ? 1
                               : shift.slope.norm();
      const double clock_m2 = clocks_m2_[shift.station] / static_cast<double>(rows.size());
      member.wander_m2 = std::min(member.wander_m2, clock_m2 / square(slope));
      member.over = std::min(member.over, moves ? 0s : ages_[rows.back().block]);
      // A site that was seen to change may be moving yet, though no older reply is left to show it.
      member.up_to =
          std::max({member.up_to, ages_[rows.front().block], member.stirs ? kShortestCreep : 0s});
    }
  }
  return member;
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
  for (const int own : evidence_.struck_by(fault)) {
    if (std::ranges::find(shifts, own, &ClockShift::station) == shifts.end()) {
      shifts.push_back({own, Eigen::Vector3d::Zero()});
    }
  }
  return shifts;
}

// As weigh_onsets() would find. Less information can only raise each ratio.
bool Weighing::may_keep_an_onset(const Batch& batch, Duration span, OnsetScreen& screen) const {
  const Parabolas all = screen.parabolas(batch.pattern);
  for (std::size_t lane = 0; lane < batch.members.size(); ++lane) {
    const Batch::Member& member = batch.members[lane];
    if (member.may_begin_in(span) &&
        (batch.pattern.moves || !(square(all.gradient[lane]) <
                                  2 * kLeastOnsetLogRatio * all.information.at(lane)[lane])) &&
        may_keep_an_onset(member, part_of(all, member.odds.fault(), lane), span, screen)) {
      return true;
    }
  }
  return false;
}

bool Weighing::may_keep_an_onset(const Batch::Member& member, const Parabola& parabola,
                                 Duration span, const OnsetScreen& screen) const {
  Candidate onset{.fault = member.odds.fault(), .began_in = span};
  const auto is_kept = [&](const Parabola& own, double log_odds) {
    onset.branches = member.branches(own, log_odds, onset.least_log_odds());
    if (evidence_.stations.size() > kManyStations && onset.fault.is_of_a_station()) {
      std::erase_if(onset.branches, is_faint);
    }
    return prune(onset) || !own.information.allFinite() || !own.gradient.allFinite();
  };
  const double log_share =
      (member.stirs ? kLogStirringShare : kLogOnsetShare) - member.odds.log_suspicion();
  if (is_kept(parabola, log_share)) {
    return true;
  }
  if (onset.fault.dimensions() < 3 || span < kShortestCreep || span > kLongestCreep) {
    return false;
  }
  std::size_t watched = 0;
  for (const Adopted& adopted : adopted_) {
    Eigen::Matrix3d moved = Eigen::Matrix3d::Zero();
    for (int axis = 0; axis < adopted.fault.dimensions(); ++axis) {
      const std::optional<Four> own = screen.moved(watched++);
      if (!own) {
        return true;
      }
      moved.row(axis) = part_of(*own, onset.fault, 0);
    }
    const Eigen::Vector3d pull = moved.transpose() * (adopted.information * adopted.value_m);
    if (!pull.isZero(kLeastPull / 2) &&
        is_kept({parabola.information + moved.transpose() * adopted.information * moved,
                 parabola.gradient + pull},
                log_share - adopted.log_odds)) {
      return true;
    }
  }
  return false;
}

// `tally_` has the replies of the span.
void Weighing::weigh_onsets(const Batch& batch, Duration span) {
  const Parabolas all = tally_.parabolas();
  for (std::size_t lane = 0; lane < batch.members.size(); ++lane) {
    const Batch::Member& member = batch.members[lane];
    // No size has a better ratio than the one value that fits best.
    const bool may_tell =
        batch.pattern.moves ||
        square(all.gradient[lane]) > 2 * kLeastOnsetLogRatio * all.information.at(lane)[lane];
    if (member.may_begin_in(span) && may_tell) {
      Candidate onset{.fault = member.odds.fault(), .began_in = span};
      const double log_share =
          (member.stirs ? kLogStirringShare : kLogOnsetShare) - member.odds.log_suspicion();
      const Parabola parabola = part_of(all, onset.fault, lane);
      // A creep first shows as some small standing fault, which then takes up its evidence.
      if (batch.pattern.moves && span >= kShortestCreep && span <= kLongestCreep) {
        weigh_rivals(member.odds, parabola, lane, span, log_share, member.shifts);
      }
      onset.branches = member.branches(parabola, log_share, onset.least_log_odds());
      keep_tallied(std::move(onset), lane, member.shifts);
    }
  }
}

}  // namespace wam::engine
