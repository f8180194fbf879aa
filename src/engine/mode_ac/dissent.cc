#include "engine/mode_ac/dissent.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <cmath>

#include "engine/estimation/track_filter.h"
#include "engine/mode_ac/tracking/detection.h"

namespace wam::engine {
namespace {

// A miss is no longer than a frame.
constexpr double kMostMissM = 40'000;
// Between two arrivals of one reply, at stations that are neighbours.
constexpr Duration kLongestGap = 300us;
// Among more in a tick, too many are of a neighbour's reply with the same code.
constexpr std::size_t kMostLeftovers = 256;
// With no plot to tell, a crowd's garbled replies would often pass for one that fits nowhere.
constexpr std::size_t kMostToBeOfOneReply = 64;

// A station dissents from its third miss in a row.
constexpr float kGain = 0.125F;
constexpr float kDissentingShare = 0.3F;
constexpr float kLeastShare = 0.02F;
// The share by which one station must lead the others to be singled out.
constexpr float kLead = 0.1F;
constexpr Duration kLasts = 1min;

// Whether these are of one reply, as far as can be told, and fit no place.
bool fit_nowhere(std::span<const Leftover> heard, const Context& context) {
  const auto is_apart = [&](const Leftover& one) {
    return std::ranges::count(heard, one.station, &Leftover::station) > 1 ||
           context.clocks().island_of(one.station) != context.clocks().island_of(heard[0].station);
  };
  if (heard.size() <= kFewestArrivals || heard.size() > kMostHearings ||
      std::ranges::any_of(heard, is_apart)) {
    return false;
  }
  const Timings timings =
      timings_of(Group(heard.begin(), heard.end()), heard[0].time, std::nullopt, context);
  const auto solved = solve_roughly(timings, std::nullopt, std::nullopt);
  const auto* reason = std::get_if<NoFix>(&solved);
  return reason != nullptr && *reason >= NoFix::kInconsistent;
}

bool can_be_missed(const Plot& plot) {
  return !plot.in_crowd() && plot.spacing_m >= kMostMissM && plot.hearings.size() < kMostHearings;
}

// Those that may miss a plot, or be enough to fit nowhere. By code, and then by time.
std::vector<Leftover> telling_leftovers(std::span<const Plot> plots,
                                        std::span<const Leftover> leftovers) {
  if (leftovers.size() > kMostLeftovers) {
    return {};
  }
  std::bitset<kCodeCount> plotted;
  for (const Plot& plot : plots) {
    if (can_be_missed(plot)) {
      plotted.set(plot.code % kCodeCount);
    }
  }
  std::array<std::uint8_t, kMostLeftovers> alike{};  // By the low bits of the code.
  if (leftovers.size() <= kMostToBeOfOneReply) {
    for (const Leftover& one : leftovers) {
      ++alike[one.code % alike.size()];
    }
  }
  std::vector<Leftover> telling;
  std::ranges::copy_if(leftovers, std::back_inserter(telling), [&](const Leftover& one) {
    return plotted[one.code % kCodeCount] || alike[one.code % alike.size()] > kFewestArrivals;
  });
  std::ranges::stable_sort(telling, {},
                           [](const Leftover& one) { return std::pair(one.code, one.time); });
  return telling;
}

}  // namespace

std::optional<double> miss_m(const Plot& plot, const Leftover& leftover, const Context& context) {
  const ClockTable& clocks = context.clocks();
  // Another island's plots are all missed alike, by the offset between the two.
  if (plot.code != leftover.code || plot.trust == Trust::kDoubtful ||
      clocks.island_of(plot.hearings.front().station) != clocks.island_of(leftover.station) ||
      std::ranges::count(plot.hearings, leftover.station, &Hearing::station) > 0) {
    return std::nullopt;
  }
  const Ecef position = plot.position();
  const double late_m =
      cue_of(timing_of(leftover, context.to_network(plot.time), Prior{position}, context), position,
             vertical_at(position).height_m, rough_axes(position))
          .sent_m;
  return std::abs(late_m) > kResidualWindowM && std::abs(late_m) < kMostMissM
             ? std::optional(late_m)
             : std::nullopt;
}

std::vector<StationId> Dissent::hear(std::span<const Plot> plots,
                                     std::span<const Leftover> leftovers, const Context& context) {
  const auto id_of = [&](const auto& heard) { return context.sites()[heard.station].id; };
  const WallTime now = context.tick().time;
  const std::vector<Leftover> rest = telling_leftovers(plots, leftovers);
  // Few stations have a record. Ids that share a bit only cost time.
  constexpr std::size_t kBits = 4096;
  std::bitset<kBits> has_missed;
  for (const auto& [station, record] : records_) {
    has_missed.set(station % kBits);
  }
  std::vector<StationId> involved;
  for (const Plot& plot : plots) {
    for (const Hearing& hearing : plot.hearings) {
      if (has_missed[id_of(hearing) % kBits]) {
        note_fit(id_of(hearing), now);
      }
    }
    if (!can_be_missed(plot)) {
      continue;
    }
    for (const Leftover& other : std::ranges::equal_range(rest, plot.code, {}, &Leftover::code)) {
      if (!miss_m(plot, other, context)) {
        continue;
      }
      has_missed.set(id_of(other) % kBits);
      if (note_miss(id_of(other), now)) {
        involved.push_back(id_of(other));
        std::ranges::transform(plot.hearings, std::back_inserter(involved), id_of);
      }
    }
  }
  if (leftovers.size() > kMostToBeOfOneReply) {
    return involved;
  }
  const auto are_apart = [](const Leftover& one, const Leftover& next) {
    return one.code != next.code || next.time - one.time > kLongestGap;
  };
  for (auto first = rest.begin(); first != rest.end();) {
    const auto end =
        std::ranges::next(std::adjacent_find(first, rest.end(), are_apart), 1, rest.end());
    const std::span<const Leftover> reply(std::exchange(first, end), end);
    if (fit_nowhere(reply, context)) {
      std::vector<StationId> stations;
      std::ranges::transform(reply, std::back_inserter(stations), id_of);
      if (note_misfit(stations, now)) {
        involved.insert(involved.end(), stations.begin(), stations.end());
      }
    }
  }
  return involved;
}

float Dissent::share_of(StationId station) const {
  const auto found = records_.find(station);
  return found != records_.end() ? found->second.share : 0;
}

void Dissent::note_fit(StationId station, WallTime now) {
  if (const auto found = records_.find(station); found != records_.end()) {
    auto& [share, dissented] = found->second;
    share *= 1 - kGain;
    if (share < kLeastShare && now - dissented >= kLasts) {
      records_.erase(found);
    }
  }
}

bool Dissent::note_miss(StationId station, WallTime now) {
  auto& [share, dissented] = records_[station];
  share += kGain * (1 - share);
  return share > kDissentingShare && now - std::exchange(dissented, now) >= kLasts;
}

// One station can spoil a reply of five. If other replies have singled one out, it takes the blame.
bool Dissent::note_misfit(std::span<const StationId> stations, WallTime now) {
  std::vector<StationId> blamed(stations.begin(), stations.end());
  std::ranges::stable_sort(blamed, std::greater(), [&](StationId one) { return share_of(one); });
  if (blamed.size() == kFewestArrivals + 1 && share_of(blamed[0]) > share_of(blamed[1]) + kLead) {
    blamed.resize(1);
  }
  return std::ranges::count_if(blamed, [&](StationId one) { return note_miss(one, now); }) > 0;
}

std::vector<StationId> Dissent::dissenters(WallTime now) const {
  std::vector<StationId> stations;
  for (const auto& [station, record] : records_) {
    if (now - record.dissented < kLasts) {
      stations.push_back(station);
    }
  }
  return stations;
}

}  // namespace wam::engine
