#include "engine/calibration/network_time/traffic_ties.h"

#include <Eigen/LU>
#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/pending/disjoint_sets.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <utility>

#include "engine/calibration/fit/arithmetic.h"
#include "engine/calibration/median_line.h"
#include "engine/calibration/network_time/graph_fit.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr double kOutlierSigmas = 4;
// Islands that agree already are only held together. This is how far crystals' rates part in the
// seconds that replies take to show it. With less, the tie lags (journal/traffic-ties.md).
constexpr double kRateStepNsPerS = 15;
constexpr std::size_t kFewestToHold = 2;
// Two points of a line are free, and an aircraft may repeat its error.
constexpr std::size_t kFewestToJoin = 6;
constexpr double kAnyOffsetNs = 1000;
constexpr double kAnyRateNsPerS = 1e6;
constexpr std::size_t kMostToSearch = 16;

// By how much one island was late against another, some time ago.
struct Point {
  double s = 0;  // After the present.
  double late_ns = 0;
  double variance_ns2 = 0;
};

struct Line {
  double late_ns = 0;
  double ns_per_s = 0;
  double variance_ns2 = 0;  // Of `late_ns`.
  bool held = false;        // Whether the two were together already.
};

using IslandSet = boost::container::small_vector<IslandId, 6>;  // Rising.

// A crossing, as the clocks now stand.
struct Misfit {
  IslandSet islands;
  boost::container::small_vector<double, 6> factors;
  Point point;  // Of the islands times their factors.
};

// The sums over all misfits of one set of islands. Each is in the fits of many neighbours.
struct Sums {
  std::uint32_t first_end = 0;  // In Misfits::ends.
  std::uint32_t count = 0;
  std::uint32_t first_pair = 0;
  std::uint32_t near = 0;  // Only these are summed.
  std::uint32_t far = 0;
};

struct Tie {
  GraphFit::Edge edge;
  Line line;
};

bool is_near(double off_ns, double variance_ns2) {
  return square(off_ns) < square(kOutlierSigmas) * (variance_ns2 + square(kWorstTieNs));
}

// Least squares through the points near their median line, if they are most of all and fix it well
// enough.
std::optional<Line> join(std::span<const Point> points) {
  if (points.size() < kFewestToJoin) {
    return std::nullopt;
  }
  const auto [at_ns, ns_per_s] = median_line(points.last(std::min(points.size(), kMostToSearch)));
  const Line guess{at_ns, ns_per_s};
  Eigen::Matrix2d information{{0, 0}, {0, 1 / square(kAnyRateNsPerS)}};
  Eigen::Vector2d gradient = Eigen::Vector2d::Zero();
  std::size_t near = 0;
  for (const auto& [s, late_ns, variance_ns2] : points) {
    const double off_ns = late_ns - guess.late_ns - guess.ns_per_s * s;
    if (is_near(off_ns, variance_ns2)) {
      const Eigen::Vector2d slope(1, s);
      information += slope * slope.transpose() / variance_ns2;
      gradient += slope * off_ns / variance_ns2;
      ++near;
    }
  }
  if (near < kFewestToJoin || 3 * near < 2 * points.size()) {
    return std::nullopt;
  }
  const Eigen::Matrix2d covariance = information.inverse();
  const Eigen::Vector2d step = covariance * gradient;
  const Line line{guess.late_ns + step[0], guess.ns_per_s + step[1], covariance(0, 0)};
  return line.variance_ns2 < square(kWorstTieNs) ? std::optional(line) : std::nullopt;
}

struct Misfits {
  struct End {
    IslandId island = 0;
    Two gradient{};
  };
  // Of the weights times 1, s and s squared.
  using Pair = std::array<double, 3>;

  std::vector<Sums> sums;
  std::vector<End> ends;    // For each island of each of those, rising,
  std::vector<Pair> pairs;  // and each two of them: the lower triangle, by rows.
  // Places in `sums`, by any of their islands, and by the lowest.
  std::vector<std::vector<std::uint32_t>> by_island;
  std::vector<std::vector<std::uint32_t>> by_lowest;
  boost::unordered_flat_map<std::uint64_t, std::size_t> places;  // By a hash of the islands.
  std::map<GraphFit::Edge, std::vector<Point>> apart;            // How late the second is.

  [[nodiscard]] std::span<const End> ends_of(const Sums& own) const {
    return std::span(ends).subspan(own.first_end, own.count);
  }

  Sums& sums_of(const IslandSet& islands) {
    std::uint64_t key = 0;
    for (const IslandId island : islands) {
      key = (key + island + 1) * 0x9E3779B97F4A7C15U;
    }
    for (;; ++key) {
      const auto [place, is_new] = places.try_emplace(key, sums.size());
      if (is_new) {
        break;
      }
      if (std::ranges::equal(ends_of(sums[place->second]), islands, {}, &End::island)) {
        return sums[place->second];
      }
    }
    const auto place = static_cast<std::uint32_t>(sums.size());
    const auto count = static_cast<std::uint32_t>(islands.size());
    sums.push_back(
        {static_cast<std::uint32_t>(ends.size()), count, static_cast<std::uint32_t>(pairs.size())});
    pairs.resize(pairs.size() + count * (count + 1) / 2);
    by_lowest[islands.front()].push_back(place);
    for (const IslandId island : islands) {
      ends.push_back({island});
      by_island[island].push_back(place);
    }
    return sums.back();
  }

  void add(const Misfit& misfit) {
    Sums& own = sums_of(misfit.islands);
    const auto [s, late_ns, variance_ns2] = misfit.point;
    if (!is_near(late_ns, variance_ns2)) {
      ++own.far;
      return;
    }
    ++own.near;
    const Pair powers{1 / variance_ns2, s / variance_ns2, s * s / variance_ns2};
    Pair* pair = &pairs[own.first_pair];
    for (std::size_t one = 0; one < own.count; ++one) {
      ends[own.first_end + one].gradient += misfit.factors[one] * late_ns * two_at(powers.data());
      for (std::size_t other = 0; other <= one; ++other, ++pair) {
        const double both = misfit.factors[one] * misfit.factors[other];
        *pair = {(*pair)[0] + both * powers[0], (*pair)[1] + both * powers[1],
                 (*pair)[2] + both * powers[2]};
      }
    }
  }
};

// What a crossing needs of a station's record. Thousands of them read it.
struct Clock {
  std::optional<AdjustedClock> adjusted;
  double bias_ns = 0;

  [[nodiscard]] double ns_after(NetworkTime now, StationTime stamp) const {
    return adjusted->map.ns_after(now, stamp) - bias_ns;
  }
};

Misfit misfit_of(const Crossing& crossing, std::span<const Clock> clocks, NetworkTime now) {
  const Crossing::End& first = crossing.ends.front();
  const double first_ns = clocks[first.station].ns_after(now, first.stamp);
  Misfit misfit{.point = {first_ns * 1e-9, -crossing.sum_ns, crossing.variance_ns2}};
  for (const auto& [station, stamp, factor] : crossing.ends) {
    const AdjustedClock& clock = *clocks[station].adjusted;
    misfit.point.late_ns += factor * (clocks[station].ns_after(now, stamp) - first_ns);
    misfit.point.variance_ns2 += clock.growth_ns2_per_s2 * square(factor * misfit.point.s);
    const auto own = std::ranges::lower_bound(misfit.islands, clock.island);
    const auto place = own - misfit.islands.begin();
    if (own != misfit.islands.end() && *own == clock.island) {
      misfit.factors[place] += factor;
    } else {
      misfit.islands.insert(own, clock.island);
      misfit.factors.insert(misfit.factors.begin() + place, factor);
    }
  }
  return misfit;
}

// Drops the crossings that are of no more use.
Misfits misfits_of(std::vector<Crossing>& crossings, const Records& records,
                   std::size_t island_count, NetworkTime now) {
  std::vector<Clock> clocks(crossings.empty() ? 0 : records.stations.size());
  for (std::size_t index = 0; index < clocks.size(); ++index) {
    clocks[index] = {records.stations[index].adjusted, records.stations[index].correction.bias_ns};
  }
  std::erase_if(crossings, [&](const Crossing& crossing) {
    const Crossing::End& first = crossing.ends.front();
    return std::ranges::any_of(crossing.ends,
                               [&](const auto& end) { return !clocks[end.station].adjusted; }) ||
           std::abs(clocks[first.station].ns_after(now, first.stamp)) >= to_ns(kOldestTie);
  });
  Misfits misfits;
  misfits.by_island.resize(island_count);
  misfits.by_lowest.resize(island_count);
  misfits.places.reserve(crossings.size());
  for (const Crossing& crossing : crossings) {
    const Misfit misfit = misfit_of(crossing, clocks, now);
    if (misfit.islands.size() == 1) {
      continue;
    }
    misfits.add(misfit);
    const IslandId guest = clocks[crossing.ends.front().station].adjusted->island;
    const IslandId host =
        misfit.islands[std::ranges::min_element(misfit.factors) - misfit.factors.begin()];
    if (crossing.joins && guest != host) {
      misfits.apart[std::minmax(host, guest)].emplace_back(misfit.point).late_ns *=
          host < guest ? 1 : -1;
    }
  }
  return misfits;
}

// The offsets and rates of all of an island's neighbours, against it.
class NeighbourFit {
 public:
  explicit NeighbourFit(const Misfits& all)
      : all_(all), rows_(all.by_island.size(), kOutside), counts_(rows_.size()) {}

  void hold(IslandId home, std::vector<Tie>& ties) {
    const std::vector<IslandId> islands = neighbours_of(home);
    const auto count = std::ssize(islands);
    if (count == 0) {
      return;
    }
    rows_[home] = kHome;
    for (Eigen::Index i = 0; i < count; ++i) {
      rows_[islands[i]] = 2 * i;
    }
    information_.setZero(2 * count, 2 * count);
    information_.diagonal() =
        Eigen::Vector2d(1 / square(kAnyOffsetNs), 1 / square(kRateStepNsPerS)).replicate(count, 1);
    gradient_.setZero(2 * count);
    add_those_led_by(home);
    for (const IslandId island : islands) {
      add_those_led_by(island);
    }
    const Eigen::MatrixXd covariance = Cholesky(information_).inverse();
    const Eigen::VectorXd step = covariance.lazyProduct(gradient_);
    for (Eigen::Index i = 0; i < 2 * count; i += 2) {
      rows_[islands[i / 2]] = kOutside;
      if (covariance(i, i) < square(kWorstTieNs)) {
        ties.push_back({{home, islands[i / 2]}, {step[i], step[i + 1], covariance(i, i), true}});
      }
    }
    rows_[home] = kOutside;
  }

 private:
  static constexpr Eigen::Index kOutside = -2;
  static constexpr Eigen::Index kHome = -1;

  // Those that most of the crossings which they share with `home` put near it, rising.
  std::vector<IslandId> neighbours_of(IslandId home) {
    std::vector<IslandId> neighbours;
    for (const std::uint32_t place : all_.by_island[home]) {
      const Sums& sums = all_.sums[place];
      for (const Misfits::End& end : all_.ends_of(sums)) {
        auto& [near, far] = counts_[end.island];
        if (near + far == 0) {
          neighbours.push_back(end.island);
        }
        near += sums.near;
        far += sums.far;
      }
    }
    std::erase_if(neighbours, [&](IslandId island) {
      const auto [near, far] = std::exchange(counts_[island], {});
      return island == home || near < std::max(kFewestToHold, 2 * far);
    });
    std::ranges::sort(neighbours);
    return neighbours;
  }

  void add_those_led_by(IslandId lowest) {
    const auto is_outside = [&](const Misfits::End& end) { return rows_[end.island] == kOutside; };
    for (const std::uint32_t place : all_.by_lowest[lowest]) {
      const Sums& sums = all_.sums[place];
      if (std::ranges::none_of(all_.ends_of(sums), is_outside)) {
        add(all_.ends_of(sums), &all_.pairs[sums.first_pair]);
      }
    }
  }

  // To the lower triangle.
  void add(std::span<const Misfits::End> ends, const Misfits::Pair* pairs) {
    const auto add_two = [](double* to, Two more) { put_two(to, two_at(to) + more); };
    const Eigen::Index stride = information_.rows();
    for (std::size_t one = 0; one < ends.size(); pairs += ++one) {
      const Eigen::Index row = rows_[ends[one].island];
      if (row == kHome) {
        continue;
      }
      add_two(&gradient_[row], ends[one].gradient);
      double* const first = &information_(row, 0);
      for (std::size_t other = 0; other <= one; ++other) {
        if (const Eigen::Index column = rows_[ends[other].island]; column != kHome) {
          add_two(first + column * stride, two_at(pairs[other].data()));
          add_two(first + (column + 1) * stride, two_at(&pairs[other][1]));
        }
      }
    }
  }

  const Misfits& all_;
  std::vector<Eigen::Index> rows_;                           // These two are by island.
  std::vector<std::pair<std::size_t, std::size_t>> counts_;  // Zero between calls.
  Eigen::MatrixXd information_;
  Eigen::VectorXd gradient_;
};

std::vector<Tie> find_ties(const Misfits& misfits) {
  std::vector<Tie> ties;
  NeighbourFit fit(misfits);
  for (IslandId island = 0; island < misfits.by_island.size(); ++island) {
    fit.hold(island, ties);
  }
  for (const auto& [edge, points] : misfits.apart) {
    if (const std::optional<Line> line = join(points)) {
      ties.push_back({edge, *line});
    }
  }
  return ties;
}

// A large shift is made only where nothing else joins the two. If something does, then one of the
// islands disagrees with itself, and a compromise would spread its error.
std::vector<Tie> choose_ties(const Misfits& misfits) {
  std::vector<Tie> found = find_ties(misfits);
  std::ranges::stable_sort(
      found, {}, [](const Tie& tie) { return std::pair(!tie.line.held, tie.line.variance_ns2); });
  boost::disjoint_sets_with_storage<> joined(misfits.by_island.size());
  std::vector<Tie> chosen;
  for (const Tie& tie : found) {
    if (tie.line.held || joined.find_set(tie.edge.first) != joined.find_set(tie.edge.second)) {
      joined.union_set(tie.edge.first, tie.edge.second);
      chosen.push_back(tie);
    }
  }
  return chosen;
}

}  // namespace

std::vector<Island> tie_by_traffic(std::span<const Island> islands,
                                   std::vector<Crossing>& crossings, Records& records,
                                   NetworkTime now) {
  std::vector<GraphFit::Edge> edges;
  std::vector<GraphFit::Difference> offsets;
  std::vector<GraphFit::Difference> rates;
  for (const auto& [edge, line] :
       choose_ties(misfits_of(crossings, records, islands.size(), now))) {
    edges.push_back(edge);
    offsets.push_back({line.late_ns, 1 / line.variance_ns2});
    rates.push_back({line.ns_per_s * 1e-9, 1 / line.variance_ns2});
  }
  GraphFit graph;
  graph.plan(islands.size(), edges);
  const std::vector<double> late_ns = graph.solve(offsets);
  const std::vector<double>& fast = graph.solve(rates);

  // The largest of those that are tied together comes first, and stays where it is.
  std::vector<Island> tied(islands.size());
  std::map<GraphFit::Node, GraphFit::Node> leaders;
  for (GraphFit::Node id = 0; id < islands.size(); ++id) {
    const GraphFit::Node leader = leaders.try_emplace(graph.root_of(id), id).first->second;
    if (leader != id) {
      shift(records, islands[id], now, late_ns[leader] - late_ns[id], fast[leader] - fast[id]);
    }
    tied[leader].take_in(islands[id]);
  }
  std::erase_if(tied, [](const Island& island) { return island.stations.empty(); });
  number_islands(tied, records);
  return tied;
}

}  // namespace wam::engine
