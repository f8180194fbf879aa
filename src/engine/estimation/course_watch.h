// When GNSS clocks step or are dragged together, the next fixes all move alike. They fit well, so a
// filter takes the move for a manoeuvre, and the regions see it only later, in other aircraft's
// replies. Until then the one sign is a track that leaves its course as no aircraft does. A plain
// value that serial.h can encode.
#pragma once

#include <Eigen/Core>
#include <span>
#include <tuple>

#include "engine/calibration/context.h"

namespace wam::engine {

// In ECEF. A float places it to half a metre.
struct Course {
  WallTime time;
  Eigen::Vector3f position_m = Eigen::Vector3f::Zero();
  Eigen::Vector3f velocity_m_per_s = Eigen::Vector3f::Zero();
  float velocity_variance = 0;  // Of both level axes together.
};

class CourseWatch {
 public:
  // `course` is the track's, once it has taken a fix.
  void follow(const Course& course);

  // Whether a report by `stations`, as of that fix, must wait for their clocks to be checked.
  [[nodiscard]] bool may_be_dragged(std::span<const StationId> stations,
                                    const Context& context) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.older_, self.newer_, self.left_, self.left_at_, self.has_just_left_);
  }

 private:
  Course older_;
  Course newer_;
  Course left_;  // What it kept to before the wait began.
  WallTime left_at_;
  bool has_just_left_ = false;
};

}  // namespace wam::engine
