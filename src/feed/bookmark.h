// How far a consumer has got, and in which history or joined picture.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "engine/tick.h"
#include "recording/settings.h"

namespace wam::feed {

// The engine's numbers of the tracks that an output has begun and not ended, by SAC and SIC.
using OpenTracks = std::map<std::pair<std::uint8_t, std::uint8_t>, std::vector<std::uint32_t>>;

// A tick of one centre's history. Unlike its time, this is right whatever the clocks said.
struct Place {
  std::uint64_t branch = 0;  // The newest that was then known.
  engine::TickNumber tick = 0;
  std::optional<std::uint8_t> centre;  // Of two, from 0.

  bool operator==(const Place&) const = default;
};

// What this machine's clocks said at one instant.
struct MachineTime {
  WallTime wall;  // Zero if nothing is known.
  SteadyTime steady;
  std::string boot;  // Since which `steady` counts. Empty if that is not known.

  bool operator==(const MachineTime&) const = default;
};

// Within one boot, no step of the wall clock affects it.
[[nodiscard]] Duration operator-(const MachineTime& later, const MachineTime& earlier);

// How far the centres had got at some tick of a picture.
struct Landmarks {
  std::vector<Place> places;  // Of those that had lately been heard.
  WallTime reported;          // The time of the last tick with reports, or zero.
  MachineTime seen;

  bool operator==(const Landmarks&) const = default;
};

struct Bookmark {
  std::uint64_t next_seq = 0;
  engine::TickNumber last_tick = 0;
  recording::Lineage lineage;
  serial::Edition<4> edition_4;
  WallTime time;           // Of the last tick. Use time_of(), since older bookmarks lack it.
  OpenTracks open_tracks;  // Only in a file's.
  serial::Edition<5> edition_5;
  Landmarks landmarks;  // Only in a picture.
  WallTime told_until;  // Only in a file's: it has been told of a silence up to then.
};

// Between two ticks that a consumer got. It may lack anything that was published in that time.
struct Gap {
  WallTime from;
  WallTime to;
  serial::Edition<5> edition_5;
  Landmarks start;
  MachineTime noticed;  // Only a file's has it.

  bool operator==(const Gap&) const = default;
};

// Each run of a joined feed has a picture of its own, and counts its ticks afresh.
[[nodiscard]] Bookmark bookmark_in_picture(std::uint64_t run, engine::TickNumber last_tick,
                                           WallTime time);
[[nodiscard]] bool is_in_a_picture(const Bookmark& bookmark);

// For an older bookmark of a cluster, it is the earliest that the last tick can have been.
[[nodiscard]] WallTime time_of(const Bookmark& bookmark);

// A stop after this time has yet to be told. None for an older bookmark.
[[nodiscard]] std::optional<WallTime> told_until(const Bookmark& bookmark);

[[nodiscard]] Gap gap_after(const Bookmark& bookmark, WallTime to);

}  // namespace wam::feed
