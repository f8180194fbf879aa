#include "admin/member_advice.h"

#include <fmt/format.h>
#include <algorithm>
#include <optional>

#include "cluster/compute/placement.h"
#include "cluster/upkeep/duties.h"

namespace wam::admin {
namespace {

using cluster::upkeep::kCopies;
using recording::Member;
using Zone = std::vector<const Member*>;

std::vector<Zone> zones_by_size(std::span<const Member> members) {
  std::vector<Zone> zones;
  for (const Member& member : members) {
    const auto own = std::ranges::find_if(
        zones, [&](const Zone& zone) { return cluster::same_zone(*zone.front(), member); });
    (own != zones.end() ? *own : zones.emplace_back()).push_back(&member);
  }
  std::ranges::stable_sort(zones, {}, &Zone::size);
  return zones;
}

std::string text_of(const Zone& zone) {
  const Member& first = *zone.front();
  return fmt::format("{} has {}", first.zone.empty() ? "that of " + first.name : first.zone,
                     zone.size());
}

// Of three zones or more, none takes over one copy. Of two, each takes one at least.
std::optional<std::string> on_zones(std::span<const Member> members) {
  const std::vector<Zone> zones = zones_by_size(members);
  const bool is_uneven = zones.size() >= kCopies ? zones.back().size() * kCopies > members.size()
                                                 : zones.front().size() * kCopies < members.size();
  if (!is_uneven) {
    return std::nullopt;
  }
  return fmt::format(
      "the zones are unequal: of the nodes, {} and {}; copies go to different zones, so the "
      "smallest limits the load and the retention until it has grown too",
      text_of(zones.back()), text_of(zones.front()));
}

}  // namespace

std::vector<std::string> advice_on_members(std::span<const Member> members) {
  std::vector<std::string> advice;
  if (members.size() <= kCopies) {
    return advice;
  }
  if (members.size() == kCopies + 1) {
    advice.emplace_back(
        "no one data folder holds all receptions, so give `wam archive` --cluster, as "
        "the packaged timer does");
  }
  if (std::optional<std::string> sentence = on_zones(members)) {
    advice.push_back(std::move(*sentence));
  }
  return advice;
}

}  // namespace wam::admin
