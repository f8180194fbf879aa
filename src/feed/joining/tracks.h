// Which targets of two centres are one aircraft, and the name and number under which each is shown.
// Both centres are followed all the time, so nothing need be matched at the moment when one fails.
// Two targets that one centre follows at once are always two aircraft.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "engine/solving/solver.h"
#include "feed/joining/dispute.h"
#include "feed/joining/numbers.h"
#include "feed/joining/skew.h"

namespace wam::feed::joining {

enum class Ruling : std::uint8_t {
  kBelieved,
  kUnconfirmed,  // It needs the other centre to bear it out, which that has not.
  kDisputed,
};

struct Suspicion {
  std::optional<CentreIndex> blamed;  // For any difference between the pictures.
  bool sites_differ = false;
};

struct Sighting {
  engine::TrackState state;
  std::optional<engine::Height> height;
};

// What one centre last reported of an aircraft.
struct View {
  engine::Target target;     // Its own name for it.
  std::uint64_t branch = 0;  // Of its history. Another may give that name to another aircraft.
  engine::TrackState state;
  engine::Airspace airspace = engine::Airspace::kEnRoute;
  SteadyTime seen;
  engine::AdsbVerdict adsb = engine::AdsbVerdict::kNotHeard;
  WallTime since;  // Of its first report.
  bool ended = false;
  bool gave_way = false;  // To the other centre, which was filling in or had to bear it out.
  // These are not stored.
  bool is_evidence = false;  // It is known to be of the centre's present description.
  bool is_too_old = false;   // To be shown.
  Ruling ruling = Ruling::kBelieved;
  SteadyTime followed_since;
  std::optional<engine::Height> height;
  std::vector<Sighting> earlier;  // Its last ones while the other centre ran.
  // The other centre's track that no code ties it to, but that has been at its place since then.
  std::optional<std::pair<std::uint64_t, SteadyTime>> companion;
  std::optional<engine::TrackState> shown;  // The last of these that the feed showed.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.target, self.branch, self.state, self.airspace, self.seen, self.adsb,
                    self.since, self.ended, self.gave_way);
  }
};

// The last report that the feed showed of an aircraft.
struct Showing {
  std::uint8_t centre = 0;
  WallTime time;
  SteadyTime at;
  std::vector<StationId> stations;
  std::uint32_t number = 0;
};

using Cell = std::array<std::int32_t, 3>;  // A cube of space.

struct Track {
  std::array<std::optional<View>, 2> views;
  std::optional<Showing> shown;
  engine::Target name;             // Once it has been shown.
  std::uint32_t number = 0;        // 0 until then, and once it has ended.
  std::optional<WallTime> ousted;  // By a Mode S report of then.
  Cell cell{};                     // Of its last report.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.views, self.shown, self.name, self.number, self.ousted, self.cell);
  }
};

// All that a feed needs to go on after a restart. It is stored.
struct TrackMemory {
  SteadyTime now;  // Of the last tick.
  std::map<std::uint64_t, Track> tracks;
  Holdings<engine::Target> names;
  Holdings<std::uint32_t> numbers;
  std::uint32_t spare_ids = 0;  // Given so far.
  std::uint8_t preferred = 0;
  std::uint32_t reserved = 0;  // A higher number is given only if none of these is left.
  std::uint32_t usable = 0;    // As much of that as every save has which a power loss could leave.
  std::optional<Judgement> judgement;  // As news, only if it has changed.

  [[nodiscard]] bool is_empty() const { return tracks.empty() && !judgement; }
};

// Adds what Tracks::take_news() gave after `memory` was copied.
void add_news(TrackMemory& memory, TrackMemory news);
// For a process with another steady clock, by which its last tick was at `then`.
void move_in_time(TrackMemory& memory, SteadyTime then);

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
