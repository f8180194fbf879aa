#include "engine/calibration/sources/clock_finder.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <ranges>
#include <set>

#include "engine/calibration/median_line.h"
#include "engine/solving/solver.h"
#include "radio/adsb.h"

namespace wam::engine {
namespace {

// A crystal is a straight line to 200 ns for this long.
constexpr Duration kKeptFor = 8s;
constexpr Duration kClueGap = 100ms;
constexpr std::size_t kFewestPoints = 6;
constexpr std::size_t kMostPoints = 24;
constexpr double kLeastPointGapS = 0.05;
constexpr double kLeastSpanS = 0.7;
// An honest claim may be 200 m behind, and an altitude as far from the height.
constexpr double kToleranceNs = 1500;
constexpr std::size_t kFewestClaimants = 3;
constexpr double kFastestNsPerS = 300e3;

struct Point {
  double s = 0;
  double late_ns = 0;
  std::optional<Address> claimed_by;
};

bool is_sought(const ClockMember& member) { return member.piece != 0; }

bool is_larger(std::optional<std::uint16_t> piece, std::optional<std::uint16_t> other) {
  return piece && (!other || *piece < *other);
}

std::optional<Ecef> place_by_timing(const Bundle& reply, double altitude_m,
                                    std::span<const ClockMember> members) {
  constexpr double kRoughNs2 = 100 * 100;
  constexpr double kRoughM = 300;
  const auto piece_of = [&](const Stamp& stamp) { return members[stamp.station].piece; };
  const auto best = piece_of(std::ranges::min(reply.stamps, is_larger, piece_of));
  std::vector<Timing> timings;
  std::optional<RegionTime> epoch;
  for (const Stamp& stamp : reply.stamps) {
    if (const ClockMember& member = members[stamp.station]; best && member.piece == best) {
      epoch = epoch.value_or(member.map.value()(stamp.arrival()));
      timings.push_back({member.position, member.height_m,
                         member.map.value().ns_after(*epoch, stamp.arrival()), kRoughNs2});
    }
  }
  const auto solved =
      solve(timings, {.height = Height{altitude_m, kRoughM}, .worst_sigma_m = kRoughM});
  const Fix* const fix = std::get_if<Fix>(&solved);
  return fix != nullptr ? std::optional(fix->position_ecef_m) : std::nullopt;
}

std::optional<Ecef> place_by_claim(const Frame& frame, double altitude_m, const Ecef& hearer) {
  const std::optional<CompactPosition> claim = adsb_position(frame);
  const auto place = claim ? locate(*claim, to_geodetic(hearer)) : std::nullopt;
  return place ? std::optional(to_ecef({place->lat_deg, place->lon_deg, altitude_m}))
               : std::nullopt;
}

std::vector<Point> those_on(std::span<const Point> points, double late_ns, double ns_per_s) {
  std::vector<Point> near;
  std::ranges::copy_if(points, std::back_inserter(near), [&](const Point& point) {
    return std::abs(point.late_ns - late_ns - ns_per_s * point.s) < kToleranceNs;
  });
  return near;
}

// The newest point is first.
bool are_enough(std::span<const Point> points) {
  std::set<std::optional<Address>> claimants;
  for (const Point& point : points) {
    claimants.insert(point.claimed_by);
  }
  return points.size() >= kFewestPoints &&
         std::abs(points.front().s - points.back().s) > kLeastSpanS &&
         (claimants.contains(std::nullopt) || claimants.size() >= kFewestClaimants);
}

// The newest point is at 0. If it is off the line, the others may be from before a step.
std::optional<RegionMap> by_most(std::span<const Point> points, RegionMap map) {
  const auto [late_ns, ns_per_s] = median_line<Point>(points);
  map.fraction_ns = late_ns;
  map.rate = ns_per_s * 1e-9;
  const std::vector<Point> near = those_on(points, late_ns, ns_per_s);
  return std::abs(late_ns) < kToleranceNs && std::abs(ns_per_s) < kFastestNsPerS &&
                 3 * near.size() >= 2 * points.size() && are_enough(near)
             ? std::optional(map)
             : std::nullopt;
}

// False claims scatter, so the honest ones show even where they are outnumbered.
std::optional<RegionMap> by_a_minority(std::span<const Point> points, const RegionMap& map) {
  std::vector<Point> best;
  for (const Point& point : points) {
    if (std::abs(point.s) > kLeastSpanS) {
      std::vector<Point> near = those_on(points, 0, point.late_ns / point.s);
      if (near.size() > best.size() && are_enough(near)) {
        best = std::move(near);
      }
    }
  }
  return best.size() >= 2 * kFewestPoints ? by_most(best, map) : std::nullopt;
}

}  // namespace

void ClockFinder::hear(const Bundle& reply, std::span<ClockMember> members) {
  if (std::ranges::none_of(reply.stamps, [&](const Stamp& stamp) {
        const ClockMember& member = members[stamp.station];
        return is_sought(member) && reply.came - member.sought_at >= kClueGap;
      })) {
    return;
  }
  const double altitude_m = mode_s_altitude(reply.frame).value().ft * kMetresPerFoot;
  const Ecef& hearer = members[reply.stamps.front().station].position;
  if (const auto timed = place_by_timing(reply, altitude_m, members)) {
    clues_.push_back({reply, *timed});
  } else if (const auto claimed = place_by_claim(reply.frame, altitude_m, hearer)) {
    clues_.push_back({reply, *claimed, mode_s_sender(reply.frame).value().address});
  } else {
    return;
  }
  for (const Stamp& stamp : reply.stamps) {
    members[stamp.station].sought_at = reply.came;
  }
}

void ClockFinder::forget_old(WallTime now) {
  std::erase_if(clues_, [&](const Clue& clue) { return now - clue.reply.came > kKeptFor; });
}

std::optional<RegionMap> ClockFinder::find(std::size_t member,
                                           std::span<const ClockMember> members) const {
  const ClockMember& own = members[member];
  // A clock that is known already is moved only by better ones.
  const bool is_choosy = own.map && !std::ranges::all_of(members, is_sought);
  std::optional<RegionMap> map;
  std::vector<Point> points;
  std::vector<RegionTime> heard;
  for (const Clue& clue : clues_ | std::views::reverse) {
    const auto stamp = std::ranges::find(clue.reply.stamps, member, &Stamp::station);
    if (stamp == clue.reply.stamps.end() ||
        (map &&
         std::abs(to_seconds(stamp->arrival() - map->from) - points.back().s) < kLeastPointGapS)) {
      continue;
    }
    const auto flight_ns = [&](const ClockMember& to) {
      return flight_time_ns((clue.place - to.position).norm(), kTypicalHeightM, to.height_m);
    };
    heard.clear();
    for (const Stamp& other : clue.reply.stamps) {
      const ClockMember& known = members[other.station];
      if (other.station != member && known.map &&
          (!is_choosy || is_larger(known.piece, own.piece))) {
        heard.push_back((*known.map)(other.arrival()) +
                        round_ns(flight_ns(own) - flight_ns(known)));
      }
    }
    if (!heard.empty()) {
      map = map.value_or(RegionMap{stamp->arrival(), median(heard)});
      points.push_back({to_seconds(stamp->arrival() - map->from),
                        -map->ns_after(median(heard), stamp->arrival()), clue.claimed_by});
    }
    if (points.size() == (own.map ? 1 : 2) * kMostPoints) {
      break;
    }
  }
  if (!map || points.size() < kFewestPoints) {
    return std::nullopt;
  }
  const auto found = by_most(std::span(points).first(std::min(points.size(), kMostPoints)), *map);
  return found || own.map ? found : by_a_minority(points, *map);
}

std::optional<Stamp> ClockFinder::founder(std::span<const ClockMember> members) const {
  struct Candidate {
    std::size_t clues = 0;
    bool meets_known = false;
    Stamp newest;
  };
  std::vector<Candidate> candidates(members.size());
  for (const Clue& clue : clues_) {
    const bool has_known = std::ranges::any_of(clue.reply.stamps, [&](const Stamp& stamp) {
      return members[stamp.station].map.has_value();
    });
    for (const Stamp& stamp : clue.reply.stamps) {
      Candidate& candidate = candidates[stamp.station];
      candidate = {candidate.clues + 1, candidate.meets_known || has_known, stamp};
    }
  }
  std::erase_if(candidates, [](const Candidate& candidate) {
    return candidate.meets_known || candidate.clues < 2 * kFewestPoints;
  });
  if (candidates.empty()) {
    return std::nullopt;
  }
  return std::ranges::max(candidates, {}, &Candidate::clues).newest;
}

}  // namespace wam::engine
