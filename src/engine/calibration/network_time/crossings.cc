#include "engine/calibration/network_time/crossings.h"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <ranges>

#include "engine/calibration/network_time/cross_check.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// A reply that tells less is too far from linear, and one that fits worse has an echo in it.
constexpr double kWorstSigmaNs = 200;
constexpr double kWorstChiSquarePerSpare = 5;
constexpr double kLeastFactor = 1e-9;  // Less is rounding.

struct Member {
  Arrival arrival;
  StationTime stamp;
  PartId part = 0;
};
using Members = boost::container::static_vector<Member, kMostArrivals>;

StationTime stamp_of(const ReplySample& sample, const ClockTable& table) {
  const std::span<const Duration> late = table.mode_ac_late();
  const std::optional<StationIndex> station = sample.kind == SignalKind::kModeAc && !late.empty()
                                                  ? table.sites().index_of(sample.station)
                                                  : std::nullopt;
  return station ? sample.arrival - late[*station] : sample.arrival;
}

// Empty if a station has heard the frame twice, so that it may be of two replies.
Members members_of(std::span<const ReplySample> reply, const Records& records,
                   const ClockTable& table) {
  Members members;
  for (const ReplySample& sample : reply.first(std::min(reply.size(), kMostArrivals))) {
    const StationTime stamp = stamp_of(sample, table);
    const auto calibrated = table.calibrate(sample.station, stamp, sample.signal_centi_dbfs);
    const Arrival* arrival = std::get_if<Arrival>(&calibrated);
    if (arrival == nullptr || !records.stations[arrival->station()].adjusted) {
      continue;
    }
    const auto same = std::ranges::find(members, arrival->station(),
                                        [](const Member& one) { return one.arrival.station(); });
    if (same == members.end()) {
      members.push_back({*arrival, stamp, records.stations[arrival->station()].adjusted->part});
    } else if (same->stamp != stamp) {
      return {};
    }
  }
  return members;
}

// Moves the members that share the commonest `key` to the front, and returns how many they are.
template <class Key>
std::size_t put_commonest_first(std::span<Member> members, Key key) {
  const auto count_of = [&](const Member& member) {
    return std::ranges::count(members, key(member), key);
  };
  const bool has_most = 2 * count_of(members.front()) >= std::ssize(members);
  const auto commonest = key(has_most ? members.front() : std::ranges::max(members, {}, count_of));
  return members.size() - std::ranges::stable_partition(members, [&](const Member& member) {
                            return key(member) == commonest;
                          }).size();
}

// A reply, linearised about the fix that its `home` first members give.
struct Solved {
  Members members;
  std::size_t home = 0;
  CrossCheck check;  // With a row for every member, and last for the height.
};

bool solve_at_home(Solved& reply, double pressure_alt_m, const ClockTable& table,
                   const HeightMap& heights, Air air) {
  boost::container::static_vector<Timing, kMostArrivals> timings;
  for (const Member& member : reply.members) {
    const Site& site = table.sites()[member.arrival.station()];
    timings.push_back({site.position_ecef_m, site.height_m,
                       to_ns(member.arrival.time() - reply.members.front().arrival.time()),
                       member.arrival.variance_ns2(), std::nullopt, air});
  }
  const Height height =
      heights.at(timings.front().station_ecef_m, pressure_alt_m).height_at(pressure_alt_m);
  const auto solved =
      solve({timings.data(), reply.home},
            {.height = height, .worst_sigma_m = 1e3, .most_exclusions = 0, .worst_misfit = 1e9});
  const Fix* fix = std::get_if<Fix>(&solved);
  if (fix == nullptr) {
    return false;
  }
  reply.check = cross_check({timings.data(), timings.size()}, height, *fix);
  for (std::size_t i = 0; i < timings.size(); ++i) {
    const Echo echo = table.echo_towards(reply.members[i].arrival.station(), fix->position_ecef_m);
    CrossCheck::Row& row = reply.check.rows[i];
    row.residual_m -= echo.late_ns * kLightMetresPerNs;
    row.weight =
        1 / ((timings[i].variance_ns2 + square(echo.sigma_ns)) * square(kLightMetresPerNs));
  }
  return true;
}

// The normal equations of a reply's place and send time, and then of how late each part is.
struct Equations {
  static constexpr int kMost = 4 + kMostArrivals;

  boost::container::static_vector<const Member*, kMostArrivals> firsts;  // Of each part.
  Eigen::Matrix<double, Eigen::Dynamic, Eigen::Dynamic, 0, kMost, kMost> information;
  Eigen::Matrix<double, Eigen::Dynamic, 1, 0, kMost> gradient;
  double squares = 0;
  int spare = 0;

  // Of the members at home, and of `guest`. No part is taken to be nearly right: two groups of them
  // would then vouch for each other while they drift apart.
  Equations(const Solved& reply, std::optional<PartId> guest) {
    const auto part_of = [](const Member* member) { return member->part; };
    boost::container::static_vector<std::pair<std::size_t, int>, kMostArrivals + 1> rows;
    for (std::size_t i = 0; i < reply.members.size(); ++i) {
      const Member& member = reply.members[i];
      if (i < reply.home || member.part == guest) {
        const auto part = std::ranges::find(firsts, member.part, part_of) - firsts.begin();
        rows.emplace_back(i, 4 + part);
        firsts.resize(std::max<std::size_t>(firsts.size(), part + 1), &member);
      }
    }
    rows.emplace_back(reply.members.size(), 0);
    const int size = 4 + static_cast<int>(firsts.size());
    information.setZero(size, size);
    gradient.setZero(size);
    for (const auto& [i, column] : rows) {
      const CrossCheck::Row& row = reply.check.rows[i];
      const std::array places{0, 1, 2, 3, column};
      const std::array slopes{row.slope[0], row.slope[1], row.slope[2], row.slope[3],
                              column > 0 ? kLightMetresPerNs : 0};
      for (std::size_t one = 0; one < places.size(); ++one) {
        for (std::size_t other = 0; other < places.size(); ++other) {
          information(places[other], places[one]) += row.weight * slopes[other] * slopes[one];
        }
        gradient[places[one]] += row.weight * row.residual_m * slopes[one];
      }
      squares += row.weight * square(row.residual_m);
      ++spare;
    }
    for (int column = 0; column < 4; ++column) {
      eliminate(column);
    }
  }

  void eliminate(int column) {
    const double weight = information(column, column);
    const double value = gradient[column] / weight;
    const decltype(gradient) shared = information.col(column);
    information -= (shared / weight).lazyProduct(shared.transpose());
    gradient -= value * shared;
    squares -= weight * square(value);
    --spare;
  }

  // What they say of that part, given the others. What is left is independent of that.
  bool take(int part, bool joins, std::vector<Crossing>& crossings) {
    const int column = 4 + part;
    const double weight = information(column, column);
    if (!(weight * square(kWorstSigmaNs) > 1)) {
      return false;
    }
    const Member& own = *firsts[part];
    Crossing crossing{{{own.arrival.station(), own.stamp, 1}},
                      -gradient[column] / weight,
                      static_cast<float>(1 / weight),
                      joins};
    for (int i = 0; i < std::ssize(firsts); ++i) {
      const double factor = information(4 + i, column) / weight;
      if (i != part && std::abs(factor) > kLeastFactor) {
        crossing.ends.push_back({firsts[i]->arrival.station(), firsts[i]->stamp, factor});
        crossing.sum_ns += factor * to_ns(firsts[i]->arrival.time() - own.arrival.time());
      }
    }
    crossings.push_back(std::move(crossing));
    eliminate(column);
    return true;
  }
};

// Of the parts at home, or else the one of `guest` against them.
void add_crossings(const Solved& reply, std::optional<PartId> guest,
                   std::vector<Crossing>& crossings) {
  Equations left(reply, guest);
  const int parts = static_cast<int>(left.firsts.size());
  const std::size_t before = crossings.size();
  if (left.spare < 2 || (guest && !left.take(parts - 1, true, crossings))) {
    return;
  }
  for (int count = guest ? 2 : 1, best = 0; count < parts; ++count) {
    left.information.diagonal().tail(parts).maxCoeff(&best);
    left.take(best, false, crossings);
  }
  if (!(left.squares < kWorstChiSquarePerSpare * (left.spare + 1))) {
    crossings.resize(before);
  } else if (guest) {
    crossings.resize(before + 1);
  }
}

void add_crossings(const Solved& reply, std::vector<Crossing>& crossings) {
  add_crossings(reply, std::nullopt, crossings);
  for (const Member& guest : reply.members | std::views::drop(reply.home)) {
    if (&*std::ranges::find(reply.members, guest.part, &Member::part) == &guest) {
      add_crossings(reply, guest.part, crossings);
    }
  }
}

bool spans_parts(std::span<const ReplySample> reply, const Records& records, const Sites& sites) {
  std::optional<PartId> part;
  return std::ranges::any_of(reply, [&](const ReplySample& sample) {
    const auto index = sites.index_of(sample.station);
    if (!index || !records.stations[*index].adjusted) {
      return false;
    }
    const PartId own = records.stations[*index].adjusted->part;
    return std::exchange(part, own).value_or(own) != own;
  });
}

}  // namespace

void find_crossings(std::span<const ReplySample> samples, const Records& records,
                    const ClockTable& table, const HeightMap& heights, Air air,
                    std::vector<Crossing>& crossings) {
  each_reply(samples, kReplySpreadOverIslands, [&](std::span<const ReplySample> reply) {
    const std::optional<std::int32_t> altitude_ft = reply.front().altitude_ft;
    if (!altitude_ft || !spans_parts(reply, records, table.sites())) {
      return;
    }
    Solved solved{members_of(reply, records, table)};
    if (solved.members.size() <= kFewestArrivals) {
      return;
    }
    const std::span members(solved.members.data(), solved.members.size());
    solved.home =
        put_commonest_first(members, [](const Member& one) { return one.arrival.island(); });
    put_commonest_first(members.first(solved.home), [](const Member& one) { return one.part; });
    if (solve_at_home(solved, *altitude_ft * kMetresPerFoot, table, heights, air)) {
      add_crossings(solved, crossings);
    }
  });
}

}  // namespace wam::engine
