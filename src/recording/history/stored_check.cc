#include "recording/history/stored_check.h"

#include <fmt/core.h>
#include <algorithm>
#include <iterator>

#include "recording/history/time_text.h"

namespace wam::recording {

void StoredCheck::check(const engine::Publication& computed) {
  constexpr TickNumber kBatchTicks = 256;
  const TickNumber tick = computed.tick.number;
  if (tick > read_through_) {
    read_through_ = tick + kBatchTicks - 1;
    std::ranges::move(history_.available_publications(tick, read_through_),
                      std::back_inserter(stored_));
  }
  for (; !stored_.empty() && stored_.front().tick.number <= tick; stored_.pop_front()) {
    if (stored_.front().tick.number == tick) {
      ++compared_;
      if (stored_.front().reports != computed.reports && differing_++ == 0) {
        first_differing_ = computed.tick;
      }
    }
  }
}

std::optional<std::string> StoredCheck::difference() const {
  if (differing_ == 0) {
    return std::nullopt;
  }
  return fmt::format(
      "these are not the reports that were published: they differ from the stored ones in {} of {} "
      "ticks, first in tick {} ({}). `--published` prints the stored ones",
      differing_, compared_, first_differing_.number, time_text(first_differing_.time));
}

}  // namespace wam::recording
