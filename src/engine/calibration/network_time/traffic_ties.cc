#include "engine/calibration/network_time/traffic_ties.h"

#include <Eigen/LU>
#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>

#include "engine/calibration/median_line.h"
#include "engine/calibration/network_time/graph_fit.h"
#include "engine/calibration/network_time/joint_tie.h"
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
constexpr double kAnyRateNsPerS = 1e6;
constexpr std::size_t kMostToSearch = 16;
constexpr std::size_t kMostFittedJointly = 256;  // The work goes by the cube.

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

// Least squares through the points near `guess`, if they are most of all and fix it well enough.
std::optional<Line> refine(const Line& guess, double rate_sigma_ns_per_s, std::size_t fewest,
                           std::span<const Point> points) {
  Eigen::Matrix2d information{{0, 0}, {0, 1 / square(rate_sigma_ns_per_s)}};
  Eigen::Vector2d gradient = Eigen::Vector2d::Zero();
  std::size_t near = 0;
  for (const auto& [s, late_ns, variance_ns2] : points) {
    const double off_ns = late_ns - guess.late_ns - guess.ns_per_s * s;
    if (square(off_ns) < square(kOutlierSigmas) * (variance_ns2 + square(kWorstTieNs))) {
      const Eigen::Vector2d slope(1, s);
      information += slope * slope.transpose() / variance_ns2;
      gradient += slope * off_ns / variance_ns2;
      ++near;
    }
  }
  if (near < fewest || 3 * near < 2 * points.size()) {
    return std::nullopt;
  }
  const Eigen::Matrix2d covariance = information.inverse();
  const Eigen::Vector2d step = covariance * gradient;
  const Line line{guess.late_ns + step[0], guess.ns_per_s + step[1], covariance(0, 0), guess.held};
  return line.variance_ns2 < square(kWorstTieNs) ? std::optional(line) : std::nullopt;
}

std::optional<Line> fit(std::span<const Point> points) {
  if (const auto held = refine({.held = true}, kRateStepNsPerS, kFewestToHold, points)) {
    return held;
  }
  const auto [late_ns, ns_per_s] = median_line(points.last(std::min(points.size(), kMostToSearch)));
  return refine({late_ns, ns_per_s}, kAnyRateNsPerS, kFewestToJoin, points);
}

// For each pair of islands, how late the second is. Drops the crossings that are of no more use.
std::map<GraphFit::Edge, std::vector<Point>> points_of(std::vector<Crossing>& crossings,
                                                       const Records& records, NetworkTime now) {
  const auto time_ns = [&](const Crossing::End& end) { return end.ns_after(now, records); };
  std::erase_if(crossings, [&](const Crossing& crossing) {
    return !records.stations[crossing.from.station].adjusted ||
           !records.stations[crossing.to.station].adjusted ||
           std::abs(time_ns(crossing.from)) >= to_ns(kOldestTie);
  });
  std::map<GraphFit::Edge, std::vector<Point>> points;
  for (const Crossing& crossing : crossings) {
    const AdjustedClock& from = *records.stations[crossing.from.station].adjusted;
    const AdjustedClock& to = *records.stations[crossing.to.station].adjusted;
    if (from.island != to.island) {
      const double s = time_ns(crossing.from) * 1e-9;
      const double late_ns = time_ns(crossing.to) - time_ns(crossing.from) - crossing.apart_ns;
      points[std::minmax(from.island, to.island)].push_back(
          {s, from.island < to.island ? late_ns : -late_ns,
           crossing.variance_ns2 + (from.growth_ns2_per_s2 + to.growth_ns2_per_s2) * s * s});
    }
  }
  return points;
}

struct Tie {
  GraphFit::Edge edge;
  Line line;
};

// A large shift is made only where nothing else joins the two. If something does, then one of the
// islands disagrees with itself, and a compromise would spread its error.
std::vector<Tie> choose_ties(const std::map<GraphFit::Edge, std::vector<Point>>& all_points,
                             std::size_t island_count) {
  std::vector<Tie> found;
  for (const auto& [edge, points] : all_points) {
    if (const std::optional<Line> line = fit(points)) {
      found.push_back({edge, *line});
    }
  }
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

// Moves the islands of one `group` to where they fit together, and drops those of its `edges` that
// the replies do not bear out.
void check_jointly(std::span<const IslandId> group, std::span<const Island> islands,
                   std::span<const SharedReply> replies, Records& records, NetworkTime now,
                   std::vector<GraphFit::Edge>& edges) {
  const JointTie joint = fit_jointly(group, replies, records, now);
  for (Eigen::Index i = 1; i < std::ssize(group); ++i) {
    shift(records, islands[group[i]], now, joint.late_ns[0] - joint.late_ns[i], 0);
  }
  const auto place = [&](IslandId id) {
    return std::ranges::lower_bound(group, id) - group.begin();
  };
  std::erase_if(edges, [&](const GraphFit::Edge& edge) {
    return std::ranges::binary_search(group, edge.first) &&
           !joint.holds(place(edge.first), place(edge.second));
  });
}

}  // namespace

std::vector<Island> tie_by_traffic(std::span<const Island> islands, Crossings& crossings,
                                   Records& records, NetworkTime now) {
  std::vector<GraphFit::Edge> edges;
  std::vector<GraphFit::Difference> offsets;
  std::vector<GraphFit::Difference> rates;
  for (const auto& [edge, line] :
       choose_ties(points_of(crossings.pairs, records, now), islands.size())) {
    edges.push_back(edge);
    offsets.push_back({line.late_ns, 1 / line.variance_ns2});
    rates.push_back({line.ns_per_s * 1e-9, 1 / line.variance_ns2});
  }
  GraphFit graph;
  graph.plan(islands.size(), edges);
  const std::vector<double> late_ns = graph.solve(offsets);
  const std::vector<double>& fast = graph.solve(rates);

  // The largest of those that are tied together comes first, and stays where it is.
  std::map<GraphFit::Node, std::vector<IslandId>> groups;
  for (GraphFit::Node id = 0; id < islands.size(); ++id) {
    std::vector<IslandId>& group = groups[graph.root_of(id)];
    group.push_back(id);
    if (const IslandId leader = group.front(); leader != id) {
      shift(records, islands[id], now, late_ns[leader] - late_ns[id], fast[leader] - fast[id]);
    }
  }
  std::erase_if(crossings.replies, [&](const SharedReply& reply) {
    const auto first = reply.rows.empty() ? std::nullopt : reply.rows.front().end;
    return !first || !records.stations[first->station].adjusted ||
           std::abs(first->ns_after(now, records)) >= to_ns(kOldestTie);
  });
  for (const auto& [root, group] : groups) {
    if (group.size() > 2 && group.size() <= kMostFittedJointly) {
      check_jointly(group, islands, crossings.replies, records, now, edges);
    }
  }

  graph.plan(islands.size(), edges);
  std::vector<Island> tied(islands.size());
  std::map<GraphFit::Node, GraphFit::Node> leaders;
  for (GraphFit::Node id = 0; id < islands.size(); ++id) {
    tied[leaders.try_emplace(graph.root_of(id), id).first->second].take_in(islands[id]);
  }
  std::erase_if(tied, [](const Island& island) { return island.stations.empty(); });
  number_islands(tied, records);
  return tied;
}

}  // namespace wam::engine
