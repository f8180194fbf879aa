// Copies history into one folder, which then replays and exports by itself.
#pragma once

#include <functional>
#include <optional>

#include "recording/history/history.h"

namespace wam::recording {

// Makes the archive, or widens it to hold the range, so an interrupted run can be run again. It is
// an unbroken stretch, from a checkpoint, with the reports of every tick: those that no
// folder has stored are computed. With an open start an archive goes on from its end, and with an
// open end it stops at the last whole hour of UTC. Returns the first and last tick that it added.
// If what follows its end has expired, it says so and begins another stretch. It throws Error
// rather than leave any other hole.
// With `keep` it adds nothing older than that, and then expires the archive. It does so sooner if
// the copying fails though the source can be read, in case that was for want of room.
TickRange archive(History& history, const TimeRange& times, FileSystem& files, const Path& folder,
                  const std::function<void(const engine::Tick&)>& on_progress,
                  std::optional<Duration> keep = {});

// Deletes what is older than `keep` at the archive's end, as far as the rest still replays. As with
// a node's retention, a date that jumps cannot wipe it. An interrupted run can be run again.
// Returns whether that freed any room.
bool expire_archive(FileSystem& files, const Path& folder, Duration keep);

// The first tick that is not older than `keep` at `end`, or a lower one if that is not here.
[[nodiscard]] TickNumber first_tick_within(History& history, Duration keep,
                                           const engine::Tick& end);

}  // namespace wam::recording
