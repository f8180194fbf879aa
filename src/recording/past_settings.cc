#include "recording/past_settings.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace wam::recording {

void each_settings_between(const Recording& recording, engine::TickNumber first,
                           engine::TickNumber last, const std::function<bool(Settings)>& visit) {
  constexpr engine::TickNumber kTicksPerRead = 1024;
  for (; first <= last; first += kTicksPerRead) {
    std::string failure;  // What could be read will do.
    for (Cut& cut :
         recording.read_cuts(first, std::min(last, first + kTicksPerRead - 1), &failure)) {
      if (cut.settings && !visit(std::move(*cut.settings))) {
        return;
      }
    }
  }
}

std::optional<Settings> settings_at(const Recording& recording, engine::TickNumber tick) {
  const engine::TickNumber start =
      std::max(recording.replayable_span_start_by(tick), recording.first_tick());
  std::optional<Settings> newest;
  each_settings_between(recording, start, tick, [&](Settings settings) {
    newest = std::move(settings);
    return true;
  });
  if (newest) {
    return newest;
  }
  auto checkpoint = recording.checkpoint_between(
      start, start > tick ? std::numeric_limits<engine::TickNumber>::max() : tick);
  if (!checkpoint || checkpoint->settings.since.tick > tick) {
    if (auto kept = recording.kept_settings_by(tick)) {
      return kept;
    }
  }
  return checkpoint ? std::optional(std::move(checkpoint->settings)) : std::nullopt;
}

}  // namespace wam::recording
