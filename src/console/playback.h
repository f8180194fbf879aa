// Any moment of the node's own recording, from the reports that it stored. So it costs no engine,
// and shows any release's. The disk is read on a thread of its own. Not thread-safe.
#pragma once

#include <deque>
#include <filesystem>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "console/aircraft_table.h"
#include "recording/settings.h"

namespace wam::console {

struct RecordedMoment {
  static constexpr Duration kMemory = 10s;  // Two slots en route.

  WallTime time;
  std::shared_ptr<const recording::Settings> settings;  // Null if nothing is kept of it.
  engine::NetworkCondition condition;
  std::optional<engine::Verdict> verdict;
  AircraftTable aircraft;
  std::string why_empty;

  [[nodiscard]] Network network() const { return settings ? settings->network : Network{}; }
};

class Playback {
 public:
  explicit Playback(std::filesystem::path data) : data_(std::move(data)) {}

  // Null while the disk is being read. Valid until the next call.
  [[nodiscard]] const RecordedMoment* at(WallTime time, WallTime now);

  struct Reel {
    WallTime from;
    WallTime to;
    WallTime read_at;
    std::vector<std::pair<std::shared_ptr<const recording::Settings>, engine::Publication>> ticks;
    std::string failure;
  };

 private:
  [[nodiscard]] const Reel* find_or_read(WallTime time, WallTime now);

  std::filesystem::path data_;
  std::deque<Reel> reels_;
  std::future<Reel> coming_;
  std::optional<RecordedMoment> shown_;
};

}  // namespace wam::console
