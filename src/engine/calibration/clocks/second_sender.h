// Whether something else sends on a beacon's address: a miscoded aircraft, or a spare on test.
//
// Its replies are *split*: from another place, they reach the hearers at times on which no majority
// agrees. Clocks that step split replies too, but then no majority goes on agreeing in between.
#pragma once

#include <cstdint>
#include <optional>

#include "geo/time.h"

namespace wam::engine {

struct SecondSender {
  std::optional<WallTime> split_at;  // Since the last majority.
  std::optional<WallTime> majority_at;
  std::optional<WallTime> shown_at;  // When a split reply last lay between two majorities.
  std::uint8_t tries = 0;

  // Both take the time at which the reply was first heard.
  void note_split(WallTime at);
  void note_majority(WallTime at);

  [[nodiscard]] bool is_present(WallTime now) const;
  // Whether the cell may change senders. If neither suits the other beacons, it stops trying.
  [[nodiscard]] bool may_try(WallTime now) const;
  [[nodiscard]] bool try_instead(WallTime now);
};

}  // namespace wam::engine
