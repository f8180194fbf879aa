#include "engine/calibration/fit/seams.h"

#include <boost/container/flat_map.hpp>
#include <vector>

#include "engine/calibration/network_time/graph_fit.h"
#include "engine/calibration/order_statistics.h"

namespace wam::engine {
namespace {

using Node = GraphFit::Node;

// The stations of one region that beacons join. An excess is the bias in force less the one found.
struct Patch {
  std::pair<WallTime, std::size_t> order;  // Of its fit.
  std::vector<StationIndex> own;
  std::vector<double> own_excess_ns;
  std::vector<std::pair<StationIndex, double>> rim_excess_ns;
};

std::vector<Patch> patches_of(std::span<const Findings* const> regions, const Eigen::Vector2d& air,
                              const Sites& surveyed, const Records& records) {
  std::vector<Patch> all;
  for (std::size_t region = 0; region < regions.size(); ++region) {
    const Findings& findings = *regions[region];
    boost::container::flat_map<std::uint32_t, Patch> patches;
    for (std::size_t i = 0; i < findings.stations.size(); ++i) {
      const SurveyedSite& site = findings.evidence.stations[i];
      const std::optional<StationIndex> index = unedited_station(site, surveyed);
      if (!index || !findings.doubts.standings[i].component) {
        continue;
      }
      const StationRecord& station = records.stations[*index];
      const double excess_ns = station.correction.bias_ns - findings.bias_ns(i, air);
      Patch& patch = patches[findings.stations[i].component];
      if (site.own) {
        patch.own.push_back(*index);
        patch.own_excess_ns.push_back(excess_ns);
      } else if (!station.is_barred()) {
        patch.rim_excess_ns.emplace_back(*index, excess_ns);
      }
    }
    for (auto& [component, patch] : patches) {
      if (!patch.own.empty()) {
        patch.order = {findings.evidence.time, region};
        all.push_back(std::move(patch));
      }
    }
  }
  return all;
}

}  // namespace

std::optional<StationIndex> unedited_station(const SurveyedSite& site, const Sites& surveyed) {
  const std::optional<StationIndex> index = surveyed.index_of(site.id);
  return index && surveyed[*index].position_ecef_m == site.position &&
                 surveyed.network().stations[*index].enabled
             ? index
             : std::nullopt;
}

void close_seams(std::span<const Findings* const> regions, const Eigen::Vector2d& air,
                 const Sites& surveyed, Records& records) {
  std::vector<Patch> patches = patches_of(regions, air, surveyed, records);
  std::vector<std::optional<Node>> homes(surveyed.size());
  for (Node node = 0; node < patches.size(); ++node) {
    for (const StationIndex index : patches[node].own) {
      homes[index] = node;
    }
  }
  std::vector<GraphFit::Edge> edges;
  std::vector<GraphFit::Difference> steps;
  for (Node node = 0; node < patches.size(); ++node) {
    Patch& patch = patches[node];
    boost::container::flat_map<Node, std::vector<double>> seams;
    for (const auto& [index, excess_ns] : patch.rim_excess_ns) {
      // The earlier fit may not have seen a change in the clocks.
      if (const std::optional<Node> home = homes[index];
          home && patches[*home].order < patch.order) {
        seams[*home].push_back(excess_ns);
      }
    }
    const double level_ns = median(patch.own_excess_ns);
    for (auto& [other, excess_ns] : seams) {
      edges.emplace_back(other, node);
      steps.push_back({median(excess_ns) - level_ns, static_cast<double>(excess_ns.size())});
    }
  }
  GraphFit graph;
  graph.plan(patches.size(), edges);
  const std::vector<double>& shifts_ns = graph.solve(steps);
  std::vector<double> counts(patches.size());
  std::vector<double> sums_ns(patches.size());
  for (Node node = 0; node < patches.size(); ++node) {
    const auto count = static_cast<double>(patches[node].own.size());
    counts[graph.root_of(node)] += count;
    sums_ns[graph.root_of(node)] += count * shifts_ns[node];
  }
  for (Node node = 0; node < patches.size(); ++node) {
    const Node root = graph.root_of(node);
    for (const StationIndex index : patches[node].own) {
      records.stations[index].correction.bias_ns += shifts_ns[node] - sums_ns[root] / counts[root];
    }
  }
}

std::vector<Disagreement> disagreements_of(const Findings& region, const Eigen::Vector2d& air,
                                           const Sites& surveyed, const Records& records) {
  // The fit adopts no smaller fault, and its doubts cover those.
  constexpr double kLeastM = 15;
  std::vector<std::pair<std::uint32_t, Disagreement>> rim;
  boost::container::flat_map<std::uint32_t, std::vector<double>> by_component_m;
  for (std::size_t i = 0; i < region.stations.size(); ++i) {
    const SurveyedSite& site = region.evidence.stations[i];
    const std::optional<StationIndex> index = unedited_station(site, surveyed);
    if (!index) {
      continue;
    }
    const Correction& in_force = records.stations[*index].correction;
    const StationFinding& found = region.stations[i];
    const double late_m = (region.bias_ns(i, air) - in_force.bias_ns) * kLightMetresPerNs;
    by_component_m[found.component].push_back(late_m);
    if (!site.own) {
      rim.push_back({found.component,
                     {site.id, late_m,
                      found.correction.shift.value_or(Shift{}).ecef_m -
                          in_force.shift.value_or(Shift{}).ecef_m}});
    }
  }
  for (auto& [component, all_m] : by_component_m) {
    all_m = {median(all_m)};
  }
  std::vector<Disagreement> all;
  for (auto& [component, each] : rim) {
    each.late_m -= by_component_m[component].front();
    if (std::abs(each.late_m) + each.shift_ecef_m.norm() > kLeastM) {
      all.push_back(each);
    }
  }
  return all;
}

}  // namespace wam::engine
