#include "cluster/ticks/lost_traffic.h"

#include <fmt/core.h>
#include <algorithm>

#include "base/contains.h"

namespace wam::cluster {
namespace {

using recording::kTrafficStage;
using recording::Skip;

// A search covers a second of ticks at a time, and a loss may span many.
constexpr Duration kPatienceAfterALoss = 3s;

std::optional<TickNumber> first_lost_tick(const Mesh& mesh) {
  std::optional<TickNumber> first;
  for (const Peer& peer : mesh.peers()) {
    if (const auto& lost = peer.news.engine.on_no_disk; lost && peer.responsive) {
      first = std::min(*lost, first.value_or(*lost));
    }
  }
  return first;
}

bool someone_has_computed(const Mesh& mesh, TickNumber tick) {
  return std::ranges::any_of(mesh.peers(), [&](const Peer& peer) {
    return peer.responsive && peer.news.engine.computed >= tick;
  });
}

}  // namespace

void LostTraffic::review() {
  if (!std::ranges::all_of(mesh_.peers(), &Peer::responsive)) {
    incomplete_at_ = mesh_.now();
  }
  std::erase_if(news_.failures, [&](const Skip& failure) {
    return failure.stage == kTrafficStage && someone_has_computed(mesh_, failure.tick);
  });
  if (first_lost_tick(mesh_)) {
    loss_shown_until_ = mesh_.now() + kNotFoundAfter;
  }
  const std::set<TickNumber> ticks = supply_.ticks_on_no_disk(
      incomplete_at_, mesh_.now() < loss_shown_until_ ? kPatienceAfterALoss : kNotFoundAfter);
  news_.on_no_disk = ticks.empty() ? std::nullopt : std::optional(*ticks.begin());
  for (const TickNumber tick : ticks) {
    const Skip lost{tick, kTrafficStage, news_.version};
    if (!someone_has_computed(mesh_, tick) && !contains(news_.failures, lost) &&
        !contains(chain_.skips_up_to(chain_.top_position().tick), lost)) {
      news_.failures.push_back(lost);
      mesh_.count("ticks_given_up");
      mesh_.shell().log(Severity::kError,
                        fmt::format("no node has the receptions of tick {}", tick));
    }
  }
}

bool LostTraffic::is_past_a_lost_tick() const {
  const std::optional<TickNumber> lost = first_lost_tick(mesh_);
  return lost && *lost <= news_.computed &&
         !contains(chain_.skips_up_to(chain_.top_position().tick),
                   Skip{*lost, kTrafficStage, news_.version});
}

bool all_have_given_up(const Mesh& mesh, const Skip& lost) {
  return std::ranges::all_of(mesh.peers(), [&](const Peer& peer) {
    const EngineNews& news = peer.news.engine;
    return peer.responsive && (news.out_of_service || contains(news.failures, lost));
  });
}

}  // namespace wam::cluster
