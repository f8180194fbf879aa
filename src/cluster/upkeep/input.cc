#include "cluster/upkeep/input.h"

#include <algorithm>

#include "cluster/peers/view.h"

namespace wam::cluster {

UpkeepInput upkeep_input(const View& view, const recording::Cut* settled, bool catching_up) {
  UpkeepInput input{.settings = view.settings(),
                    .settled = settled,
                    .published = ~TickNumber{0},
                    .checkpointed = 0};
  for (const Peer& peer : view.peers()) {
    if (peer.responsive) {
      input.live.push_back(peer.id());
    }
    input.gateways[peer.id()] = peer.responsive ? std::optional(peer.news.blocks) : std::nullopt;
    input.checkpointed = std::max(input.checkpointed, peer.news.stored_checkpoint);
    if (peer.member.voter) {
      input.published = std::min(input.published, peer.news.engine.published.value_or(0));
    }
  }
  input.busy =
      catching_up || (settled != nullptr && settled->tick.shedding != engine::Shedding::kNothing);
  // A block that waits for the first cut may have been confirmed by a disk that has since been
  // lost.
  input.nothing_saved_yet = std::ranges::all_of(view.peers(), [](const Peer& peer) {
    return peer.responsive && peer.news.settings == Position{} && peer.news.blocks.sealed == 0;
  });
  return input;
}

}  // namespace wam::cluster
