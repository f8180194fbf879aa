#include "engine/calibration/network_time/traffic_ties.h"

#include <Eigen/LU>
#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/pending/disjoint_sets.hpp>
#include <map>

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

// A crossing, as the clocks now stand.
struct Misfit {
  struct Term {
    IslandId island = 0;
    double factor = 0;
  };
  boost::container::small_vector<Term, 6> terms;
  Point point;  // Of the islands times their factors.
  bool joins = false;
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

// Drops the crossings that are of no more use.
std::vector<Misfit> misfits_of(std::vector<Crossing>& crossings, const Records& records,
                               NetworkTime now) {
  const auto time_ns = [&](const Crossing::End& end) {
    const StationRecord& station = records.stations[end.station];
    return station.adjusted->map.ns_after(now, end.stamp) - station.correction.bias_ns;
  };
  const auto has_a_clock = [&](const Crossing::End& end) {
    return records.stations[end.station].adjusted.has_value();
  };
  std::erase_if(crossings, [&](const Crossing& crossing) {
    return !std::ranges::all_of(crossing.ends, has_a_clock) ||
           std::abs(time_ns(crossing.ends.front())) >= to_ns(kOldestTie);
  });
  std::vector<Misfit> misfits;
  for (const Crossing& crossing : crossings) {
    const double first_ns = time_ns(crossing.ends.front());
    Misfit misfit{{}, {first_ns * 1e-9, -crossing.sum_ns, crossing.variance_ns2}, crossing.joins};
    for (const Crossing::End& end : crossing.ends) {
      const AdjustedClock& clock = *records.stations[end.station].adjusted;
      misfit.point.late_ns += end.factor * (time_ns(end) - first_ns);
      misfit.point.variance_ns2 += clock.growth_ns2_per_s2 * square(end.factor * misfit.point.s);
      const auto own = std::ranges::find(misfit.terms, clock.island, &Misfit::Term::island);
      (own != misfit.terms.end() ? *own : misfit.terms.emplace_back(Misfit::Term{clock.island}))
          .factor += end.factor;
    }
    if (misfit.terms.size() > 1) {
      misfits.push_back(std::move(misfit));
    }
  }
  return misfits;
}

using MisfitsByIsland = std::vector<std::vector<const Misfit*>>;

// Those that most of the crossings which they share with `home` put near it, rising.
std::vector<IslandId> neighbours_of(IslandId home, const MisfitsByIsland& all) {
  boost::container::flat_map<IslandId, std::pair<std::size_t, std::size_t>> counts;
  for (const Misfit* misfit : all[home]) {
    for (const Misfit::Term& term : misfit->terms) {
      auto& [near, far] = counts[term.island];
      ++(is_near(misfit->point.late_ns, misfit->point.variance_ns2) ? near : far);
    }
  }
  std::vector<IslandId> neighbours;
  for (const auto& [island, count] : counts) {
    if (island != home && count.first >= std::max(kFewestToHold, 2 * count.second)) {
      neighbours.push_back(island);
    }
  }
  return neighbours;
}

// Fits the offsets and rates of all its neighbours together, against `home`.
void hold_neighbours(IslandId home, const MisfitsByIsland& all, std::vector<Tie>& ties) {
  std::vector<IslandId> islands = neighbours_of(home, all);
  const auto count = std::ssize(islands);
  islands.push_back(home);
  Eigen::MatrixXd information = Eigen::MatrixXd::Zero(2 * count + 2, 2 * count + 2);
  Eigen::VectorXd gradient = Eigen::VectorXd::Zero(2 * count + 2);
  information.diagonal() = Eigen::Vector2d(1 / square(kAnyOffsetNs), 1 / square(kRateStepNsPerS))
                               .replicate(count + 1, 1);
  const auto add = [&](const Misfit& misfit) {
    boost::container::small_vector<std::pair<Eigen::Index, double>, 6> terms;
    for (const auto& [island, factor] : misfit.terms) {
      const auto at = std::ranges::find(islands, island);
      if (at == islands.end()) {
        return;
      }
      terms.emplace_back(2 * (at - islands.begin()), factor);
    }
    const Eigen::Vector2d slope(1, misfit.point.s);
    for (const auto& [row, one] : terms) {
      const Eigen::Vector2d weighted = one / misfit.point.variance_ns2 * slope;
      gradient.segment<2>(row) += weighted * misfit.point.late_ns;
      for (const auto& [column, other] : terms) {
        information.block<2, 2>(row, column) += other * weighted * slope.transpose();
      }
    }
  };
  for (const IslandId island : islands) {
    for (const Misfit* misfit : all[island]) {
      if (misfit->terms.front().island == island &&
          is_near(misfit->point.late_ns, misfit->point.variance_ns2)) {
        add(*misfit);
      }
    }
  }
  const Eigen::MatrixXd covariance =
      Cholesky(information.topLeftCorner(2 * count, 2 * count)).inverse();
  const Eigen::VectorXd step = covariance.lazyProduct(gradient.head(2 * count));
  for (Eigen::Index i = 0; i < 2 * count; i += 2) {
    if (covariance(i, i) < square(kWorstTieNs)) {
      ties.push_back({{home, islands[i / 2]}, {step[i], step[i + 1], covariance(i, i), true}});
    }
  }
}

std::vector<Tie> find_ties(std::span<const Misfit> misfits, std::size_t island_count) {
  MisfitsByIsland by_island(island_count);
  std::map<GraphFit::Edge, std::vector<Point>> apart;  // How late the second is.
  for (const Misfit& misfit : misfits) {
    for (const Misfit::Term& term : misfit.terms) {
      by_island[term.island].push_back(&misfit);
    }
    const IslandId guest = misfit.terms.front().island;
    const IslandId host = std::ranges::min(misfit.terms, {}, &Misfit::Term::factor).island;
    if (misfit.joins && guest != host) {
      apart[std::minmax(host, guest)].emplace_back(misfit.point).late_ns *= host < guest ? 1 : -1;
    }
  }
  std::vector<Tie> ties;
  for (IslandId island = 0; island < island_count; ++island) {
    hold_neighbours(island, by_island, ties);
  }
  for (const auto& [edge, points] : apart) {
    if (const std::optional<Line> line = join(points)) {
      ties.push_back({edge, *line});
    }
  }
  return ties;
}

// A large shift is made only where nothing else joins the two. If something does, then one of the
// islands disagrees with itself, and a compromise would spread its error.
std::vector<Tie> choose_ties(std::span<const Misfit> misfits, std::size_t island_count) {
  std::vector<Tie> found = find_ties(misfits, island_count);
  std::ranges::stable_sort(
      found, {}, [](const Tie& tie) { return std::pair(!tie.line.held, tie.line.variance_ns2); });
  boost::disjoint_sets_with_storage<> joined(island_count);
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
       choose_ties(misfits_of(crossings, records, now), islands.size())) {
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
