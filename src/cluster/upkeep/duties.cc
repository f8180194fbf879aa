#include "cluster/upkeep/duties.h"

#include <algorithm>
#include <tuple>

namespace wam::cluster::upkeep {

using recording::Member;

bool Duties::should_hold(const recording::GatewayReach& blocks, recording::TickNumber tick) const {
  if (keepers.size() <= kCopies) {
    return std::ranges::count(keepers, self, &Member::id) != 0;
  }
  std::vector<std::tuple<std::ptrdiff_t, Digest, const Member*>> ranked;
  ranked.reserve(keepers.size());
  for (const Member& keeper : keepers) {
    ranked.emplace_back(
        std::ranges::find(blocks.holders, keeper.id) - blocks.holders.begin(),
        digest(serial::encode(std::tuple(blocks.source, recording::span_of(tick), keeper.id))),
        &keeper);
  }
  std::ranges::sort(ranked);

  std::vector<const Member*> chosen;
  for (const bool new_zones_only : {true, false}) {
    for (const auto& [place, draw, member] : ranked) {
      const Member* keeper = member;
      const bool clashes = std::ranges::any_of(chosen, [&](const Member* other) {
        return other == keeper ||
               (new_zones_only && !keeper->zone.empty() && other->zone == keeper->zone);
      });
      if (!clashes && chosen.size() < kCopies) {
        chosen.push_back(keeper);
      }
    }
  }
  return std::ranges::count(chosen, self, &Member::id) != 0;
}

Share Duties::share() const {
  Share share{std::ranges::count(keepers, self, &Member::id) != 0};
  if (keepers.size() > kCopies) {
    for (const Member& keeper : keepers) {
      share.keepers.push_back(digest(serial::encode(std::tie(self, keeper.id, keeper.zone))));
    }
  }
  std::ranges::sort(share.keepers);
  return share;
}

bool Share::includes(const Share& other) const {
  return !other.kept || (kept && std::ranges::includes(other.keepers, keepers));
}

}  // namespace wam::cluster::upkeep
