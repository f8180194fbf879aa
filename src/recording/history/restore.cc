#include "recording/history/restore.h"

#include <algorithm>

#include "base/contains.h"
#include "base/error.h"
#include "recording/history/replay.h"
#include "recording/history/time_text.h"
#include "recording/lineage.h"
#include "recording/seq_leap.h"

namespace wam::recording {
namespace {

std::uint32_t epoch_after(std::uint32_t last_in_copy, WallTime now) {
  constexpr std::uint32_t kMarginWithASlowClock = 1000;
  const std::uint32_t by_clock = epoch_by_clock(now);
  return by_clock > last_in_copy ? by_clock : last_in_copy + kMarginWithASlowClock;
}

}  // namespace

Settings settings_to_restore(History& history) {
  history.require_nothing_after_head();
  const TickNumber last = history.head().tick.number;
  TickRange range{last + 1, last};
  const StartingPoint start = starting_point(history, range, false);
  range.first = start.first;
  if (history.floors().receptions > 1 && history.checkpoint_ticks(0, last).empty()) {
    throw Error(
        "the copy begins with an upgrade, and ends before the first checkpoint after it; "
        "restore from a longer one");
  }

  Settings settings = history.newest_settings();
  if (start.checkpoint && start.checkpoint->settings.since > settings.since) {
    settings = start.checkpoint->settings;
  }
  const std::vector<Skip> skips = history.skips_in(range);
  CutReader cuts(history, range);
  while (const std::optional<Cut> cut = cuts.next()) {
    if (cut->settings && cut->settings->since > settings.since) {
      settings = *cut->settings;
    }
    if (!contains(skips, Skip{cut->tick.number, kTrafficStage, cut->engine_version})) {
      history.each_block(*cut, [](const engine::Traffic&) {});
    }
  }
  return settings;
}

Cut restoring_cut(const History& history, Settings settings, std::uint64_t branch, WallTime now,
                  std::uint64_t seen) {
  const Cut& last = history.head();
  Cut cut{.tick = {last.tick.number + 1, last.tick.time + 1ms},
          .epoch = epoch_after(std::max(last.epoch, settings.since.epoch), now),
          .parent = last.hash(),
          .engine_version = last.engine_version,
          .upgrade = last.upgrade && !last.upgrade->ledger ? last.upgrade : std::nullopt,
          .floors = last.floors.at_least({history.kept(&Floors::receptions).back().first,
                                          history.kept(&Floors::reports).back().first}),
          .rising_since = last.rising_since,
          .seq_lead = last.seq_lead};
  settings.since = cut.position();
  add_branch(settings.lineage, branch_id(cut.epoch, branch), last.tick, {cut.tick.number, now},
             Branch::Cause::kRestored);
  leap_past(std::max({seen, seq_clock(last), seq_clock_before_last(settings.lineage)}), cut,
            settings.lineage.back());
  cut.settings = std::move(settings);
  return cut;
}

void add_restoring_cut(Recording& recording, const Cut& cut) {
  const Settings& settings = cut.settings.value();
  const Branch& branch = settings.lineage.back();
  const std::optional<Settings> stored = recording.settings();
  const std::optional<Cut> head = recording.head();
  if (stored && stored->cluster != settings.cluster) {
    throw Error("the data folder belongs to another cluster than the cluster file");
  }
  if (stored && contains(stored->lineage, branch)) {
    return;
  }
  const bool has_it = head && (stored ? *head == cut : head->position() >= cut.position());
  if (head && !has_it &&
      (head->epoch >= cut.epoch ||
       (head->tick.number >= cut.tick.number && head->tick.time > branch.after))) {
    throw Error(
        "the data folder goes on to {}, and this bundle is from a restore of a copy that ends at "
        "{}; name this folder to `wam restore` too, or start on the copy or an empty folder",
        time_text(head->tick.time), time_text(branch.after));
  }
  if (!has_it) {
    recording.append_cuts({&cut, 1});
  }
  recording.save_settings(settings);
}

}  // namespace wam::recording
