// Decides how much backlog a gateway takes in each tick, so that it uses only what fresh traffic
// leaves. Like a background transfer's congestion control (LEDBAT), it yields to a standing queue
// long before that queue would cost any fresh traffic.
#pragma once

#include <cstddef>
#include <deque>
#include <optional>

#include "geo/time.h"

namespace wam::cluster {

class BacklogPace {
 public:
  struct Signs {
    Duration length{};      // Of this tick.
    std::size_t fresh = 0;  // Receptions in this tick.
    // From this gateway's blocks to the publishers. None until one has been settled.
    std::optional<Duration> delay;
    bool has_block_on_the_way = false;  // Otherwise that may be out of date.
    bool idle = false;                  // This node's processors are.
    bool only_the_least = false;        // Fresh traffic could use all that there is.
    bool stop = false;                  // Even that would be too much.
  };

  void on_tick(const Signs& signs);
  [[nodiscard]] bool may_take() const { return credit_ > 0; }
  // A run is taken whole, so the ticks that follow may have to pay for it.
  void on_taken(std::size_t receptions) { credit_ -= static_cast<double>(receptions); }

 private:
  [[nodiscard]] double share_of_a_first_queue(Duration delay) const;
  [[nodiscard]] double least_per_tick() const;
  // These two go by steps of engine::kTickLength.
  [[nodiscard]] bool queue_stands(Duration delay);
  void step(const Signs& signs, double fresh);

  std::deque<Duration> latest_delays_;
  std::deque<Duration> seconds_;  // The mean delay of each.
  Duration this_second_{};
  int ticks_ = 0;  // In this second.

  double fresh_per_tick_ = 0;
  double most_fresh_per_tick_ = 0;
  double per_tick_ = 0;
  double credit_ = 0;
  int ticks_since_fall_ = 0;
  int ticks_held_down_ = 0;  // Near the least pace.
  bool stopped_ = false;
};

}  // namespace wam::cluster
