// What each tick would cost if the tiny world were `nation-attacked`, by what its blocks hold. The
// figures were measured with 0.6.0's engine, warm, cold and thinned: see journal/ramp.md.
#pragma once

#include <map>
#include <vector>

#include "engine/tick.h"
#include "geo/time.h"
#include "recording/cut.h"

namespace wam::simulation {

// Stations that stand for the nation's. They need aircraft to time them. What they hear makes no
// fix, and shows what gateways keep: half of it is of the calibrator's sample.
constexpr int kCrowdStations = 250;
constexpr StationId kFirstCrowdStation = 1000;
// In the `first` stretch every station hears something.
[[nodiscard]] std::vector<Reception> hear_in_crowd(WallTime from, WallTime to, bool first);

class NationCosts {
 public:
  static constexpr double kCoresOfThreeCopies = 8.2;  // Warm, with all that is outside the engine.

  // Seconds of one core, for one copy.
  struct OfTick {
    double calibrator = 0;
    double lanes = 0;
    double tiles = 0;
    double publisher = 0;
    double share = 0;  // Of a second's traffic, that lanes got.
  };

  void on_sent(const SharedBytes& message);  // Between nodes.

  [[nodiscard]] OfTick of(engine::TickNumber tick) const;
  [[nodiscard]] engine::TickNumber newest() const {
    return ticks_.empty() ? 0 : ticks_.rbegin()->first;
  }
  // Cores of the whole cluster, of late.
  [[nodiscard]] double outside_the_engine() const;

 private:
  struct Held {
    double ordinary = 0;
    double sampled = 0;
    double stored = 0;
  };

  void on_cut(const recording::Cut& cut);

  std::map<recording::BlockId, Held> blocks_;
  std::map<engine::TickNumber, OfTick> ticks_;
  SharedBytes last_sent_;
  WallTime last_cut_;
  double heard_for_s_ = 0;
  double sample_share_ = 0;  // These two are of late.
  double stored_share_ = 0;
  double settled_ = 0;  // The share of the clocks that are.
  double tracked_ = 0;  // And of the aircraft.
};

}  // namespace wam::simulation
