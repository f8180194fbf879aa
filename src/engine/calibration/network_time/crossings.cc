#include "engine/calibration/network_time/crossings.h"

#include <Eigen/Cholesky>
#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <boost/container/static_vector.hpp>

#include "engine/calibration/network_time/cross_check.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// A reply that tells less is too far from linear, and one that fits worse has an echo in it.
constexpr double kWorstSigmaNs = 200;
constexpr double kWorstChiSquarePerSpare = 5;

struct Member {
  Arrival arrival;
  StationTime stamp;
  PartId part = 0;
};
using Members = boost::container::static_vector<Member, kMostArrivals>;

// Empty if a station has heard the frame twice, so that it may be of two replies.
Members members_of(std::span<const ReplySample> reply, const Records& records,
                   const ClockTable& table) {
  Members members;
  for (const ReplySample& sample : reply.first(std::min(reply.size(), kMostArrivals))) {
    const auto calibrated =
        table.calibrate(sample.station, sample.arrival, sample.signal_centi_dbfs);
    const Arrival* arrival = std::get_if<Arrival>(&calibrated);
    if (arrival == nullptr || !records.stations[arrival->station()].adjusted) {
      continue;
    }
    const auto same = std::ranges::find(members, arrival->station(),
                                        [](const Member& one) { return one.arrival.station(); });
    if (same == members.end()) {
      members.push_back(
          {*arrival, sample.arrival, records.stations[arrival->station()].adjusted->part});
    } else if (same->stamp != sample.arrival) {
      return {};
    }
  }
  return members;
}

// Moves the members that share the commonest `key` to the front, and returns how many they are.
template <class Key>
std::size_t put_commonest_first(std::span<Member> members, Key key) {
  const auto commonest = key(*std::ranges::max_element(members, {}, [&](const Member& member) {
    return std::ranges::count(members, key(member), key);
  }));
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

// How late `part` is against that of the first member, in nanoseconds. The other parts at home may
// be off too. Were they taken as right, every part would be moved for the error of any one.
std::optional<Discrepancy> lateness_of(PartId part, const Solved& reply) {
  using Vector = Eigen::Matrix<double, 5, 1>;
  struct Sums {
    Vector slope = Vector::Zero();
    double residual = 0;
    double weight = 1 / square(kWorstTieNs * kLightMetresPerNs);
  };
  boost::container::small_flat_map<PartId, Sums, 8> others;
  Eigen::Matrix<double, 5, 5> information = Eigen::Matrix<double, 5, 5>::Zero();
  Vector gradient = Vector::Zero();
  double squares = 0;
  int spare = -5;
  for (std::size_t i = 0; i < reply.check.rows.size(); ++i) {
    const bool is_height = i == reply.members.size();
    const bool in_part = !is_height && reply.members[i].part == part;
    if (i >= reply.home && !in_part && !is_height) {
      continue;
    }
    const CrossCheck::Row& row = reply.check.rows[i];
    Vector slope;
    slope << row.slope, in_part ? kLightMetresPerNs : 0;
    information += (row.weight * slope) * slope.transpose();
    gradient += row.weight * row.residual_m * slope;
    squares += row.weight * square(row.residual_m);
    ++spare;
    if (!is_height && !in_part && reply.members[i].part != reply.members.front().part) {
      Sums& sums = others[reply.members[i].part];
      sums.slope += row.weight * slope;
      sums.residual += row.weight * row.residual_m;
      sums.weight += row.weight;
    }
  }
  // Eliminates their unknown offsets.
  for (const auto& [other, sums] : others) {
    information -= sums.slope * sums.slope.transpose() / sums.weight;
    gradient -= sums.slope * sums.residual / sums.weight;
    squares -= square(sums.residual) / sums.weight;
  }
  const auto factors = information.llt();
  const Vector step = factors.solve(gradient);
  const double variance_ns2 = 1 / square(factors.matrixLLT()(4, 4));
  const bool sound = factors.info() == Eigen::Success && spare > 0 &&
                     variance_ns2 < square(kWorstSigmaNs) &&
                     squares - gradient.dot(step) < kWorstChiSquarePerSpare * (spare + 1);
  return sound ? std::optional(Discrepancy{step[4], variance_ns2}) : std::nullopt;
}

void add_crossings(const Solved& reply, std::vector<Crossing>& crossings) {
  const Member& from = reply.members.front();
  for (const Member& to : reply.members) {
    if (to.part == from.part || &*std::ranges::find(reply.members, to.part, &Member::part) != &to) {
      continue;
    }
    if (const auto late_ns = lateness_of(to.part, reply)) {
      crossings.push_back({{from.arrival.station(), from.stamp},
                           {to.arrival.station(), to.stamp},
                           to_ns(to.arrival.time() - from.arrival.time()) - late_ns->excess,
                           static_cast<float>(late_ns->others_variance)});
    }
  }
}

SharedReply shared_reply(const Solved& reply) {
  SharedReply shared;
  shared.rows.reserve(reply.check.rows.size());
  for (const CrossCheck::Row& row : reply.check.rows) {
    shared.rows.push_back(
        {std::nullopt, row.slope.cast<float>(), row.residual_m, static_cast<float>(row.weight)});
  }
  for (std::size_t i = 0; i < reply.members.size(); ++i) {
    const Member& member = reply.members[i];
    shared.rows[i].end = {member.arrival.station(), member.stamp};
    shared.rows[i].residual_m -=
        kLightMetresPerNs * to_ns(member.arrival.time() - reply.members.front().arrival.time());
  }
  return shared;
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
                    Crossings& crossings) {
  each_reply(samples, kReplySpreadOverIslands, [&](std::span<const ReplySample> reply) {
    if (!spans_parts(reply, records, table.sites())) {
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
    if (solve_at_home(solved, reply.front().altitude_ft * kMetresPerFoot, table, heights, air)) {
      add_crossings(solved, crossings.pairs);
      crossings.replies.push_back(shared_reply(solved));
    }
  });
}

}  // namespace wam::engine
