#include "engine/calibration/fit/reflectors.h"

#include <algorithm>
#include <bitset>
#include <ranges>

#include "geo/maths.h"

namespace wam::engine {
namespace {

// Single replies can tell whether they had such an echo.
constexpr double kStrongM = 50;
// Log odds. A reply may be wild for reasons of its own, so it tells no more than the first. An edge
// is moved for the second, and may be anywhere that is within the third of the best.
constexpr double kMostByOneReply = 7;
constexpr double kToMoveAnEdge = 3;
constexpr double kToRuleOut = 5;
// A reply speaks for so many bearings to each side. Few reflectors fit between two such.
constexpr std::size_t kReach = 12;

using ByBearing = std::array<double, kBearingCount>;

struct Witness {
  std::size_t bearing = 0;
  double log_odds = 0;  // That it had the echo.
  float rise = 0;
  bool stands_alone = false;  // It does not owe its fit to a rival explanation.
};

// The replies of the station that has that fault.
std::vector<Witness> witnesses_of(const AdoptedFault& echo, const Adjustment& adjustment) {
  const AdoptedFault* const adopted = adjustment.story().find(echo.fault);
  const int column =
      adopted != nullptr ? adjustment.fault_column(adopted - adjustment.story().faults.data()) : -1;
  const std::vector<StoredReply>& replies = adjustment.evidence().replies;
  std::vector<Witness> witnesses;
  for (std::size_t reply = 0; reply < replies.size(); ++reply) {
    const std::vector<StoredHearing>& hearings = replies[reply].hearings;
    const auto own = std::ranges::find_if(hearings, [&](const StoredHearing& each) {
      return echo.fault.strikes(each.station, adjustment.evidence().stations[each.index].site);
    });
    if (own == hearings.end()) {
      continue;
    }
    const auto row = static_cast<int>(own - hearings.begin());
    const Block& block = adjustment.blocks()[reply];
    double taken_off = 0;
    for (const Term& term : block.terms) {
      taken_off += term.row == row && term.column == column ? term.factor : 0;
    }
    const double sign = taken_off > 0 ? -1 : 1;
    const double gain = block.gain_if_moved(row, -sign * echo.value_m.x());
    const Ecef& station = adjustment.evidence().stations[own->index].position;
    const auto is_of_another = [&](const Term& term) { return term.row != row; };
    const bool stands_alone =
        !adjustment.story().doubts_altitude(replies[reply].aircraft) &&
        (adopted != nullptr || std::ranges::none_of(block.terms, is_of_another));
    witnesses.push_back({own->bearing, sign * std::clamp(gain, -kMostByOneReply, kMostByOneReply),
                         rise_of(block.sights[row].towards, station), stands_alone});
  }
  return witnesses;
}

// In bearings that the echo covers beyond its surest one.
struct Edge {
  std::size_t likeliest = 0;
  std::size_t least = 0;
  std::size_t most = 0;
};

// `step` goes one way round or the other. The edge is short of `room`, and moves no farther from
// `present` than it must.
Edge edge_of(const ByBearing& odds, std::size_t surest, std::size_t step, std::size_t room,
             std::size_t present) {
  std::vector<double> sums(room);
  for (std::size_t reach = 1; reach < sums.size(); ++reach) {
    sums.at(reach) = sums.at(reach - 1) + odds.at((surest + reach * step) % kBearingCount);
  }
  const double best = std::ranges::max(sums);
  const auto way_to = [&](std::size_t reach) {
    return std::max(reach, present) - std::min(reach, present);
  };
  Edge edge{.likeliest = 2 * kBearingCount, .least = kBearingCount};
  for (std::size_t reach = 0; reach < sums.size(); ++reach) {
    if (sums.at(reach) > best - kToRuleOut) {
      edge.least = std::min(edge.least, reach);
      edge.most = reach;
    }
    if (sums.at(reach) > best - kToMoveAnEdge && way_to(reach) < way_to(edge.likeliest)) {
      edge.likeliest = reach;
    }
  }
  return edge;
}

struct Extent {
  Arc likeliest;
  Arc least;
  Arc most;
};

Extent extent_of(const Arc& arc, std::span<const Witness> witnesses) {
  ByBearing odds{};
  for (const auto& [bearing, log_odds, rise, stands_alone] : witnesses) {
    odds.at(bearing) += log_odds;
  }
  // The edges lie between the bearing that most surely has it, and the one that most surely has
  // not.
  const auto odds_at = [&](std::size_t into) {
    return odds.at((arc.first + into) % kBearingCount);
  };
  const std::size_t in = std::ranges::max(std::views::iota(std::size_t{0}, arc.width), {}, odds_at);
  const std::size_t out = std::ranges::min(std::views::iota(arc.width, kBearingCount), {}, odds_at);
  const std::size_t surest = (arc.first + in) % kBearingCount;
  const Edge back = edge_of(odds, surest, kBearingCount - 1, kBearingCount - (out - in), in);
  const Edge on = edge_of(odds, surest, 1, out - in, arc.width - 1 - in);
  const auto arc_by = [&](std::size_t Edge::*reach) {
    return Arc{(surest + 2 * kBearingCount - back.*reach) % kBearingCount,
               back.*reach + 1 + on.*reach};
  };
  return {arc_by(&Edge::likeliest), arc_by(&Edge::least), arc_by(&Edge::most)};
}

std::size_t bearings_in(std::size_t sector, const Arc& arc) {
  std::size_t count = 0;
  for (std::size_t step = 0; step < kBearingsInASector; ++step) {
    count += arc.covers(sector * kBearingsInASector + step) ? 1 : 0;
  }
  return count;
}

}  // namespace

bool is_a_strong_echo(const AdoptedFault& adopted) {
  return adopted.fault.kind == FaultKind::kSectorEcho && adopted.size_m() > kStrongM;
}

bool may_be_a_reflection(const AdoptedFault& adopted) {
  const FaultKind kind = adopted.fault.kind;
  return adopted.size_m() > kStrongM && (kind == FaultKind::kSectorEcho ||
                                         kind == FaultKind::kPathEcho || kind == FaultKind::kDelay);
}

// What hides one path hides the lower ones too. So a direct reply vouches for higher paths, and a
// reflected one for lower. It takes one on each side, and none nearby that says otherwise.
TestedPaths tested_paths(const AdoptedFault& echo, const Adjustment& adjustment) {
  const bool is_adopted = adjustment.story().find(echo.fault) != nullptr;
  const auto has_it = [&](std::size_t bearing) {
    return is_adopted &&
           slope_of(echo.fault,
                    {.station = echo.fault.subject, .bearing = bearing, .site = echo.fault.subject})
                   .x() != 0;
  };
  // Rises are counted upwards where the story has paths direct, and else downwards.
  const auto way = [&](std::size_t bearing) {
    return has_it(bearing) == (echo.value_m.x() < 0) ? 1.0F : -1.0F;
  };
  std::array<float, kBearingCount> agrees_from{};
  std::array<float, kBearingCount> differs_to{};
  agrees_from.fill(2);
  differs_to.fill(-2);
  const std::vector<Witness> witnesses = witnesses_of(echo, adjustment);
  const auto agreement = [&](const Witness& one) {
    return has_it(one.bearing) ? one.log_odds : -one.log_odds;
  };
  for (const Witness& one : witnesses) {
    for (std::size_t step = 0; step <= 2 * kReach && agreement(one) < -kToMoveAnEdge; ++step) {
      const std::size_t bearing = (one.bearing + kBearingCount - kReach + step) % kBearingCount;
      differs_to.at(bearing) = std::max(differs_to.at(bearing), way(bearing) * one.rise);
    }
  }
  for (const auto& one : witnesses) {
    const float rise = way(one.bearing) * one.rise;
    if (agreement(one) > kToMoveAnEdge && rise > differs_to.at(one.bearing) && one.stands_alone) {
      agrees_from.at(one.bearing) = std::min(agrees_from.at(one.bearing), rise);
    }
  }
  TestedPaths tested;
  for (std::size_t bearing = 0; bearing < kBearingCount; ++bearing) {
    float from = differs_to.at(bearing);
    for (const std::size_t step : {std::size_t{1}, kBearingCount - 1}) {
      float least = 2;
      for (std::size_t reach = 0; reach <= kReach; ++reach) {
        const std::size_t other = (bearing + reach * step) % kBearingCount;
        least = way(other) == way(bearing) ? std::min(least, agrees_from.at(other)) : least;
      }
      from = std::max(from, least);
    }
    tested.by_bearing.at(bearing) =
        way(bearing) > 0 ? TestedPaths::Rises{from, 1} : TestedPaths::Rises{-1, -from};
  }
  return tested;
}

std::optional<Story> with_better_edges(const Adjustment& adjustment) {
  const std::vector<AdoptedFault>& faults = adjustment.story().faults;
  std::optional<Story> story;
  std::vector<StationId> moved;  // Two echoes of one station would both go for the same replies.
  for (std::size_t index = 0; index < faults.size(); ++index) {
    Fault fault = faults[index].fault;
    if (!is_a_strong_echo(faults[index]) || std::ranges::count(moved, fault.subject) > 0) {
      continue;
    }
    fault.detail = extent_of(Arc::of(fault.detail), witnesses_of(faults[index], adjustment))
                       .likeliest.detail();
    if (adjustment.story().find(fault) == nullptr) {
      (story ? *story : story.emplace(adjustment.story())).faults[index].fault = fault;
      moved.push_back(fault.subject);
    }
  }
  return story;
}

std::vector<std::array<StrongEcho, kSectorCount>> strong_echoes(const Adjustment& adjustment) {
  const std::vector<SurveyedSite>& stations = adjustment.evidence().stations;
  std::vector<std::array<StrongEcho, kSectorCount>> all(stations.size());
  for (std::size_t index = 0; index < adjustment.story().faults.size(); ++index) {
    const AdoptedFault& echo = adjustment.story().faults[index];
    if (!is_a_strong_echo(echo)) {
      continue;
    }
    const std::vector<Witness> witnesses = witnesses_of(echo, adjustment);
    const auto [likeliest, least, most] = extent_of(Arc::of(echo.fault.detail), witnesses);
    std::bitset<kSectorCount> has_an_exception;
    for (const auto& [bearing, log_odds, rise, stands_alone] : witnesses) {
      if ((likeliest.covers(bearing) ? -log_odds : log_odds) > kToMoveAnEdge) {
        has_an_exception.set(bearing / kBearingsInASector);
      }
    }
    for (std::size_t sector = 0; sector < kSectorCount; ++sector) {
      const bool is_covered = 2 * bearings_in(sector, likeliest) > kBearingsInASector;
      const bool is_unsure =
          has_an_exception[sector] ||
          (bearings_in(sector, least) < kBearingsInASector && bearings_in(sector, most) > 0);
      const StrongEcho own{is_covered ? echo.value_m.x() : 0,
                           is_unsure ? maths::square(echo.value_m.x()) : 0};
      for (const int station : adjustment.evidence().struck_by(echo.fault)) {
        all[station].at(sector).late_m += own.late_m;
        all[station].at(sector).variance_m2 += own.variance_m2;
      }
    }
  }
  return all;
}

}  // namespace wam::engine
