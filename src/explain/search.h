// The first pass over the recording, which needs no engine: what it covers, and who is meant.
#pragma once

#include "explain/evidence.h"

namespace wam::explain {

// Gives evidence with only its times, and the subjects with their names and reports.
[[nodiscard]] Evidence search(recording::History& history, const Query& query, WallTime at,
                              Duration around);

// The ticks to replay: on past the period, until the last slot in it has been judged.
[[nodiscard]] recording::TimeRange ticks_to_replay(recording::History& history,
                                                   const Period& period);

// Calls `visit` on each batch in the ticks of the period, with its tick. It gets the receptions too
// if they are `wanted`, or those of another in the same block are, which costs ten times as much.
using VisitBatch =
    std::function<void(const engine::Batch&, std::span<const Reception>, const engine::Tick&)>;
void each_batch(recording::History& history, const Period& period,
                const std::function<bool(const engine::Batch&)>& wanted, const VisitBatch& visit);

}  // namespace wam::explain
