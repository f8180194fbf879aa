// Which targets of two centres are one aircraft, and the name and number under which each is shown.
// Both centres are followed all the time, so nothing need be matched at the moment when one fails.
// Two targets that one centre follows at once are always two aircraft.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "feed/joining/track.h"

namespace wam::feed::joining {

struct Suspicion {
  std::optional<CentreIndex> blamed;  // For any difference between the pictures.
  bool sites_differ = false;
};

class Tracks {
 public:
  Tracks(TrackMemory memory, SteadyTime now);

  // Call it first for each tick.
  void advance(SteadyTime now);
  void prefer(CentreIndex centre) { memory_.preferred = static_cast<std::uint8_t>(centre); }
  // The track that `report` is of. It lasts until the next call that is not const.
  [[nodiscard]] Track& follow(CentreIndex centre, const Centre& from, const engine::Report& report,
                              Suspicion suspicion);
  void on_edit(CentreIndex centre);  // It has moved a site.
  void on_end(CentreIndex centre, const engine::Target& target);
  void sweep();  // Call it about once a second.

  // Whether to show its last report from `centre` could make two targets of one aircraft. Mode A/C
  // tracks end for a Mode S one.
  [[nodiscard]] bool gives_way(Track& track, CentreIndex centre);
  // Gives `report` the track's name and number. A new track keeps the report's own, where it can,
  // if that is of the preferred centre.
  void show(Track& track, CentreIndex centre, engine::Report& report);

  [[nodiscard]] Numbers& numbers() { return numbers_; }
  [[nodiscard]] const Numbers& numbers() const { return numbers_; }
  [[nodiscard]] std::vector<engine::TrackEnd> take_ends() { return std::exchange(ends_, {}); }
  [[nodiscard]] bool has_news() const { return !new_numbers_.empty(); }
  // Only the tracks that have got a number since the last call.
  [[nodiscard]] TrackMemory take_news();
  [[nodiscard]] const Skew& skew() const { return skew_; }
  [[nodiscard]] SteadyTime now() const { return memory_.now; }
  [[nodiscard]] const std::map<std::uint64_t, Track>& all() const { return memory_.tracks; }
  [[nodiscard]] TrackMemory memory() const;

 private:
  using Key = std::uint64_t;

  [[nodiscard]] bool is_followed(const Track& track, CentreIndex centre) const;
  [[nodiscard]] bool is_long_past(SteadyTime time) const;
  [[nodiscard]] bool is_over(const Track& track) const;
  [[nodiscard]] std::vector<Key> around(const Cell& cell) const;
  [[nodiscard]] bool are_alone(const Track& one, const Track& two, const View& view) const;
  [[nodiscard]] std::optional<Key> partner_of(CentreIndex centre, const engine::Report& report,
                                              const Track& own, Suspicion suspicion) const;
  [[nodiscard]] bool is_sure_of(Key partner, Track& own, CentreIndex centre);
  [[nodiscard]] std::vector<Key> rivals_of(const Track& track, CentreIndex centre) const;
  void end(Track& track);
  void part(Key key, CentreIndex centre, const engine::Report& report, const View& view,
            Suspicion suspicion);
  Key merge(Key first, Key second, CentreIndex centre_of_first);
  void forget_view(Key key, CentreIndex centre);
  void forget(Key key);
  [[nodiscard]] engine::Target free_name(engine::Target own, CentreIndex centre);
  void name(Track& track, CentreIndex centre, const engine::Report& report);
  void number(Track& track, CentreIndex centre, std::uint32_t own);

  TrackMemory memory_;  // But for what `numbers_` has.
  Numbers numbers_;
  std::map<std::uint32_t, Key> lapsed_;  // The bearers of such numbers, at the last sweep.
  SteadyTime resumed_;                   // After a time in which neither centre was heard.
  Key next_key_ = 0;
  std::array<std::optional<std::uint64_t>, 2> branches_;  // Of each centre's last report.
  std::array<WallTime, 2> latest_;                        // Its tick time then.
  std::array<std::map<engine::Target, Key>, 2> by_target_;
  std::set<std::pair<Cell, Key>> by_cell_;
  std::vector<engine::TrackEnd> ends_;
  std::set<std::uint32_t> new_numbers_;
  Skew skew_;
};

}  // namespace wam::feed::joining
