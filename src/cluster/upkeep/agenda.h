// Which ticks still have to be audited, and which come next: the newest first, because they are the
// likeliest to be asked for, and a scrub of all the rest when there is nothing else to do.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/upkeep/audit.h"

namespace wam::cluster::upkeep {

// All ticks up to `through` have been found whole, but for those of `open`.
struct Progress {
  TickNumber through = 0;
  std::vector<Stretch> open;

  // Less what it says of ticks after `last`, or has learnt from them.
  [[nodiscard]] Progress up_to(TickNumber last) const;
  [[nodiscard]] TickNumber ticks_done() const;
};

// How the audit of a chunk ended. With neither `retry_at` nor `lost`, the chunk is whole.
struct Outcome {
  // For the ticks before. None if the chain of cuts could not be followed that far.
  std::optional<Anchor> below;
  std::optional<SteadyTime> retry_at;
  std::optional<std::uint64_t> lost;  // No node has this many of its parts.
  std::string hindrance;              // A sentence, if a retry may need the operator's help.
  bool to_prepare = false;            // What is lost is the last reports of the engine before.
};

// By tick time. 0 if it is not known.
struct ScrubTimes {
  WallTime all_read_since;  // Every tick that has been found whole was read then, or later.
  WallTime pass_began;
};

class Agenda {
 public:
  struct Loss {
    TickNumber first = 0;
    TickNumber last = 0;
    std::uint64_t parts = 0;
    bool to_prepare = false;
  };

  void restart(const Progress& progress, const std::optional<Stretch>& scrub, ScrubTimes times);
  // Adds the whole chunks that lie well before `settled`, and drops the ticks below `floor`.
  void follow(const recording::Cut& settled, TickNumber floor);
  void seek_lost_again();
  void retry_now();

  // The newest chunk that is due. It stays on the agenda until finish().
  [[nodiscard]] std::optional<Stretch> next(SteadyTime now) const;
  void finish(const Stretch& chunk, const Outcome& outcome);

  // Starts again from the present once it has reached the floor.
  [[nodiscard]] std::optional<Stretch> next_to_scrub();
  void finish_scrub(const Stretch& chunk, const Outcome& outcome);
  [[nodiscard]] const std::optional<Stretch>& left_to_scrub() const { return scrub_; }
  [[nodiscard]] ScrubTimes scrub_times() const { return times_; }
  [[nodiscard]] TickNumber chunks() const;  // In a whole pass.

  // Whether it is among the last few, which the node is only now storing.
  [[nodiscard]] bool is_recent(const Stretch& chunk) const;
  // The ticks before those that have been found neither whole nor lost.
  [[nodiscard]] std::vector<Stretch> backlog() const;
  [[nodiscard]] TickNumber followed() const { return followed_; }
  [[nodiscard]] Holding holding() const;  // Of all that any node has.
  [[nodiscard]] TickNumber ticks_left() const;
  [[nodiscard]] std::optional<Loss> loss() const;
  [[nodiscard]] std::string hindrance() const;  // The oldest, or empty.
  [[nodiscard]] Progress progress() const;      // What is lost is open.

 private:
  struct Item {
    Stretch stretch;
    std::optional<SteadyTime> retry_at;
    std::optional<std::uint64_t> lost;
    std::string hindrance;
    bool to_prepare = false;
  };

  void end_pass();
  void drop_below(TickNumber floor);
  void keep(Stretch stretch, const Outcome& outcome);

  std::vector<Item> items_;  // They do not overlap.
  std::optional<Stretch> scrub_;
  ScrubTimes times_;
  WallTime now_;
  std::optional<Anchor> followed_anchor_;
  TickNumber followed_ = 0;
  TickNumber floor_ = 1;
};

}  // namespace wam::cluster::upkeep
