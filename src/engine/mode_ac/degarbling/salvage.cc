#include "engine/mode_ac/degarbling/salvage.h"

#include <algorithm>

namespace wam::engine {
namespace {

// A track that has strayed by a hundred metres must still be offered its true receptions.
constexpr double kCueSlackM = 150;

// In units of the budget.
constexpr std::int64_t kEarCost = 12;
constexpr std::int64_t kClueCost = 1;
constexpr std::int64_t kClusteredCost = 12;
constexpr std::int64_t kCueCost = 8;
constexpr std::int64_t kUpdateCost = 6;

NetworkTime sent_time(const Clue& clue, const Quest& quest) {
  return quest.middle() +
         Duration{static_cast<std::int64_t>(clue.sent_m * (1 / kLightMetresPerNs))};
}

// Whether the first and three at other stations may have been sent with that code.
bool enough(std::span<const Clue> clues, const Reading& reading) {
  std::uint32_t views = 0;
  for (const Clue& clue : clues) {
    views |= static_cast<std::uint32_t>(reading.allows(clue.code)) << clue.view;
  }
  for (std::size_t fewer = 1; fewer < kFewestArrivals; ++fewer) {
    views &= views - 1;
  }
  return views != 0 && reading.allows(clues.front().code);
}

}  // namespace

Group group_of(const Finding& finding, const Pool& pool) {
  Group group;
  for (const Pool::Place place : finding.members) {
    group.push_back(pool.leftover_at(place));
  }
  return group;
}

std::span<const Finding> Salvage::find(const Quest& quest, const Ears& ears) {
  findings_.clear();
  if (spent()) {
    return {};
  }
  budget_ -= kEarCost * std::ssize(ears.all());
  if (!clues_.list(quest, ears)) {
    return {};
  }
  const double window_m = clues_.window_m();
  const std::span<const Clue> clustered = clues_.clustered();
  budget_ -= kClueCost * std::ssize(clues_.all()) + kClusteredCost * std::ssize(clustered);
  std::size_t end = 0;
  for (std::size_t first = 0; first < clustered.size() && !spent(); ++first) {
    while (end < clustered.size() && clustered[end].sent_m - clustered[first].sent_m < window_m) {
      ++end;
    }
    const NetworkTime sent = sent_time(clustered[first], quest);
    if (end - first < kFewestArrivals || sent < quest.from || sent >= quest.to) {
      continue;
    }
    const auto cluster = clustered.subspan(first, std::min(end - first, kMostCues));
    for (const Reading& reading : clues_.readings(quest)) {
      if (enough(cluster, reading)) {
        examine(cluster, reading, quest);
      }
    }
  }
  for (Finding& finding : findings_) {
    add_cues(finding, quest);
  }
  return findings_;
}

// Looks for a reply that holds the first of `clues`. It may replace the last finding.
void Salvage::examine(std::span<const Clue> clues, const Reading& reading, const Quest& quest) {
  boost::container::static_vector<Cue, kMostCues> cues;
  boost::container::static_vector<Pool::Place, kMostCues> places;
  for (const Clue& clue : clues) {
    if (reading.allows(clue.code)) {
      cues.push_back(clues_.cue_of(clue, reading));
      places.push_back(clues_.place_of(clue));
    }
  }
  const double first_odds = clues_.first_odds(clues.front(), reading);
  const NetworkTime sent = sent_time(clues.front(), quest);
  const bool rival = !findings_.empty() && sent - findings_.back().sent < kDeadTime;
  const Agreement agreement = best_agreement(
      {cues.data(), cues.size()}, quest.covariance_m2,
      (rival ? findings_.back().odds : quest.least_odds) / first_odds, kFewestArrivals);
  budget_ -= kCueCost * std::ssize(cues) + kUpdateCost * agreement.updates;
  if (agreement.members == 0) {
    return;
  }
  Finding& finding = rival ? findings_.back() : findings_.emplace_back();
  finding = {agreement.odds * first_odds, sent,
             quest.position_at(sent) + clues_.axes().transpose() * agreement.shift_m, reading.code};
  for (std::size_t i = 0; i < places.size(); ++i) {
    if ((agreement.members >> i & 1U) != 0) {
      finding.members.push_back(places[i]);
    }
  }
}

void Salvage::add_cues(Finding& finding, const Quest& quest) {
  const double window_m = clues_.window_m();
  const auto code_of = [](const std::optional<ExpectedCode>& one) { return one ? one->code : -1; };
  const Reading& reading =
      *std::ranges::find(clues_.readings(quest), code_of(finding.code),
                         [&](const Reading& one) { return code_of(one.code); });
  const auto is_member = [&](const Clue& clue) {
    return std::ranges::find(finding.members, clues_.place_of(clue)) != finding.members.end();
  };
  const double sent_m =
      static_cast<double>((finding.sent - quest.middle()).count()) * kLightMetresPerNs;
  auto clues = clues_.near(sent_m + window_m / 2, window_m + kCueSlackM);
  const auto members_end = std::stable_partition(clues.begin(), clues.end(), is_member);
  if (members_end == clues.begin()) {
    return;
  }
  // The first is the member that sees the aircraft most as the others do, and so is checked best.
  Eigen::Vector3d sum = Eigen::Vector3d::Zero();
  std::for_each(clues.begin(), members_end,
                [&](const Clue& clue) { sum += clues_.direction_of(clue); });
  std::iter_swap(clues.begin(),
                 std::ranges::max_element(clues.begin(), members_end, {}, [&](const Clue& clue) {
                   return sum.dot(clues_.direction_of(clue));
                 }));
  finding.cues = {quest.position_at(finding.sent), clues_.first_odds(clues.front(), reading)};
  for (const Clue& clue : clues) {
    if (reading.allows(clue.code) && finding.cue_places.size() < kMostCues) {
      finding.cues.all.push_back(clues_.cue_of(clue, reading));
      finding.cue_places.push_back(clues_.place_of(clue));
    }
  }
}

}  // namespace wam::engine
