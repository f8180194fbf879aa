// Whether a track may have crossed to another aircraft. While neither is heard, a neighbour can
// turn onto its line. The track then takes that one's replies and fits them well, so the only sign
// is that the neighbour's own track stays silent, or turns up on the wrong side of it.
#pragma once

#include <tuple>
#include <vector>

#include "engine/mode_ac/tracking/crossing.h"
#include "engine/report.h"

namespace wam::engine {

class Track;
class TrackTable;

// A plain value that serial.h can encode.
class SwapWatch {
 public:
  // For each reply that could be reported. Tell all of a tick's tracks before judging any.
  void on_sure_reply(WallTime sent, const Forecast& place);
  // Gives kUnresolved once.
  [[nodiscard]] CrossingDoubt judge(const Track& track, TrackTable& table);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.last_, self.before_silence_, self.found_, self.is_new_, self.rivals_);
  }

 private:
  // Either may have taken the other's aircraft.
  struct Rival {
    Target target;
    WallTime since;
    Eigen::Vector2f side_m = Eigen::Vector2f::Zero();  // From the track's line to its own.
  };

  void add(const Rival& rival);
  void find_rivals(const Track& track, TrackTable& table);
  [[nodiscard]] bool is_accounted_for(const Rival& rival, const SwapWatch& its) const;

  StraightFlight last_;
  StraightFlight before_silence_;
  WallTime found_;       // When that silence ended.
  bool is_new_ = false;  // Its rivals have yet to be found.
  std::vector<Rival> rivals_;
};

}  // namespace wam::engine
