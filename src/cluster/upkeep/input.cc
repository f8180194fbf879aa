#include "cluster/upkeep/input.h"

#include <algorithm>

#include "cluster/peers/mesh.h"

namespace wam::cluster {

UpkeepInput upkeep_input(const Mesh& mesh, const recording::Cut* settled, bool catching_up) {
  UpkeepInput input{.settings = mesh.settings(), .settled = settled, .published = ~TickNumber{0}};
  for (const Mesh::Peer& peer : mesh.peers()) {
    if (peer.responsive) {
      input.live.push_back(peer.id());
    }
    if (peer.member.voter) {
      input.published = std::min(input.published, peer.news.engine.published.value_or(0));
    }
  }
  input.busy =
      catching_up || (settled != nullptr && settled->tick.shedding != engine::Shedding::kNothing);
  input.before_first_cut = std::ranges::all_of(mesh.peers(), [](const Mesh::Peer& peer) {
    return !peer.member.voter || (peer.responsive && peer.news.settings == Position{});
  });
  return input;
}

}  // namespace wam::cluster
