// How long this process has waited for the machine's own disks to sync. Thread-safe.
#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>

#include "geo/time.h"

namespace wam::recording {

// One is alive for as long as each sync takes.
class SyncTime {
 public:
  struct Total {
    std::uint64_t finished = 0;
    Duration waited{};  // With the syncs that are under way, so that a hung disk shows.
  };

  SyncTime() { static_cast<void>(count(1)); }
  ~SyncTime() { static_cast<void>(count(-1)); }
  SyncTime(const SyncTime&) = delete;
  SyncTime& operator=(const SyncTime&) = delete;

  [[nodiscard]] static Total total() { return count(0); }

 private:
  static Total count(int more) {
    static std::mutex mutex;
    static Total sum;
    static int under_way = 0;
    static std::chrono::steady_clock::time_point counted;
    const std::scoped_lock held(mutex);
    const auto now = std::chrono::steady_clock::now();
    sum.waited += under_way * (now - counted);
    sum.finished += more < 0 ? 1 : 0;
    counted = now;
    under_way += more;
    return sum;
  }
};

}  // namespace wam::recording
