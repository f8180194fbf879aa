// Tells how far the joined picture is whole, from the ticks that really went into it. It reads no
// clock. Not thread-safe.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "feed/joining/joiner.h"

namespace wam::feed::joining {

class Coverage {
 public:
  // What one tick of the picture does for it.
  struct Step {
    WallTime whole_through;
    bool follows_a_hole = false;  // Which began at the last step.
    std::vector<Place> places;
  };

  void on_welcome(CentreIndex centre, const cluster::Welcome& welcome);
  // Of every tick that is heard, before the joiner has it.
  void on_publication(CentreIndex centre, const engine::Publication& publication, SteadyTime made);
  void on_leap(CentreIndex centre) { is_in_a_hole_ |= last_ && last_->centre == centre; }
  // None for a tick that only fills in, or lies within a hole.
  [[nodiscard]] std::optional<Step> add(const Joined& joined, SteadyTime now);

  // When the last tick that led the picture was made.
  [[nodiscard]] std::optional<SteadyTime> reached() const;

 private:
  struct Heard {
    std::uint64_t next_branch = 0;
    std::uint64_t branch = 0;  // Of `tick`.
    engine::TickNumber tick = 0;
    SteadyTime made;
    std::optional<engine::Fitness> fitness;
    std::map<engine::TickNumber, SteadyTime>
        began;  // Of its last ticks: when the one before was made.
  };

  [[nodiscard]] bool follows(const Joined::Lead& lead, const Joined::Lead& last) const;
  [[nodiscard]] bool needs_the_other(const Joined::Lead& lead, SteadyTime now) const;
  [[nodiscard]] std::vector<Place> places_at(SteadyTime made) const;

  std::array<Heard, 2> heard_;
  std::optional<Joined::Lead> last_;
  bool is_in_a_hole_ = false;
};

}  // namespace wam::feed::joining
