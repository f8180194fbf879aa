// How far a consumer has got, and in which history or joined picture.
#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "engine/tick.h"
#include "recording/settings.h"

namespace wam::feed {

// The engine's numbers of the tracks that an output has begun and not ended, by SAC and SIC.
using OpenTracks = std::map<std::pair<std::uint8_t, std::uint8_t>, std::vector<std::uint32_t>>;

struct Bookmark {
  std::uint64_t next_seq = 0;
  engine::TickNumber last_tick = 0;
  recording::Lineage lineage;
  serial::Edition<4> edition_4;
  WallTime time;           // Of the last tick. Use time_of(), since older bookmarks lack it.
  OpenTracks open_tracks;  // Only in a file's.
};

// Each run of a joined feed has a picture of its own, and counts its ticks afresh.
[[nodiscard]] Bookmark bookmark_in_picture(std::uint64_t run, engine::TickNumber last_tick,
                                           WallTime time);
[[nodiscard]] bool is_in_a_picture(const Bookmark& bookmark);

// For an older bookmark of a cluster, it is the earliest that the last tick can have been.
[[nodiscard]] WallTime time_of(const Bookmark& bookmark);

}  // namespace wam::feed
