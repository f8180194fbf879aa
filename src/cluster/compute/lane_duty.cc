#include "cluster/compute/lane_duty.h"

#include <algorithm>
#include <vector>

#include "base/contains.h"
#include "cluster/compute/placement.h"

namespace wam::cluster {

LaneDuty lane_duty(const Mesh& mesh) {
  std::vector<Candidate> candidates;
  LaneSet disputed;
  for (const Mesh::Peer& peer : mesh.peers()) {
    const EngineNews& news = peer.news.engine;
    const bool same_engine = !peer.introduced || mesh.shares_engine(peer);
    candidates.push_back({&peer.member, peer.alive && same_engine && !news.out_of_service});
    if (!peer.responsive || !same_engine) {
      continue;
    }
    disputed |= news.disputed;
    for (const recording::Skip& failure : news.failures) {
      if (failure.stage < engine::kLaneCount && mesh.settings().lane_copies == 1) {
        disputed.set(failure.stage);  // It takes a second node to confirm a failure.
      }
    }
  }
  const LanePlacement placement = place_lanes(candidates, mesh.settings().lane_copies, disputed);
  LaneDuty duty{.disputed = disputed};
  for (std::size_t lane = 0; lane < placement.size(); ++lane) {
    duty.assigned[lane] = contains(placement[lane], mesh.self());
    duty.relieved[lane] =
        !duty.assigned[lane] && std::ranges::all_of(placement[lane], [&](NodeId node) {
          const Mesh::Peer& peer = *mesh.peer(node);
          return peer.responsive && peer.news.engine.live[lane];
        });
  }
  return duty;
}

std::size_t fewest_live_copies(const Mesh& mesh, std::uint32_t engine_version) {
  auto fewest = std::ssize(mesh.peers());
  for (std::size_t lane = 0; lane < engine::kLaneCount; ++lane) {
    fewest = std::min(fewest, std::ranges::count_if(mesh.peers(), [&](const Mesh::Peer& peer) {
                        const EngineNews& news = peer.news.engine;
                        return peer.responsive && news.version == engine_version && news.live[lane];
                      }));
  }
  return static_cast<std::size_t>(fewest);
}

}  // namespace wam::cluster
