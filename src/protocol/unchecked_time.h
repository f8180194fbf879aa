// Notices reports that have `time_unchecked`, so that status and a feed's log can name the remedy.
#pragma once

#include <algorithm>
#include <optional>

#include "engine/report.h"

namespace wam::cluster {

constexpr const char* kTimeUnchecked = "time_unchecked";  // Among the counters, while it is so.
constexpr const char* kTimeUncheckedText =
    "no receivers' stamps confirm the time of some reports, so a lasting delay between all "
    "receivers and their agents would put airliners 25 m behind for each 0.1 s, and SBS gives them "
    "no time of reply; run the agents beside their receivers";

class UncheckedTimeWatch {
 public:
  void on_publication(const engine::Publication& publication) {
    if (std::ranges::any_of(publication.reports, &engine::Report::time_unchecked)) {
      seen_ = publication.tick.time;
    }
  }

  [[nodiscard]] bool seen_lately(WallTime tick_time) const {
    return seen_ && std::chrono::abs(tick_time - *seen_) < 1min;
  }

 private:
  std::optional<WallTime> seen_;
};

}  // namespace wam::cluster
