// Changing the engine without a gap in the feed. Once two voters run another version, it warms up
// beside the old one. A cut then switches to it, and a later one records the old publisher's ledger
// for the new one to go on from. If none is left, the ledger comes from the proposer's disk.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/consensus/cut_log.h"
#include "cluster/peers/mesh.h"
#include "cluster/publish/stored_ledger.h"

namespace wam::cluster {

// The state of the upgrade in the cut after `last`. `handover` is the newest that was received.
[[nodiscard]] std::optional<recording::Upgrade> next_upgrade(const Mesh& mesh,
                                                             const recording::Cut& last,
                                                             const Handover& handover,
                                                             const StoredLedger& stored);

// Whether an engine of this version is needed while `top` is the newest cut.
[[nodiscard]] bool has_work_for(const recording::Cut& top, std::uint32_t version);

// The settled cut that has the ledger for the switch at this tick, or null while there is none.
[[nodiscard]] SharedCut find_ledger(const CutLog& log, TickNumber switch_at);

}  // namespace wam::cluster
