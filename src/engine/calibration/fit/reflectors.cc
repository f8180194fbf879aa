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

using ByBearing = std::array<double, kBearingCount>;

struct Witness {
  std::size_t bearing = 0;
  double log_odds = 0;  // That it had the echo.
};

// The replies of the station that has that fault of the story.
std::vector<Witness> witnesses_of(std::size_t index, const Adjustment& adjustment) {
  const AdoptedFault& echo = adjustment.story().faults[index];
  const std::vector<StoredReply>& replies = adjustment.evidence().replies;
  std::vector<Witness> witnesses;
  for (std::size_t reply = 0; reply < replies.size(); ++reply) {
    const std::vector<StoredHearing>& hearings = replies[reply].hearings;
    const auto own = std::ranges::find(hearings, echo.fault.subject, &StoredHearing::station);
    if (own == hearings.end()) {
      continue;
    }
    const auto row = static_cast<int>(own - hearings.begin());
    const Block& block = adjustment.blocks()[reply];
    double taken_off = 0;
    for (const Term& term : block.terms) {
      taken_off +=
          term.row == row && term.column == adjustment.fault_column(index) ? term.factor : 0;
    }
    const double sign = taken_off > 0 ? -1 : 1;
    const double gain = block.gain_if_moved(row, -sign * echo.value_m.x());
    witnesses.push_back({own->bearing, sign * std::clamp(gain, -kMostByOneReply, kMostByOneReply)});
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
  for (const auto& [bearing, log_odds] : witnesses) {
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

std::optional<Story> with_better_edges(const Adjustment& adjustment) {
  const std::vector<AdoptedFault>& faults = adjustment.story().faults;
  std::optional<Story> story;
  std::vector<StationId> moved;  // Two echoes of one station would both go for the same replies.
  for (std::size_t index = 0; index < faults.size(); ++index) {
    Fault fault = faults[index].fault;
    if (!is_a_strong_echo(faults[index]) || std::ranges::count(moved, fault.subject) > 0) {
      continue;
    }
    fault.detail =
        extent_of(Arc::of(fault.detail), witnesses_of(index, adjustment)).likeliest.detail();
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
    const std::vector<Witness> witnesses = witnesses_of(index, adjustment);
    const auto [likeliest, least, most] = extent_of(Arc::of(echo.fault.detail), witnesses);
    std::bitset<kSectorCount> has_an_exception;
    for (const auto& [bearing, log_odds] : witnesses) {
      if ((likeliest.covers(bearing) ? -log_odds : log_odds) > kToMoveAnEdge) {
        has_an_exception.set(bearing / kBearingsInASector);
      }
    }
    for (std::size_t sector = 0; sector < kSectorCount; ++sector) {
      StrongEcho& own = all[Evidence::find(stations, echo.fault.subject).value()].at(sector);
      own.late_m += 2 * bearings_in(sector, likeliest) > kBearingsInASector ? echo.value_m.x() : 0;
      if (has_an_exception[sector] ||
          (bearings_in(sector, least) < kBearingsInASector && bearings_in(sector, most) > 0)) {
        own.variance_m2 += maths::square(echo.value_m.x());
      }
    }
  }
  return all;
}

}  // namespace wam::engine
