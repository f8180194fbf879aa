// Changing the engine without a gap in the feed. Once two voters run another version, it warms up
// beside the old one. A cut then switches to it, and a later one records the old publisher's ledger
// for the new one to go on from. After a stop the first cut switches, and the ledger comes from the
// voters' disks. If the old publisher fails in the warm-up, the switch comes early, and the ledger
// from what it has relayed to the upgraded voters.
#pragma once

#include <cstdint>
#include <map>

#include "cluster/consensus/cut_log.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

using Handovers = std::map<NodeId, Handover>;  // The newest from each node.

// Gives `cut`, which follows `last` and has its number and epoch, the state of the upgrade and its
// engine version. It may add skips.
void carry_upgrade_on(Mesh& mesh, const Chain& chain, const Handovers& handovers,
                      const recording::Cut& last, recording::Cut& cut);

// After the switch: whether the old engine's last ticks are still worth waiting for.
[[nodiscard]] bool awaits_old_publisher(const Mesh& mesh, const recording::Upgrade& upgrade,
                                        TickNumber settled);

// Whether an engine of this version is needed while `top` is the newest cut.
[[nodiscard]] bool has_work_for(const recording::Cut& top, std::uint32_t version);

// The settled cut that has the ledger for the switch at this tick, or null while there is none.
[[nodiscard]] SharedCut find_ledger(const CutLog& log, TickNumber switch_at);

}  // namespace wam::cluster
