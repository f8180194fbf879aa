// A track's prediction is what exposes an echo, or a step of a clock, that a fix's residuals cannot
// show. A track that is new or was unheard has no such prediction, and goes wherever a fix puts it.
// This holds its reports until something else bears that place out. The trials are in
// journal/bugs/first-reports-after-a-stop.md. A plain value that serial.h can encode.
#pragma once

#include <span>
#include <tuple>

#include "engine/solving/solver.h"
#include "geo/time.h"

namespace wam::engine {

class JumpWatch {
 public:
  // `fix` was solved from `timings`. Unless clocks often step, the very next fix can bear it out.
  void on_first_fix(WallTime time, const Fix& fix, std::span<const Timing> timings,
                    bool clocks_often_step);
  // It has moved the track `moved_m` from its prediction, which leaves the two `apart_m` apart.
  void on_fix(WallTime time, const Fix& fix, std::span<const Timing> timings, double moved_m,
              double apart_m, bool clocks_often_step);

  [[nodiscard]] bool in_doubt() const { return jumped_.ns != 0; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.jumped_);
  }

 private:
  WallTime jumped_;  // Zero once the place is borne out.
};

}  // namespace wam::engine
