// The first pass over the recording, which needs no engine: what it covers, and who is meant.
#pragma once

#include "explain/evidence.h"

namespace wam::explain {

// Gives evidence with only its times, and the subjects with their names and earlier reports.
[[nodiscard]] Evidence search(recording::History& history, const Query& query, WallTime at,
                              Duration around);

// The ticks to replay: on past the period, until the last slot in it has been judged.
[[nodiscard]] recording::TimeRange ticks_to_replay(recording::History& history,
                                                   const Period& period);

// Calls `visit` on each batch in the ticks of the period, with its receptions and its tick.
using VisitBatch =
    std::function<void(const engine::Batch&, std::span<const Reception>, const engine::Tick&)>;
void each_batch(recording::History& history, const Period& period, const VisitBatch& visit);

}  // namespace wam::explain
