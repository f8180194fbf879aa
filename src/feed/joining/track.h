// What a joined feed knows of one aircraft, and what it stores of all of them.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "engine/publishing/shown_places.h"
#include "engine/solving/solver.h"
#include "feed/joining/dispute.h"
#include "feed/joining/numbers.h"
#include "feed/joining/skew.h"

namespace wam::feed::joining {

constexpr Duration kOnDisplayFor = engine::ShownPlaces::kShownFor + Skew::kLargestUnknown;

enum class Ruling : std::uint8_t {
  kBelieved,
  kUnconfirmed,  // It needs the other centre to bear it out, which that has not.
  kDisputed,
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

[[nodiscard]] bool is_mode_ac(const engine::Target& target);
[[nodiscard]] bool is_recent(WallTime then, WallTime now);  // Within kOnDisplayFor.
[[nodiscard]] Cell cell_of(const View& view);
// Of two that have been shown.
[[nodiscard]] bool was_shown_later(const Track& a, const Track& b);
// One centre has reported them in turn. If one merely came after the other, it may have lost the
// aircraft and found it again.
[[nodiscard]] bool are_told_apart(const Track& track, const Track& other);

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

}  // namespace wam::feed::joining
