#include "engine/calibration/fit/reflectors.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace wam::engine {
namespace {

// Log odds. A reply may be wild for reasons of its own, so it tells no more than the first. An edge
// is moved for the second, and may be anywhere that is within the third of the best.
constexpr double kMostByOneReply = 7;
constexpr double kToMoveAnEdge = 3;
constexpr double kToRuleOut = 5;
// A reply speaks for so many bearings to each side. Few reflectors fit between two such.
constexpr std::size_t kReach = 12;

struct Witness {
  std::size_t bearing = 0;
  double log_odds = 0;  // That it had the echo.
  std::size_t level = 0;
  bool stands_alone = false;  // It does not owe its fit to a rival explanation.
};

// The replies of the station that has that fault.
std::vector<Witness> witnesses_of(const AdoptedFault& echo, const Adjustment& adjustment) {
  const bool is_adopted = adjustment.story().find(echo.fault) != nullptr;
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
    const double sign = is_adopted && slope_of(echo.fault, block.sights[row]).x() != 0 ? -1 : 1;
    const double gain = block.gain_if_moved(row, -sign * echo.value_m.x());
    const auto is_of_another = [&](const Term& term) { return term.row != row; };
    const bool stands_alone = !adjustment.story().doubts_altitude(replies[reply].aircraft) &&
                              (is_adopted || std::ranges::none_of(block.terms, is_of_another));
    witnesses.push_back({own->bearing, sign * std::clamp(gain, -kMostByOneReply, kMostByOneReply),
                         own->level, stands_alone});
  }
  return witnesses;
}

// The beacon paths that it may cover. One that alone times its station can only stay as it is.
void add_beacons(const AdoptedFault& echo, const Adjustment& adjustment,
                 std::vector<Witness>& witnesses) {
  const double late_m = echo.value_m.x();
  for (const Block& path :
       std::span(adjustment.blocks()).subspan(adjustment.evidence().replies.size())) {
    if (const Sight& sight = path.sights[0]; echo.fault.strikes(sight.station, sight.site)) {
      const double with_none_m = path.residuals_m[0] + slope_of(echo.fault, sight).x() * late_m;
      witnesses.push_back(
          {sight.bearing, late_m * (with_none_m - late_m / 2) / path.variances_m2[0], sight.level});
    }
  }
}

// In steps that the echo covers.
struct Edge {
  std::size_t likeliest = 0;
  std::size_t least = 0;
  std::size_t most = 0;
};

// `odds` has what each further step adds. The edge moves no farther from `present` than it must.
Edge edge_of(const std::ranges::range auto& odds, std::size_t present) {
  std::vector<double> sums{0};
  for (const double more : odds) {
    sums.push_back(sums.back() + more);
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

// By what lies under its ceiling.
Extent sides_of(Arc arc, std::span<const Witness> witnesses) {
  std::array<double, kBearingCount> odds{};
  for (const Witness& one : witnesses) {
    odds.at(one.bearing) += one.level < arc.ceiling ? one.log_odds : 0;
  }
  if (arc.width == kBearingCount) {
    const auto* const gap = std::ranges::min_element(odds);
    if (*gap > -kMostByOneReply) {
      return {arc, arc, arc};
    }
    arc.first = gap - odds.begin() + 1;
    --arc.width;
  }
  // The edges lie between the bearing that most surely has it, and the one that most surely has
  // not.
  using std::views::iota;
  const auto odds_at = [&](std::size_t into) {
    return odds.at((arc.first + into) % kBearingCount);
  };
  const std::size_t in = std::ranges::max(iota(std::size_t{0}, arc.width), {}, odds_at);
  const std::size_t out = std::ranges::min(iota(arc.width, kBearingCount), {}, odds_at);
  const auto between = [&](std::size_t one, std::size_t other) {
    return iota(one + 1, other) | std::views::transform(odds_at);
  };
  const Edge back = edge_of(between(out, in + kBearingCount) | std::views::reverse, in);
  const Edge on = edge_of(between(in, out), arc.width - 1 - in);
  const auto arc_by = [&](std::size_t Edge::*reach) {
    return Arc{(arc.first + in + kBearingCount - back.*reach) % kBearingCount,
               back.*reach + 1 + on.*reach, arc.ceiling, arc.takes_beacons};
  };
  return {arc_by(&Edge::likeliest), arc_by(&Edge::least), arc_by(&Edge::most)};
}

Extent extent_of(const AdoptedFault& echo, const Adjustment& adjustment,
                 std::vector<Witness> witnesses) {
  const Arc arc = Arc::of(echo.fault.detail);
  if (arc.takes_beacons) {
    add_beacons(echo, adjustment, witnesses);
  }
  Extent extent = sides_of(arc, witnesses);
  if (arc.is_low()) {
    std::array<double, kLevelCount - 1> odds{};
    for (const Witness& one : witnesses) {
      if (one.level < odds.size() && extent.likeliest.covers(one.bearing)) {
        odds.at(one.level) += one.log_odds;
      }
    }
    const Edge top = edge_of(odds, arc.ceiling);
    extent.likeliest.ceiling = top.likeliest;
    extent.least.ceiling = top.least;
    extent.most.ceiling = top.most;
  }
  return extent;
}

// The last witness on each side may share its step with the edge.
Reflector reflector_of(const AdoptedFault& echo, const Adjustment& adjustment) {
  constexpr double kMostNs = 30'000;
  const std::vector<Witness> witnesses = witnesses_of(echo, adjustment);
  auto [likeliest, least, most] = extent_of(echo, adjustment, witnesses);
  if (least.width < kBearingCount) {
    least.first += 1;
    least.width -= std::min<std::size_t>(least.width, 2);
    most.first += kBearingCount - 1;
    most.width = std::min(most.width + 2, kBearingCount);
  }
  if (likeliest.is_low()) {
    least.ceiling -= std::min<std::size_t>(least.ceiling, 1);
    ++most.ceiling;
  }
  Reflector reflector{likeliest.detail(), least.detail(), most.detail(), 0,
                      static_cast<std::int16_t>(
                          std::clamp(echo.value_m.x() / kLightMetresPerNs, -kMostNs, kMostNs))};
  for (const auto& [bearing, log_odds, level, stands_alone] : witnesses) {
    const bool is_in = least.covers(bearing, level);
    if (is_in == most.covers(bearing, level) && (is_in ? -log_odds : log_odds) > kToMoveAnEdge) {
      reflector.exceptions |= 1U << bearing / kBearingsInASector;
    }
  }
  return reflector;
}

// By bearing, how many levels from the bottom, or else from the top, the witnesses vouch for.
using Depths = std::array<std::size_t, kBearingCount>;

void limit_around(std::size_t bearing, std::size_t most, Depths& depths) {
  for (std::size_t step = 0; step <= 2 * kReach; ++step) {
    std::size_t& depth = depths.at((bearing + kBearingCount - kReach + step) % kBearingCount);
    depth = std::min(depth, most);
  }
}

// By bearing, how many levels from the bottom the story takes for reflected.
Depths skyline_of(const Arc& corrected, bool is_early) {
  Depths skyline{};
  for (std::size_t bearing = 0; bearing < kBearingCount; ++bearing) {
    const std::size_t levels = corrected.covers(bearing) ? corrected.ceiling : 0;
    skyline.at(bearing) = is_early ? kLevelCount - levels : levels;
  }
  return skyline;
}

// It takes one on each side, and none nearby that says otherwise.
Depths vouched_for(const Depths& agreed, const Depths& undisputed) {
  Depths vouched = undisputed;
  for (std::size_t bearing = 0; bearing < kBearingCount; ++bearing) {
    for (const std::size_t step : {std::size_t{1}, kBearingCount - 1}) {
      std::size_t deepest = 0;
      for (std::size_t reach = 0; reach <= kReach; ++reach) {
        deepest = std::max(deepest, agreed.at((bearing + reach * step) % kBearingCount));
      }
      vouched.at(bearing) = std::min(vouched.at(bearing), deepest);
    }
  }
  return vouched;
}

}  // namespace

bool is_a_strong_echo(const AdoptedFault& adopted) {
  return adopted.fault.kind == FaultKind::kSectorEcho && adopted.size_m() > kStrongEchoM;
}

bool may_be_a_reflection(const AdoptedFault& adopted) {
  const FaultKind kind = adopted.fault.kind;
  return adopted.size_m() > kStrongEchoM &&
         (kind == FaultKind::kSectorEcho || kind == FaultKind::kPathEcho ||
          kind == FaultKind::kDelay);
}

// What hides one path hides the lower ones too. So a direct reply vouches for higher paths, and a
// reflected one for lower.
TestedPaths tested_paths(const AdoptedFault& echo, const Adjustment& adjustment) {
  // The paths that the story corrects by it.
  Arc arc;
  if (adjustment.story().find(echo.fault) != nullptr && echo.fault.kind != FaultKind::kPathEcho) {
    arc = echo.fault.kind == FaultKind::kDelay ? Arc{0, kBearingCount} : Arc::of(echo.fault.detail);
  }
  const std::vector<Witness> witnesses = witnesses_of(echo, adjustment);
  const auto agreement = [&](const Witness& one) {
    return arc.covers(one.bearing, one.level) ? one.log_odds : -one.log_odds;
  };
  const auto depths = [&](bool of_direct) {
    const auto depth_of = [&](const Witness& one) {
      return of_direct ? kLevelCount - one.level : one.level + 1;
    };
    Depths undisputed = skyline_of(arc, echo.value_m.x() < 0);
    if (of_direct) {
      std::ranges::transform(undisputed, undisputed.begin(),
                             [](std::size_t levels) { return kLevelCount - levels; });
    }
    for (const Witness& one : witnesses) {
      if (agreement(one) < -kToMoveAnEdge) {
        limit_around(one.bearing, depth_of(one) - 1, undisputed);
      }
    }
    Depths agreed{};
    for (const Witness& one : witnesses) {
      if (agreement(one) > kToMoveAnEdge && one.stands_alone &&
          depth_of(one) <= undisputed.at(one.bearing)) {
        agreed.at(one.bearing) = std::max(agreed.at(one.bearing), depth_of(one));
      }
    }
    return vouched_for(agreed, undisputed);
  };
  const Depths reflected = depths(false);
  const Depths direct = depths(true);
  TestedPaths tested;
  for (std::size_t bearing = 0; bearing < kBearingCount; ++bearing) {
    tested.by_bearing.at(bearing) = {static_cast<std::uint8_t>(reflected.at(bearing)),
                                     static_cast<std::uint8_t>(kLevelCount - direct.at(bearing))};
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
    fault.detail = extent_of(faults[index], adjustment, witnesses_of(faults[index], adjustment))
                       .likeliest.detail();
    if (adjustment.story().find(fault) == nullptr) {
      (story ? *story : story.emplace(adjustment.story())).faults[index].fault = fault;
      moved.push_back(fault.subject);
    }
  }
  return story;
}

std::vector<std::vector<Reflector>> reflectors_of(const Adjustment& adjustment) {
  std::vector<std::vector<Reflector>> all(adjustment.evidence().stations.size());
  for (const AdoptedFault& echo :
       adjustment.story().faults | std::views::filter(is_a_strong_echo)) {
    const Reflector reflector = reflector_of(echo, adjustment);
    for (const int station : adjustment.evidence().struck_by(echo.fault)) {
      all[station].push_back(reflector);
    }
  }
  return all;
}

}  // namespace wam::engine
