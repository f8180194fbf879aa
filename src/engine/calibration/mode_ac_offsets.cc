#include "engine/calibration/mode_ac_offsets.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "base/contains.h"
#include "engine/calibration/network_time/graph_fit.h"
#include "engine/calibration/order_statistics.h"
#include "engine/calibration/time_map.h"
#include "engine/routing.h"
#include "engine/solving/solver.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// An airliner flies 30 m in this time. It is as often before as after, so that averages out.
constexpr Duration kFarthestApart = 120ms;
constexpr Duration kReplyWaits = 200ms;
constexpr Duration kLevelKept = 800ms;
// Over the longest frame, by which the stamps of two makes can differ. Radars ask further apart.
constexpr Duration kWidestOffsets = 150us;

constexpr Duration kAlike = 200ns;

// Of a difference between two stations: four stamps' noise, and the flight for each millisecond.
constexpr double kNoiseNs = 45;
constexpr double kFlightNsPerMs = 0.7;
constexpr double kAgreeingSigmas = 3.5;
// Another aircraft at that level gives a difference of its own at each place.
constexpr std::uint8_t kLeadToKnow = 4;
constexpr std::uint8_t kMostLead = 12;
// So that a receiver that is changed a little is followed too.
constexpr double kSharpestNs = 8;

constexpr double kKnownNs = 20;
constexpr std::size_t kHubs = 3;

// Less does a fix no harm, and may be noise.
constexpr double kLeastCorrectedNs = 60;
constexpr double kTellingSigmas = 4;
// Fewer do not say which of them are the odd ones.
constexpr std::size_t kFewestCompared = 5;

// Limits on work and on the saved state, for each station.
constexpr std::size_t kMostLevels = 64;
constexpr std::size_t kMostReplies = 2;
constexpr std::size_t kMostPairs = 16;

// The offset that goes uncorrected: that of two stations in three. With no such majority it stays
// as it is, or two makes would be corrected by turns.
double usual_ns(std::vector<double>& own_ns, std::vector<double>& beyond_ns) {
  const double middle_ns = median(own_ns);
  const auto alike = std::ranges::count_if(
      own_ns, [=](double ns) { return std::abs(ns - middle_ns) < kLeastCorrectedNs; });
  return 3 * alike >= 2 * std::ssize(own_ns) ? middle_ns : median(beyond_ns);
}

}  // namespace

void ModeAcOffsets::Pair::vote(double apart_ns, double own_weight, Address by) {
  if (lead == 0) {
    *this = {static_cast<float>(apart_ns), static_cast<float>(own_weight), 1, {by}};
    return;
  }
  if (square(apart_ns - mean_ns) > square(kAgreeingSigmas) * (1 / own_weight + 1 / weight)) {
    --lead;
    return;
  }
  mean_ns += static_cast<float>((apart_ns - mean_ns) * own_weight / (weight + own_weight));
  weight = static_cast<float>(std::min(weight + own_weight, 1 / square(kSharpestNs)));
  lead = std::min<std::uint8_t>(lead + 1, kMostLead);
  if (!contains(aircraft, by)) {
    aircraft = {by, aircraft[0], aircraft[1]};
  }
}

// A wingman's replies would pass for an offset, but only beside one aircraft.
bool ModeAcOffsets::Pair::is_known() const {
  return lead >= kLeadToKnow && weight * square(kKnownNs) > 1 && aircraft.back() != 0;
}

void ModeAcOffsets::hear(const Reception& reception, const Sites& sites, WallTime now) {
  levels_.resize(sites.size());
  const std::optional<StationIndex> station = sites.index_of(reception.station);
  if (station && levels_[*station].size() < kMostLevels) {
    levels_[*station].push_back(
        {mode_ac_code(reception.frame), reception.station, reception.arrival, now});
  }
}

void ModeAcOffsets::study(std::span<const ReplySample> samples, const ClockTable& table,
                          WallTime now) {
  const auto is_due = [&](const Reply& reply) {
    return std::chrono::abs(now - reply.came) >= kReplyWaits;
  };
  levels_.resize(table.sites().size());
  for (const Reply& reply : replies_ | std::views::filter(is_due)) {
    measure(reply, table);
  }
  std::erase_if(replies_, is_due);
  for (std::vector<Level>& levels : levels_) {
    std::erase_if(levels,
                  [&](const Level& one) { return std::chrono::abs(now - one.came) > kLevelKept; });
  }

  const int bits = sample_bits(table.sites().network());
  each_reply(samples, kReplySpread, [&](std::span<const ReplySample> heard) {
    const std::optional<Code> code = gillham_code(heard.front().altitude_ft.value());
    if (heard.size() > 1 && code && is_sampled_level(*code, now, bits) &&
        replies_.size() < kMostReplies * table.sites().size()) {
      Reply& reply = replies_.emplace_back(Reply{heard.front().aircraft, *code, now});
      for (const ReplySample& sample : heard) {
        reply.arrivals.emplace_back(sample.station, sample.arrival);
      }
    }
  });
}

// By rising time.
std::vector<ModeAcOffsets::Shift> ModeAcOffsets::shifts_of(const Reply& reply,
                                                           const ClockTable& table) const {
  std::vector<Shift> shifts;
  for (const auto& [id, arrival] : reply.arrivals) {
    const std::optional<StationIndex> station = table.sites().index_of(id);
    const auto heard =
        station && !table.refuses(*station) ? table.rough_time(*station, arrival) : std::nullopt;
    if (!heard) {
      continue;
    }
    for (const Level& level : levels_[*station]) {
      if (level.code == reply.code && level.station == id &&
          std::chrono::abs(level.arrival - arrival) < kFarthestApart) {
        shifts.push_back({table.rough_time(*station, level.arrival).value() - *heard, id});
      }
    }
  }
  std::ranges::sort(shifts, {}, [](const Shift& one) { return std::pair(one.time, one.station); });
  return shifts;
}

// Some three of a reply's stations are of one make. Another aircraft's reply is shifted differently
// at each, unless they stand together.
bool ModeAcOffsets::has_three_alike(std::span<const Shift> run, const Sites& sites) {
  constexpr float kLeastSpacingM = 2000;
  std::vector<Duration> times;
  for (const Shift& shift : run) {
    if (sites.spacing_m(sites.index_of(shift.station).value()) >= kLeastSpacingM) {
      times.push_back(shift.time);
      if (times.size() >= 3 && shift.time - times.end()[-3] < kAlike) {
        return true;
      }
    }
  }
  return false;
}

// Aircraft that follow each other round a circuit are all displaced alike, and so agree on false
// offsets. But such a reply fits a place of its own, as it was stamped.
bool ModeAcOffsets::is_from_elsewhere(const Reply& reply, std::span<const Shift> run,
                                      const ClockTable& table) {
  constexpr std::size_t kMostSolved = 9;
  constexpr double kAnyWeatherM = 300;
  constexpr double kAnyPlaceM = 1e4;

  const Sites& sites = table.sites();
  std::vector<Shift> widest(run.begin(), run.end());
  std::ranges::stable_sort(widest, std::greater{}, [&](const Shift& one) {
    return sites.spacing_m(sites.index_of(one.station).value());
  });
  widest.resize(std::min(widest.size(), kMostSolved));
  const auto [least, most] = std::ranges::minmax(widest, {}, &Shift::time);
  if (most.time - least.time < kAlike) {
    return false;
  }
  std::vector<Timing> timings;
  std::optional<NetworkTime> epoch;
  for (const Shift& shift : widest) {
    const StationIndex station = sites.index_of(shift.station).value();
    const auto own =
        std::ranges::find(reply.arrivals, shift.station, &std::pair<StationId, StationTime>::first);
    const NetworkTime heard = table.rough_time(station, own->second).value() + shift.time;
    epoch = epoch.value_or(heard);
    timings.push_back({sites[station].position_ecef_m, sites[station].height_m,
                       to_ns(heard - *epoch), square(kNoiseNs)});
  }
  const Height level{gillham_altitude_ft(reply.code).value() * kMetresPerFoot, kAnyWeatherM};
  const auto solved =
      solve(timings, {.height = level, .worst_sigma_m = kAnyPlaceM, .most_exclusions = 0});
  const NoFix* const reason = std::get_if<NoFix>(&solved);
  return reason == nullptr || *reason < NoFix::kInconsistent;
}

// By the nearest Mode C reply that no other at that level has come close to.
void ModeAcOffsets::measure(const Reply& reply, const ClockTable& table) {
  std::vector<Shift> shifts = shifts_of(reply, table);
  std::span<Shift> best;
  for (auto first = shifts.begin(); first != shifts.end();) {
    const auto last = std::adjacent_find(
        first, shifts.end(),
        [](const Shift& one, const Shift& next) { return next.time - one.time > kWidestOffsets; });
    const std::span<Shift> run(first, std::ranges::next(last, 1, shifts.end()));
    first += std::ssize(run);
    if (run.size() < kFewestArrivals || run.back().time - run.front().time > kWidestOffsets ||
        (!best.empty() &&
         std::chrono::abs(run.front().time) > std::chrono::abs(best.front().time))) {
      continue;
    }
    if (!has_three_alike(run, table.sites()) || is_from_elsewhere(reply, run, table)) {
      continue;
    }
    std::ranges::sort(run, {}, &Shift::station);
    best = std::ranges::adjacent_find(run, {}, &Shift::station) == run.end() ? run : best;
  }
  // Against the lowest ids, so that replies which different stations heard meet in the same pairs.
  for (std::size_t hub = 0; hub < std::min(best.size(), kHubs); ++hub) {
    const double flight_ns = kFlightNsPerMs * 1e3 * to_seconds(best[hub].time);
    for (const Shift& other : best.subspan(hub + 1)) {
      const std::pair stations(best[hub].station, other.station);
      if (pairs_.size() < kMostPairs * table.sites().size() || pairs_.contains(stations)) {
        pairs_[stations].vote(to_ns(other.time - best[hub].time),
                              1 / (square(kNoiseNs) + square(flight_ns)), reply.aircraft);
      }
    }
  }
}

bool ModeAcOffsets::review(const Sites& sites) {
  const bool is_full = pairs_.size() >= kMostPairs * sites.size();
  pairs_.erase(std::remove_if(pairs_.begin(), pairs_.end(),
                              [&](const auto& each) {
                                return is_full && (!each.second.is_known() ||
                                                   !sites.index_of(each.first.first) ||
                                                   !sites.index_of(each.first.second));
                              }),
               pairs_.end());
  const Offsets before = std::exchange(late_, fit(sites));
  return late_ != before;
}

ModeAcOffsets::Offsets ModeAcOffsets::fit(const Sites& sites) const {
  const auto tells = [](const auto& each) {
    const Pair& pair = each.second;
    return pair.is_known() && std::abs(pair.mean_ns) > kLeastCorrectedNs &&
           square(pair.mean_ns) * pair.weight > square(kTellingSigmas);
  };
  if (std::ranges::none_of(pairs_, tells)) {
    return {};
  }
  std::vector<GraphFit::Edge> edges;
  std::vector<GraphFit::Difference> differences;
  for (const auto& [stations, pair] : pairs_) {
    const auto one = sites.index_of(stations.first);
    const auto other = sites.index_of(stations.second);
    if (one && other && pair.is_known()) {
      edges.emplace_back(*one, *other);
      differences.push_back({pair.mean_ns, pair.weight});
    }
  }
  GraphFit graph;
  graph.plan(sites.size(), edges);
  const std::vector<double>& late_ns = graph.solve(differences);
  std::map<GraphFit::Node, std::vector<StationIndex>> compared;
  for (StationIndex station = 0; station < sites.size(); ++station) {
    compared[graph.root_of(station)].push_back(station);
  }
  Offsets late;
  for (auto& [root, stations] : compared) {
    if (stations.size() < kFewestCompared) {
      continue;
    }
    std::vector<double> own_ns;
    std::vector<double> beyond_ns;  // What is in force.
    for (const StationIndex station : stations) {
      const auto in_force = late_.find(sites[station].id);
      own_ns.push_back(late_ns[station]);
      beyond_ns.push_back(late_ns[station] -
                          (in_force != late_.end() ? to_ns(in_force->second) : 0));
    }
    const double middle_ns = usual_ns(own_ns, beyond_ns);
    for (const StationIndex station : stations) {
      if (const double off_ns = late_ns[station] - middle_ns;
          std::abs(off_ns) > kLeastCorrectedNs) {
        late[sites[station].id] = round_ns(off_ns);
      }
    }
  }
  return late;
}

bool ModeAcOffsets::has_measured(StationId station) const {
  return std::ranges::any_of(pairs_, [&](const auto& each) {
    return (each.first.first == station || each.first.second == station) && each.second.is_known();
  });
}

std::vector<Duration> ModeAcOffsets::late(const Sites& sites) const {
  std::vector<Duration> all(late_.empty() ? 0 : sites.size());
  for (const auto& [id, time] : late_) {
    if (const std::optional<StationIndex> station = sites.index_of(id)) {
      all[*station] = time;
    }
  }
  return all;
}

}  // namespace wam::engine
