// Decides what the next cut sheds, and whether gateways are held to the window of credit.
#pragma once

#include <optional>

#include "cluster/peers/heartbeat.h"
#include "cluster/ticks/credit.h"

namespace wam::cluster {

class Shedder {
 public:
  // Call with each newest cut's tick, and the last tick that has been published by then.
  void on_cut(const engine::Tick& tick, engine::TickNumber published);

  // Fills in what the tick after that sheds and puts off. It has its number and time. Traffic is
  // put off only under `pressure`, since that mends no other cause of lag. A proposal may be lost,
  // so it bears on later ticks only once on_cut() has shown it. Returns the recent queue.
  Duration decide(engine::Tick& tick, engine::TickNumber published, Pressure pressure,
                  Duration round_trip = {});

 private:
  [[nodiscard]] Duration lag_has_lasted(Duration now) const;

  Credit credit_;
  std::optional<engine::TickNumber> first_tick_;  // Since this node started.
  std::optional<WallTime> needs_its_level_;   // The latest proposal, unless that is merely held.
  std::optional<WallTime> proposed_lagging_;  // It counts only if it is decided.
  std::optional<Duration> lags_since_;
  Duration lagged_at_{};
  Duration needed_at_{};  // When the level was last as high as it had to be.
};

}  // namespace wam::cluster
