// Evidence that a track follows a transponder, and is no phantom. A phantom is made of its
// neighbours' replies: receptions of two of them mixed, or of one reflected. Any one of its passes
// may look as good as an aircraft's, so the track score does not tell the two apart. But it has a
// sure reply only now and then, and stays vaguely placed (journal/phantoms.md). A plain value that
// serial.h can encode.
#pragma once

#include <limits>
#include <tuple>

#include "engine/mode_ac/tracking/kinematics.h"
#include "geo/time.h"

namespace wam::engine {

class Substance {
 public:
  // `began` is when the track's first reply was sent, and `place` is the track's at `time`.
  // `room_m` is how far the nearest aircraft is that it could be taken for.
  void on_sure_reply(WallTime began, WallTime time, const Forecast& place,
                     double room_m = std::numeric_limits<double>::infinity());
  void on_evident_reply();  // One that no phantom could have had, so that it needs no more.
  // Its replies may be those of an aircraft that is known already, so they have proved nothing.
  void doubt();

  // Whether the evidence is enough for a report. `crowding` is the odds that a phantom could arise
  // where the track is.
  [[nodiscard]] bool judge(double crowding, bool has_squawk);
  [[nodiscard]] bool is_proved() const {
    return proved_;
  }  // As last judged, and not doubted since.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.counted_, self.position_ecef_m_, self.velocity_m_per_s_, self.evidence_,
                    self.proved_);
  }

 private:
  WallTime counted_;  // The last pass with a sure reply.
  Eigen::Vector3f position_ecef_m_ = Eigen::Vector3f::Zero();
  Eigen::Vector3f velocity_m_per_s_ = Eigen::Vector3f::Zero();
  float evidence_ = 0;  // The natural logarithm of the likelihood ratio, as of then.
  bool proved_ = false;
};

}  // namespace wam::engine
