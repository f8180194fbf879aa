#include "recording/newest_state.h"

#include <algorithm>
#include <ranges>

#include "recording/layout.h"

namespace wam::recording {

std::optional<Checkpoint> newest_sound(const CheckpointStore& checkpoints) {
  const std::vector<TickNumber> ticks = checkpoints.ticks();
  for (const TickNumber tick : std::views::reverse(ticks)) {
    if (auto checkpoint = checkpoints.read(tick)) {
      return checkpoint;
    }
  }
  return std::nullopt;
}

std::optional<Settings> settings_in_history(const CutStore& cuts,
                                            const CheckpointStore& checkpoints) {
  const std::optional<Cut> head = cuts.head();
  if (!head) {
    return std::nullopt;
  }
  const TickNumber last = head->tick.number;
  TickNumber first = last - std::min(last, kSpanTicks);
  std::optional<Settings> newest;
  if (auto checkpoint = newest_sound(checkpoints)) {
    first = std::min(first, checkpoint->tick.number);
    newest = std::move(checkpoint->settings);
  }
  for (Cut& cut : cuts.read(first, last)) {
    if (cut.settings && (!newest || cut.settings->since > newest->since)) {
      newest = std::move(cut.settings);
    }
  }
  return newest;
}

}  // namespace wam::recording
