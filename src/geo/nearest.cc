#include "geo/nearest.h"

#include <Eigen/Geometry>
#include <algorithm>

#include "geo/maths.h"

namespace wam {
namespace {

constexpr std::size_t kMostInALeaf = 16;

}  // namespace

struct PlaceTree::Search {
  const Ecef& from;
  std::size_t count;
  double reach_m2;  // It shrinks once `found` is full.
  std::vector<Neighbour>& found;

  void offer(const Node& node) {
    const Neighbour next{(node.place - from).squaredNorm(), node.index};
    if (next.first > reach_m2 || (found.size() == count && found.back() < next)) {
      return;
    }
    if (found.size() < count) {
      found.emplace_back();
    }
    auto place = found.end() - 1;
    for (; place != found.begin() && next < place[-1]; --place) {
      *place = place[-1];
    }
    *place = next;
    reach_m2 = found.size() == count ? found.back().first : reach_m2;
  }

  void visit(std::span<const Node> nodes) {
    if (nodes.size() <= kMostInALeaf) {
      for (const Node& node : nodes) {
        offer(node);
      }
      return;
    }
    const std::size_t middle = nodes.size() / 2;
    const Node& root = nodes[middle];
    const double beyond_m = from[root.axis] - root.place[root.axis];
    visit(beyond_m < 0 ? nodes.first(middle) : nodes.subspan(middle + 1));
    if (maths::square(beyond_m) <= reach_m2) {
      offer(root);
      visit(beyond_m < 0 ? nodes.subspan(middle + 1) : nodes.first(middle));
    }
  }
};

PlaceTree::PlaceTree(std::span<const Ecef> places) {
  nodes_.reserve(places.size());
  for (const Ecef& place : places) {
    nodes_.push_back({place, static_cast<std::uint32_t>(nodes_.size())});
  }
  arrange(nodes_);
}

void PlaceTree::arrange(std::span<Node> nodes) {
  if (nodes.size() <= kMostInALeaf) {
    return;
  }
  Eigen::AlignedBox3d box;
  for (const Node& node : nodes) {
    box.extend(node.place);
  }
  Eigen::Index axis = 0;
  box.sizes().maxCoeff(&axis);
  const std::size_t middle = nodes.size() / 2;
  std::ranges::nth_element(nodes, nodes.begin() + std::ssize(nodes) / 2, {},
                           [axis](const Node& node) { return node.place[axis]; });
  nodes[middle].axis = static_cast<std::uint8_t>(axis);
  arrange(nodes.first(middle));
  arrange(nodes.subspan(middle + 1));
}

void PlaceTree::find_nearest(const Ecef& from, std::size_t count, std::vector<Neighbour>& found,
                             double reach_m2) const {
  found.clear();
  if (count > 0) {
    Search{from, count, reach_m2, found}.visit(nodes_);
  }
}

std::vector<std::vector<std::uint32_t>> nearest_places(std::span<const Ecef> places,
                                                       std::size_t count) {
  const PlaceTree tree(places);
  std::vector<std::vector<std::uint32_t>> nearest(places.size());
  std::vector<PlaceTree::Neighbour> found;
  for (std::size_t own = 0; own < places.size(); ++own) {
    tree.find_nearest(places[own], count, found);
    nearest[own].resize(found.size());
    std::ranges::transform(found, nearest[own].begin(), &PlaceTree::Neighbour::second);
  }
  return nearest;
}

}  // namespace wam
