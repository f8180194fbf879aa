// Any moment of the node's own recording, from the reports that it stored. So it costs no engine,
// and shows any release's. The disk is read on a thread of its own. Not thread-safe.
#pragma once

#include <filesystem>
#include <future>
#include <optional>
#include <stop_token>
#include <vector>

#include "console/reel.h"

namespace wam::console {

class Playback {
 public:
  explicit Playback(std::filesystem::path data) : data_(std::move(data)) {}
  ~Playback() { stop_.request_stop(); }
  Playback(const Playback&) = delete;
  Playback& operator=(const Playback&) = delete;

  // None while the disk is being read.
  [[nodiscard]] std::optional<RecordedMoment> at(WallTime time, WallTime now);
  // Takes what has been read, and frees what nobody looks at any more.
  void tidy(WallTime now);

 private:
  struct Held {
    Reel reel;
    WallTime read_at;
    WallTime used_at;
  };

  [[nodiscard]] const Reel* find_or_read(WallTime time, WallTime now);

  std::filesystem::path data_;
  std::vector<Held> held_;
  std::stop_source stop_;
  std::future<Reel> coming_;
};

}  // namespace wam::console
