// The reports of a stretch of history, computed again or as they were stored.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "recording/history/history.h"

namespace wam::recording {

struct TickResult;

// Called for each tick of the range, in order. The settings are the same object until they change.
using ReplaySink =
    std::function<void(const std::shared_ptr<const Settings>&, const engine::Publication&)>;

// As they were saved, so with backlog and repeats.
struct ReplayedReceptions {
  std::uint64_t in_range = 0;
  std::uint64_t leading_up = 0;  // From where the engine started.
};

// Starts from the nearest checkpoint. Throws Error before
// the first tick if a cut is missing or is for another version of the engine. 0 threads is one per
// core. Tests of upgrades pose as another `engine_version`.
ReplayedReceptions replay(History& history, const TimeRange& times, int threads,
                          const ReplaySink& sink,
                          std::uint32_t engine_version = engine::kEngineVersion);

void replay_ticks(History& history, TickRange range,
                  const std::function<void(const engine::Publication&)>& sink);

// As replay(), showing what each stage took and gave. Only the calibrator and `lanes` get their
// input, so unless those are all, what tiles and the publisher give means nothing.
void replay_stages(History& history, const TimeRange& times, const engine::LaneSet& lanes,
                   const std::function<void(const TickResult&)>& sink);

// Works on the recording of any version of the engine. Where the cut with the settings of the time
// has expired, later ones stand in, with a notice.
void read_published(History& history, const TimeRange& times, const ReplaySink& sink);

// The tick at which stored reports go on, if `first` lacks them because the old engine's publishers
// were stopped for an upgrade. Throws Error otherwise.
[[nodiscard]] TickNumber pass_over_upgrade(History& history, TickNumber first);

struct StartingPoint {
  TickNumber first = 1;                  // The first tick to compute.
  std::optional<Checkpoint> checkpoint;  // Of the tick before. None if the engine starts afresh.
};

// From where the ticks of `range` can be computed: a checkpoint, tick 1, or the warm-up of an
// upgrade. With an open start, the range shrinks to begin after the oldest checkpoint. Throws Error
// if there is no such place.
[[nodiscard]] StartingPoint starting_point(History& history, TickRange& range, bool open_start);

// Those in force just before `first`, unless its own cut replaces them. None if they are lost.
[[nodiscard]] std::optional<Settings> find_settings_before(History& history, TickNumber first);

}  // namespace wam::recording
