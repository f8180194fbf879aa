#include "cluster/ticks/lost_traffic.h"

#include <fmt/core.h>
#include <algorithm>

#include "base/contains.h"

namespace wam::cluster {
namespace {

using recording::kTrafficStage;
using recording::Skip;

bool someone_has_computed(const Mesh& mesh, TickNumber tick) {
  return std::ranges::any_of(mesh.peers(), [&](const Mesh::Peer& peer) {
    return peer.responsive && mesh.shares_engine(peer) && peer.news.engine.computed >= tick;
  });
}

}  // namespace

void LostTraffic::review() {
  if (!std::ranges::all_of(mesh_.peers(), &Mesh::Peer::responsive)) {
    incomplete_at_ = mesh_.now();
  }
  EngineNews& mine = mesh_.mine().engine;
  std::erase_if(mine.failures, [&](const Skip& failure) {
    return failure.stage == kTrafficStage && someone_has_computed(mesh_, failure.tick);
  });
  for (const TickNumber tick : supply_.ticks_on_no_disk(incomplete_at_)) {
    const Skip lost{tick, kTrafficStage, mine.version};
    if (!someone_has_computed(mesh_, tick) && !contains(mine.failures, lost) &&
        !contains(chain_.skips_up_to(chain_.top_position().tick), lost)) {
      mine.failures.push_back(lost);
      mesh_.count("ticks_given_up");
      mesh_.shell().log(Severity::kError,
                        fmt::format("no node has the receptions of tick {}", tick));
    }
  }
}

bool all_have_given_up(const Mesh& mesh, const Skip& lost) {
  return std::ranges::all_of(mesh.peers(), [&](const Mesh::Peer& peer) {
    const EngineNews& news = peer.news.engine;
    return peer.responsive && (news.version != lost.engine_version || news.out_of_service ||
                               contains(news.failures, lost));
  });
}

}  // namespace wam::cluster
