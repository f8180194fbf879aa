// Whether a track may have crossed to another aircraft. While neither is heard, a neighbour can
// turn onto its line. The track then takes that one's replies and fits them well, so the only sign
// is that the neighbour's own track stays silent, or turns up on the wrong side of it.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "engine/mode_ac/tracking/kinematics.h"
#include "engine/report.h"

namespace wam::engine {

class Track;
class TrackTable;

// A plain value that serial.h can encode.
class SwapWatch {
 public:
  enum class Verdict : std::uint8_t {
    kNone,
    kPossible,    // The neighbour may yet be heard.
    kUnresolved,  // The track must not go on as the same target.
  };

  // For each reply that could be reported. Tell all of a tick's tracks before judging any.
  void on_sure_reply(WallTime sent, const Forecast& place);
  // Gives kUnresolved once.
  [[nodiscard]] Verdict judge(const Track& track, TrackTable& table);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.last_, self.before_silence_, self.found_, self.is_new_, self.rivals_);
  }

 private:
  struct Line {
    WallTime time;
    Eigen::Vector3f position_ecef_m = Eigen::Vector3f::Zero();
    Eigen::Vector3f velocity_m_per_s = Eigen::Vector3f::Zero();

    [[nodiscard]] Ecef at(WallTime then) const;
  };
  // Either may have taken the other's aircraft.
  struct Rival {
    Target target;
    WallTime since;
    Eigen::Vector2f side_m = Eigen::Vector2f::Zero();  // From the track's line to its own.
  };

  void add(const Rival& rival);
  void find_rivals(const Track& track, TrackTable& table);
  [[nodiscard]] bool is_accounted_for(const Rival& rival, const SwapWatch& its) const;

  Line last_;
  Line before_silence_;
  WallTime found_;       // When that silence ended.
  bool is_new_ = false;  // Its rivals have yet to be found.
  std::vector<Rival> rivals_;
};

}  // namespace wam::engine
