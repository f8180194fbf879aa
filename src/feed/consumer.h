// Whatever takes a feed, live or replayed.
#pragma once

#include <functional>
#include <map>
#include <string_view>

#include "feed/bookmark.h"
#include "protocol/feed_protocol.h"

namespace wam::feed {

// Takes whole lines, or whole ASTERIX blocks.
using Sink = std::function<void(std::string_view)>;

// Where a report of a joined picture comes from, and what it is called there.
struct Origin {
  int centre = 0;  // 1 or 2.
  engine::Target target;
  std::uint32_t track = 0;
};
using Origins = std::map<std::uint64_t, Origin>;  // By seq.

class Consumer {
 public:
  virtual ~Consumer() = default;

  // Before any publication, and again after a change. It may repeat.
  virtual void on_welcome(const cluster::Welcome& /*welcome*/) {}
  // Before each publication of a joined picture. They last until that has been taken.
  virtual void on_origins(const Origins& /*origins*/) {}
  virtual void on_publication(const engine::Publication& publication) = 0;
  // Tick time was `time` at some instant in the last `within`. A new line would bound it no
  // better than to a `round_trip`.
  virtual void on_time(WallTime /*time*/, Duration /*within*/, Duration /*round_trip*/) {}
  // Before the publication that ends it. A file keeps it.
  virtual void on_gap(Gap /*gap*/) {}  // NOLINT(performance-unnecessary-value-param)
  // What follows does not go on from what came before. Track numbers may be other aircraft's.
  virtual void on_break() {}
  // Once a second while a live feed brings nothing current.
  virtual void on_silence(WallTime /*now*/) {}
  virtual void finish() {}

  // Whether nobody would notice a break of a few round trips.
  [[nodiscard]] virtual bool is_on_standby() const { return false; }

  // So that another can go on exactly where this one is. That is told before its first publication.
  [[nodiscard]] virtual OpenTracks open_tracks() { return {}; }
  virtual void inherit(const OpenTracks& /*tracks*/) {}
};

}  // namespace wam::feed
