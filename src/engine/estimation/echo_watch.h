// An aircraft can fly into an echo, or one can begin, where its fixes cannot test that station.
// They then fit well and bear each other out. The one sign is the leap from its course, by just
// what a longer path to that station gives. A plain value that serial.h can encode.
#pragma once

#include <Eigen/Core>
#include <optional>
#include <span>
#include <tuple>

#include "engine/estimation/course_watch.h"
#include "engine/solving/solver.h"

namespace wam::engine {

class EchoWatch {
 public:
  // `fix` was solved from `timings`. `course` is the track's, once it has taken that fix.
  void on_fix(const Fix& fix, std::span<const Timing> timings, const Course& course);

  // Whether the last fix may still have that echo, and would then be far off.
  [[nodiscard]] bool in_doubt() const { return in_doubt_; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.before_, self.echo_, self.in_doubt_);
  }

 private:
  struct Suspect {
    Eigen::Vector3f station_ecef_m;
    float late_m = 0;
    Course shifted;  // The old course, from where the leap ended. A turn would leave it.
    bool has_stayed = false;
  };

  Course before_;  // The last that a sound fix kept to.
  std::optional<Suspect> echo_;
  bool in_doubt_ = false;
};

}  // namespace wam::engine
