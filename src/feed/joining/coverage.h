// Tells how far the joined picture is whole, from the ticks that really went into it. It reads no
// clock. Not thread-safe.
#pragma once

#include <array>
#include <optional>

#include "feed/joining/joiner.h"

namespace wam::feed::joining {

class Coverage {
 public:
  // What one tick of the picture does for it.
  struct Step {
    WallTime whole_through;
    bool follows_a_hole = false;  // Which began at the last step.
  };

  // Of every tick that is heard, before the joiner has it.
  void on_publication(CentreIndex centre, const engine::Publication& publication, SteadyTime made);
  void on_leap(CentreIndex centre) { is_in_a_hole_ |= last_ && last_->centre == centre; }
  // None for a tick that only fills in, or lies within a hole.
  [[nodiscard]] std::optional<Step> add(const Joined& joined);

  // When the last tick that led the picture was made.
  [[nodiscard]] std::optional<SteadyTime> reached() const;

 private:
  struct Heard {
    SteadyTime made;
    std::optional<bool> is_fit;  // By its last verdict.
  };

  std::array<Heard, 2> heard_;
  std::optional<Joined::Lead> last_;
  bool is_in_a_hole_ = false;
};

}  // namespace wam::feed::joining
